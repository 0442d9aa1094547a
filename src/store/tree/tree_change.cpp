#include "store/tree/tree_change.h"

#include "page/page_pool.h"

namespace tidemark {

TreeChange::~TreeChange() {
  for (const Page* page : made_) PageHandle::release(page);
  for (const Page* leaf : pending_) PageHandle::release(leaf);
}

Page* TreeChange::make_page() {
  Page* page = nullptr;
  if (spare_.empty()) {
    page = made_.emplace_back(PagePool::take(pages_.geometry().page_size));
  } else {
    page = PagePool::renew(spare_.back());
    spare_.pop_back();
  }
  page->maker = generation_;
  return page;
}

Page* TreeChange::take_pending(Page* leaf) {
  leaf->maker = generation_;
  return pending_.emplace_back(leaf);
}

void TreeChange::drop(const Ref& ref) {
  if (Page* page = own_page(ref)) {
    just_dropped_.push_back(page);
  } else {
    dropped_.singles.push_back(ref.where);
  }
}

void TreeChange::summarize(const Ref& root, const Tally& before) {
  const uint64_t count = dropped_count();
  if (count - before.count < kLeastSubtreePages || exceptions_ != before.exceptions ||
      root.unsaved() != nullptr)
    return;
  dropped_.singles.resize(before.singles);
  dropped_.subtrees.resize(before.subtrees);
  dropped_.subtrees.push_back(root);
  pages_in_subtrees_ = count - before.singles;
}

void TreeChange::recycle() {
  for (Page* page : just_dropped_) {
    page->maker = 0;
    if (!page->pending()) spare_.push_back(page);
  }
  just_dropped_.clear();
}

void TreeChange::absorb(TreeChange& part) {
  const auto move_all = [](auto& from, auto& to) {
    to.insert(to.end(), from.begin(), from.end());
    from.clear();
  };
  part.recycle();
  move_all(part.made_, made_);
  move_all(part.pending_, pending_);
  move_all(part.spare_, spare_);
  move_all(part.dropped_.singles, dropped_.singles);
  move_all(part.dropped_.subtrees, dropped_.subtrees);
  pages_in_subtrees_ += std::exchange(part.pages_in_subtrees_, 0);
  patched_ += part.patched_;
  blind_.add(part.blind_);
  leaked_ |= part.leaked_;
}

size_t TreeChange::kept_pages() {
  recycle();
  return made_.size() - spare_.size() + std::ranges::count(pending_, generation_, &Page::maker);
}

TreeChange::Adopted TreeChange::adopt() {
  recycle();
  const size_t kept = made_.size() - spare_.size();
  made_ = std::exchange(spare_, {});
  uint64_t bytes = kept * pages_.geometry().page_size;
  const uint64_t pending = std::erase_if(pending_, [&](const Page* leaf) {
    bytes += leaf->maker != 0 ? leaf->footprint() : 0;
    return leaf->maker != 0;
  });
  return {kept + pending, pending, bytes};
}

}  // namespace tidemark
