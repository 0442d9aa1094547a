// The pages that one move of the tip makes and drops. Unless it is adopted, the pages that it made are freed.
#pragma once

#include <algorithm>
#include <vector>

#include "store/generation.h"
#include "store/tree/blind_count.h"
#include "store/tree/dropped_pages.h"

namespace tidemark {

class TreeChange {
 public:
  TreeChange(const PageSource& pages, Generation generation) : pages_(pages), generation_(generation) {}
  TreeChange(const TreeChange&) = delete;
  ~TreeChange();

  Page* make_page();
  // Becomes its holder.
  Page* take_pending(Page* leaf);
  // The page, if this change made it and so may alter it.
  [[nodiscard]] Page* own_page(const Ref& ref) const {
    const Page* page = ref.unsaved();
    return page != nullptr && page->maker == generation_ ? const_cast<Page*>(page) : nullptr;
  }
  // The page's bytes stay as they are until recycle().
  void drop(const Ref& ref);
  // Drops the page and all below it, except where `stays` says so. Returns whether the page itself went.
  template <class Stays>
  bool drop_tree(const Ref& ref, const Stays& stays);
  void drop_tree(const Ref& ref) {
    drop_tree(ref, [](const Ref&) { return false; });
  }
  // Starts reading a page that is about to be dropped, if that will need it.
  void prefetch_to_drop(const Ref& ref) const {
    if (!ref.childless()) pages_.prefetch(ref);
  }
  // Lets make_page() reuse the change's own dropped pages.
  void recycle();

  // Takes over what another part of the same move has done.
  void absorb(TreeChange& part);

  [[nodiscard]] Generation generation() const { return generation_; }
  [[nodiscard]] const std::vector<Page*>& made() const { return made_; }
  [[nodiscard]] const DroppedPages& dropped() const { return dropped_; }
  [[nodiscard]] uint64_t dropped_count() const { return dropped_.singles.size() + pages_in_subtrees_; }
  // Whether damage hid some of the pages that should have been dropped.
  [[nodiscard]] bool leaked() const { return leaked_; }
  void note_leak() { leaked_ = true; }
  // Whether the log has it as the list of its pages.
  [[nodiscard]] bool listed() const { return listed_; }
  void note_listed() { listed_ = true; }
  // Of those that it has made, how many it has not dropped.
  [[nodiscard]] size_t kept_pages();
  void note_blind(bool scattered) { blind_.add({1, scattered ? 1U : 0U}); }
  [[nodiscard]] BlindCount blind() const { return blind_; }
  // Counts a dropped leaf that replaying this change will not read.
  void note_patched() { ++patched_; }
  [[nodiscard]] uint64_t patched() const { return patched_; }

  struct Adopted {
    uint64_t pages = 0;
    uint64_t pending = 0;  // of those
    uint64_t bytes = 0;    // of memory
  };
  // Gives up the pages that are in the new tree.
  Adopted adopt();

 private:
  // A subtree that is listed by its root has its pointers read a second time.
  static constexpr uint64_t kLeastSubtreePages = 128;

  // What had been dropped, and kept, when a walk came to a page.
  struct Tally {
    size_t singles;
    size_t subtrees;
    uint64_t count;
    uint64_t exceptions;
  };
  [[nodiscard]] Tally tally() const {
    return {dropped_.singles.size(), dropped_.subtrees.size(), dropped_count(), exceptions_};
  }
  void summarize(const Ref& root, const Tally& before);

  const PageSource& pages_;
  Generation generation_;
  std::vector<Page*> made_;
  std::vector<Page*> pending_;  // likewise, and one that has been dropped has no maker
  std::vector<Page*> just_dropped_;
  std::vector<Page*> spare_;
  DroppedPages dropped_;
  uint64_t pages_in_subtrees_ = 0;
  uint64_t patched_ = 0;
  uint64_t exceptions_ = 0;  // pages that drop_tree() has let stay, or could not read
  bool leaked_ = false;
  bool listed_ = false;
  BlindCount blind_;
};

template <class Stays>
bool TreeChange::drop_tree(const Ref& ref, const Stays& stays) {
  if (stays(ref)) {
    ++exceptions_;
    return false;
  }
  const Tally before = tally();
  if (!ref.childless()) {
    PageHandle page;
    try {
      page = pages_.load(ref, Access::kOnce);
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      leaked_ = true;
      ++exceptions_;
    }
    const size_t count = page ? page->ref_count() : 0;
    for (size_t i = 0, run = 0, asked = 0; i < count; ++i) {
      run = drop_tree(page->ref(i), stays) ? run + 1 : 0;
      // The window grows with the run of dropped children, so little is read in vain where most stay.
      for (asked = std::max(asked, i + 1); asked < std::min(count, i + 1 + 8 * run); ++asked)
        prefetch_to_drop(page->ref(asked));
    }
  }
  drop(ref);
  summarize(ref, before);
  return true;
}

}  // namespace tidemark
