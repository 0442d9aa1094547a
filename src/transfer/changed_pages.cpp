#include "transfer/changed_pages.h"

#include "base/give_way.h"

namespace tidemark {

void ChangedPages::open_root(const Subtree& root) {
  path_ = std::vector<PageVisit>(root.level + 1);
  path_[0].subtree = root;
  path_[0].page = load_on_path(*pages_, root.ref, Access::kOnce, root.range.low);
  depth_ = 1;
  if (root.level > 1) {
    lower_.emplace(*pages_, floors_, root, leaves_ahead_);
  } else if (leaves_ahead_) {
    prefetch_changed(*pages_, floors_, root, *path_[0].page);
  }
}

size_t ChangedPages::pass_held() {
  PageVisit& visit = top();
  const size_t first = visit.next;
  visit.next = next_changed(floors_, visit.subtree, *visit.page, first);
  return visit.next - first;
}

std::string ChangedPages::open_child(SpareThreads threads, StoredLeafWriter* writer) {
  give_way();
  PageVisit& parent = top();
  auto& [subtree, page, next] = path_[depth_];
  enter_child(parent.subtree, *parent.page, parent.next, subtree);
  ReadLeaf ahead = lower_ && subtree.level == 0 ? lower_->next_leaf(threads, writer) : ReadLeaf();
  page = lower_ && subtree.level == 1 ? lower_->next_parent(threads) : std::move(ahead.page);
  if (!page) page = load_on_path(*pages_, subtree.ref, Access::kOnce, subtree.range.low);
  if (subtree.level == 0) prefetch_changed(*pages_, floors_, subtree, *page);
  next = 0;
  ++parent.next;
  ++depth_;
  if (writer == nullptr || subtree.level != 0 || !can_go_stored(*page)) return {};
  return ahead.record.empty() ? writer->record_of(*page) : std::move(ahead.record);
}

void ChangedPages::leave_for(const PageSource& pages) {
  pages_ = &pages;
  lower_.reset();
  for (PageVisit& visit : path_) visit.page = {};
}

void ChangedPages::reopen(const Ref& root) {
  for (size_t depth = 0; depth < depth_; ++depth) {
    auto& [subtree, page, next] = path_[depth];
    subtree.ref = depth == 0 ? root : path_[depth - 1].page->ref(path_[depth - 1].next - 1);
    page = load_on_path(*pages_, subtree.ref, Access::kOnce, subtree.range.low);
  }
  if (depth_ > 0 && path_[0].subtree.level > 1) lower_.emplace(*pages_, floors_, path(), leaves_ahead_);
}

void ChangedPages::close() { path_[--depth_].page = {}; }

}  // namespace tidemark
