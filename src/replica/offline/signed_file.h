// One backup or delta file on a disk, or a backup in a pipe. Every error names it.
#pragma once

#include "history/slice_catalog.h"
#include "io/spare_threads.h"
#include "replica/body_header.h"
#include "replica/file_lists.h"
#include "replica/offline/piped_file.h"
#include "store/draft.h"
#include "transfer/body_file.h"

namespace tidemark {

class SignedFile {
 public:
  using BytesRead = std::function<void(uint64_t)>;

  // Reads the header, and checks its signature.
  SignedFile(Disk& disk, Path path, BodyFileKind kind);
  SignedFile(std::unique_ptr<PipedFile> pipe, Path name);

  [[nodiscard]] const Path& path() const { return path_; }
  // Not of a pipe.
  [[nodiscard]] File& file() const { return *file_; }
  // Such a one has no size, and takes one rebuild() and no check().
  [[nodiscard]] bool can_be_read_only_once() const { return pipe_ && !pipe_->has_copy(); }
  // A pipe's is known after check().
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] const BodyHeader& header() const { return header_; }
  [[nodiscard]] KeyRing signers() const { return KeyRing(header_.key); }
  [[nodiscard]] const Position& target() const { return header_.offer.target; }
  // As Revocations::encode() gave them, or empty.
  [[nodiscard]] const std::string& revocations() const { return lists_.revocations; }
  [[nodiscard]] bool lists_in_doubt() const { return lists_.in_doubt; }

  // Reads all of it from the device, and checks its checksums. Returns the pages that its body makes.
  uint64_t check(const BytesRead& progress);
  // After check(). What Ticket::archived is for the lists that it carries, if it has them.
  [[nodiscard]] std::optional<Digest> hash_of_lists() const {
    return lists_.revocations.empty() ? std::nullopt : std::optional(sha256({lists_.encode()}));
  }
  void add_slices_to(SliceCatalog& catalog) const;
  // Of its chunks: all that it adds to the pages, besides what it copies from its base.
  [[nodiscard]] uint64_t unpacked_bytes() const;
  // Returns the root, checked against the signed one.
  Ref rebuild(Draft& draft, SpareThreads unpackers, SpareThreads builders, const BytesRead& progress);

 private:
  void read_header();
  // Every pass begins here.
  [[nodiscard]] BodyFileReader read_from_start() const;
  // It stands at the first chunk.
  BodyFileReader past_slices(SliceCatalog* into = nullptr) const;
  [[noreturn]] void blame(const Error& error) const;

  Path path_;
  BodyFileKind kind_;
  std::unique_ptr<File> file_;
  std::unique_ptr<PipedFile> pipe_;  // in place of the file
  uint64_t size_ = 0;
  BodyHeader header_;
  FileLists lists_;
};

}  // namespace tidemark
