#include "store/tree/inspector.h"

namespace tidemark {
namespace {

class Inspector {
 public:
  Inspector(PageFile& file, Bytes from, size_t pages) : file_(file), from_(from), pages_(pages) {}

  // Returns whether to go on.
  bool walk(const Ref& ref, const KeyRange& range) {
    PageHandle page;
    try {
      page = read(ref);
      for (size_t i = 0; page->is_leaf() && i < page->ref_count(); ++i) read_value(page->ref(i));
    } catch (const Error&) {
      result.damage.push_back({range, ref.birth, hash_of(ref)});
      page = {};
    }
    if (!page || page->is_leaf()) {
      if (read_ >= pages_ && !range.high.empty()) result.resume_at = range.high;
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
    ++read_;
    return file_.load(ref, Access::kFromDisk);
  }
  void read_value(const Ref& ref) {
    const PageHandle page = read(ref);
    for (size_t i = 0; i < page->ref_count(); ++i) read_value(page->ref(i));
  }

  PageFile& file_;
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
  if (page->is_leaf()) fail(Code::kCorrupt, "the damaged page is no longer in the tree");
  Cells cells;
  page->append_cells(cells);
  const size_t index = page->child_for(damage.range.low);
  cells[index].ref =
      graft_below(draft, cells[index].ref, page->child_range(index, range), damage, replacement);
  return draft.add_page(page->level(), cells, ref.birth);
}

void collect_places(const PageSource& pages, const Ref& ref, PlaceSet& places) {
  places.insert(ref.place(), ref.copies());
  if (ref.childless()) return;
  const PageHandle page = pages.load(ref, Access::kOnce);
  for (size_t i = 0; i < page->ref_count(); ++i) collect_places(pages, page->ref(i), places);
}

}  // namespace

Inspection inspect(PageFile& file, const Snapshot& snapshot, Bytes from, size_t pages) {
  Inspector inspector(file, from, pages);
  inspector.walk(snapshot.root(), {});
  return std::move(inspector.result);
}

Ref graft_subtree(Draft& draft, const Damage& damage, const Ref& replacement) {
  if (hash_of(replacement) != damage.hash) fail(Code::kCorrupt, "the page offered is not the damaged one");
  return graft_below(draft, draft.base().root(), {}, damage, replacement);
}

PlaceSet reachable_places(const PageSource& pages, const Ref& root) {
  PlaceSet places;
  collect_places(pages, root, places);
  return places;
}

}  // namespace tidemark
