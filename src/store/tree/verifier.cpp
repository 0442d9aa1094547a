#include "store/tree/verifier.h"

#include "base/printable.h"
#include "page/page_image.h"

namespace tidemark {
namespace {

constexpr size_t kMaxProblems = 100;

class Verifier {
 public:
  Verifier(PageFile& file, bool writing, std::function<void(uint64_t)> progress)
      : census(file.geometry()), file_(file), writing_(writing), progress_(std::move(progress)) {}

  void walk(const Ref& ref, const KeyRange& range, std::optional<unsigned> level, Version newest) {
    const PageHandle page = enter(ref, range, newest);
    if (!page) return;
    if (page->level() > kMaxLevel || page->level() != level.value_or(page->level())) {
      complain(range, "is at the wrong level");
      return;
    }
    Cells cells;
    page->append_cells(cells);
    if (encoded_size(page->level(), cells) != page->used_bytes()) complain(range, "is not in canonical form");
    std::string previous;
    for (size_t i = page->is_leaf() ? 0 : 1; i < cells.size(); ++i) {
      std::string key = cells[i].key.str();
      if (key <= previous || !range.contains(key)) complain(range, "has a key out of order");
      previous = std::move(key);
    }
    for (size_t i = 0; i < page->ref_count(); ++i) file_.prefetch(page->ref(i));
    for (size_t i = 0; i < cells.size(); ++i) {
      if (page->is_leaf()) {
        check_cell(cells[i], range, ref.birth);
      } else {
        walk(cells[i].ref, page->child_range(i, range), page->level() - 1, ref.birth);
      }
    }
  }

  TreeCensus census;

 private:
  void complain(const KeyRange& range, std::string_view problem) {
    if (census.report.problems.size() >= kMaxProblems) return;
    census.report.problems.push_back(fmt::format("the page for keys from {} up to {} {}",
                                                 printable(range.low), printable(range.high), problem));
  }

  PageHandle enter(const Ref& ref, const KeyRange& range, Version newest) {
    if (++census.report.pages % 1024 == 0 && progress_) progress_(census.report.pages);
    if (ref.birth > newest) complain(range, "was born after its parent");
    const Page* unsaved = ref.unsaved();
    census.unsaved_pages += unsaved != nullptr ? 1 : 0;
    try {
      PageHandle page = file_.load(ref, Access::kFromFile);
      if (unsaved == nullptr) file_.count(ref, census.stored, Access::kFromFile);
      if (unsaved != nullptr && unsaved->saved_where != 0 && !writing_)
        file_.count(saved_ref(ref), census.saved_and_in_memory, Access::kFromFile);
      if (file_.has_bad_copy(ref, false)) complain(range, "has one damaged copy of its two");
      if (unsaved == nullptr && ref.childless() != (page->ref_count() == 0))
        complain(range, "has a wrong pointer");
      return page;
    } catch (const Error&) {
      complain(range, fmt::format("is damaged (at byte {} of the data file)",
                                  file_.layout().extent(ref.where).offset));
      census.complete = false;
      return {};
    }
  }

  void check_cell(const Cell& cell, const KeyRange& range, Version birth) {
    const size_t size = cell.large() ? cell.large_size : cell.value.size();
    ++census.report.keys;
    census.report.key_value_bytes += cell.key.size() + size;
    if (cell.stamp > birth || cell.written > cell.stamp) complain(range, "has a cell newer than itself");
    if (cell.large() != file_.geometry().is_large(cell.key.size(), size))
      complain(range, "holds a value wrongly");
    if (cell.large() && value_size(cell.ref, range, cell.stamp) != size && census.complete) {
      complain(range, "has a value of the wrong size");
    }
  }

  size_t value_size(const Ref& ref, const KeyRange& range, Version newest) {
    const PageHandle page = enter(ref, range, newest);
    if (!page) return 0;
    size_t size = page->value_bytes().size();
    for (size_t i = 0; i < page->ref_count(); ++i) size += value_size(page->ref(i), range, ref.birth);
    return size;
  }

  PageFile& file_;
  bool writing_;
  std::function<void(uint64_t)> progress_;
};

}  // namespace

TreeCensus verify_tree(PageFile& file, const Snapshot& snapshot, bool writing,
                       const std::function<void(uint64_t)>& progress) {
  Verifier verifier(file, writing, progress);
  verifier.walk(snapshot.root(), {}, std::nullopt, snapshot.version());
  return std::move(verifier.census);
}

}  // namespace tidemark
