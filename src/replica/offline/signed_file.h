// One backup or delta file on a disk, or a backup in a pipe. Every error names it.
#pragma once

#include "history/slice_catalog.h"
#include "io/spare_threads.h"
#include "replica/body_header.h"
#include "replica/encrypted_file.h"
#include "replica/file_lists.h"
#include "replica/offline/piped_file.h"
#include "store/draft.h"

namespace tidemark {

class SignedFile {
 public:
  using BytesRead = std::function<void(uint64_t)>;
  using Keys = std::optional<std::vector<FileKey>>;
  // An encrypted file's label then stands for its header, and check() looks only at its checksums.
  static constexpr std::nullopt_t kLabelOnly = std::nullopt;

  // Reads the header, and checks its signature. Throws WrongKey.
  SignedFile(Disk& disk, Path path, BodyFileKind kind, Keys keys);
  SignedFile(std::unique_ptr<PipedFile> pipe, Path name, Keys keys);

  [[nodiscard]] const Path& path() const { return path_; }
  // Not of a pipe.
  [[nodiscard]] File& file() const { return *file_; }
  // Such a one has no size, and takes one rebuild() and no check().
  [[nodiscard]] bool can_be_read_only_once() const { return pipe_ && !pipe_->has_copy(); }
  // A pipe's is known after check().
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] const BodyHeader& header() const { return header_; }
  [[nodiscard]] KeyRing signers() const { return KeyRing(header_.key, lists_.keys).with_retired(); }
  [[nodiscard]] const Position& target() const { return header_.offer.target; }
  // As Revocations::encode() gave them, or empty.
  [[nodiscard]] const std::string& revocations() const { return lists_.revocations; }
  [[nodiscard]] bool lists_in_doubt() const { return lists_.in_doubt; }
  // None if it is not encrypted.
  [[nodiscard]] const std::set<KeyId>& recipients() const { return recipients_; }

  // Reads all of it from the device, and checks its checksums. With its keys, it also decrypts all of it.
  void check(const BytesRead& progress) { read_through(progress, keys_.has_value()); }
  // The same without decrypting, which finds damage and a cut, but no forgery.
  void check_checksums(const BytesRead& progress) { read_through(progress, false); }
  void add_slices_to(SliceCatalog& catalog) const;
  struct BodySize {
    uint64_t pages = 0;
    uint64_t bytes = 0;  // unpacked: all that it adds to the pages, besides what it copies from its base
  };
  [[nodiscard]] BodySize measure() const;
  // Returns the root, checked against the signed one.
  Ref rebuild(Draft& draft, SpareThreads unpackers, SpareThreads builders, const BytesRead& progress);

 private:
  void read_header();
  void read_through(const BytesRead& progress, bool decrypts);
  // The plain header, or the label.
  std::string header_bytes();
  // Every pass begins here. It does not decrypt.
  [[nodiscard]] BodyFileReader read_from_start() const;
  // It stands at the first chunk.
  BodyFileReader past_slices(SliceCatalog* into = nullptr) const;
  [[noreturn]] void blame(const Error& error) const;

  Path path_;
  BodyFileKind kind_;
  Keys keys_;
  std::set<KeyId> recipients_;
  std::unique_ptr<File> file_;
  std::unique_ptr<PipedFile> pipe_;  // in place of the file
  uint64_t size_ = 0;
  BodyHeader header_;
  FileLists lists_;
};

}  // namespace tidemark
