#include "store/upkeep.h"

#include "io/read_pace.h"
#include "store/store_core.h"

namespace tidemark {

using Damaged = ListedStart::Damaged;

void Upkeep::save_tip(bool for_a_body) {
  core_.listed.build_all(for_a_body ? Damaged::kIsLost : Damaged::kWaits);
  const auto finish_running = [&] {
    while (core_.checkpointer.running()) core_.checkpointer.step(for_a_body);
  };
  finish_running();
  if (core_.checkpointer.has_work()) core_.checkpointer.step();
  finish_running();
  core_.checkpointer.drop_spare_log();
}

bool Upkeep::take_step(bool for_a_change) {
  const auto thread = for_a_change ? Checkpointer::Thread::kOfChanges : Checkpointer::Thread::kOfUpkeep;
  if (const auto tip_lock = core_.tip.try_lock()) {
    core_.listed.collect();
    core_.tip.collect();
  }
  core_.checkpointer.measure_room();
  if (!core_.health.failed())
    core_.room.keep_ballast(core_.tip.unsaved_pages(), core_.write_found_disk_full());
  if (step_open_) return false;
  if (core_.listed.unbuilt()) return build_listed(for_a_change);
  const bool shrinking = !tree_staged_ && !core_.health.failed() && core_.checkpointer.give_back_spare();
  const bool cleaned = !tree_staged_ && core_.checkpointer.clean(thread);
  if (!tree_staged_ && !core_.health.failed() && !cleaned && !shrinking) core_.checkpointer.review_ids();
  if (!core_.checkpointer.due() || (cleaned && core_.checkpointer.cleaning_goes_first(thread)))
    return cleaned || shrinking;
  core_.checkpointer.step();
  return true;
}

bool Upkeep::build_listed(bool for_a_change) {
  if (!for_a_change && !core_.listed.due(behind())) return false;
  std::optional<PatientReads> patient;
  if (!for_a_change) patient.emplace();
  core_.listed.build_some(for_a_change ? Damaged::kIsLost : Damaged::kWaits);
  return true;
}

void Upkeep::clean_what_cannot_wait() {
  do {
    core_.checkpointer.note_behind();
  } while (
      take_step(/*for_a_change=*/true) &&
      (core_.checkpointer.cleaning_is_due(Checkpointer::Thread::kOfChanges) || core_.checkpointer.overdue()));
}

bool Upkeep::maintain() {
  if (making_room_) return false;
  const std::unique_lock lock(core_.checkpoint_mutex, std::try_to_lock);
  if (!lock) return false;
  at_work_since_ = core_.environment.clock.now();
  bool more = false;
  try {
    // Free segments may be all the room there is, and the step may need it for another file.
    if (core_.health.out_of_space() && !tree_staged_) core_.checkpointer.shrink_files();
    more = take_step(/*for_a_change=*/false);
    if (!more && !tree_staged_) core_.checkpointer.shrink_files();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): Health has it, for stats() and the next change
  }
  at_work_since_ = Instant::max();
  return more;
}

bool Upkeep::make_room() {
  if (!needs_checkpoint_first()) return false;
  // The lock is not fair, and maintain() would keep it until the checkpoint's end.
  making_room_ = true;
  const std::lock_guard lock(core_.checkpoint_mutex);
  making_room_ = false;
  while (needs_checkpoint_first()) {
    if (!take_step(/*for_a_change=*/true)) save_tip();
  }
  return true;
}

bool Upkeep::free_disk() {
  const std::lock_guard lock(core_.checkpoint_mutex);
  const uint64_t before = core_.room.measure();
  const uint64_t unsaved = core_.tip.unsaved_pages();
  try {
    while (take_step(/*for_a_change=*/false)) {
    }
    if (!tree_staged_) core_.checkpointer.shrink_files();
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
  }
  return core_.room.measure() > before || core_.tip.unsaved_pages() < unsaved;
}

void Upkeep::hurry_for_room(uint64_t bytes) {
  core_.checkpointer.ask_ids_for_room(bytes);
  core_.checkpointer.hurry_for_room();
}

void Upkeep::note_behind() { core_.checkpointer.note_behind(); }

bool Upkeep::behind() const { return tree_staged_ || step_open_ || core_.checkpointer.behind(); }

bool Upkeep::changes_are_scattered() const { return core_.checkpointer.scattered(); }

bool Upkeep::needs_checkpoint_first() const {
  if (step_open_) return false;
  return core_.checkpointer.overdue() || (!tree_staged_ && core_.checkpointer.awaits_review());
}

bool Upkeep::small_changes_need_checkpoint_first() const {
  if (!needs_checkpoint_first()) return false;
  if (core_.health.failed() || core_.health.out_of_space() || core_.checkpointer.awaits_review()) return true;
  // With some to spare, since the large one may have begun just below the limit.
  const uint64_t largest = core_.tip.largest_change();
  return core_.checkpointer.overdue(largest + std::min(largest, core_.file.page_budget_bytes() / 16));
}

}  // namespace tidemark
