#include "store/cleaner.h"

#include <algorithm>

namespace tidemark {
namespace {

// Waste is measured against what the tree needs. More of it means fewer pages to move: journal/cleaning.md.
constexpr double kUsualWaste = 0.45;
constexpr double kTightWaste = 0.2;
constexpr double kLeastWaste = 0.12;
constexpr uint64_t kIgnoredSegments = 8;
// Of the directory, against its pages in memory. The log and the open segments take some of that.
constexpr double kWantedSize = 0.31;
constexpr uint64_t kOtherSegments = 32;
// Against the waste that is allowed.
constexpr double kLeftByPass = 0.75;
constexpr double kFarTooMuch = 1.75;
// By the checkpoints, against what the pass frees.
constexpr double kWrittenDuringPass = 0.5;
// A fuller segment costs more to empty than it gives back, unless the disk is short.
constexpr double kFullestVictim = 0.8;
constexpr double kFullestUrgentVictim = 0.95;
// Where the waste is spread thinly, and a commit lacks room.
constexpr double kFullestLastVictim = 0.995;
// A pass over a large tree takes minutes, and changes that wait for it stop for many seconds at a time. With
// this much room, and a share of the waste, it has time to work beside them.
constexpr uint64_t kAmpleSegments = 256;
constexpr double kAmpleOfWaste = 0.25;
// Changes wait rather than take the room that the cleaner needs to make more.
constexpr uint64_t kReservedSegments = 6;
// Of room and waste together. With less, few segments are sparse enough to be worth emptying.
constexpr double kLeastSlack = 0.08;
constexpr uint64_t kFewestUnsavedPages = 64;
// A leaf is cold once it has not changed for this many commits for each page of the tree.
constexpr uint64_t kColdCommitsPerPage = 4;
// By then the damage that kept a segment from being emptied may have been repaired.
constexpr uint64_t kReviewsWhileStuck = 256;
constexpr uint64_t kMostVainPasses = 4;
// A pass of one full segment gains less than it wastes in parents, which comes back only when theirs is full.
constexpr uint64_t kMostVainPassesWhenWanted = 32;
// A pass reads every patch, so it comes once the mean leaf has gained this many:
// journal/scattered-changes.md.
constexpr uint64_t kStackedPerLeaf = 2;
// So that a pass also ends under a trickle of changes.
constexpr Duration kLongestPause = std::chrono::milliseconds(500);
// A pass over a small tree ends sooner. One over a large tree takes minutes, however little it frees.
constexpr Duration kLongestHold = std::chrono::seconds(1);

uint64_t share_of(uint64_t bytes, double share) {
  return static_cast<uint64_t>(share * static_cast<double>(bytes));
}

double ratio(uint64_t bytes, uint64_t other) {
  return static_cast<double>(bytes) / static_cast<double>(other + 1);
}

}  // namespace

void Cleaner::review(const SegmentUse& used, bool pass_saved, uint64_t room_bytes, bool room_wanted,
                     bool yields) {
  made_since_review_ = 0;
  const bool had_victims = victims_.segments.size() != 0;
  victims_.segments.keep_only(used.segments());
  stuck_.keep_only(++reviews_ % kReviewsWhileStuck == 0 ? SegmentSet() : used.segments());
  if (had_victims && victims_.segments.size() == 0) walking_ = false;
  if (!walking_ && pass_saved) stuck_.insert(std::exchange(victims_.segments, {}));

  SegmentSet candidates = file_.space().settled();
  candidates.keep_only(used.segments());
  chooser_.observe(used, candidates, bytes_saved());
  candidates.erase(stuck_);
  const uint64_t segment_bytes = file_.layout().segment_bytes();
  uint64_t needed = 0;
  uint64_t waste = 0;
  candidates.for_each([&](Segment segment) {
    needed += needed_bytes(used[segment]);
    waste += segment_bytes - std::min(segment_bytes, needed_bytes(used[segment]));
  });
  uint64_t allowed = allowed_waste(used, needed);
  const bool starved = room_bytes < kReservedSegments * segment_bytes + room_.now().for_parents();
  const bool ample = room_bytes >= std::max(kAmpleSegments * segment_bytes, share_of(waste, kAmpleOfWaste));
  tight_ = starved || room_wanted || room_bytes < waste;
  urgent_ = starved || room_wanted || (tight_ && !ample);
  overgrown_ = waste > share_of(allowed, kFarTooMuch) ||
               stacked_ > kStackedPerLeaf * (2 * used.pages() + (walking_ ? leaves_seen_ : 0));
  cramped_ = room_bytes + waste < share_of(needed, kLeastSlack) + 2 * kReservedSegments * segment_bytes;
  waste_ = waste;
  fullest_victim_ = tight_ ? kFullestUrgentVictim : kFullestVictim;
  if (room_bytes < waste || (starved && room_wanted))
    fullest_victim_ = std::clamp(ratio(needed, needed + waste), kFullestUrgentVictim, kFullestLastVictim);
  if (tight_) allowed = std::min(allowed, (waste + (starved || room_wanted ? 0 : room_bytes)) / 2);
  if (victims_.segments.size() == 0 && !yields && waste > allowed && may_gain(waste, room_wanted))
    begin_pass(used, candidates, waste, allowed, room_bytes);
  if (victims_.segments.size() == 0 && !walking_ && !tight_ && stacked_ > kStackedPerLeaf * used.pages()) {
    victims_ = {.oldest_birth = 0};
    begin_walk();
  }

  // A pass gains only a part of the room, and the checkpoints between two passes must take less than that.
  const uint64_t page_size = file_.geometry().page_size;
  const double share = urgent_ ? std::min(2 * ratio(waste, needed), 1.0) / 16 : 0.5;
  const bool last_room = !std::exchange(owes_turn_, false) && starved && victims_.segments.size() != 0;
  if (last_room && !holds_changes()) hold_began_ = clock_.now();
  most_unsaved_bytes_ =
      last_room ? 0 : std::max(share_of(room_bytes, share), kFewestUnsavedPages * page_size);
  room_for_pages_ = room_bytes / 8 / page_size;
}

// A pass leaves some waste of its own, so an idle store could go on for ever.
bool Cleaner::may_gain(uint64_t waste, bool room_wanted) {
  if (std::exchange(changes_at_pass_, tip_.changes()) != tip_.changes() || waste < least_waste_) {
    least_waste_ = waste;
    vain_passes_ = 0;
  }
  return vain_passes_ < (room_wanted ? kMostVainPassesWhenWanted : kMostVainPasses);
}

void Cleaner::limit_hold() {
  if (!holds_changes() || clock_.now() - hold_began_ < kLongestHold) return;
  owes_turn_ = true;
  rest();
}

void Cleaner::rest() {
  if (holds_changes()) most_unsaved_bytes_ = kFewestUnsavedPages * file_.geometry().page_size;
}

uint64_t Cleaner::allowed_waste(const SegmentUse& used, uint64_t needed) const {
  // Pages that compress too little for the wanted size should at least take little more than they would bare.
  const double bare = ratio(used.pages() * file_.geometry().page_size, needed);
  const uint64_t segment_bytes = file_.layout().segment_bytes();
  const double wanted = bare * kWantedSize - ratio(kOtherSegments * segment_bytes, needed);
  const double share =
      std::min(std::clamp(wanted - 1, kTightWaste, kUsualWaste), std::max((bare - 1) / 2, kLeastWaste));
  return share_of(needed, share) + kIgnoredSegments * segment_bytes;
}

void Cleaner::begin_pass(const SegmentUse& used, const SegmentSet& candidates, uint64_t waste,
                         uint64_t allowed, uint64_t room_bytes) {
  // A segment's pages may lie all over the tree, and it is free only when all have moved. Until then they are
  // on the disk twice, and if a snapshot keeps the segment, for longer.
  const uint64_t segment_bytes = file_.layout().segment_bytes();
  const uint64_t room = room_bytes - std::min(room_bytes, tip_.lifetimes().held_segments() * segment_bytes);
  const uint64_t most_bytes = std::min(std::max(room / 3, std::min(room / 3 * 2, segment_bytes)),
                                       used.bytes() / 4 + kIgnoredSegments * segment_bytes);
  Victims chosen = chooser_.choose(used, candidates,
                                   {.gained_bytes = waste - share_of(allowed, kLeftByPass),
                                    .most_bytes = most_bytes,
                                    .most_needed_bytes = allowed / 2,
                                    .fullest = fullest_victim_});
  if (chosen.segments.size() == 0) return;
  victims_ = std::move(chosen);
  pace_ =
      ratio(std::min(share_of(victims_.gained_bytes, kWrittenDuringPass), room_bytes / 4), victims_.bytes);
  paid_until_ = bytes_saved();
  ++vain_passes_;
  begin_walk();
}

void Cleaner::begin_walk() {
  walking_ = true;
  from_.clear();
  stacked_ = leaves_seen_ = 0;
}

// A page that it looks at may be written twice, or stand for several patched leaves.
uint64_t Cleaner::most_step_pages() const { return room_.now().pages_for_cleaner(tip_.unsaved_pages()) / 4; }

void Cleaner::give_up() {
  walking_ = false;
  victims_ = {};
}

bool Cleaner::step_is_due(Changes changes, uint64_t most_pages) {
  if (!walking_ || made_since_review_ > (urgent_ ? std::min(most_pages, room_for_pages_) : most_pages))
    return false;
  // Making up for the pause later would only put the changes behind again.
  if (changes == Changes::kBehind && can_wait()) {
    paid_until_ = std::max(paid_until_, bytes_saved());
    return false;
  }
  return (victims_.segments.size() != 0 && bytes_saved() > paid_until_) ||
         stacked_ > kStackedPerLeaf * leaves_seen_ || changes == Changes::kNone || holds_changes() ||
         (changes == Changes::kSteady && clock_.now() - last_step_ >= kLongestPause);
}

void Cleaner::step(size_t pages, const SpareThreads& threads) {
  const Tip::State state = tip_.state();
  const Version version = state.snapshot->version();
  last_step_ = clock_.now();
  const uint64_t written = file_.records().bytes_written();
  if (!sink_) sink_ = std::make_unique<PageSink>(file_, spare_threads_);
  const bool pressed = overgrown_ || (tight_ && !urgent_);
  // Writing cold leaves whole takes room that the pass has not counted on.
  Sweep sweep(
      file_, *sink_,
      {.victims = victims_.segments,
       .oldest_birth = victims_.oldest_birth,
       .cold_until =
           tight_ ? 0 : file_.records().clock().before(version, kColdCommitsPerPage * file_.saved_pages()),
       .made = state.generation + 1,
       .from = from_},
      std::clamp<uint64_t>(most_step_pages(), 1,
                           pressed ? std::clamp<size_t>(threads.count + 1, 4, 8) * pages : pages));
  try {
    sweep.look(state.snapshot->root(), threads);
    sink_->flush();
    // Readers are led to the copies at once, and a sync that failed later would leave them no way back.
    if (file_.records().bytes_written() != written) file_.records().sync();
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
  bytes_copied_ += file_.records().bytes_written() - written;
  paid_until_ += share_of(sweep.bytes_left_behind(), pace_);
  copied_.passed.insert(sweep.passed().begin(), sweep.passed().end());
  leaves_seen_ += sweep.leaves_seen();
  pages_moved_ += sweep.moving();
  walking_ = sweep.until().has_value();
  from_ = sweep.until().value_or("");
}

void Cleaner::close_sink() {
  if (sink_) copied_.segments.insert(sink_->segments());
  sink_.reset();
}

CopiedLeaves Cleaner::take_copied() {
  if (sink_) copied_.segments.insert(sink_->take_full_segments());
  return std::exchange(copied_, CopiedLeaves(file_.geometry()));
}

}  // namespace tidemark
