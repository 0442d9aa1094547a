#include "store/checkpointer.h"

#include "io/read_pace.h"
#include "page/page_image.h"
#include "store/stop_if_interrupted.h"

namespace tidemark {
namespace {

// Of the room for unsaved pages.
constexpr double kFillWhenDue = 4.0 / 7;
constexpr double kFillWhenPressed = 0.75;
constexpr double kFillNearWaiting = 0.06;  // below what is allowed
// A change that has to wait does so for one step.
constexpr uint64_t kMostStepBytes = 2 << 20;
// Of pages that old snapshots keep, so much may lie outside the cache: journal/beyond-the-cache.md.
constexpr uint64_t kMostExcusedBytes = uint64_t{64} << 20;
constexpr size_t kStepsAfterLongWait = 16;
constexpr uint64_t kIdFiles = 8;
constexpr size_t kPagesPerCleaning = 256;
// After a checkpoint that stacked one in so many, the next does not wait to be pressed.
constexpr uint64_t kPagesPerStacked = 32;
// A small tree is counted again before its header is written.
constexpr size_t kPagesRecountedAtOnce = 1024;
constexpr std::chrono::milliseconds kLongWait(3);
constexpr std::chrono::milliseconds kCleanersTurn(500);
constexpr std::chrono::seconds kBehindFor(1);
constexpr std::chrono::seconds kWantedFor(1);
// So that the commit for which ids have left the disk gets that room.
constexpr std::chrono::seconds kIdsStayAway(3);

}  // namespace

Checkpointer::Checkpointer(Parts parts, Manifest manifest)
    : parts_(std::move(parts)),
      manifest_(std::move(manifest)),
      sink_(parts_.file, parts_.options.spare_threads.executor),
      cleaner_(parts_.file, parts_.tip, parts_.room, parts_.environment.clock,
               parts_.options.spare_threads.executor),
      last_begun_(parts_.environment.clock.now()),
      log_start_(manifest_.log_start),
      saved_version_(manifest_.label.version) {
  parts_.file.records().codec().learn(manifest_.dictionaries);
}

uint64_t Checkpointer::unsaved_bytes() const {
  return parts_.tip.unsaved_pages() * parts_.file.geometry().page_size;
}

uint64_t Checkpointer::log_bytes() const {
  const LogOffset start = log_start_;
  return parts_.log.end() - start;
}

uint64_t Checkpointer::log_limit() const {
  return std::min(parts_.options.checkpoint_log_bytes, parts_.room.now().log_allowance(log_bytes()));
}

// A log gives its room back a file at a time.
uint64_t Checkpointer::log_file_bytes() const {
  return std::min(parts_.options.log_segment_bytes, parts_.room.now().log_allowance(log_bytes()));
}

uint64_t Checkpointer::id_file_bytes() const {
  return std::min(log_file_bytes(),
                  std::max(parts_.ids.saved_bytes() / kIdFiles, parts_.options.least_id_bytes / 2));
}

bool Checkpointer::disk_is_short() const {
  return parts_.health.out_of_space() || log_file_bytes() < parts_.options.log_segment_bytes;
}

void Checkpointer::measure_room() {
  parts_.room.measure();
  parts_.log.set_segment_bytes(log_file_bytes());
  parts_.ids.set_file_bytes(id_file_bytes());
}

// Further pages in memory that old snapshots keep come out of the same cache. Some room always stays, so that
// a pin can make checkpoints frequent but cannot stop changes. A snapshot can keep all that was unsaved when
// it was taken, so in a large cache that is only half, and the other half does for the changes made
// meanwhile.
uint64_t Checkpointer::memory_for_unsaved() const {
  const uint64_t cache = parts_.file.page_budget_bytes();
  const uint64_t least = std::min(cache / 8, parts_.options.unsaved_bytes / 7);
  const uint64_t shared = cache / 8 * 7;
  uint64_t held = parts_.tip.lifetimes().held_pages() * parts_.file.geometry().page_size;
  const uint64_t most = std::min(shared, std::max(parts_.options.unsaved_bytes, cache / 2));
  // Where more than half may be unsaved, a snapshot can keep that much more.
  held -= std::min({held, most - std::min(most, cache / 2), kMostExcusedBytes});
  return std::min(shared - std::min(held, shared - least), most);
}

double Checkpointer::fill(uint64_t excused_memory) const {
  const auto share = [](uint64_t bytes, uint64_t limit) {
    return limit == 0 ? 1.0 : static_cast<double>(bytes) / static_cast<double>(limit);
  };
  const uint64_t memory = parts_.tip.unsaved_memory();
  return std::max(share(memory - std::min(memory, excused_memory), memory_for_unsaved()),
                  share(unsaved_bytes(), cleaner_.most_unsaved_bytes()));
}

uint64_t Checkpointer::memory_for_a_change() const {
  const auto left = [](uint64_t bytes, uint64_t limit) { return limit - std::min(limit, bytes); };
  return std::max(std::min(left(parts_.tip.unsaved_memory(), memory_for_unsaved()),
                           left(unsaved_bytes(), cleaner_.most_unsaved_bytes())),
                  parts_.file.page_budget_bytes() / 8);
}

bool Checkpointer::nearly_full() const {
  return !parts_.room.now().has_working_room(parts_.file.layout().segment_bytes(),
                                             parts_.tip.unsaved_pages());
}

bool Checkpointer::overdue(uint64_t excused_memory) const {
  return fill(excused_memory) >= allowed_fill_ || log_bytes() >= 4 * log_limit() || squeezed();
}

void Checkpointer::note_behind() { behind_until_ = parts_.environment.clock.now() + kBehindFor; }

bool Checkpointer::pressed() const {
  return fill() >= std::min(kFillWhenPressed, allowed_fill_ - kFillNearWaiting) ||
         log_bytes() >= 2 * log_limit();
}

bool Checkpointer::has_large_file() const {
  return parts_.file.saved_bytes() >= parts_.options.large_file_bytes;
}

bool Checkpointer::replay_is_long() const {
  return has_large_file() && parts_.tip.replaced_pages() >= parts_.options.replay_pages;
}

unsigned Checkpointer::patched_levels() const {
  if (cleaner_.cramped()) return 0;
  return parts_.options.patches_upper_pages && has_large_file() ? 3 : 2;
}

// The file holds a checkpoint's records beside those that they replace, and grows for good to do so.
bool Checkpointer::would_swell_the_file() const {
  const uint64_t bytes = parts_.tip.unsaved_pages() * parts_.file.usual_record_bytes();
  return bytes >= std::max(parts_.options.checkpoint_record_bytes, parts_.file.saved_bytes() / 8);
}

bool Checkpointer::due() const {
  const StoreOptions& options = parts_.options;
  return running() ||
         (has_work() && (hurried_ || squeezed() || parts_.ids.piled_up() || fill() >= kFillWhenDue ||
                         log_bytes() >= log_limit() || replay_is_long() || would_swell_the_file() ||
                         parts_.environment.clock.now() - last_begun_ >= options.checkpoint_interval));
}

void Checkpointer::step(bool awaited) {
  parts_.health.require_sound();
  if (settling_) {
    const Instant asked = parts_.environment.clock.now();
    const auto lock = parts_.tip.lock();
    // Each step first waits for a batch of changes, which a heavy load makes long.
    const size_t pages = parts_.options.pages_per_checkpoint_step / 2 + 1;
    const bool waited = parts_.environment.clock.now() - asked >= kLongWait;
    settling_ = !stop_if_interrupted(
        parts_.health, [&] { return parts_.tip.settle(waited ? kStepsAfterLongWait * pages : pages); });
    if (!settling_ && stacked_) cleaner_first_until_ = asked + (asked - last_begun_) / 2;
  } else {
    stop_if_interrupted(parts_.health, [&] {
      !run_ ? begin() : run_->pages.done() ? finish() : write_pages(awaited);
    });
  }
}

bool Checkpointer::clean(Thread thread) {
  // A checkpoint that lacks room comes first. A commit that lacks it is the very reason to clean.
  if (parts_.health.failed() || (parts_.health.is_full(Health::Writer::kPages) && has_work())) {
    recount_.reset();  // It keeps a snapshot.
    cleaner_.rest();
    return false;
  }
  cleaner_.limit_hold();
  // Settling gives memory back and needs no disk, whereas each step of cleaning waits for one.
  if (settling_ && fill() >= kFillWhenDue && !cleaner_.urgent()) return false;
  if (changes_have_the_turn() && (running() || !review_due_)) return false;
  const auto counting = [&] { return thread == Thread::kOfUpkeep && recount_ && !recount_->done(); };
  if (counting()) go_on_counting(kPagesPerCleaning);
  return stop_if_interrupted(parts_.health, [&] { return move_pages(thread); }) || counting();
}

// A pass over a large tree takes minutes. Each checkpoint meanwhile takes only a small share of the room that
// is left, so changes slow down and do not stop.
bool Checkpointer::changes_have_the_turn() const {
  return cleaner_.urgent() && !cleaner_.holds_changes() && overdue() && due() &&
         parts_.environment.clock.now() - last_begun_ >= kCleanersTurn;
}

bool Checkpointer::cleaning_goes_first(Thread thread) {
  const bool owed =
      parts_.environment.clock.now() < cleaner_first_until_ && !(cleaner_.can_wait() && overdue());
  // Settling takes no room.
  return !settling_ && !changes_have_the_turn() && (cleaner_.urgent() || owed) && cleaning_is_due(thread);
}

// The pages that it changes take room from those of commits.
bool Checkpointer::cleaning_is_due(Thread thread) {
  if (thread == Thread::kOfChanges && !cleaner_.outranks_changes()) return false;
  // A leaf that has been stacked may need a victim, and the cleaner cannot move it before it has settled.
  if (running() && stacked_) return false;
  if (replay_is_long() && cleaner_.can_wait()) return false;
  const uint64_t pages = memory_for_unsaved() / parts_.file.geometry().page_size;
  using enum Cleaner::Changes;
  // There may be no changes only because they wait for a checkpoint of the cleaner's own pages.
  const bool idle = parts_.tip.changes() == saved_changes_ && !(cleaner_.urgent() && fill() >= kFillWhenDue);
  const auto changes = behind() ? kBehind : idle ? kNone : kSteady;
  return cleaner_.step_is_due(changes, due() ? pages / 6 : UINT64_MAX);
}

void Checkpointer::hurry_for_room(uint64_t bytes) {
  ask_ids_for_room(bytes);
  wanted_bytes_ = bytes;
  wanted_at_change_ = parts_.tip.changes();
  wanted_until_ = parts_.environment.clock.now() + kWantedFor;
  hurry_for_room();
}

// Snapshots of the same version keep the last pass's victims for a moment. One pass after another would
// always have that room out on loan.
bool Checkpointer::waiting_commit_will_fit(uint64_t room) const {
  if (parts_.tip.changes() != wanted_at_change_ || parts_.environment.clock.now() >= wanted_until_.load())
    return false;
  for (const auto& [version, segments] : parts_.tip.lifetimes().held_segments_by_version()) {
    if (version == parts_.tip.current()->version()) room += segments * parts_.file.layout().segment_bytes();
  }
  return room >= wanted_bytes_ + unsaved_bytes();
}

bool Checkpointer::move_pages(Thread thread) {
  // A pass sees what a page needs only once the tip points to its stored copy.
  const uint64_t held = parts_.tip.lifetimes().held_segments();
  // What a snapshot lets go may be the room that a pass lacked, and an idle store has no next checkpoint.
  const bool freed = held < held_at_review_ && cleaner_.victims().size() == 0;
  if ((review_due_ || room_wanted_ || freed) && !running()) {
    held_at_review_ = held;
    const uint64_t room = parts_.room.measure();
    const bool turn_of_changes = cleaner_.owes_changes_a_turn();
    cleaner_.review(manifest_.used, pass_saved_, room, room_wanted_.exchange(false),
                    waiting_commit_will_fit(room));
    parts_.room.set_waste(cleaner_.waste());
    review_due_ = false;
    // The pages of a step could take all that they may leave unsaved.
    if (turn_of_changes) return true;
  }
  if (!cleaning_is_due(thread)) {
    if (!has_work()) cleaner_.rest();
    return false;
  }
  if (!cleaner_.step_fits()) {
    if (has_work()) {
      hurry();
      return false;
    }
    cleaner_.give_up();
    return review_due_ = true;
  }
  cleaner_.step(std::min(kPagesPerCleaning, parts_.options.pages_per_checkpoint_step),
                pressed() ? parts_.options.spare_threads : SpareThreads());
  if (cleaner_.walking()) return true;
  // Its segments are free once a header has the tree as it is now.
  pass_saved_ = !has_work();
  review_due_ = pass_saved_;
  // Under a load a checkpoint comes soon, and one more would write all the hot pages again.
  if (!pass_saved_ && (cleaner_.urgent() || parts_.tip.changes() == saved_changes_)) hurry();
  return true;
}

void Checkpointer::begin() {
  last_begun_ = parts_.environment.clock.now();
  const auto lock = parts_.tip.lock();
  // NOLINTNEXTLINE(modernize-make-unique): its first member cannot be moved
  run_.reset(
      new Run{.pages = {parts_.tip,
                        parts_.file,
                        sink_,
                        {.saved_root = manifest_.root,
                         .avoided = cleaner_.victims(),
                         .patched_levels = patched_levels(),
                         .left_to_cleaner =
                             [this](uint64_t where) { return !cleaner_.copied().passed.contains(where); }},
                        cleaner_.take_copied()},
              .ids = parts_.ids.capture(),
              .log_end = parts_.log.end(),
              .changes = parts_.tip.changes(),
              .fill = std::clamp(fill(), kFillWhenDue, 1.0),
              .after_a_pass = !cleaner_.walking(),
              .hurried = hurried_.exchange(false),
              .keeps_all_ids = std::exchange(keeps_all_ids_, false),
              .wanted_of_ids = std::exchange(ids_due_, std::nullopt).value_or(0)});
  stacked_ = false;
  pace();
}

void Checkpointer::write_pages(bool awaited) {
  const StoreOptions& options = parts_.options;
  const size_t most =
      std::min<size_t>(options.pages_per_checkpoint_step, kMostStepBytes / parts_.file.geometry().page_size);
  // Beside changes, steps are short and spend no processor time on sharing, until those are about to wait.
  const bool urged = awaited || pressed();
  const bool gentle = parts_.log.end() != run_->log_end && !urged;
  // Saving pending leaves can take all of a cold follower's disk, which its steps and readers need first.
  std::optional<PatientReads> patient;
  if (gentle && run_->pages.tree().has_pending) patient.emplace();
  if ((urged || stacked_many_) && !cleaner_.tight()) run_->pages.begin_to_stack();
  run_->pages.step(gentle ? most / 2 + 1 : most, gentle ? SpareThreads() : options.spare_threads);
  stacked_ = run_->pages.stacked() != 0;
  // Otherwise the sink syncs beside the next steps, unless the disk falls behind.
  if (parts_.file.records().unsynced_bytes() >= (gentle ? options.page_bytes_per_sync : 2 * kMostStepBytes))
    parts_.file.records().sync();
  pace();
}

// Memory comes back only at the end. So on a slow disk the room that is left is handed out as the checkpoint
// goes, and changes slow down evenly instead of stopping.
void Checkpointer::pace() {
  allowed_fill_ = run_->fill + (1 - run_->fill) * (0.25 + 0.625 * run_->pages.progress());
}

void Checkpointer::finish() {
  allowed_fill_ = 1;
  sink_.flush();
  parts_.file.records().sync();
  parts_.log.sync();
  const Tip::Capture& tree = run_->pages.tree();
  Manifest next = manifest_;
  next.label = tree.snapshot->label();
  next.root = saved_ref(tree.snapshot->root());
  next.log_start = run_->log_end;
  next.erases = tree.erases.encode();
  next.commit_ids =
      parts_.ids.save(run_->ids, run_->keeps_all_ids ? UINT64_MAX : id_allowance(run_->wanted_of_ids));
  const uint64_t written = parts_.file.records().bytes_written();
  last_segments_written_ =
      (written - std::exchange(written_before_, written)) / parts_.file.layout().segment_bytes();
  next.used.add(run_->pages.copied().use);
  const auto retired = replace_manifest(std::move(next), sink_.added(), run_->pages.dropped(), run_->hurried);
  {
    const auto lock = parts_.tip.lock();
    parts_.tip.end_checkpoint(tree, retired);
  }
  if (recount_) recount_->hold(tree.snapshot);
  saved_changes_ = run_->changes;
  pass_saved_ = run_->after_a_pass;
  cleaner_.note_stacked(run_->pages.stacked());
  stacked_many_ = run_->pages.stacked() > run_->pages.pages() / kPagesPerStacked;
  scattered_ = stacked_many_ && 2 * tree.blind.scattered > tree.blind.changes;
  run_.reset();
  settling_ = true;
  parts_.log.release(manifest_.log_start);
  parts_.ids.trim(manifest_.commit_ids);
  // The room may be what the next write lacks.
  if (disk_is_short()) drop_spare_log();
  measure_room();
}

std::vector<RetiredSegment> Checkpointer::replace_manifest(Manifest next, const SegmentUse& added,
                                                           const DroppedRecords& dropped, bool hurried) {
  ++next.sequence;
  next.used.add(added);
  const bool all_removed = next.used.remove(dropped.use);
  if (dropped.leaked || !all_removed) next.leaked = leaked_since_recount_ = true;
  next.dictionaries = parts_.file.records().codec().dictionaries();
  if (next.leaked) recount(next, hurried);
  parts_.file.records().salts().add_to(next.used);
  try {
    write_manifest(parts_.environment.disk, parts_.health, parts_.directory, next);
  } catch (const Error&) {
    recount_.reset();
    throw;
  }
  manifest_ = std::move(next);
  parts_.file.note_saved(manifest_.used);
  sink_.hand_over(manifest_.used, cleaner_.cramped());
  if (run_) parts_.file.space().settle(run_->pages.copied().segments);
  log_start_ = manifest_.log_start;
  saved_version_ = manifest_.label.version;
  ++completed_;
  review_due_ = true;
  return parts_.file.space().retire_all_but(manifest_.used.segments());
}

// Finds the space that damage had hidden, once the whole tree can be walked again.
void Checkpointer::recount(Manifest& next, bool hurried) {
  const Instant now = parts_.environment.clock.now();
  if (!recount_ && (hurried || now >= next_recount_)) {
    recount_.emplace(parts_.file, next.root, next.used);
    recount_begun_ = now;
    leaked_since_recount_ = false;
    go_on_counting(kPagesRecountedAtOnce);
  }
  if (!recount_ || !recount_->done()) return;
  next.leaked = !recount_->correct(next.used) || leaked_since_recount_;
  recount_.reset();
}

void Checkpointer::go_on_counting(size_t pages) {
  try {
    recount_->step(pages);
  } catch (const Error&) {
    recount_.reset();
    const Instant now = parts_.environment.clock.now();
    next_recount_ = now + 20 * (now - recount_begun_);
  }
}

void Checkpointer::adopt_staged(const Target& target, const SegmentUse& added, const DroppedRecords& dropped,
                                std::optional<Version> lost_ids) {
  TIDEMARK_CHECK(!has_work());
  Manifest next = manifest_;
  next.label = target.label;
  next.root = target.root;
  next.erases.clear();
  SavedIds& ids = next.commit_ids;
  ids = lost_ids ? SavedIds{ids.start, ids.end, std::max(ids.complete_since, *lost_ids + 1)}
                 : SavedIds{ids.end, ids.end, target.label.version};
  const auto retired = replace_manifest(std::move(next), added, dropped, true);
  const auto lock = parts_.tip.lock();
  if (lost_ids) {
    parts_.ids.skip_to(*lost_ids + 1);
  } else {
    parts_.ids.clear(target.label.version);
  }
  parts_.tip.advance_saved(target.root, target.label, retired);
  if (recount_) recount_->hold(parts_.tip.snapshot());
  saved_changes_ = parts_.tip.changes();
  written_before_ = parts_.file.records().bytes_written();
  last_begun_ = parts_.environment.clock.now();
}

uint64_t Checkpointer::id_allowance(uint64_t wanted) const {
  return std::max(
      parts_.room.now().id_allowance(parts_.ids.saved_bytes(), manifest_.used.segments().size(), wanted),
      parts_.options.least_id_bytes);
}

// They give back no more than the margin, and only whole files. The new header needs some room itself.
bool Checkpointer::ids_can_make_room(uint64_t wanted) const {
  const StoreRoom room = parts_.room.now();
  const uint64_t saved = parts_.ids.saved_bytes();
  const uint64_t kept =
      id_file_bytes() +
      std::max(room.beyond_margin(saved, manifest_.used.segments().size()), parts_.options.least_id_bytes);
  return wanted > room.bytes && saved > kept && wanted - room.bytes <= saved - kept &&
         room.admits(StoreRoom::Use::kFreesMuch, 0, 0) && parts_.ids.exceed(id_allowance(wanted));
}

// The saved ones stay until a header names the new copy.
bool Checkpointer::save_ids_again_if_they_fit() {
  const Instant now = parts_.environment.clock.now();
  if (!parts_.ids.some_left_the_disk() || now < ids_may_return_at_) return false;
  ids_may_return_at_ = now + kWantedFor;
  const auto lock = parts_.tip.lock();
  if (parts_.room.now().id_allowance(0, 0, 0) < parts_.ids.bytes_of_all() + unsaved_bytes()) return false;
  parts_.ids.save_again();
  return true;
}

void Checkpointer::review_ids() {
  const uint64_t wanted = asked_of_ids_.exchange(0);
  if (running() || ids_due_) return;
  if (wanted != 0 && !has_work() && ids_can_make_room(wanted)) {
    ids_due_ = wanted;
    ids_may_return_at_ = parts_.environment.clock.now() + kIdsStayAway;
  } else if (wanted == 0 && save_ids_again_if_they_fit()) {
    ids_due_ = 0;
    // The old copy's room comes back only afterwards.
    keeps_all_ids_ = true;
  }
  if (ids_due_) hurry();
}

bool Checkpointer::may_keep_all_ids() {
  uint64_t bytes = 0;
  {
    const auto lock = parts_.tip.lock();
    if (manifest_.commit_ids.complete_since <= parts_.ids.complete_since()) return false;
    bytes = parts_.ids.bytes_of_all();
  }
  measure_room();
  return keeps_all_ids_ = parts_.room.now().admits(StoreRoom::Use::kAdds, bytes, 0);
}

void Checkpointer::drop_spare_log() {
  parts_.log.trim(manifest_.log_start);
  parts_.ids.trim(manifest_.commit_ids);
}

void Checkpointer::shrink_files() {
  const bool idle = parts_.environment.clock.now() - last_begun_ >= 2 * parts_.options.checkpoint_interval;
  if (idle) drop_spare_log();
  // Where a file lasts for many checkpoints, each would otherwise be new, and each sync would write the file
  // system's journal too.
  parts_.log.remove_a_surplus_file(disk_is_short() ? 0 : 1);
  parts_.file.space().shrink(idle || parts_.health.out_of_space() ? 0 : 1 + last_segments_written_);
}

bool Checkpointer::give_back_spare() {
  if (!spare_wanted_.exchange(false) && !disk_is_short() && !parts_.room.little_outside()) return false;
  if (log_bytes() == 0) {
    // First, or the new file would be an old one, as large.
    drop_spare_log();
    const auto lock = parts_.tip.lock();
    parts_.log.leave_large_file();
  }
  drop_spare_log();
  const bool more = parts_.file.space().shrink(0);
  if (more) spare_wanted_ = true;
  measure_room();
  return more;
}

SegmentUse Checkpointer::use_with_copies() const {
  SegmentUse use = manifest_.used;
  use.add(cleaner_.copied().use);
  if (run_) use.add(run_->pages.copied().use);
  return use;
}

DroppedPages Checkpointer::pages_dropped() const {
  return run_ ? run_->pages.tree().dropped : DroppedPages();
}

}  // namespace tidemark
