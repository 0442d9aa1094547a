// The pages that one move of the tip makes and drops. Unless it is adopted, the pages that it made are freed.
#pragma once

#include <vector>

#include "store/generation.h"
#include "store/page_source.h"

namespace tidemark {

class TreeChange {
 public:
  TreeChange(const PageSource& pages, Generation generation) : pages_(pages), generation_(generation) {}
  TreeChange(const TreeChange&) = delete;
  ~TreeChange();

  Page* make_page();
  // The page, if this change made it and so may alter it.
  [[nodiscard]] Page* own_page(const Ref& ref) const {
    const Page* page = ref.unsaved();
    return page != nullptr && page->maker == generation_ ? const_cast<Page*>(page) : nullptr;
  }
  // The page's bytes stay as they are until recycle().
  void drop(const Ref& ref);
  // Drops the page and all below it, except where `stays` says so.
  template <class Stays>
  void drop_tree(const Ref& ref, const Stays& stays);
  void drop_tree(const Ref& ref) {
    drop_tree(ref, [](const Ref&) { return false; });
  }
  // Lets make_page() reuse the change's own dropped pages.
  void recycle();

  // Takes over what another part of the same move has done.
  void absorb(TreeChange& part);

  [[nodiscard]] Generation generation() const { return generation_; }
  [[nodiscard]] const std::vector<Page*>& made() const { return made_; }
  // The Ref::where of each.
  [[nodiscard]] const std::vector<uint64_t>& dropped() const { return dropped_; }
  // Whether damage hid some of the pages that should have been dropped.
  [[nodiscard]] bool leaked() const { return leaked_; }
  // Gives up the pages that are in the new tree. Returns how many they are.
  size_t adopt();

 private:
  const PageSource& pages_;
  Generation generation_;
  std::vector<Page*> made_;
  std::vector<Page*> just_dropped_;
  std::vector<Page*> spare_;
  std::vector<uint64_t> dropped_;
  bool leaked_ = false;
};

template <class Stays>
void TreeChange::drop_tree(const Ref& ref, const Stays& stays) {
  if (stays(ref)) return;
  if (!ref.childless()) {
    PageHandle page;
    try {
      page = pages_.load(ref, Access::kOnce);
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      leaked_ = true;
    }
    for (size_t i = 0; page && i < page->ref_count(); ++i) drop_tree(page->ref(i), stays);
  }
  drop(ref);
}

}  // namespace tidemark
