// Whether the group has lost commits or was replaced. Followers are normally ahead of a standby, so a member
// keeps what they show it, and judges that once it leads, before it takes a commit.
#include <spdlog/spdlog.h>

#include "group/member_engine.h"

namespace tidemark::group {
namespace {

// One for each epoch. Those with the highest versions stay, since a jump leads there.
constexpr size_t kMostUnjudged = 16;

}  // namespace

std::optional<SignedHeader> MemberEngine::fencing_header() {
  std::optional<SignedHeader> proof = unsaved_fence_;
  if (!proof && in_group_)
    proof = witness().read(database_id_of(database_key())).value_or(WitnessRecord()).header;
  // If this member's clock stood still, the version may turn out to be its successor's.
  return proof && !explains(proof->point) ? proof : std::nullopt;
}

std::string MemberEngine::fence() {
  const auto proof = fencing_header();
  if (!proof) return {};
  return fmt::format(
      "a follower holds version {}, which this group lacks, so it has lost commits or was replaced",
      proof->point.version);
}

bool MemberEngine::confront(const SignedHeader& header) {
  if (explains(header.point)) return false;
  if (!stands_by()) return fence_by(header);
  const auto same = std::ranges::find(unjudged_, header.point.epoch,
                                      [](const SignedHeader& each) { return each.point.epoch; });
  if ((same != unjudged_.end() && same->point.version >= header.point.version) ||
      !header.signed_by(database_key()))
    return false;
  if (same != unjudged_.end()) unjudged_.erase(same);
  unjudged_.push_back(header);
  std::ranges::sort(unjudged_, std::greater(), [](const SignedHeader& each) { return each.point.version; });
  if (unjudged_.size() > kMostUnjudged) unjudged_.pop_back();
  applier_->admit(false);
  return false;
}

bool MemberEngine::fence_by(const SignedHeader& header) {
  if (explains(header.point) || !header.signed_by(database_key())) return false;
  if (fencing_header()) return true;
  applier_->admit(false);
  unsaved_fence_ = header;
  serve_nothing(fence());
  spdlog::error("this member serves nothing: {}", fence());
  save_fence();
  if (unsaved_fence_) spdlog::error("the fence cannot be saved yet, so do not restart this member");
  return true;
}

void MemberEngine::save_fence() try {
  if (!unsaved_fence_) return;
  witness().update([&](WitnessRecord& witnessed) {
    witnessed.header = unsaved_fence_;
    return true;
  });
  unsaved_fence_.reset();
} catch (const Error& error) {
  spdlog::debug("cannot save the fence: {}", error.what());
}

bool MemberEngine::may_serve(Instant lease) {
  // Without the lease it may have been deposed, and its followers be ahead.
  if (environment().clock.now() < lease) {
    for (const SignedHeader& header : std::exchange(unjudged_, {})) fence_by(header);
  }
  return admit_if_clear();
}

bool MemberEngine::admit_if_clear() {
  const bool clear = !asking_ && unjudged_.empty() && !fencing_header();
  applier_->admit(clear);
  return clear;
}

void MemberEngine::review_fence() {
  save_fence();
  std::erase_if(unjudged_, [&](const SignedHeader& each) { return explains(each.point); });
  admit_if_clear();
}

}  // namespace tidemark::group
