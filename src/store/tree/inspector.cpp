#include "store/tree/inspector.h"

#include "store/disk/failed_reads.h"
#include "store/tree/listed_tree.h"

namespace tidemark {
namespace {

constexpr uint64_t kWindowPages = 16;
// What one read of the device counts for, so that scattered pages do not take all of a cheap disk's
// operations.
constexpr size_t kPagesPerRead = 8;

class Inspector {
 public:
  Inspector(PageFile& file, Bytes from, size_t pages)
      : file_(file),
        device_(file.records().device_reader(kWindowPages * file.geometry().page_size)),
        from_(from),
        pages_(pages) {}

  // Returns whether to go on.
  bool walk(const Ref& ref, const KeyRange& range) {
    PageHandle page;
    const FailedReads failed_reads;
    try {
      page = read(ref);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is noted below
    }
    std::vector<Damage> values = page && page->is_leaf() ? bad_values(*page) : std::vector<Damage>();
    if (!page || !values.empty())
      result.damage.push_back(
          {range, ref.birth, hash_of(ref), std::move(values), false, ref.where, failed_reads.any()});
    if (!page || page->is_leaf()) {
      if (std::max<size_t>(read_, device_.reads() * kPagesPerRead) >= pages_ && !range.high.empty())
        result.resume_at = range.high;
      return !result.resume_at;
    }
    file_.has_bad_copy(ref, true);
    for (size_t i = page->child_for(from_); i < page->count(); ++i) {
      if (!walk(page->ref(i), page->child_range(i, range))) return false;
    }
    return true;
  }

  Inspection result;

 private:
  PageHandle read(const Ref& ref) {
    // A listed page is made from a stored one, which is read apart from the device's windows.
    read_ += is_listed(ref) ? 2 * kPagesPerRead : 1;
    return file_.load(ref, device_);
  }
  std::vector<Damage> bad_values(const Page& leaf) {
    std::vector<Damage> bad;
    for (size_t i = 0; leaf.ref_count() > 0 && i < leaf.count(); ++i) {
      const Cell cell = leaf.cell(i);
      try {
        if (cell.large()) read_value(cell.ref);
      } catch (const Error&) {
        bad.push_back({{cell.key.str(), cell.key.str() + '\0'}, cell.ref.birth, hash_of(cell.ref), {}, true});
      }
    }
    return bad;
  }
  void read_value(const Ref& ref) {
    const PageHandle page = read(ref);
    for (size_t i = 0; i < page->ref_count(); ++i) read_value(page->ref(i));
  }

  PageFile& file_;
  DeviceReader device_;
  Bytes from_;
  size_t pages_;
  size_t read_ = 0;
};

Ref graft_below(Draft& draft, const Ref& ref, const KeyRange& range, const Damage& damage,
                const Ref& replacement) {
  if (range == damage.range && hash_of(ref) == damage.hash) {
    return {ref.birth, replacement.hash, replacement.where};
  }
  const PageHandle page = draft.pages().load(ref, Access::kKeep);
  Cells cells;
  page->append_cells(cells);
  if (page->is_leaf()) {
    const size_t index = page->lower_bound(damage.range.low);
    if (!damage.is_value || !page->holds(index, damage.range.low) || !cells[index].large() ||
        cells[index].ref.birth != damage.birth || hash_of(cells[index].ref) != damage.hash)
      fail(Code::kCorrupt, "the damaged page is no longer in the tree");
    cells[index].ref = replacement;
    return draft.add_page(0, cells, ref.birth);
  }
  const size_t index = page->child_for(damage.range.low);
  cells[index].ref =
      graft_below(draft, cells[index].ref, page->child_range(index, range), damage, replacement);
  return draft.add_page(page->level(), cells, ref.birth);
}

}  // namespace

Inspection inspect(PageFile& file, const Snapshot& snapshot, Bytes from, size_t pages) {
  Inspector inspector(file, from, pages);
  inspector.walk(snapshot.root(), {});
  return std::move(inspector.result);
}

bool is_in_tree(const Snapshot& snapshot, const Damage& damage) try {
  KeyRange range;
  for (Ref ref = snapshot.root(); ref.where != damage.where;) {
    if (ref.childless()) return false;
    const PageHandle page = snapshot.pages().load(ref, Access::kKeep);
    if (page->is_leaf()) return false;
    const size_t index = page->child_for(damage.range.low);
    range = page->child_range(index, range);
    ref = page->ref(index);
    if (ref.where == damage.where && hash_of(ref) != damage.hash) return false;
  }
  return range == damage.range;
} catch (const Error&) {
  return false;
}

Ref graft_subtree(Draft& draft, const Damage& damage, const Ref& replacement) {
  if (hash_of(replacement) != damage.hash) fail(Code::kCorrupt, "the page offered is not the damaged one");
  return graft_below(draft, draft.base().root(), {}, damage, replacement);
}

}  // namespace tidemark
