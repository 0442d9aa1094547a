#include "replica/offline/offline.h"

#include <spdlog/spdlog.h>

#include "history/new_database.h"
#include "history/witness.h"
#include "io/read_only_disk.h"
#include "replica/logged_step.h"
#include "replica/saved_keys.h"
#include "replica/stored_history.h"
#include "store/directory.h"
#include "store/disk/manifest.h"

namespace tidemark {
namespace {

// Of a directory that has the primary's key. Empty if it is that database's.
std::string key_problem(Disk& disk, const Path& file, const PublicKey& key) try {
  if (read_primary_key(disk, file).database_key() == key) return {};
  return fmt::format("{} is damaged, or is another database's: use your copy of it", file.string());
} catch (const Error& error) {
  return error.what();
}

}  // namespace

DatabaseId init_database(Environment environment, const ReplicaOptions& options, Geometry geometry,
                         const std::function<void(const RootKey&)>& keep_root) {
  Disk& disk = environment.disk;
  const Path& directory = options.directory;
  if (disk.exists(directory) && store_exists(disk, directory)) {
    fail(Code::kInvalid, "{} already holds a database; choose another directory", directory.string());
  }
  for (const std::string_view name : {kKeyFile, kFirstTokenFile}) {
    if (!disk.exists(directory / name)) continue;
    fail(Code::kInvalid,
         "{} already holds a database's {}; use `tidemark restore --from`, or another directory",
         directory.string(), name);
  }
  require_no_remains(disk, directory);
  WitnessFile witness(disk, options.state_directory, directory);
  const PrimaryKey first = PrimaryKey::generate(environment.random);
  if (keep_root) keep_root(RootKey(first));
  const PrimaryKey key =
      keep_root ? RootKey(first).rotate(first.public_key(), nullptr, {}, environment) : first;
  const DatabaseId database = database_id_of(key.database_key());
  const auto lineage = std::make_shared<const Lineage>(Lineage().with({environment.random.next(), 0, 1}));

  disk.make_directory(directory);
  create_store(environment, directory, geometry,
               {.version = 1,
                .commit_time_ms = environment.clock.unix_micros() / 1000,
                .history = StoredHistory{key.database_key(), lineage}.encode()});
  replace_file(disk, directory / kKeyFile, key.text());
  replace_file(disk, directory / kFirstTokenFile, first.issue("join", environment.random).text());
  SavedKeys(disk, options, key.database_key()).add(key.list());
  Witness(witness, database).apply(event::Created{lineage->point_at(1)});
  mark_as_new(disk, key);
  return database;
}

void sign_directory(Environment environment, const ReplicaOptions& options, const PrimaryKey& key) {
  StoreOptions settings = with_step_replay(options.store);
  settings.keep_log_open = true;
  settings.on_lost_ids = [](const Error& /*damage*/) {};  // the fetch ends them anyway
  Store store(environment, options.directory, settings);
  const SnapshotPtr current = store.current();
  const auto history = StoredHistory::of(current->label());
  if (const auto gap = store.replay().gap(); !history || history->header || (gap && !gap->torn)) return;
  store.replay().end();
  Position position = position_of(*current, history->key, *history->lineage);
  position.header.sign(key);
  store.relabel(label_for(history->key, position, current->label().restore_id, current->label()));
  store.sync();
}

DirectoryReport verify_directory(Environment environment, const ReplicaOptions& options,
                                 const RestoreProgress& progress) {
  require_database(environment.disk, options.directory);
  // Opening the store reads these, and must get the disk's copy.
  for (const std::string& name : environment.disk.list(options.directory)) {
    const Path stem = Path(name).stem();
    if (stem == kLogStem || stem == kCommitIdsStem || stem == kStagingFile || stem == "header")
      environment.disk.open(options.directory / name, Open::kRead)->drop_cached_copy();
  }
  StoreOptions settings = with_step_replay(options.store);
  // A primary must still see a tail that cannot be read when it starts.
  settings.keep_log_open = true;
  const auto disk = make_read_only_disk(environment.disk);
  Store store({*disk, environment.clock, environment.random}, options.directory, settings);
  if (const auto gap = store.replay().gap()) {
    if (!gap->torn) fail(Code::kCorrupt, "{}", gap->cause);
    spdlog::warn("{}, which a power loss would explain; the node asks the fleet when it starts", gap->cause);
  }
  DirectoryReport report = verify_store(store, *disk, options, progress);
  report.damaged_header = damaged_manifest_copy(environment.disk, options.directory);
  const Label label = store.current()->label();
  if (const Path file = options.directory / kKeyFile; !label.history->empty() && disk->exists(file)) {
    if (const auto history = StoredHistory::of(label))
      report.key_problem = key_problem(*disk, file, history->key);
  }
  return report;
}

DirectoryReport verify_store(Store& store, Disk& disk, const ReplicaOptions& options,
                             const RestoreProgress& progress) {
  const SnapshotPtr current = store.current();
  const uint64_t page_size = store.geometry().page_size;
  const StoreStats stats = store.stats();
  const auto on_pages = [&, total = stats.tree_bytes + stats.unsaved_bytes](uint64_t pages) {
    if (progress) progress(std::min(pages * page_size, total), total);
  };
  DirectoryReport report{store.verify(on_pages), current->version(), current->root_hash()};
  // A store that the library made has no history to check.
  const auto history = current->label().history->empty() ? std::nullopt : StoredHistory::of(current->label());
  if (history) report.database = database_id_of(history->key);
  if (history && history->header) {
    if (!history->position().authentic(SavedKeys(disk, options, history->key).ring().with_retired())) {
      report.problems.emplace_back("the header is not signed by the database's key");
    }
    if (history->header->root_hash != report.root_hash) {
      report.problems.emplace_back("the root hash is not the one that the primary signed");
    }
  }
  return report;
}

}  // namespace tidemark
