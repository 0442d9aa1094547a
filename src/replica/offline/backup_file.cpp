#include "replica/offline/backup_file.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "replica/logged_step.h"
#include "store/tree/hashing_draft.h"
#include "transfer/body_file.h"
#include "transfer/rebuilder.h"

namespace tidemark {
namespace {

constexpr size_t kUnpackedAhead = 4;
// Checking the file is this many times quicker than rebuilding it, roughly.
constexpr uint64_t kCheckShare = 16;

std::unique_ptr<File> open_backup(Disk& disk, const Path& path) {
  if (!disk.exists(path)) fail(Code::kInvalid, "the backup {} is missing", path.string());
  auto file = disk.open(path, Open::kRead);
  // The system's cache has a sound copy of a backup that was just written, whatever the disk kept.
  file->drop_cached_copy();
  return file;
}

class UnpackingChunk {
 public:
  UnpackingChunk(std::string packed, const SpareThreads& threads)
      : bytes_(std::move(packed)), task_(threads.start([this] { bytes_ = unpack(bytes_); })) {}
  UnpackingChunk(const UnpackingChunk&) = delete;

  Bytes raw() {
    task_.finish();
    return bytes_;
  }

 private:
  std::string bytes_;
  SpareTask task_;
};

// Every draft has a base, though a snapshot takes nothing from it.
class EmptyStore {
 public:
  EmptyStore(Environment environment, const Path& parent, Geometry geometry)
      : disk_(environment.disk),
        directory_(parent / fmt::format("tidemark-empty-{:016x}", environment.random.next())) {
    disk_.make_directory(directory_);
    Store::create(environment, directory_, geometry, {});
    store_.emplace(environment, directory_, StoreOptions{.cache_bytes = 1 << 20, .log_segment_bytes = 4096});
  }
  EmptyStore(const EmptyStore&) = delete;
  ~EmptyStore() {
    store_.reset();
    try {
      Store::destroy(disk_, directory_);
      disk_.remove(directory_);
    } catch (const Error& error) {
      spdlog::warn("{} can be removed: {}", directory_.string(), error.what());
    }
  }

  [[nodiscard]] SnapshotPtr snapshot() const { return store_->current(); }

 private:
  Disk& disk_;
  const Path directory_;
  std::optional<Store> store_;
};

}  // namespace

BackupFile::BackupFile(Disk& disk, const Path& path, SpareThreads threads, RestoreProgress progress)
    : file_(open_backup(disk, path)),
      size_(file_->size()),
      threads_(threads),
      progress_(std::move(progress)) {
  BodyFileReader reader(source_from(*file_), BodyFileKind::kBackup);
  ByteReader fields(reader.header());
  header_ = BodyHeader::decode(fields);
  if (!position().authentic(key())) {
    fail(Code::kCorrupt, "the header of the backup {} is not signed by its database", path.string());
  }
  if (!fields.done()) revocations_.merge(fields.rest(), key());
  while (reader.next()) report(reader.bytes_read() / kCheckShare);
  if (reader.bytes_read() < size_) reader.trailer();  // commit IDs, from 0.3.0
}

DirectoryReport BackupFile::verify(Environment environment, const Path& scratch, const Visitor& on_record) {
  const EmptyStore empty(environment, scratch, {position().header.page_size});
  const SnapshotPtr base = empty.snapshot();
  HashingDraft draft(*base, on_record);
  const Ref root = rebuild(draft, {});
  return {{draft.page_count(), draft.keys(), draft.key_value_bytes()}, position().version(), root.hash};
}

uint64_t BackupFile::verify_and_measure(Environment environment, const Path& scratch) {
  const Geometry geometry{position().header.page_size};
  const EmptyStore empty(environment, scratch, geometry);
  const SnapshotPtr base = empty.snapshot();
  StoredSize size(geometry);
  HashingDraft draft(*base, {}, &size);
  rebuild(draft, {});
  return size.bytes();
}

Ref BackupFile::stage_into(Store& store) { return rebuild(store.stage(), threads_); }

Ref BackupFile::rebuild(Draft& draft, SpareThreads builders) {
  BodyFileReader reader(source_from(*file_), BodyFileKind::kBackup);
  Rebuilder rebuilder(draft);
  std::deque<UnpackingChunk> unpacking;
  for (bool more = true; more || !unpacking.empty();) {
    if (more && unpacking.size() < kUnpackedAhead) {
      auto packed = reader.next();
      more = packed.has_value();
      if (packed) unpacking.emplace_back(std::move(*packed), threads_);
      continue;
    }
    rebuilder.apply(unpacking.front().raw(), builders);
    unpacking.pop_front();
    report(reader.bytes_read() + (size_ - reader.bytes_read()) / kCheckShare);
  }
  if (!rebuilder.done()) fail(Code::kCorrupt, "the backup ends before its root");
  require_signed_root(rebuilder.root(), position().header);
  return rebuilder.root();
}

void BackupFile::report(uint64_t bytes_done) const {
  if (progress_) progress_(bytes_done, size_);
}

}  // namespace tidemark
