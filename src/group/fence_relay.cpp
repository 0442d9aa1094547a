#include "group/fence_relay.h"

#include "fleet/frames.h"

namespace tidemark::group {

void FenceRelay::overhear(const Message& first) {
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

void FenceRelay::note_newest() {
  if (const SealedPtr sealed = core_.engine.newest()) newest_ = sealed->position.header;
}

void FenceRelay::tick() {
  note_newest();
  core_.engine.review_fence();
  const auto header = core_.engine.fencing_header();
  if (!header || core_.context.now() < next_) return;
  next_ = core_.context.now() + core_.context.tuning.retry;
  core_.send_to_seats(Fence{*header});
  // If both sides have made commits, neither may go on.
  show_newest_to_seats();
}

void FenceRelay::show_newest_to_seats() {
  for (const std::string& address : core_.addresses_of_seats()) show_newest(address);
}

void FenceRelay::take_shown(const Fence& shown, const Contact* primary) {
  if (core_.log.last() != 0) core_.engine.confront(shown.header);
  // The sender may not know of that one.
  if (primary != nullptr) core_.send(primary->fleet_address, shown);
}

void FenceRelay::show_newest(const std::string& address) {
  const Instant now = core_.context.now();
  std::erase_if(shown_,
                [&](const auto& each) { return now - each.second > 2 * core_.context.tuning.silence; });
  if (newest_ && core_.log.promised() && shown_.emplace(address, now).second)
    core_.send(address, Fence{*newest_, true});
}

// The sender may be a deposed primary whose clock stood still, and the version its successor's. Where that
// could be so, the header waits to be judged as a follower's does.
void FenceRelay::take(Term term, const Fence& fence, bool has_other_primary) {
  const GroupLog& log = core_.log;
  if (log.last() == 0) return;
  if (has_other_primary || term < log.term() || core_.logged_version() >= fence.header.point.version) {
    core_.engine.confront(fence.header);
  } else {
    core_.engine.fence_by(fence.header);
  }
}

}  // namespace tidemark::group
