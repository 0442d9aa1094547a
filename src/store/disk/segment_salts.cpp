#include "store/disk/segment_salts.h"

namespace tidemark {

Salt SegmentSalts::of(Segment segment) const {
  const Table& table = *newest_;
  return segment < table.size() ? table[segment].load() : 0;
}

void SegmentSalts::set(Segment segment, Salt salt) {
  if (const Table& old = tables_.back(); segment >= old.size()) {
    Table& larger = tables_.emplace_back(2 * (size_t{segment} + 1));
    for (size_t i = 0; i < old.size(); ++i) larger[i] = old[i].load();
    newest_ = &larger;
  }
  tables_.back()[segment] = salt;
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
