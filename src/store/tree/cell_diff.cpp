#include "store/tree/cell_diff.h"

#include <climits>
#include <vector>

#include "store/disk/failed_reads.h"

namespace tidemark {
namespace {

// What is left of a tree: the rest of one leaf, and then subtrees.
class Cursor {
 public:
  Cursor(const PageSource& pages, const Ref& root) : pages_(pages), subtrees_{{root, UINT_MAX}} {}

  [[nodiscard]] bool at_cell() const { return leaf_ && index_ < leaf_->count(); }
  [[nodiscard]] bool at_subtree() const { return !at_cell() && !subtrees_.empty(); }
  [[nodiscard]] Cell cell() const { return leaf_->cell(index_); }
  [[nodiscard]] Ref ref() const { return subtrees_.back().ref; }
  [[nodiscard]] Digest hash() const { return hash_of(subtrees_.back().ref); }
  [[nodiscard]] unsigned level() const { return subtrees_.back().level; }

  void skip_cell() { ++index_; }
  void skip_subtree() { subtrees_.pop_back(); }
  // If it throws, the subtree is skipped.
  void enter() {
    const Ref ref = subtrees_.back().ref;
    skip_subtree();
    PageHandle page = pages_.load(ref, Access::kOnce);
    if (page->is_leaf()) {
      leaf_ = std::move(page);
      index_ = 0;
      return;
    }
    for (size_t i = page->count(); i-- > 0;) subtrees_.push_back({page->ref(i), page->level() - 1});
  }

 private:
  struct Subtree {
    Ref ref;
    unsigned level = 0;
  };

  const PageSource& pages_;
  std::vector<Subtree> subtrees_;  // the next last
  PageHandle leaf_;
  size_t index_ = 0;
};

}  // namespace

uint64_t diff_cells(const PageSource& pages, const Ref& old_root, const Ref& new_root,
                    const CellPairVisitor& visit, const std::function<void(const Ref&)>& unread) {
  Cursor before(pages, old_root);
  Cursor after(pages, new_root);
  uint64_t damaged = 0;
  bool blind = false;  // from a damaged page up to the next key that the old tree is seen to have
  for (;;) {
    if (before.at_subtree() && after.at_subtree() && before.hash() == after.hash()) {
      before.skip_subtree();
      after.skip_subtree();
      blind = false;
    } else if (after.at_subtree() && (!before.at_subtree() || after.level() > before.level())) {
      after.enter();
    } else if (before.at_subtree()) {
      const Ref ref = before.ref();
      const FailedReads failed_reads;
      try {
        before.enter();
      } catch (const Error& error) {
        if (error.code() != Code::kCorrupt) throw;
        if (failed_reads.any()) unread(ref);
        ++damaged;
        blind = true;
      }
    } else if (before.at_cell() || after.at_cell()) {
      const Cell old_cell = before.at_cell() ? before.cell() : Cell();
      const Cell new_cell = after.at_cell() ? after.cell() : Cell();
      const int order = !after.at_cell()    ? -1
                        : !before.at_cell() ? 1
                                            : old_cell.key.compare(new_cell.key.str());
      blind &= order > 0;
      if (!blind) visit(order <= 0 ? &old_cell : nullptr, order >= 0 ? &new_cell : nullptr);
      if (order <= 0) before.skip_cell();
      if (order >= 0) after.skip_cell();
    } else {
      return damaged;
    }
  }
}

}  // namespace tidemark
