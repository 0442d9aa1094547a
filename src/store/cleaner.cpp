#include "store/cleaner.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "page/page_writer.h"

namespace tidemark {
namespace {

// Waste is measured against what the tree needs. More of it means fewer pages to move:
// journal/stored-pages.md.
constexpr double kUsualWaste = 0.5;
constexpr double kLeastWaste = 0.12;
constexpr uint64_t kIgnoredSegments = 8;
// A fuller segment costs more to empty than it gives back.
constexpr double kFullestVictim = 0.8;

// Bare pages count as if they were compressed, so that they soon are.
uint64_t needed_bytes(const SegmentUse::Entry& entry) { return entry.bare ? entry.bytes / 4 : entry.bytes; }

// One step of a pass. It reads without the tip's lock, and then changes the tip without reading.
class Sweep {
 public:
  Sweep(PageFile& file, const SegmentSet& victims, Version oldest_birth, Bytes from, size_t pages)
      : file_(file), victims_(victims), oldest_birth_(oldest_birth), from_(from), pages_left_(pages) {}

  // Returns whether to go on.
  bool look(const Ref& ref, const Key& low) {
    if (ref.birth < oldest_birth_) return true;
    PageHandle page;
    try {
      const bool moves = ref.unsaved() == nullptr && needs_a_victim(ref);
      if (!moves && ref.childless()) return true;
      page = file_.load(ref, Access::kOnce);
      if (ref.unsaved() == nullptr) seen_.emplace(ref.where, Seen{page, moves});
      moving += moves ? 1 : 0;
    } catch (const Error&) {
      file_.suspect(low.str());
      return true;
    }
    pages_left_ -= pages_left_ > 0 ? 1 : 0;
    if (page->level() != Page::kValueLevel) return look_below(*page, low);
    for (size_t i = 0; i < page->ref_count(); ++i) look(page->ref(i), low);
    return true;
  }

  // The same subtree, with copies of the pages that move and of those above them.
  Ref move(TreeChange& change, const Ref& ref) const {
    const auto seen = seen_.find(ref.where);
    const Page* page = seen != seen_.end() ? seen->second.page.get() : ref.unsaved();
    if (page == nullptr || ref.birth < oldest_birth_) return ref;
    Page* copy = nullptr;
    const auto make_copy = [&] {
      if (copy != nullptr) return;
      PageWriter(*(copy = change.make_page())).copy(*page);
      change.drop(ref);
    };
    if (seen != seen_.end() && seen->second.moves) make_copy();
    const bool interior = !page->is_leaf() && page->level() != Page::kValueLevel;
    const size_t end = interior && until ? page->child_for(*until) + 1 : page->ref_count();
    for (size_t i = interior ? page->child_for(from_) : 0; i < end; ++i) {
      const Ref child = page->ref(i);
      const Ref moved = move(change, child);
      if (moved.where == child.where) continue;
      make_copy();
      PageWriter(*copy).set_ref(i, moved);
    }
    return copy != nullptr ? Ref::to_unsaved(copy, ref.birth) : ref;
  }

  std::optional<std::string> until;  // unset if the walk reached the last key
  size_t moving = 0;

 private:
  struct Seen {
    PageHandle page;
    bool moves;
  };

  bool needs_a_victim(const Ref& ref) {
    const FileLayout& layout = file_.layout();
    if (victims_.contains(layout.segment_at(layout.extent(ref.where, ref.copies() - 1).offset))) return true;
    return std::ranges::any_of(file_.records().trace(ref.where),
                               [&](uint64_t where) { return victims_.contains(layout.segment_of(where)); });
  }

  bool look_below(const Page& page, const Key& low) {
    if (page.ref_count() == 0) return true;
    Cells cells;
    page.append_cells(cells);
    const size_t first = page.is_leaf() ? page.lower_bound(from_) : page.child_for(from_);
    for (size_t i = first; i < cells.size(); ++i) {
      if (page.is_leaf() && !cells[i].large()) continue;
      if (pages_left_ == 0 && i > first) {
        until = cells[i].key.str();
        return false;
      }
      if (!look(cells[i].ref, cells[i].key.size() == 0 ? low : cells[i].key)) return false;
    }
    return true;
  }

  PageFile& file_;
  const SegmentSet& victims_;
  Version oldest_birth_;
  Bytes from_;
  size_t pages_left_;
  boost::unordered_flat_map<uint64_t, Seen> seen_;
};

}  // namespace

void Cleaner::review(const SegmentUse& used, bool pass_saved, bool tight) {
  moved_at_review_ = pages_moved_;
  victims_.keep_only(used.segments());
  stuck_.keep_only(used.segments());
  if (victims_.size() == 0) walking_ = false;
  if (!walking_ && pass_saved) stuck_.insert(std::exchange(victims_, {}));

  SegmentSet candidates = file_.space().settled();
  candidates.keep_only(used.segments());
  candidates.erase(stuck_);
  const uint64_t segment_bytes = file_.layout().segment_bytes();
  uint64_t needed = 0;
  uint64_t waste = 0;
  candidates.for_each([&](Segment segment) {
    needed += needed_bytes(used[segment]);
    waste += segment_bytes - std::min(segment_bytes, needed_bytes(used[segment]));
  });
  // Pages that do not compress should take little more room than they would bare.
  const double saved =
      static_cast<double>(used.pages() * file_.geometry().page_size) / static_cast<double>(needed + 1) - 1;
  const double share = tight ? kLeastWaste : std::clamp(saved, kLeastWaste, kUsualWaste);
  const auto allowed =
      static_cast<uint64_t>(share * static_cast<double>(needed)) + kIgnoredSegments * segment_bytes;
  pressed_ = waste > allowed + allowed / 4;
  if (victims_.size() == 0 && waste > allowed) choose_victims(used, candidates, waste - allowed * 3 / 4);
}

void Cleaner::choose_victims(const SegmentUse& used, const SegmentSet& candidates, uint64_t wanted_bytes) {
  const auto segment_bytes = static_cast<double>(file_.layout().segment_bytes());
  const uint64_t page_bytes = used.bytes() / std::max<uint64_t>(used.pages(), 1);
  std::vector<std::pair<double, Segment>> by_cost;
  candidates.for_each([&](Segment segment) {
    const SegmentUse::Entry& entry = used[segment];
    const double fill = static_cast<double>(needed_bytes(entry)) / segment_bytes;
    // A page is moved whole, even if the segment holds only a patch of it.
    const uint64_t cost = entry.bare ? entry.bytes : std::max(entry.bytes, entry.records * page_bytes);
    if (fill < kFullestVictim) by_cost.emplace_back(static_cast<double>(cost) / (1 - fill), segment);
  });
  std::ranges::sort(by_cost);
  oldest_birth_ = kVersionLimit;
  for (const auto& [cost, segment] : by_cost) {
    victims_.insert(segment);
    oldest_birth_ = std::min(oldest_birth_, used[segment].oldest_birth);
    const uint64_t gained = file_.layout().segment_bytes() - needed_bytes(used[segment]);
    if (gained >= wanted_bytes) break;
    wanted_bytes -= gained;
  }
  walking_ = victims_.size() != 0;
  from_.clear();
}

bool Cleaner::may_go_on(uint64_t checkpoint_pages, bool room_to_spare) const {
  const uint64_t share = checkpoint_pages / (pressed_ ? 2 : 4);
  return walking_ && (pages_moved_ - moved_at_review_ <= share || (pressed_ && room_to_spare));
}

void Cleaner::step(size_t pages) {
  Sweep sweep(file_, victims_, oldest_birth_, from_, pages);
  const SnapshotPtr snapshot = tip_.state().snapshot;
  sweep.look(snapshot->root(), {});
  if (sweep.moving != 0) {
    const auto lock = tip_.lock();
    TreeChange change(file_, tip_.next_generation());
    const Ref root = sweep.move(change, tip_.snapshot()->root());
    tip_.rearrange(change, root);
  }
  pages_moved_ += sweep.moving;
  walking_ = sweep.until.has_value();
  from_ = sweep.until.value_or("");
}

}  // namespace tidemark
