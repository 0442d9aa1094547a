// A store's parts, and the work that several of its methods share. For store*.cpp alone.
#pragma once

#include "io/descriptor_reserve.h"
#include "store/checkpointer.h"
#include "store/committer.h"
#include "store/directory.h"
#include "store/mended_copy.h"
#include "store/open_step.h"
#include "store/recovery.h"
#include "store/scrub_note.h"
#include "store/staged_tree.h"
#include "store/store.h"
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
        room(outside, path, file, log),
        committer(file, tip, log, ids, room, options.most_commit_pages(opened.geometry)),
        recovery(std::in_place, log, committer, tip, options),
        checkpointer({outside, path, options, health, file, tip, log, ids, room}, std::move(opened)) {
    file.cache().grow_on(options.spare_threads.executor, file.geometry().page_size);
  }

  // Throws the error, unless recovery may go on without what it could not read.
  void lose_ids(const Error& error) const {
    if (error.code() != Code::kCorrupt || !(options.abandon_damaged_log || options.on_lost_ids)) throw error;
    if (options.on_lost_ids) options.on_lost_ids(error);
  }

  void recover() {
    if (options.warms_up && file.records().has_cache())
      warm_up.emplace(file, environment.clock, tip.current());
    warming_up = warm_up.has_value();
    recovery->replay(checkpointer.manifest().log_start, [this] {
      // A short log is quicker without.
      constexpr uint64_t kManyReads = 256;
      if (warm_up && file.pages_read() >= kManyReads) warm_up->read_upper_pages();
    });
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
    room.measure();
  }

  [[nodiscard]] StagedTree::Home staging_home() {
    return {environment.disk,     health, file, checkpointer.manifest().used, directory / kStagingFile,
            options.spare_threads};
  }
  void set_staging(std::unique_ptr<StagedTree> tree) {
    staging = std::move(tree);
    has_staging = staging != nullptr;
    unfinished = {};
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

  [[nodiscard]] bool write_found_disk_full() const {
    return health.out_of_space() && !lately_out_of_descriptors();
  }

  // With checkpoint_mutex. Returns whether there was anything to do.
  bool take_step() {
    if (const auto tip_lock = tip.try_lock()) tip.collect();
    checkpointer.measure_room();
    if (!health.failed()) room.keep_ballast(tip.unsaved_pages(), write_found_disk_full());
    if (open_step) return false;
    const bool shrinking = !staging && !health.failed() && checkpointer.give_back_spare();
    const bool cleaned = !staging && checkpointer.clean();
    if (!checkpointer.due() || (cleaned && checkpointer.cleaning_goes_first())) return cleaned || shrinking;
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

  // With inspect_mutex. Null unless the page was found damaged before, and is still in the tree.
  const Damage* known_damage_at(const Snapshot& snapshot, Bytes key) const {
    const auto after = std::ranges::upper_bound(known_damage, key, {},
                                                [](const Damage& each) -> Bytes { return each.range.low; });
    if (after == known_damage.begin()) return nullptr;
    const Damage& known = *std::prev(after);
    return known.range.contains(key) && is_in_tree(snapshot, known) ? &known : nullptr;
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
  Room room;
  std::atomic<bool> refusing = false;  // commits, for lack of room
  Committer committer;
  std::optional<Recovery> recovery;  // until the log takes records
  bool log_abandoned = false;

  std::mutex checkpoint_mutex;
  std::atomic<bool> making_room = false;
  Checkpointer checkpointer;
  std::unique_ptr<StagedTree> staging;
  std::atomic<bool> has_staging = false;
  // The root that last lacked room to be finished, and how much it must leave. Finding that takes a walk.
  std::pair<Digest, uint64_t> unfinished{};
  std::unique_ptr<OpenStep> open_step;
  std::atomic<bool> has_open_step = false;
  LogOffset old_log_start = log.start();
  MendedCopies mended_copies{file, health};

  std::optional<WarmUp> warm_up;
  std::atomic<bool> warming_up = false;

  std::mutex publish_mutex;
  std::mutex inspect_mutex;
  std::vector<Damage> known_damage;
  size_t damage_reviews = 0;
  ScrubNote scrub_note = read_scrub_note(environment.disk, directory);
};

}  // namespace tidemark
