#include "replica/offline/backup_file.h"

#include <algorithm>
#include <ranges>

#include "replica/logged_step.h"
#include "store/empty_snapshot.h"
#include "store/tree/hashing_draft.h"

namespace tidemark {
namespace {

// Checking a file is this many times quicker than rebuilding it, roughly.
constexpr uint64_t kCheckShare = 16;

void finish(Store& store, const Target& target, HeldRoom* room) try {
  store.stager().finish(target);
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace || room == nullptr || !room->give_to_header()) throw;
  store.stager().finish(target);
}

}  // namespace

BackupFile::BackupFile(Disk& disk, const BackupSource& source, SpareThreads threads, RestoreProgress progress,
                       std::unique_ptr<File> copy)
    : threads_(threads), progress_(std::move(progress)) {
  // All are opened first, since an archive's writer may drop them meanwhile.
  if (source.pipe) {
    files_.emplace_back(std::make_unique<PipedFile>(source.pipe, std::move(copy)), source.backup,
                        source.keys);
  } else {
    size_ = files_.emplace_back(disk, source.backup, BodyFileKind::kBackup, source.keys).size();
  }
  for (const Path& path : source.deltas) {
    SignedFile delta(disk, path, BodyFileKind::kDelta, source.keys);
    if (delta.header().key != key() || delta.header().offer.base != position().point())
      fail(Code::kCorrupt, "{} does not go on from {}", path.string(), files_.back().path().string());
    size_ += files_.emplace_back(std::move(delta)).size();
  }
  uint64_t checked = 0;
  for (SignedFile& file : files_) {
    if (!file.revocations().empty()) revocations_.merge(file.revocations(), files_.back().signers());
    const auto on_read = [&](uint64_t read) { report(size_ == 0 ? read : (checked + read) / kCheckShare); };
    if (is_checked()) file.check_checksums(on_read);
    file.add_slices_to(slices_);
    if (!file.revocations().empty()) lists_in_doubt_ = file.lists_in_doubt();
    checked += file.size();
  }
  size_ = checked;
  revocations_.merge(source.revocations.encode(), files_.back().signers());
  slices_.merge(source.slices);
}

bool BackupFile::is_encrypted() const {
  return std::ranges::any_of(files_, [](const SignedFile& file) { return !file.recipients().empty(); });
}

DirectoryReport BackupFile::verify(const Visitor& on_record) {
  TIDEMARK_CHECK(files_.size() == 1);
  return hash_backup(on_record, nullptr);
}

uint64_t BackupFile::verify_and_measure() {
  const SignedHeader& header = position().header;
  StoredSize size(Geometry{header.page_size});
  hash_backup({}, &size);
  uint64_t added = 0;
  uint64_t delta_pages = 0;
  uint64_t most_pages = 0;
  for (const SignedFile& delta : files_ | std::views::drop(1)) {
    const auto [pages, bytes] = delta.measure();
    delta_pages += pages;
    added += bytes;
    most_pages = std::max(most_pages, delta.target().header.most_pages);
  }
  // The deltas' pages need not compress as the backup's do, but they hold only what those have and what is
  // added. Later deltas reuse the room of the pages that earlier ones replaced, so two trees are the most.
  return measured_bytes_ = size.bytes() + std::min(std::min(delta_pages, 2 * most_pages) * header.page_size,
                                                   size.bytes() + added);
}

DirectoryReport BackupFile::hash_backup(const Visitor& on_record, StoredSize* size) {
  // Every draft has a base, though a snapshot takes nothing from it.
  const EmptySnapshot base(Geometry{position().header.page_size});
  HashingDraft draft(base.get(), on_record, size);
  const Ref root = files_.front().rebuild(draft, threads_, {}, reporting_after(0));
  return {{draft.page_count(), draft.keys(), draft.key_value_bytes()}, position().version(), root.hash};
}

Ref BackupFile::stage_into(Store& store, HeldRoom* room) {
  // The versions between keep this label, so that no interruption leaves a node that serves one.
  const Label label = store.current()->label();
  Ref root = store.current()->root();
  Version reached = label.version;
  uint64_t passed = 0;
  for (SignedFile& file : files_) {
    // A delta serves every version from its base up to its target.
    if (file.target().version() > reached) {
      if (reached != label.version) finish(store, {root, label}, room);
      Staging& staging = store.stager().stage();
      if (room != nullptr) room->renew();
      root = file.rebuild(staging, threads_, threads_, reporting_after(passed));
      reached = file.target().version();
    }
    passed += file.size();
  }
  require_signed_root(root, position().header);
  return root;
}

void BackupFile::fill(Store& store, const Label& label, Disk& disk, const Path& directory) {
  HeldRoom room(disk, directory, measured_bytes_);
  finish(store, {stage_into(store, &room), label}, &room);
  room.release();
}

std::optional<Ref> BackupFile::stage_beside(Staging& staging) {
  if (files_.size() > 1) return std::nullopt;
  const Ref root = files_.front().rebuild(staging, threads_, threads_, reporting_after(0));
  require_signed_root(root, position().header);
  return root;
}

SignedFile::BytesRead BackupFile::reporting_after(uint64_t passed) const {
  return [this, passed](uint64_t read) {
    report(passed + read + (size_ - std::min(size_, passed + read)) / kCheckShare);
  };
}

void BackupFile::report(uint64_t bytes_done) const {
  if (progress_) progress_(bytes_done, size_);
}

}  // namespace tidemark
