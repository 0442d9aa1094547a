// Applies operations to a tree by path copying. A page is copied once per change, and altered in place after
// that. The hashed bytes that result depend on the operations and their versions alone. Transfers rely on two
// rules:
//  - a cell is stamped when it is written, and when the gap between it and the cell or bound on its left
//  widens;
//  - a page is reborn when it, its key range or anything below it changes.
// After an exception the change must be abandoned.
#pragma once

#include "store/tree/large_value.h"
#include "store/tree/tree_change.h"
#include "store/tree/tree_reader.h"

namespace tidemark {

class TreeEditor {
 public:
  TreeEditor(PageFile& file, TreeChange& change, const Ref& root)
      : file_(file), change_(change), geometry_(file.geometry()), root_(root) {}

  void set_version(Version version) {
    version_ = version;
    apart_ = false;
  }
  // For a change that will be abandoned, and is made without the tip's lock. It lists the stored pages
  // that it needs.
  void only_try(LoadedPages& needed) { trial_ = &needed; }
  // Until the next version, pages split alone and do not merge, so no sibling is read.
  void keep_apart() { apart_ = true; }
  // Whether that would have spared the last exception.
  [[nodiscard]] bool met_bad_sibling() const { return met_bad_sibling_; }
  // The next put's cell is stamped as ever, but its value counts as written by that earlier version.
  void backdate_next_put(Version written);
  void put(Bytes key, Bytes value);
  // Gives the hashes that put() would. The key must have a large value.
  void append(Bytes key, Bytes suffix);
  // Returns whether the key was there.
  bool erase(Bytes key);
  void erase_range(const KeyRange& range);
  // Puts an empty page in the place of the one with this range and birth, which it does not need to read.
  // Throws kConflict if there is none. See also name_for_parts().
  void clear_page(const KeyRange& range, Version birth);

  // From now on edits this subtree of a larger tree, and throws Escaped if its top page would split or merge.
  struct Escaped {};
  void confine_to(const Ref& subtree);
  // Puts such a subtree back, in place of the page of its level that holds `key`.
  void attach(Bytes key, unsigned level, const Ref& subtree);

  [[nodiscard]] const Ref& root() const { return root_; }
  [[nodiscard]] TreeReader reader() const { return {file_, root_, Access::kKeep}; }

 private:
  struct PathEntry {
    Page* page;
    size_t index;  // the child taken, or in the leaf the key's position
  };
  struct Edit {
    Cells cells;
    bool shrank = false;
    std::optional<size_t> run_end;
  };

  struct Partners {
    bool left = false;
    bool right = false;
  };

  void descend(Bytes key);
  bool step_right(Bytes key);
  Page* own(const Ref& ref, const Key& key);
  const Page& load(const Ref& ref, const Key& key);
  Ref make(unsigned level, std::span<const Cell> cells);
  Ref make_value_page(Version birth, std::span<const Ref> parts, Bytes rest);
  // Copies its full pages that are not in memory, and lists the originals among the others.
  ValuePieces take_apart_in_memory(Bytes key, const Cell& cell);
  [[nodiscard]] Ref born_now(const Page* page) const { return Ref::to_unsaved(page, version_); }
  [[nodiscard]] Cells cells_at(size_t depth) const;
  const Page* sibling(size_t depth, bool right);

  Ref replace_by_empty(const Ref& ref, unsigned level);
  void clear_part(const KeyRange& part, Version name);
  Cells divide(const Ref& ref, unsigned level, const KeyRange& whole, const KeyRange& part);
  bool try_restamp(Page& leaf, size_t index);
  void erase_cells(size_t first, size_t end);
  bool erase_subtrees_before(Bytes end);
  [[nodiscard]] bool ends_before(size_t depth, size_t child, Bytes end) const;

  void rewrite(size_t depth, Edit edit);
  void rewrite_root(Edit edit);
  Partners choose_partners(size_t depth, const Edit& edit, size_t size);
  void join(size_t depth, bool right, Cells& cells);
  Cells make_pages(unsigned level, const Edit& edit);

  PageFile& file_;
  TreeChange& change_;
  Geometry geometry_;
  Ref root_;
  Version version_ = 0;
  Version backdated_ = 0;
  LoadedPages* trial_ = nullptr;
  bool confined_ = false;
  bool apart_ = false;
  bool met_bad_sibling_ = false;
  std::vector<PathEntry> path_;
  std::optional<Version> put_in_place_;  // set while the path still leads to the cell that this version put
  std::string scratch_;
  std::vector<PageHandle> viewed_;  // pages whose cells the current operation is moving
};

}  // namespace tidemark
