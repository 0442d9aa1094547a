#include "replica/offline/directory_backup.h"

#include "io/read_only_disk.h"
#include "replica/body_header.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/saved_keys.h"
#include "replica/saved_revocations.h"
#include "replica/saved_slices.h"
#include "replica/stored_history.h"
#include "store/store.h"
#include "transfer/encoder.h"

namespace tidemark {
namespace {

constexpr size_t kChunksPackedTogether = 8;

// A primary that was killed has not signed its last version.
Position signed_position(Disk& disk, const ReplicaOptions& options, const Snapshot& snapshot) {
  const auto history = StoredHistory::of(snapshot.label());
  if (!history) fail(Code::kInvalid, "{} holds no version yet", options.directory.string());
  if (history->header) return history->position();
  Position position = position_of(snapshot, history->key, *history->lineage);
  position.header.sign(
      require_current_key(disk, options, read_primary_key(disk, options.directory / kKeyFile)));
  return position;
}

void write_chunks(BodyFileWriter& writer, const SnapshotPtr& snapshot, const SpareThreads& threads,
                  const std::function<void(uint32_t)>& progress) {
  for (Encoder encoder(snapshot, Floors()); !encoder.done();) {
    std::vector<Chunk> chunks;
    while (!encoder.done() && chunks.size() < kChunksPackedTogether) chunks.push_back(encoder.next(threads));
    threads.share(chunks.size(), [&](size_t i) { chunks[i].raw = pack(chunks[i].raw, Effort::kFast); });
    for (const Chunk& packed : chunks) writer.append(packed.raw);
    progress(chunks.back().permille);
  }
  writer.finish();
}

}  // namespace

Version back_up_directory(Environment environment, const ReplicaOptions& options,
                          const std::function<void(const FileLists&)>& approve, const ByteSink& sink,
                          const std::function<void(uint32_t permille)>& progress) {
  require_database(environment.disk, options.directory);
  if (environment.disk.exists(options.directory / kMemberFile))
    fail(Code::kInvalid, "a member's data may lag its group's log, so back up the running primary");
  StoreOptions settings = with_step_replay(options.store);
  settings.keep_log_open = true;
  const auto disk = make_read_only_disk(environment.disk);
  Store store({*disk, environment.clock, environment.random}, options.directory, settings);
  if (const auto gap = store.replay().gap(); gap && !gap->torn) fail(Code::kCorrupt, "{}", gap->cause);

  const SnapshotPtr snapshot = store.current();
  const Position position = signed_position(*disk, options, *snapshot);
  const PublicKey key = StoredHistory::of(snapshot->label()).value().key;
  const KeyRing keys = SavedKeys(*disk, options, key).ring();
  const auto [revoked, in_doubt] = SavedRevocations(*disk, options, keys).read();
  SliceCatalog slices = position.slice ? SliceCatalog() : SavedSlices(*disk, options, keys).read().catalog;
  slices.drop_removed(revoked);
  const FileLists lists{revoked.encode(), slices.all().size(), slices.digest(), in_doubt, keys.list()};
  approve(lists);

  BodyFileWriter writer(sink, BodyFileKind::kBackup, BodyHeader{key, {position}}.encode() + lists.encode());
  for (const auto& [id, definition] : slices.all()) writer.append(definition.encode());
  write_chunks(writer, snapshot, options.store.spare_threads, progress);
  return position.version();
}

}  // namespace tidemark
