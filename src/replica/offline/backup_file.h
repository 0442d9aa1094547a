// Reading a backup into a stopped node's directory.
#pragma once

#include "replica/body_header.h"
#include "replica/offline/offline.h"

namespace tidemark {

class BackupFile {
 public:
  // Checks the signature and reads the whole file once, so that a bad one is found before anything changes.
  BackupFile(Disk& disk, const Path& path, SpareThreads threads, RestoreProgress progress);

  [[nodiscard]] const PublicKey& key() const { return header_.key; }
  [[nodiscard]] const Position& position() const { return header_.offer.target; }
  [[nodiscard]] const Revocations& revocations() const { return revocations_; }
  // Rebuilds every page and keeps none. Throws kCorrupt unless they have the signed root hash, by when
  // `on_record` has seen every record, in key order. It needs a few KB in `scratch` meanwhile.
  DirectoryReport verify(Environment environment, const Path& scratch, const Visitor& on_record = {});
  // Verifies it likewise, and returns what a directory would take for it.
  uint64_t verify_and_measure(Environment environment, const Path& scratch);
  // Stages the tree in an empty store, and returns its root, checked against the signed one.
  Ref stage_into(Store& store);

 private:
  Ref rebuild(Draft& draft, SpareThreads builders);
  void report(uint64_t bytes_done) const;

  std::unique_ptr<File> file_;
  uint64_t size_;
  SpareThreads threads_;
  RestoreProgress progress_;
  BodyHeader header_;
  Revocations revocations_;
};

}  // namespace tidemark
