#include "store/store.h"

#include "store/checkpointer.h"
#include "store/committer.h"
#include "store/directory.h"
#include "store/open_step.h"
#include "store/recovery.h"
#include "store/scrub_note.h"
#include "store/space_audit.h"
#include "store/staged_tree.h"
#include "store/tree/inspector.h"
#include "store/warm_up.h"

namespace tidemark {

// Locks are taken in this order: checkpoint_mutex, publish_mutex, the tip's.
class Store::Impl {
 public:
  Impl(Environment outside, const Path& path, StoreOptions chosen, std::unique_ptr<File> locked)
      : environment(outside),
        directory(path),
        options(std::move(chosen)),
        data(std::move(locked)),
        opened(recover_manifest(outside.disk, health, path)),
        file(*data, health, opened.geometry, options.cache_bytes, opened.used, outside.random.next<Salt>()),
        tip(file, opened.root, opened.label),
        log(outside.disk, health, path / kLogStem, opened.log_salt, options.log_segment_bytes),
        id_log(outside.disk, health, path / kCommitIdsStem, ~opened.log_salt, options.log_segment_bytes),
        ids(id_log, opened, options.commit_id_window, [this](const Error& error) { lose_ids(error); }),
        committer(file, tip, log, ids, options.most_commit_pages(opened.geometry)),
        recovery(std::in_place, log, committer, tip, options),
        checkpointer({outside, path, options, health, file, tip, log, ids}, std::move(opened)) {
    file.cache().grow_on(options.spare_threads.executor, file.geometry().page_size);
  }

  // Throws the error, unless recovery may go on without what it could not read.
  void lose_ids(const Error& error) const {
    if (error.code() != Code::kCorrupt || !(options.abandon_damaged_log || options.on_lost_ids)) throw error;
    if (options.on_lost_ids) options.on_lost_ids(error);
  }

  void recover() {
    if (options.warms_up && file.records().has_cache()) warm_up.emplace(file, tip.current());
    recovery->replay(checkpointer.manifest().log_start);
    if (const auto& gap = recovery->gap(); gap && !gap->torn && !options.keep_log_open) {
      if (!options.abandon_damaged_log) throw Error(Code::kCorrupt, gap->cause);
      log_abandoned = true;
    }
    if (!options.keep_log_open) end_replay();
    set_staging(StagedTree::resume(staging_home(), tip.current()));
  }

  void end_replay() {
    log.resume();
    // Or, if nothing is logged before it, the next start would find the log missing again.
    log.ensure_file();
    recovery.reset();
  }

  [[nodiscard]] StagedTree::Home staging_home() {
    return {environment.disk,     health, file, checkpointer.manifest().used, directory / kStagingFile,
            options.spare_threads};
  }
  void set_staging(std::unique_ptr<StagedTree> tree) {
    staging = std::move(tree);
    has_staging = staging != nullptr;
  }

  // With checkpoint_mutex. Changes made meanwhile by other threads are not waited for.
  void save_tip() {
    const auto finish_running = [&] {
      while (checkpointer.running()) checkpointer.step();
    };
    finish_running();
    if (checkpointer.has_work()) checkpointer.step();
    finish_running();
    checkpointer.drop_spare_log();
  }

  // With checkpoint_mutex. Returns whether there was anything to do.
  bool take_step() {
    if (const auto tip_lock = tip.try_lock()) tip.collect();
    if (open_step) return false;
    const bool cleaned = !staging && checkpointer.clean();
    if (!checkpointer.due() || (cleaned && checkpointer.cleaning_goes_first())) return cleaned;
    checkpointer.step();
    return true;
  }

  // With checkpoint_mutex. The cleaner rests while a tree is staged, which on a late follower is always.
  void clean_what_cannot_wait() {
    do {
      checkpointer.note_behind();
    } while (take_step() && (checkpointer.cleaning_is_due() || checkpointer.overdue()));
  }

  SnapshotPtr publish(bool durably = true) {
    const std::lock_guard lock(publish_mutex);
    Tip::State state = tip.state();
    if (durably) log.sync();
    if (options.before_publish && state.changes != tip.published().changes)
      options.before_publish(*state.snapshot);
    tip.publish(std::move(state));
    return tip.current();
  }

  // With inspect_mutex.
  void update_scrub_note(ScrubNote note) {
    if (note == scrub_note) return;
    write_scrub_note(environment.disk, directory, note);
    scrub_note = std::move(note);
  }

  // With inspect_mutex. A few ranges are read again each time, in case the disk has recovered. Thousands
  // would take seconds.
  std::vector<Damage> damage_at(const Snapshot& snapshot, Bytes key) {
    constexpr size_t kMostReread = 64;
    if (known_damage.size() > kMostReread && known_damage_of.lock().get() == &snapshot) {
      const auto after = std::ranges::upper_bound(known_damage, key, {},
                                                  [](const Damage& each) -> Bytes { return each.range.low; });
      if (after != known_damage.begin() && std::prev(after)->range.contains(key)) return {*std::prev(after)};
    }
    return inspect(file, snapshot, key, 0).damage;
  }

  Environment environment;
  Path directory;
  StoreOptions options;
  Health health;
  std::unique_ptr<File> data;
  Manifest opened;  // moves to the checkpointer
  PageFile file;
  Tip tip;
  Log log;
  Log id_log;
  CommitIds ids;
  Committer committer;
  std::optional<Recovery> recovery;  // until the log takes records
  bool log_abandoned = false;

  std::mutex checkpoint_mutex;
  std::atomic<bool> making_room = false;
  Checkpointer checkpointer;
  std::unique_ptr<StagedTree> staging;
  std::atomic<bool> has_staging = false;
  std::unique_ptr<OpenStep> open_step;
  std::atomic<bool> has_open_step = false;
  LogOffset old_log_start = log.start();

  std::optional<WarmUp> warm_up;

  std::mutex publish_mutex;
  std::mutex inspect_mutex;
  std::vector<Damage> known_damage;
  SnapshotPtr::weak_type known_damage_of;
  ScrubNote scrub_note = read_scrub_note(environment.disk, directory);
};

Store::Store(Environment environment, const Path& directory, StoreOptions options)
    : impl_(std::make_unique<Impl>(environment, directory, std::move(options),
                                   lock_store(environment.disk, directory))) {
  impl_->recover();
  for (const std::string& key : impl_->scrub_note.damaged) suspect(key);
}

Store::~Store() = default;

SnapshotPtr Store::current() const { return impl_->tip.current(); }
Geometry Store::geometry() const { return impl_->file.geometry(); }

StoreStats Store::stats() const {
  const uint64_t page = geometry().page_size;
  return {.file_bytes = impl_->file.space().file_bytes(),
          .used_bytes = impl_->file.saved_bytes(),
          .tree_bytes = impl_->file.saved_pages() * page,
          .log_bytes = impl_->checkpointer.log_bytes(),
          .cached_bytes = impl_->file.cache().size() * page + impl_->file.records().cache().bytes(),
          .unsaved_bytes = impl_->checkpointer.unsaved_bytes(),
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
          .out_of_space = impl_->health.out_of_space(),
          .failure = impl_->health.failure()};
}

uint64_t Store::room_bytes() const {
  const uint64_t room =
      impl_->environment.disk.free_bytes_plus(impl_->directory, impl_->file.space().spare_bytes());
  return room - std::min(room, bytes_to_store(impl_->tip.unsaved_pages()));
}

uint64_t Store::memory_for_a_change() const { return impl_->checkpointer.memory_for_a_change(); }

uint64_t Store::bytes_to_store(uint64_t pages) const { return pages * impl_->file.usual_record_bytes(); }

BytesByVersion Store::held_disk_by_version() const {
  BytesByVersion held = impl_->tip.lifetimes().held_segments_by_version();
  for (auto& [version, amount] : held) amount *= impl_->file.layout().segment_bytes();
  return held;
}

std::vector<CommitResult> Store::commit(std::span<const Commit> commits, SpareThreads threads,
                                        size_t edits_per_thread) {
  discard_staging();
  return impl_->committer.commit(commits, impl_->environment.clock.unix_micros() / 1000, threads,
                                 edits_per_thread);
}

DryRun Store::rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead) {
  return impl_->committer.rehearse(commits, ahead, impl_->environment.clock.unix_micros() / 1000);
}

void Store::apply_record(Bytes record) {
  if (record.empty()) return;
  discard_staging();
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
  found.record = log.read_one(std::max(from, saved.start), saved.end);
  found.next = log.end();
  found.last = found.next == saved.end;
  return found;
}

void Store::forget_ids() { impl_->committer.forget_ids(); }
void Store::adopt_ids(Bytes record, Version complete_since) {
  impl_->committer.adopt_ids(record, complete_since);
}

void Store::apply_step(Bytes payload, const std::function<Target(Draft&)>& build) {
  discard_staging();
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

void Store::replay_on() {
  discard_staging();
  const std::lock_guard lock(impl_->checkpoint_mutex);
  if (impl_->recovery) impl_->recovery->replay_on();
}

void Store::end_replay() { impl_->end_replay(); }

void Store::graft(const Damage& damage, const std::function<Ref(Draft&)>& build) {
  discard_staging();
  impl_->committer.graft(damage, build, !impl_->recovery);
  impl_->checkpointer.hurry();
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

SnapshotPtr Store::finish_staging(const Target& target) {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  if (impl_->staging) {
    require_forward(impl_->tip.state().snapshot->label(), target.label);
    impl_->save_tip();
    const auto [kept, dropped] = impl_->staging->complete(target.root);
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
  const bool yields = impl_->checkpointer.replay_is_long() && !impl_->health.failed();
  if (impl_->warm_up && !yields && !impl_->warm_up->step()) impl_->warm_up.reset();
  return impl_->warm_up.has_value();
}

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

void Store::note_behind() { impl_->checkpointer.note_behind(); }
bool Store::behind() const { return has_staging() || impl_->has_open_step || impl_->checkpointer.behind(); }

bool Store::needs_checkpoint_first() const { return !impl_->has_open_step && impl_->checkpointer.overdue(); }

void Store::checkpoint() {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  impl_->save_tip();
}

bool Store::scrub(size_t pages) {
  const std::lock_guard lock(impl_->inspect_mutex);
  const Inspection found = inspect(impl_->file, *current(), impl_->scrub_note.resume_at, pages);
  for (const Damage& damage : found.damage) suspect(damage.range.low);
  impl_->update_scrub_note({found.resume_at.value_or(""), impl_->scrub_note.damaged});
  return !found.resume_at;
}

void Store::suspect(Bytes key) { impl_->file.suspect(key); }

void Store::look_for_damage(Bytes from, size_t pages) {
  static_assert(kMostDamage == PageFile::kMaxSuspects);
  const std::lock_guard lock(impl_->inspect_mutex);
  const SnapshotPtr snapshot = current();
  size_t count = 0;
  for (std::optional<std::string> next(from); next && count < kMostDamage;) {
    const Inspection found = inspect(impl_->file, *snapshot, *next, pages);
    const size_t before = count;
    for (const Damage& damage : found.damage) {
      if (damage.range.contains(from)) continue;
      suspect(damage.range.low);
      ++count;
    }
    next = count > before ? found.resume_at : std::nullopt;
  }
}

std::vector<Damage> Store::damage() {
  const std::lock_guard lock(impl_->inspect_mutex);
  const SnapshotPtr snapshot = current();
  std::vector<Damage> found;
  ScrubNote note{impl_->scrub_note.resume_at};
  for (const std::string& key : impl_->file.take_suspects()) {
    if (!found.empty() && found.back().range.contains(key)) continue;
    for (Damage& damage : impl_->damage_at(*snapshot, key)) {
      suspect(key);
      note.damaged.push_back(key);
      found.push_back(std::move(damage));
    }
  }
  impl_->update_scrub_note(std::move(note));
  impl_->known_damage = found;
  impl_->known_damage_of = snapshot;
  return found;
}

void Store::keep_old_log(Version version, uint64_t most_bytes) {
  const std::unique_lock lock(impl_->checkpoint_mutex, std::try_to_lock);
  if (!lock) return;
  const Manifest& saved = impl_->checkpointer.manifest();
  LogOffset& start = impl_->old_log_start;
  if (saved.label.version <= version) start = saved.log_start;
  const bool fits = saved.log_start - start < most_bytes;
  impl_->log.keep_from(fits ? start : UINT64_MAX);
}

bool Store::read_old_commits(Version after, Version last,
                             const std::function<void(const Operation&)>& visit) {
  Version reached = after;
  impl_->log.search(0, [&](LogOffset /*offset*/, Bytes record) {
    const auto span = Committer::span_of(record);
    if (!span || span->label || span->after <= after) return true;
    if (span->before != reached) return false;
    Committer::read_operations(record, visit);
    reached = span->after;
    return reached < last;
  });
  return reached >= last;
}

VerifyReport Store::verify(const std::function<void(uint64_t)>& progress) {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  const auto tip_lock = impl_->tip.lock();
  impl_->file.drop_cached_copies();
  TreeCensus census = verify_tree(impl_->file, *impl_->tip.snapshot(), impl_->checkpointer.writing(),
                                  impl_->options.spare_threads, progress);
  audit_space(census, impl_->file, impl_->tip, impl_->checkpointer);
  return std::move(census.report);
}

}  // namespace tidemark
