// Reading a backup, and any deltas that lead on from it, into a stopped node's directory.
#pragma once

#include "replica/offline/backup_source.h"
#include "replica/offline/held_room.h"
#include "replica/offline/offline.h"
#include "replica/offline/signed_file.h"

namespace tidemark {

class StoredSize;

class BackupFile {
 public:
  // Checks the signatures and reads each whole file once, so that a bad one is found before anything changes.
  // A pipe is read into `copy` for that. Without one, the first call that reads the pages does the checking,
  // and there may be no second.
  BackupFile(Disk& disk, const BackupSource& source, SpareThreads threads, RestoreProgress progress,
             std::unique_ptr<File> copy = {});

  [[nodiscard]] const PublicKey& key() const { return files_.back().header().key; }
  [[nodiscard]] KeyListPtr key_list() const { return files_.back().signers().list(); }
  [[nodiscard]] const Position& position() const { return files_.back().target(); }
  [[nodiscard]] const Revocations& revocations() const { return revocations_; }
  [[nodiscard]] const SliceCatalog& slices() const { return slices_; }
  [[nodiscard]] bool lists_in_doubt() const { return lists_in_doubt_; }
  [[nodiscard]] bool is_checked() const { return !files_.front().can_be_read_only_once(); }
  // Then only reading the pages, or verify_and_measure(), shows that nobody has forged its checksums.
  [[nodiscard]] bool is_encrypted() const;
  // Only without deltas. Rebuilds every page and keeps none. Throws kCorrupt unless they have the signed root
  // hash, by when `on_record` has seen every record, in key order.
  DirectoryReport verify(const Visitor& on_record = {});
  // Verifies the backup likewise, and returns what a directory would take for it and the deltas.
  uint64_t verify_and_measure();
  // Stages the tree in a store that is empty or holds an ancestor, and returns its root, checked against the
  // signed one.
  Ref stage_into(Store& store, HeldRoom* room = nullptr);
  // Makes it the version of the new store in that directory, within the room that was measured, if any.
  void fill(Store& store, const Label& label, Disk& disk, const Path& directory);
  // The same beside any other tree, which stays. Nothing if there are deltas.
  std::optional<Ref> stage_beside(Staging& staging);

 private:
  DirectoryReport hash_backup(const Visitor& on_record, StoredSize* size);
  [[nodiscard]] SignedFile::BytesRead reporting_after(uint64_t passed) const;
  void report(uint64_t bytes_done) const;

  std::vector<SignedFile> files_;
  uint64_t size_ = 0;  // 0 if it is not known
  uint64_t measured_bytes_ = 0;
  SpareThreads threads_;
  RestoreProgress progress_;
  Revocations revocations_;
  SliceCatalog slices_;
  bool lists_in_doubt_ = false;
};

}  // namespace tidemark
