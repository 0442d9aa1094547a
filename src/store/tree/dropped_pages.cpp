#include "store/tree/dropped_pages.h"

namespace tidemark {

std::vector<uint64_t> DroppedWalk::next(size_t most) {
  const auto singles = singles_.first(std::min(most, singles_.size()));
  std::vector<uint64_t> places(singles.begin(), singles.end());
  singles_ = singles_.subspan(singles.size());
  while (places.size() < most && !stack_.empty()) {
    const Ref ref = stack_.back();
    stack_.pop_back();
    if (!ref.childless()) push_children(ref);
    places.push_back(ref.where);
  }
  return places;
}

void DroppedWalk::push_children(const Ref& parent) try {
  const PageHandle page = pages_.load(parent, Access::kOnce);
  for (size_t i = 0; i < page->ref_count(); ++i) {
    const Ref& child = stack_.emplace_back(page->ref(i));
    if (!child.childless()) pages_.prefetch(child);
  }
} catch (const Error&) {
  leaked_ = true;
}

}  // namespace tidemark
