// How proof that the group was replaced reaches every member, whichever of them a follower calls.
#include "group/group_member.h"

namespace tidemark::group {

void GroupMember::overhear(const Message& first) {
  std::optional<Frame> frame;
  try {
    frame = decode_frame(*first);
  } catch (const Error&) {
    return;  // it is turned away all the same
  }
  const auto* hello = std::get_if<Hello>(&*frame);
  if (hello == nullptr) return;
  for (const SignedHeader& header : hello->question.evidence) core_.engine.confront(header);
  if (const auto& want = hello->ask.want; want && want->base) core_.engine.confront(want->base->header);
}

void GroupMember::share_fence() {
  core_.engine.review_fence();
  const auto header = core_.engine.fencing_header();
  if (!header || context_.now() < next_fence_) return;
  next_fence_ = context_.now() + context_.tuning.retry;
  for (const Contact& member : core_.log.config().members) {
    if (member.id != core_.self.id) core_.send(core_.latest(member).fleet_address, Fence{*header});
  }
}

// The sender may be a deposed primary whose clock stood still, and the version its successor's. Where that
// could be so, the header waits to be judged as a follower's does.
void GroupMember::take(const Contact& from, Term term, const Fence& fence) {
  const GroupLog& log = core_.log;
  if (log.last() == 0) return;
  const bool has_other_primary =
      !standby_ || (standby_->primary_serves() && standby_->primary()->id != from.id);
  if (has_other_primary || term < log.term() || log.version_at(log.last()) >= fence.header.point.version) {
    core_.engine.confront(fence.header);
  } else {
    core_.engine.fence_by(fence.header);
  }
}

}  // namespace tidemark::group
