#include "store/store.h"

#include "store/space_audit.h"
#include "store/stop_if_interrupted.h"
#include "store/store_core.h"

namespace tidemark {

Store::Store(Environment environment, const Path& directory, StoreOptions options)
    : core_(std::make_unique<StoreCore>(environment, directory, std::move(options))) {}

Store::~Store() = default;

SnapshotPtr Store::current() const { return core_->tip.current(); }

Geometry Store::geometry() const { return core_->file.geometry(); }

void Store::limit_cache(size_t bytes) { core_->file.limit_cache(bytes); }

void Store::expect_steps_of(uint64_t pages) { core_->file.expect_steps_of(pages); }

StoreStats Store::stats() const {
  const uint64_t page = geometry().page_size;
  return {.file_bytes = core_->file.space().file_bytes(),
          .used_bytes = core_->file.saved_bytes(),
          .tree_bytes = core_->file.saved_pages() * page,
          .log_bytes = core_->checkpointer.log_bytes(),
          .cached_bytes = core_->file.cache().size() * page + core_->file.records().cache().bytes(),
          .unsaved_bytes = core_->tip.unsaved_memory(),
          .has_listed_pages = core_->listed.unbuilt(),
          .room_for_unsaved_bytes = core_->checkpointer.memory_for_a_change(),
          .held_memory_bytes = core_->tip.lifetimes().held_pages() * page,
          .held_disk_bytes = core_->tip.lifetimes().held_segments() * core_->file.layout().segment_bytes(),
          .pages_read = core_->file.pages_read(),
          .pages_written = core_->file.pages_written(),
          .bytes_written = core_->file.records().bytes_written(),
          .pages_moved = core_->checkpointer.pages_moved(),
          .bad_page_reads = core_->file.bad_reads(),
          .checkpoints = core_->checkpointer.completed(),
          .saved_version = core_->checkpointer.saved_version(),
          .commit_id_bytes = core_->ids.bytes(),
          .cache_spare_bytes = core_->file.records().cache().spare_bytes(),
          .log_abandoned = replay_.log_abandoned(),
          .out_of_space = core_->health.out_of_space() || refusing_,
          .write_lacked_room = core_->health.out_of_space(),
          .failure = core_->health.failure()};
}

std::vector<CommitResult> Store::commit(std::span<const Commit> commits, SpareThreads threads,
                                        size_t edits_per_thread) {
  stager_.discard();
  core_->update_header_format();
  const LogOffset logged = core_->log.end();
  std::vector<CommitResult> results = stop_if_interrupted(core_->health, [&] {
    return core_->committer.commit(commits, core_->environment.clock.unix_micros() / 1000, threads,
                                   edits_per_thread);
  });
  if (core_->log.end() != logged) refusing_ = false;
  if (results.size() == commits.size() || core_->committer.room_wanted() == 0) return results;
  core_->checkpointer.hurry_for_room(space_.room_wanted());
  if (results.empty())
    fail(Code::kNoSpace,
         "the disk has too little room for this commit; free some, or delete data, then send it again");
  return results;
}

CommitResult Store::refuse(const Commit& commit, const Error& why, InDoubt doubt) {
  // Otherwise the room may be lacking elsewhere.
  if (doubt == InDoubt::kNothing) refusing_ = true;
  return core_->committer.refuse(commit, why, doubt);
}

DryRun Store::rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit) {
  DryRun dry_run =
      core_->committer.rehearse(commits, ahead, limit, core_->environment.clock.unix_micros() / 1000);
  if (ahead.empty() && dry_run.results.size() < commits.size() && core_->committer.room_wanted() != 0)
    core_->checkpointer.hurry_for_room(space_.room_wanted());
  return dry_run;
}

void Store::apply_record(Bytes record) {
  if (record.empty()) return;
  stager_.discard();
  if (core_->room.needs_ballast()) core_->room.keep_ballast(core_->tip.unsaved_pages());
  core_->update_header_format();
  core_->replayer.apply_record(record);
}

void Store::make_current() { core_->publish(false); }

void Store::sync_log() { core_->log.sync(); }

void Store::relabel(const Label& label, Leap leap) {
  stop_if_interrupted(core_->health, [&] { core_->mover.relabel(label, leap); });
}

void Store::assume_restore_id(uint64_t restore_id) {
  const auto lock = core_->tip.lock();
  core_->tip.assume_restore_id(restore_id);
}

SnapshotPtr Store::sync() { return core_->publish(); }

uint64_t Store::log_end() const { return core_->log.synced_end(); }

void Store::checkpoint() {
  const std::lock_guard lock(core_->checkpoint_mutex);
  upkeep_.save_tip();
  // A stopped store needs no margin for overwrites. The next checkpoint of a running one takes it back.
  if (!core_->checkpointer.may_keep_all_ids()) return;
  {
    const auto tip_lock = core_->tip.lock();
    core_->ids.save_again();
    core_->mover.touch();
  }
  upkeep_.save_tip();
}

VerifyReport Store::verify(const std::function<void(uint64_t)>& progress) {
  const std::lock_guard lock(core_->checkpoint_mutex);
  if (const auto built = attempt([&] { core_->listed.build_all(ListedStart::Damaged::kWaits); }); !built)
    return {.problems = {built.error().what()}};
  const auto tip_lock = core_->tip.lock();
  core_->file.drop_cached_copies();
  TreeCensus census = verify_tree(core_->file, *core_->tip.snapshot(), core_->checkpointer.writing(),
                                  core_->options.spare_threads, progress);
  audit_space(census, core_->file, core_->tip, core_->checkpointer);
  return std::move(census.report);
}

}  // namespace tidemark
