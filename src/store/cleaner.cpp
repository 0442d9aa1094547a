#include "store/cleaner.h"

#include <algorithm>

namespace tidemark {
namespace {

// Waste is measured against what the tree needs. More of it means fewer pages to move:
// journal/stored-pages.md.
constexpr double kUsualWaste = 0.45;
constexpr double kLeastWaste = 0.12;
constexpr uint64_t kIgnoredSegments = 8;
// A fuller segment costs more to empty than it gives back, unless the disk is short.
constexpr double kFullestVictim = 0.8;
constexpr double kFullestUrgentVictim = 0.9;
constexpr uint64_t kFewestUnsavedPages = 64;
// What moving a record costs beside its bytes: above all, a change to its parent.
constexpr uint64_t kCostPerRecord = 100;
// A leaf is cold once it has not changed for this many commits for each page of the tree.
constexpr uint64_t kColdCommitsPerPage = 4;
// By then the damage that kept a segment from being emptied may have been repaired.
constexpr uint64_t kReviewsWhileStuck = 256;

// Bare pages count as if they were compressed, so that they soon are.
uint64_t needed_bytes(const SegmentUse::Entry& entry) { return entry.bare ? entry.bytes / 4 : entry.bytes; }

}  // namespace

void Cleaner::review(const SegmentUse& used, bool pass_saved, uint64_t room_bytes) {
  moved_at_review_ = pages_moved_;
  made_since_review_ = 0;
  victims_.keep_only(used.segments());
  stuck_.keep_only(++reviews_ % kReviewsWhileStuck == 0 ? SegmentSet() : used.segments());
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
  urgent_ = room_bytes < used.bytes() / 2;
  const double share = urgent_ ? kLeastWaste : std::clamp(saved, kLeastWaste, kUsualWaste);
  const auto allowed = static_cast<uint64_t>(share * static_cast<double>(needed)) +
                       (urgent_ ? 1 : kIgnoredSegments) * segment_bytes;
  // A pass can gain only a part of the room, and the checkpoints meanwhile must take less than that.
  most_unsaved_bytes_ = urgent_ && waste > allowed
                            ? std::max(room_bytes / 16, kFewestUnsavedPages * file_.geometry().page_size)
                            : UINT64_MAX;
  pressed_ = waste > allowed + allowed / 4;
  if (victims_.size() != 0 || waste <= allowed) return;
  // A pass leaves some waste of its own, so an idle store could go on for ever.
  if (tip_.changes() == changes_at_pass_ && waste >= waste_at_pass_) return;
  choose_victims(used, candidates, waste - allowed * 3 / 4, room_bytes);
  if (walking_) std::tie(changes_at_pass_, waste_at_pass_) = std::pair(tip_.changes(), waste);
}

void Cleaner::choose_victims(const SegmentUse& used, const SegmentSet& candidates, uint64_t wanted_bytes,
                             uint64_t room_bytes) {
  const auto segment_bytes = static_cast<double>(file_.layout().segment_bytes());
  std::vector<std::pair<double, Segment>> by_cost;
  candidates.for_each([&](Segment segment) {
    const SegmentUse::Entry& entry = used[segment];
    const double fill = static_cast<double>(needed_bytes(entry)) / segment_bytes;
    const uint64_t cost = entry.bytes + entry.records * kCostPerRecord;
    if (fill < (urgent_ ? kFullestUrgentVictim : kFullestVictim))
      by_cost.emplace_back(static_cast<double>(cost) / (1 - fill), segment);
  });
  std::ranges::sort(by_cost);
  oldest_birth_ = kVersionLimit;
  // A segment's pages lie all over the tree, so it is free only when the pass ends. Until then they are on
  // the disk twice.
  uint64_t budget =
      std::min(room_bytes, used.bytes() + 4 * kIgnoredSegments * file_.layout().segment_bytes()) / 4;
  for (const auto& [cost, segment] : by_cost) {
    if (used[segment].bytes > budget) continue;
    budget -= used[segment].bytes;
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
  if (urgent_) return walking_ && made_since_review_ <= checkpoint_pages / 2;
  const uint64_t share = checkpoint_pages / (pressed_ ? 2 : 4);
  return walking_ && (pages_moved_ - moved_at_review_ <= share || (pressed_ && room_to_spare));
}

void Cleaner::step(size_t pages) {
  const Tip::State state = tip_.state();
  const Version version = state.snapshot->version();
  if (!sink_) sink_ = std::make_unique<PageSink>(file_);
  // Writing cold leaves whole takes room that the pass has not counted on.
  Sweep sweep(
      file_, *sink_,
      {.victims = victims_,
       .oldest_birth = oldest_birth_,
       .cold_until = urgent_ ? 0 : version - std::min(version, kColdCommitsPerPage * file_.saved_pages()),
       .made = state.generation + 1,
       .from = from_},
      pressed_ ? 2 * pages : pages);
  try {
    sweep.look(state.snapshot->root(), {});
    sink_->flush();
  } catch (const Error&) {
    // No page needs what is still pending, and no later write may wait for room for it.
    close_sink();
    throw;
  }
  if (sweep.moving() != 0) {
    const auto lock = tip_.lock();
    TreeChange change(file_, tip_.next_generation());
    const Ref root = sweep.move(change, tip_.snapshot()->root(), copied_);
    made_since_review_ += change.made().size();
    tip_.rearrange(change, root);
  }
  pages_moved_ += sweep.moving();
  walking_ = sweep.until().has_value();
  from_ = sweep.until().value_or("");
}

void Cleaner::close_sink() {
  if (sink_) copied_.segments.insert(sink_->segments());
  sink_.reset();
}

CopiedLeaves Cleaner::take_copied() {
  if (!walking_) close_sink();
  if (sink_) copied_.segments.insert(sink_->take_full_segments());
  return std::exchange(copied_, CopiedLeaves(file_.geometry()));
}

}  // namespace tidemark
