#include "transfer/changed_pages.h"

namespace tidemark {

bool ChangedPages::holds(const Subtree& subtree) const {
  return is_held(subtree.ref.birth, floors_.lowest(subtree.range.low, subtree.range.high));
}

bool ChangedPages::holds_child(const Subtree& parent, const Page& page, size_t index) const {
  if (floors_.uniform()) return is_held(page.ref(index).birth, floors_.at({}));
  Subtree child;
  enter_child(parent, page, index, child);
  return holds(child);
}

void ChangedPages::open_root(const Subtree& root) {
  path_ = std::vector<Visit>(root.level + 1);
  path_[0].subtree = root;
  path_[0].page = load_on_path(pages_, root.ref, Access::kOnce, root.range.low);
  depth_ = 1;
  prefetch_children(root, *path_[0].page);
}

size_t ChangedPages::pass_held() {
  Visit& visit = top();
  const size_t first = visit.next;
  while (visit.next < visit.page->count() && holds_child(visit.subtree, *visit.page, visit.next))
    ++visit.next;
  return visit.next - first;
}

void ChangedPages::open_child() {
  Visit& parent = top();
  Visit& child = path_[depth_];
  enter_child(parent.subtree, *parent.page, parent.next, child.subtree);
  if (child.subtree.level == 1) {
    scout(parent);
    child.page = std::move(parent.ahead.front());
    parent.ahead.pop_front();
  } else {
    child.page = load_on_path(pages_, child.subtree.ref, Access::kOnce, child.subtree.range.low);
    prefetch_children(child.subtree, *child.page);
  }
  child.next = child.scouted = 0;
  ++parent.next;
  ++depth_;
}

void ChangedPages::close() { path_[--depth_].page = {}; }

void ChangedPages::prefetch_children(const Subtree& parent, const Page& page) const {
  for (size_t i = 0; i < page.ref_count(); ++i) {
    const Ref ref = page.ref(i);
    const bool held = page.is_leaf() ? is_held(ref.birth, floors_.lowest(parent.range.low, parent.range.high))
                                     : holds_child(parent, page, i);
    if (!held) pages_.prefetch(ref);
  }
}

// One parent's changed leaves are too few to keep a disk busy, so the leaves of several are asked for early.
void ChangedPages::scout(Visit& visit) const {
  Subtree child;
  for (; visit.scouted < visit.page->count() && visit.ahead.size() < kParentsAhead; ++visit.scouted) {
    if (holds_child(visit.subtree, *visit.page, visit.scouted)) continue;
    enter_child(visit.subtree, *visit.page, visit.scouted, child);
    visit.ahead.push_back(load_on_path(pages_, child.ref, Access::kOnce, child.range.low));
    prefetch_children(child, *visit.ahead.back());
  }
}

}  // namespace tidemark
