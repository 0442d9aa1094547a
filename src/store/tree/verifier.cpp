#include "store/tree/verifier.h"

#include <deque>

#include "base/printable.h"
#include "page/page_image.h"

namespace tidemark {
namespace {

constexpr size_t kMaxProblems = 100;

// A page of this level has thousands of leaves below it.
constexpr unsigned kVerifiedPartLevel = 2;
constexpr uint64_t kPagesPerReport = 1024;

struct Part {
  Ref ref;
  KeyRange range;
  Version newest;
};

class Verifier {
 public:
  // With `parts`, it leaves the subtrees of kVerifiedPartLevel there instead of walking them.
  Verifier(PageFile& file, bool writing, const std::function<void()>& on_pages,
           std::vector<Part>* parts = nullptr)
      : census(file.geometry()), file_(file), writing_(writing), on_pages_(on_pages), parts_(parts) {}

  void walk(const Ref& ref, const KeyRange& range, std::optional<unsigned> level, Version newest) {
    if (parts_ != nullptr && level == kVerifiedPartLevel) return parts_->push_back({ref, range, newest});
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
    if (++census.report.pages % kPagesPerReport == 0) on_pages_();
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
  const std::function<void()>& on_pages_;
  std::vector<Part>* parts_;
};

void add(TreeCensus& all, TreeCensus& part) {
  all.report.pages += part.report.pages;
  all.report.keys += part.report.keys;
  all.report.key_value_bytes += part.report.key_value_bytes;
  for (std::string& problem : part.report.problems) {
    if (all.report.problems.size() < kMaxProblems) all.report.problems.push_back(std::move(problem));
  }
  all.stored.add(part.stored);
  all.saved_and_in_memory.add(part.saved_and_in_memory);
  all.unsaved_pages += part.unsaved_pages;
  all.complete &= part.complete;
}

}  // namespace

TreeCensus verify_tree(PageFile& file, const Snapshot& snapshot, bool writing, const SpareThreads& threads,
                       const std::function<void(uint64_t)>& progress) {
  std::mutex mutex;
  uint64_t pages = 0;
  const std::function<void()> on_pages = [&] {
    const std::lock_guard lock(mutex);
    if (progress) progress(pages += kPagesPerReport);
  };
  std::vector<Part> parts;
  Verifier top(file, writing, on_pages, &parts);
  top.walk(snapshot.root(), {}, std::nullopt, snapshot.version());
  // Each count is as long as the file has segments, so there are few.
  std::deque<Verifier> shares;
  while (shares.size() < std::min(parts.size(), 4 * threads.count + 1))
    shares.emplace_back(file, writing, on_pages);
  threads.share(shares.size(), [&](size_t share) {
    for (size_t i = share * parts.size() / shares.size(); i < (share + 1) * parts.size() / shares.size(); ++i)
      shares[share].walk(parts[i].ref, parts[i].range, kVerifiedPartLevel, parts[i].newest);
  });
  for (Verifier& share : shares) add(top.census, share.census);
  return std::move(top.census);
}

}  // namespace tidemark
