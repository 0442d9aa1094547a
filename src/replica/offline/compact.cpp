#include "replica/offline/compact.h"

#include "history/witness.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/offline/offline.h"
#include "replica/primary/spare_header.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// Only a node can mend damage, and for that it needs the logs that a compaction erases.
void require_sound(Store& store, Disk& disk, const ReplicaOptions& options, bool may_be_torn,
                   const RestoreProgress& progress) {
  if (const auto gap = store.replay().gap(); gap && !(gap->torn && may_be_torn))
    throw Error(Code::kCorrupt, gap->cause);
  const DirectoryReport report = verify_store(store, disk, options, progress);
  if (!report.problems.empty()) throw Error(Code::kCorrupt, report.problems.front());
}

void remove_transfers(Disk& disk, const Path& directory) {
  disk.remove(directory / kIncomingFile);
  disk.remove(directory / kInboxFile);
  remove_spools(disk, directory);
  if (disk.exists(directory / kSpoolDirectory)) disk.sync_directory(directory / kSpoolDirectory);
}

}  // namespace

Compacted compact_directory(Environment environment, const ReplicaOptions& options,
                            const Store::CompactionProgress& progress, const CompactRole& role,
                            Version shown) {
  Disk& disk = environment.disk;
  const Path& directory = options.directory;
  require_database(disk, directory);
  // The tree is read once, and then written twice.
  const auto report = [&](uint64_t passes_before, uint64_t passes) {
    return [=, &progress](uint64_t done, uint64_t total) {
      if (progress) progress((passes_before * total + passes * done) / 3, total);
    };
  };
  StoreOptions settings = with_step_replay(options.store);
  settings.keep_log_open = true;
  auto store = std::make_unique<Store>(environment, directory, settings);
  const Label label = store->current()->label();
  Compacted done{.version = label.version};

  // A library keeps only numbers in its state directory.
  std::optional<WitnessFile> witness;
  if (label.version == 0 || !label.history->empty()) {
    const auto record = witness.emplace(disk, options.state_directory, directory).read();
    if (const auto history = StoredHistory::of(label))
      shown = Standing(database_id_of(history->key), record).record().shown.version;
    else if (record)
      shown = record->shown.version;  // an empty store names no database
    done.lacks_witness = !record;
  }
  const Version reach = witness && role.reach ? role.reach(witness->path(), label) : 0;
  require_sound(*store, disk, options, reach != 0, report(0, 1));
  done.root_hash = store->current()->root_hash();
  done.bytes_before = occupied_by_store(disk, directory);
  // A log that was cut between two records looks whole, and the right one could not be put back afterwards.
  if (std::max(label.version, reach) < shown)
    fail(Code::kCorrupt, "the data, at version {}, lacks version {}, which it once had", label.version,
         shown);
  store->replay().end();
  std::optional<SpareHeader> spare;
  if (witness) {
    remove_transfers(disk, directory);
    store->stager().discard();
    store->checkpoint();
    if (role.compact) role.compact(witness->path(), label);
    if (!spare.emplace(disk, directory, witness->path()).remove()) spare.reset();
  }
  Store::compact(std::move(store), report(1, 2));
  if (spare) spare->keep_up(0);
  done.bytes_after = occupied_by_store(disk, directory);
  return done;
}

}  // namespace tidemark
