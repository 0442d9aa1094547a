#include "store/store.h"

#include "store/store_impl.h"

namespace tidemark {

Store::Store(Environment environment, const Path& directory, StoreOptions options)
    : impl_(std::make_unique<Impl>(environment, directory, std::move(options),
                                   lock_store(environment.disk, directory))) {
  unmark_discarded(*impl_->data);
  impl_->recover();
  for (const std::string& key : impl_->scrub_note.damaged) suspect(key);
}

Store::~Store() = default;

SnapshotPtr Store::current() const { return impl_->tip.current(); }
Geometry Store::geometry() const { return impl_->file.geometry(); }
void Store::limit_cache(size_t bytes) { impl_->file.limit_cache(bytes); }
void Store::expect_steps_of(uint64_t pages) { impl_->file.expect_steps_of(pages); }

StoreStats Store::stats() const {
  const uint64_t page = geometry().page_size;
  return {.file_bytes = impl_->file.space().file_bytes(),
          .used_bytes = impl_->file.saved_bytes(),
          .tree_bytes = impl_->file.saved_pages() * page,
          .log_bytes = impl_->checkpointer.log_bytes(),
          .cached_bytes = impl_->file.cache().size() * page + impl_->file.records().cache().bytes(),
          .unsaved_bytes = impl_->tip.unsaved_memory(),
          .room_for_unsaved_bytes = impl_->checkpointer.memory_for_a_change(),
          .held_memory_bytes = impl_->tip.lifetimes().held_pages() * page,
          .held_disk_bytes = impl_->tip.lifetimes().held_segments() * impl_->file.layout().segment_bytes(),
          .pages_read = impl_->file.pages_read(),
          .pages_written = impl_->file.pages_written(),
          .bytes_written = impl_->file.records().bytes_written(),
          .pages_moved = impl_->checkpointer.pages_moved(),
          .bad_page_reads = impl_->file.bad_reads(),
          .checkpoints = impl_->checkpointer.completed(),
          .saved_version = impl_->checkpointer.saved_version(),
          .commit_id_bytes = impl_->ids.bytes(),
          .cache_spare_bytes = impl_->file.records().cache().spare_bytes(),
          .log_abandoned = impl_->log_abandoned,
          .out_of_space = impl_->health.out_of_space() || impl_->refusing,
          .write_lacked_room = impl_->health.out_of_space(),
          .failure = impl_->health.failure()};
}

DiskFacts Store::disk_facts() const {
  return {.file_system = impl_->room.file_system_bytes(),
          .write_failed = impl_->write_found_disk_full(),
          .free_segments = impl_->file.space().spare_bytes(),
          .unsaved = impl_->checkpointer.unsaved_bytes(),
          .unsaved_stored = bytes_to_store(impl_->tip.unsaved_pages()),
          .reserve = impl_->room.now().reserve(StoreRoom::Use::kAdds)};
}

uint64_t Store::room_wanted() const {
  const bool stuck = impl_->health.is_full(Health::Writer::kPages);
  return std::max(impl_->committer.room_wanted(), stuck ? bytes_to_store(impl_->tip.unsaved_pages()) : 0);
}

Instant Store::freed_much_at() const { return impl_->room.freed_much_at(); }

uint64_t Store::memory_for_a_change() const { return impl_->checkpointer.memory_for_a_change(); }

uint64_t Store::bytes_to_store(uint64_t pages) const { return pages * impl_->file.usual_record_bytes(); }

BytesByVersion Store::held_disk_by_version() const {
  BytesByVersion held = impl_->tip.lifetimes().held_segments_by_version();
  for (auto& [version, amount] : held) amount *= impl_->file.layout().segment_bytes();
  return held;
}

std::vector<HeldSpan> Store::held_spans() try {
  std::map<Segment, uint64_t> sizes = impl_->file.space().measure_retired();
  std::map<std::pair<Version, Version>, uint64_t> bytes;
  const auto lock = impl_->tip.lock();
  impl_->tip.collect();
  impl_->tip.lifetimes().visit_held_segments(
      [&](Segment segment, Version oldest, Version newest) { bytes[{oldest, newest}] += sizes[segment]; });
  std::vector<HeldSpan> spans;
  spans.reserve(bytes.size());
  for (const auto& [versions, size] : bytes) spans.push_back({versions.first, versions.second, size});
  return spans;
} catch (const Error&) {
  return {};  // No hold should end on a guess.
}

std::vector<CommitResult> Store::commit(std::span<const Commit> commits, SpareThreads threads,
                                        size_t edits_per_thread) {
  discard_staging();
  const LogOffset logged = impl_->log.end();
  std::vector<CommitResult> results = impl_->committer.commit(
      commits, impl_->environment.clock.unix_micros() / 1000, threads, edits_per_thread);
  if (impl_->log.end() != logged) impl_->refusing = false;
  if (results.size() == commits.size() || impl_->committer.room_wanted() == 0) return results;
  impl_->checkpointer.hurry_for_room(room_wanted());
  if (results.empty())
    fail(Code::kNoSpace,
         "the disk has too little room for this commit; free some, or delete data, then send it again");
  return results;
}

std::vector<CommitResult> Store::refuse(std::span<const Commit> commits, const Error& why) {
  impl_->refusing = true;
  return impl_->committer.refuse(commits, why);
}

DryRun Store::rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit) {
  DryRun dry_run =
      impl_->committer.rehearse(commits, ahead, limit, impl_->environment.clock.unix_micros() / 1000);
  if (ahead.empty() && dry_run.results.size() < commits.size() && impl_->committer.room_wanted() != 0)
    impl_->checkpointer.hurry_for_room(room_wanted());
  return dry_run;
}

void Store::apply_record(Bytes record) {
  if (record.empty()) return;
  discard_staging();
  if (impl_->room.needs_ballast()) impl_->room.keep_ballast(impl_->tip.unsaved_pages());
  impl_->committer.apply_record(record);
}

void Store::make_current() { impl_->publish(false); }
void Store::sync_log() { impl_->log.sync(); }

SavedIdRecord Store::saved_ids(uint64_t from) {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  const Manifest& manifest = impl_->checkpointer.manifest();
  const SavedIds& saved = manifest.commit_ids;
  SavedIdRecord found{.complete_since = saved.complete_since};
  // A log of its own, since replaying moves its end.
  Log log(impl_->environment.disk, impl_->health, impl_->directory / kCommitIdsStem, ~manifest.log_salt, 0);
  try {
    found.record = log.read_one(std::max(from, saved.start), saved.end);
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    impl_->committer.save_ids_again();
    fail(Code::kCorrupt, "saved commit IDs are damaged, and are being written again: {}", error.what());
  }
  found.next = log.end();
  found.last = found.next == saved.end;
  return found;
}

void Store::forget_ids() { impl_->committer.forget_ids(); }
void Store::adopt_ids(Bytes record, Version complete_since) {
  impl_->committer.adopt_ids(record, complete_since);
}

void Store::apply_step(const std::string& payload, const std::function<Target(Draft&)>& build) {
  discard_staging();
  if (impl_->room.needs_ballast()) impl_->room.keep_ballast(impl_->tip.unsaved_pages());
  impl_->committer.apply_step(payload, build);
}

Draft& Store::open_step() {
  discard_staging();
  const std::lock_guard lock(impl_->checkpoint_mutex);
  impl_->clean_what_cannot_wait();
  // No more than that, or a follower that gets one such step after another would save the hot pages for each.
  while (impl_->checkpointer.due()) impl_->checkpointer.step();
  impl_->open_step = std::make_unique<OpenStep>(impl_->file, impl_->tip.state());
  impl_->has_open_step = true;
  return impl_->open_step->draft;
}

void Store::reserve_for_step(uint64_t pages) {
  const auto lock = impl_->tip.lock();
  impl_->tip.reserve_for_draft(pages);
}

void Store::finish_step(Bytes payload, const Target& target) {
  {
    const std::lock_guard lock(impl_->checkpoint_mutex);
    impl_->committer.apply_step(payload, *impl_->open_step, target);
  }
  discard_step();
}

void Store::discard_step() {
  if (!impl_->has_open_step.exchange(false)) return;
  const std::lock_guard lock(impl_->checkpoint_mutex);
  impl_->open_step.reset();
  reserve_for_step(0);
}

void Store::relabel(const Label& label, Leap leap) { impl_->committer.relabel(label, leap); }

std::optional<LogGap> Store::log_gap() const {
  return impl_->recovery ? impl_->recovery->gap() : std::nullopt;
}

void Store::replay_on(bool may_cross) {
  discard_staging();
  const std::lock_guard lock(impl_->checkpoint_mutex);
  if (impl_->recovery) impl_->recovery->replay_on(may_cross);
}

void Store::assume_history(std::shared_ptr<const std::string> history, Version version) {
  discard_staging();
  impl_->committer.assume_history(std::move(history), version);
}

uint64_t Store::log_end() const { return impl_->log.synced_end(); }

void Store::end_replay() { impl_->end_replay(); }

SnapshotPtr Store::graft(const Damage& damage, const std::function<Ref(Draft&)>& build) {
  discard_staging();
  SnapshotPtr mended = impl_->committer.graft(damage, build, !impl_->recovery);
  impl_->checkpointer.hurry();
  return mended;
}

SnapshotPtr Store::graft_unlogged(const Damage& damage, const std::function<Ref(Draft&)>& build) {
  discard_staging();
  SnapshotPtr mended = impl_->committer.graft(damage, build, false);
  impl_->checkpointer.hurry();
  return mended;
}

SnapshotPtr Store::sync() { return impl_->publish(); }

Staging& Store::stage() {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  impl_->health.require_sound();
  if (impl_->staging) {
    impl_->staging->rebase(impl_->tip.state().snapshot);
  } else {
    impl_->clean_what_cannot_wait();
    impl_->save_tip();
    impl_->set_staging(std::make_unique<StagedTree>(impl_->staging_home(), impl_->tip.state().snapshot,
                                                    impl_->tip.state().generation + 1));
  }
  return *impl_->staging;
}

bool Store::has_staging() const { return impl_->has_staging; }

SnapshotPtr Store::finish_staging(const Target& target, bool keeps_reserve) {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  if (impl_->staging) {
    require_forward(impl_->tip.state().snapshot->label(), target.label);
    impl_->save_tip();
    const auto require_room = [&] {
      const auto& [root, needed] = impl_->unfinished;
      if (keeps_reserve && root == target.root.hash && impl_->room.measure() < needed)
        fail(Code::kNoSpace, "the disk is all but full");
    };
    require_room();
    const auto [kept, dropped] = impl_->staging->complete(target.root);
    impl_->unfinished = {target.root.hash, impl_->room.now().left_by_tree(kept.pages(), dropped.use.pages())};
    require_room();
    std::optional<Version> lost_ids;
    if (impl_->recovery) lost_ids = impl_->recovery->newest_unlogged(target.label.version);
    impl_->checkpointer.adopt_staged(target, kept, dropped, lost_ids);
    impl_->checkpointer.note_behind();
    const auto finished = std::move(impl_->staging);
    impl_->set_staging(nullptr);
    finished->remove();
  }
  TIDEMARK_CHECK(impl_->tip.state().snapshot->root_hash() == target.root.hash);
  return impl_->publish();
}

void Store::discard_staging() {
  impl_->health.require_sound();
  if (!has_staging()) return;
  const std::lock_guard lock(impl_->checkpoint_mutex);
  if (impl_->staging) impl_->staging->remove();
  impl_->set_staging(nullptr);
}

bool Store::maintain() {
  if (impl_->making_room) return false;
  const std::unique_lock lock(impl_->checkpoint_mutex, std::try_to_lock);
  if (!lock) return false;
  try {
    // Free segments may be all the room there is, and the step may need it for another file.
    if (impl_->health.out_of_space() && !impl_->staging) impl_->checkpointer.shrink_files();
    if (impl_->take_step()) return true;
    if (!impl_->staging) impl_->checkpointer.shrink_files();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): Health has it, for stats() and the next change
  }
  return false;
}

bool Store::warm_up() {
  // Its snapshot holds segments, which a full disk needs more.
  if (impl_->health.out_of_space()) impl_->warm_up.reset();
  if (impl_->warm_up && !impl_->warm_up->step()) impl_->warm_up.reset();
  return impl_->warming_up = impl_->warm_up.has_value();
}

bool Store::warming_up() const { return impl_->warming_up; }

bool Store::make_room() {
  if (!needs_checkpoint_first()) return false;
  // The lock is not fair, and maintain() would keep it until the checkpoint's end.
  impl_->making_room = true;
  const std::lock_guard lock(impl_->checkpoint_mutex);
  impl_->making_room = false;
  while (needs_checkpoint_first()) {
    if (!impl_->take_step()) impl_->save_tip();
  }
  return true;
}

bool Store::free_disk() {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  const uint64_t before = impl_->room.measure();
  const uint64_t unsaved = impl_->tip.unsaved_pages();
  try {
    while (impl_->take_step()) {
    }
    if (!impl_->staging) impl_->checkpointer.shrink_files();
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
  }
  return impl_->room.measure() > before || impl_->tip.unsaved_pages() < unsaved;
}

void Store::hurry_for_room() { impl_->checkpointer.hurry_for_room(); }

void Store::note_behind() { impl_->checkpointer.note_behind(); }
bool Store::behind() const { return has_staging() || impl_->has_open_step || impl_->checkpointer.behind(); }

bool Store::needs_checkpoint_first() const {
  if (impl_->has_open_step) return false;
  return impl_->checkpointer.overdue() || (!has_staging() && impl_->checkpointer.awaits_review());
}

void Store::checkpoint() {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  impl_->save_tip();
}

}  // namespace tidemark
