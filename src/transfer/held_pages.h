// The pages that a rebuild can copy from: those of abandoned bodies, newest first, and then the base's.
// What a body names but is not held throws Error(kCorrupt); what is held but unreadable, LocalDamage.
#pragma once

#include "store/draft.h"
#include "transfer/coming_pages.h"
#include "transfer/instruction.h"
#include "transfer/rebuild_state.h"

namespace tidemark {

class HeldPages {
 public:
  HeldPages(const Draft& draft, const Ref& base, std::span<const PartialTree> partial_trees);

  // These pass `count` adjoining entries, from the cursor on, append them to the page, and move the cursor.
  // For pages, the first must start exactly at the cursor, and `parent` may be null.
  void copy_pages(unsigned level, uint64_t count, std::string& cursor, OpenPage* parent);
  void copy_cells(uint64_t count, std::string& cursor, OpenPage& leaf);
  // The entries from the cursor to the end of the held page at this level.
  uint64_t entries_left(unsigned level, Bytes cursor);
  // The first cell at or after `key`. It stays valid as long as `leaf` is open.
  Cell next_cell(Bytes key, OpenPage& leaf);

  // Those of the draft.
  [[nodiscard]] const PageSource& pages() const { return coming_; }
  HeldTree& base() { return tree(partial_tree_count_); }
  // Never that of an abandoned body.
  [[nodiscard]] std::string base_value(Bytes key) const;

  // Where the page ends that one of the opening instructions begins at the cursor.
  std::string high_bound(const Instruction& opening, unsigned level, Bytes cursor, Bytes parent_high);
  // The base's page with exactly this range, if nothing else is held. Valid until the next call.
  const Subtree* same_range(unsigned level, const KeyRange& range);
  // The base's leaf around the key, if nothing else is held. Likewise valid. Throws LocalDamage.
  const Subtree* only_leaf_at(Bytes key) { return partial_tree_count_ == 0 ? base().find(0, key) : nullptr; }
  // Notes that the page at `level` whose range holds `key` will be needed.
  void expect(unsigned level, Bytes key);
  // Likewise for a leaf that gets a patch, which is read only if no more can be stacked on its own.
  void expect_if_stack_is_full(Bytes key);
  // Starts reading those, all together.
  void prefetch_expected();
  // The same, if they are of that level, and the next walk through these pages loads them.
  void prefetch_coming(unsigned level);

  // The base's page or large value in this position, if it can be reached and has this birth.
  std::optional<Ref> twin_page(unsigned level, const KeyRange& range, Version birth);
  std::optional<Ref> twin_value(Bytes key, Version birth);

 private:
  HeldTree& tree(size_t index);
  // The first tree that has a page at `level` around `key`, having found it.
  HeldTree* tree_with(unsigned level, Bytes key);
  HeldTree& require_tree_with(unsigned level, Bytes key);
  const Subtree& page_at(unsigned level, Bytes key);
  std::string start_of_tagged(uint64_t tag, unsigned level, Bytes after, Bytes before);
  uint64_t copy_some_pages(unsigned level, uint64_t limit, std::string& cursor, OpenPage* parent);
  // The cells from `first` on, of a cut leaf or else of a page.
  struct HeldCells {
    const Cells* cut = nullptr;
    const Page* page = nullptr;
    size_t first = 0;

    [[nodiscard]] size_t count() const { return (cut != nullptr ? cut->size() : page->count()) - first; }
    [[nodiscard]] Cell at(size_t index) const {
      return cut != nullptr ? (*cut)[first + index] : page->cell(first + index);
    }
  };
  // Null if there is none around `key`, or if a newer tree has that key.
  [[nodiscard]] const CutLeaf* cut_leaf_with(Bytes key) const;
  HeldCells find_cells(Bytes key, OpenPage& leaf);

  const Draft& draft_;
  ComingPages coming_{draft_.pages()};
  Ref base_;
  std::span<const PartialTree> partial_trees_;
  size_t partial_tree_count_ = partial_trees_.size();
  std::vector<Ref> expected_;
  std::vector<HeldTree> trees_;  // the base is added when first needed, since its root may be damaged
};

}  // namespace tidemark
