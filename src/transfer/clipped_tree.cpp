#include "transfer/clipped_tree.h"

#include "page/page_pool.h"
#include "page/page_writer.h"
#include "transfer/held_tree.h"

namespace tidemark {
namespace {

// Makes and owns the pages that the whole tree lacks. Any PageSource loads them, as they are in memory.
class Clipper {
 public:
  explicit Clipper(TargetTree whole) : whole_(std::move(whole)), geometry_(whole_.pages->geometry()) {}

  Ref clip(const SliceRanges& slice) {
    // A range's start becomes a separator, which can be no longer than a key.
    std::vector<KeyRange> ranges;
    for (const KeyRange& range : slice.ranges()) {
      if (auto fitted = fit_range(range, geometry_.max_key())) ranges.push_back(std::move(*fitted));
    }
    if (ranges.empty()) return make_page(0, {}, whole_.root.birth);

    Cells row;
    for (const auto& [low, high] : ranges)
      row.push_back({.key = {low}, .ref = cut(whole_.root, {low}, low, high)});
    for (unsigned level = whole_tree(*whole_.pages, whole_.root).level; row.size() > 1;)
      row = parents_of(row, ++level);
    return row.front().ref;
  }

 private:
  // The subtree without its keys before `low` and from `high` on. An empty bound cuts nothing. `within` is a
  // key of its range, by which damage is named.
  //
  // Pages of one child and empty leaves stay. Without them a page's level or bounds would depend on its
  // neighbours, and could change with no new birth.
  Ref cut(const Ref& ref, const Key& within, Bytes low, Bytes high) {
    if (low.empty() && high.empty()) return ref;
    const PageHandle page = load_on_path(*whole_.pages, ref, Access::kKeep, within);
    const Cells kept = page->is_leaf() ? cut_cells(*page, low, high) : cut_children(*page, within, low, high);
    return make_page(page->level(), kept, ref.birth);
  }

  static Cells cut_cells(const Page& leaf, Bytes low, Bytes high) {
    const size_t end = high.empty() ? leaf.count() : leaf.lower_bound(high);
    Cells kept;
    for (size_t i = leaf.lower_bound(low); i < end; ++i) kept.push_back(leaf.cell(i));
    return kept;
  }

  // A child that begins just at `low` is copied too. So each shared page has the same low bound in both
  // trees, and an encoder that finds it damaged names a key that leads to it in the store.
  Cells cut_children(const Page& parent, const Key& within, Bytes low, Bytes high) {
    const size_t first = parent.child_for(low);
    size_t last = high.empty() ? parent.count() - 1 : parent.child_for(high);
    if (last > first && parent.key(last).compare(high) == 0) {
      --last;
      high = {};
    }
    Cells kept;
    kept.reserve(last + 1 - first);
    for (size_t i = first; i <= last; ++i) {
      const Key key = i == first ? within : parent.key(i);
      kept.push_back(
          {.key = key,
           .ref = cut(parent.ref(i), key, i == first ? low : Bytes(), i == last ? high : Bytes())});
    }
    return kept;
  }

  // How they are grouped follows from the ranges' starts alone, so it is the same in every version.
  Cells parents_of(std::span<const Cell> row, unsigned level) {
    Cells parents;
    while (!row.empty()) {
      size_t count = 1;
      while (count < row.size() && encoded_size(level, row.first(count + 1)) <= geometry_.page_size) ++count;
      TIDEMARK_CHECK(count > 1 || row.size() == 1);  // or levels would be added without end
      parents.push_back(
          {.key = row.front().key, .ref = make_page(level, row.first(count), whole_.root.birth)});
      row = row.subspan(count);
    }
    return parents;
  }

  // Filled afresh, so that not even its common prefix comes from a key that was cut.
  Ref make_page(unsigned level, std::span<const Cell> cells, Version birth) {
    Page* page = PagePool::take(geometry_.page_size);
    made_.push_back(PageHandle::adopt(page));
    PageWriter(*page).fill(level, cells);
    return Ref::to_unsaved(page, birth);
  }

  const TargetTree whole_;
  const Geometry geometry_;
  std::vector<PageHandle> made_;
};

}  // namespace

TargetTree clip(const TargetTree& whole, const SliceRanges& slice) {
  const auto clipper = std::make_shared<Clipper>(whole);
  return {{clipper, whole.pages.get()}, clipper->clip(slice), whole.version};
}

}  // namespace tidemark
