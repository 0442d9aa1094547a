#include "store/store_core.h"

#include "io/descriptor_reserve.h"
#include "store/directory.h"

namespace tidemark {
namespace {

// Throws the error, unless recovery may go on without what it could not read.
void lose_ids(const StoreOptions& options, const Error& error) {
  if (error.code() != Code::kCorrupt || !(options.abandon_damaged_log || options.on_lost_ids)) throw error;
  if (options.on_lost_ids) options.on_lost_ids(error);
}

}  // namespace

StoreCore::StoreCore(Environment outside, const Path& path, StoreOptions chosen)
    : environment(outside),
      directory(path),
      options(std::move(chosen)),
      data(lock_store(outside.disk, path)),
      opened(recover_manifest(outside.disk, health, path)),
      file(*data, health, opened.geometry, options.cache_bytes, opened.used, outside.random.next<Salt>(),
           options.ample_page_bytes),
      tip(file, opened.root, opened.label, EraseOutline::decode(opened.erases, opened.label.version),
          options.gaps_in),
      log(outside.disk, health, path / kLogStem, opened.log_salt, options.log_segment_bytes),
      id_log(outside.disk, health, path / kCommitIdsStem, ~opened.log_salt, options.log_segment_bytes),
      ids(id_log, opened, options.commit_id_window, [this](const Error& error) { lose_ids(options, error); }),
      room(outside, path, file, log),
      committer(file, tip, log, ids, room, options),
      recovery(std::in_place, log, replayer, tip, ids, options),
      checkpointer({outside, path, options, health, file, tip, log, ids, room}, std::move(opened)) {
  file.cache().grow_on(options.spare_threads.executor, file.geometry().page_size);
  unmark_discarded(*data);
  remove_replacement(outside.disk, path);
}

SnapshotPtr StoreCore::publish(bool durably) {
  const std::lock_guard lock(publish_mutex);
  Tip::State state = tip.state();
  if (durably) log.sync();
  if (options.before_publish && state.changes != tip.published().changes)
    options.before_publish(*state.snapshot);
  tip.publish(std::move(state));
  return tip.current();
}

void StoreCore::update_header_format() {
  if (!header_outdated) return;
  const std::lock_guard lock(checkpoint_mutex);
  try {
    if (header_outdated && checkpointer.completed() == 0)
      write_manifest(environment.disk, health, directory, checkpointer.manifest());
  } catch (const Error& error) {
    // The commit may be a delete that frees the disk, and its checkpoint writes the header.
    if (error.code() != Code::kNoSpace) throw;
    health.forget_full(Health::Writer::kPages);
  }
  header_outdated = false;
}

bool StoreCore::write_found_disk_full() const {
  return health.out_of_space() && !lately_out_of_descriptors();
}

}  // namespace tidemark
