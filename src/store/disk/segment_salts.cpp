#include "store/disk/segment_salts.h"

namespace tidemark {

Salt SegmentSalts::of(Segment segment) const {
  const std::lock_guard lock(mutex_);
  return segment < salts_.size() ? salts_[segment] : 0;
}

void SegmentSalts::set(Segment segment, Salt salt) {
  if (segment >= salts_.size()) salts_.resize(segment + 1);
  salts_[segment] = salt;
}

void SegmentSalts::renew(Segment segment) {
  const std::lock_guard lock(mutex_);
  set(segment, next_++);
}

void SegmentSalts::add_to(SegmentUse& use) const {
  use.segments().for_each([&](Segment segment) { use.set_salt(segment, of(segment)); });
}

void SegmentSalts::learn(const SegmentUse& use) {
  const std::lock_guard lock(mutex_);
  use.segments().for_each([&](Segment segment) { set(segment, use[segment].salt); });
}

}  // namespace tidemark
