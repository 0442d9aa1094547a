#include "store/recount.h"

namespace tidemark {

void Recount::step(size_t pages) {
  for (; pages > 0 && !done(); --pages) {
    const Ref ref = stack_.back();
    stack_.pop_back();
    file_.count(ref, counted_);
    if (ref.childless()) continue;
    const PageHandle page = file_.load(ref, Access::kOnce);
    for (size_t i = page->ref_count(); i-- > 0;) stack_.push_back(page->ref(i));
  }
  if (done()) held_.reset();
}

bool Recount::correct(SegmentUse& used) const {
  used.add(counted_);
  return used.remove(claimed_);
}

}  // namespace tidemark
