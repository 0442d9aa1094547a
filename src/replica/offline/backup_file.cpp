#include "replica/offline/backup_file.h"

#include <deque>
#include <future>

#include "replica/logged_step.h"
#include "transfer/body_file.h"
#include "transfer/rebuilder.h"

namespace tidemark {
namespace {

constexpr size_t kUnpackedAhead = 4;
// Checking the file is this many times quicker than rebuilding it, roughly.
constexpr uint64_t kCheckShare = 16;

std::unique_ptr<File> open_backup(Disk& disk, const Path& path) {
  if (!disk.exists(path)) fail(Code::kInvalid, "the backup {} is missing", path.string());
  return disk.open(path, Open::kRead);
}

}  // namespace

BackupFile::BackupFile(Disk& disk, const Path& path, RestoreProgress progress)
    : file_(open_backup(disk, path)), size_(file_->size()), progress_(std::move(progress)) {
  BodyFileReader reader(source_from(*file_), BodyFileKind::kBackup);
  ByteReader fields(reader.header());
  header_ = BodyHeader::decode(fields);
  if (!position().authentic(key())) {
    fail(Code::kCorrupt, "the header of the backup {} is not signed by its database", path.string());
  }
  if (!fields.done()) revocations_.merge(fields.rest(), key());
  while (reader.next()) report(reader.bytes_read() / kCheckShare);
}

Ref BackupFile::stage_into(Store& store) {
  BodyFileReader reader(source_from(*file_), BodyFileKind::kBackup);
  Rebuilder rebuilder(store.stage());
  // unpack is pure, so these threads change nothing but the time taken.
  std::deque<std::future<std::string>> unpacking;
  for (bool more = true; more || !unpacking.empty();) {
    if (more && unpacking.size() < kUnpackedAhead) {
      auto packed = reader.next();
      more = packed.has_value();
      if (packed) unpacking.push_back(std::async(std::launch::async, unpack, std::move(*packed)));
      continue;
    }
    rebuilder.apply(unpacking.front().get());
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
