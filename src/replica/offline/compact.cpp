#include "replica/offline/compact.h"

#include "history/witness_file.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/primary/spare_header.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// Only a node can tell what a damaged log has lost, and it must still find the damage then.
std::unique_ptr<Store> open_whole(Environment environment, const ReplicaOptions& options) {
  StoreOptions settings = with_step_replay(options.store);
  settings.keep_log_open = true;
  auto store = std::make_unique<Store>(environment, options.directory, settings);
  if (const auto gap = store->log_gap()) throw Error(Code::kCorrupt, gap->cause);
  const SnapshotPtr current = store->current();
  if (!current->label().history->empty()) {
    if (const auto history = StoredHistory::of(current->label()); history && history->header)
      require_signed_root(current->root(), *history->header);
  }
  store->end_replay();
  return store;
}

void remove_transfers(Disk& disk, const Path& directory) {
  disk.remove(directory / kIncomingFile);
  remove_spools(disk, directory);
  if (disk.exists(directory / kSpoolDirectory)) disk.sync_directory(directory / kSpoolDirectory);
}

}  // namespace

Compacted compact_directory(Environment environment, const ReplicaOptions& options,
                            const Store::CompactionProgress& progress, const CompactRole& role) {
  Disk& disk = environment.disk;
  const Path& directory = options.directory;
  require_database(disk, directory);
  std::unique_ptr<Store> store = open_whole(environment, options);
  const Label label = store->current()->label();
  Compacted done{label.version, store->current()->root_hash(), occupied_by_store(disk, directory)};

  // A library keeps only numbers in its state directory.
  std::optional<WitnessFile> witness;
  std::optional<SpareHeader> spare;
  if (label.version == 0 || !label.history->empty()) {
    done.lacks_witness = !witness.emplace(disk, options.state_directory, directory).read();
    remove_transfers(disk, directory);
    store->discard_staging();
    store->checkpoint();
    if (role) role(witness->path(), label);
    if (!spare.emplace(disk, directory, witness->path()).remove()) spare.reset();
  }
  Store::compact(std::move(store), progress);
  if (spare) spare->keep_up(0);
  done.bytes_after = occupied_by_store(disk, directory);
  return done;
}

}  // namespace tidemark
