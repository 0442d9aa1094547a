// Whether the group has lost commits or was replaced. Followers are normally ahead of a standby, so a member
// keeps what they show it, and judges that once it leads, before it takes a commit.
#include <spdlog/spdlog.h>

#include "group/member_engine.h"
#include "replica/saved_keys.h"

namespace tidemark::group {
namespace {

// One for each epoch. Those with the highest versions stay, since a jump leads there.
constexpr size_t kMostUnjudged = 16;

}  // namespace

StartDecision MemberEngine::decide_as_member() {
  if (!in_group_) return {Start::kLoad, "it has not joined its group"};
  // The witness first, since it moves ahead of the data.
  const Standing standing = witness().standing();
  return standing.as_member(current_place());
}

std::optional<SignedHeader> MemberEngine::fencing_header() {
  return decide_as_member().action != Start::kFence ? std::nullopt : witness().standing().record().header;
}

void MemberEngine::retire(const std::string& why) {
  applier_->admit(false);
  serve_nothing(why);
  spdlog::error("this member serves nothing: {}", why);
}

std::string MemberEngine::fence() {
  if (is_retired()) return fmt::format("its key has been retired by a rotation; {}", kRetiredKeyRemedy);
  StartDecision decision = decide_as_member();
  return decision.action == Start::kFence ? std::move(decision.reason) : "";
}

bool MemberEngine::confront(const SignedHeader& header) {
  if (const Version version = skip_called_for(header); version != 0) applier_->skip_past(version);
  if (explains(header.point)) return false;
  if (!stands_by()) return fence_by(header);
  const auto same = std::ranges::find(unjudged_, header.point.epoch,
                                      [](const SignedHeader& each) { return each.point.epoch; });
  if ((same != unjudged_.end() && same->point.version >= header.point.version) || !proves_a_version(header))
    return false;
  if (same != unjudged_.end()) unjudged_.erase(same);
  unjudged_.push_back(header);
  std::ranges::sort(unjudged_, std::greater(), [](const SignedHeader& each) { return each.point.version; });
  if (unjudged_.size() > kMostUnjudged) unjudged_.pop_back();
  applier_->admit(false);
  return false;
}

bool MemberEngine::fence_by(const SignedHeader& header) {
  if (!contradicted_by(header)) return false;
  if (fencing_header()) return true;
  applier_->admit(false);
  serve_nothing("a follower holds a version that this group lacks");
  fence_witness(event::GroupContradicted{header});
  serve_nothing(fence());
  spdlog::error("this member serves nothing: {}", fence());
  return true;
}

bool MemberEngine::may_serve(Instant lease) {
  // Without the lease it may have been deposed, and its followers be ahead.
  if (environment().clock.now() < lease) {
    for (const SignedHeader& header : std::exchange(unjudged_, {})) fence_by(header);
  }
  return admit_if_clear();
}

bool MemberEngine::admit_if_clear() {
  const bool clear = !asking_ && unjudged_.empty() && fence().empty();
  applier_->admit(clear);
  return clear;
}

void MemberEngine::review_fence() {
  std::erase_if(unjudged_, [&](const SignedHeader& each) { return explains(each.point); });
  admit_if_clear();
}

}  // namespace tidemark::group
