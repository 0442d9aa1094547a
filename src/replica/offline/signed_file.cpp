#include "replica/offline/signed_file.h"

#include <deque>

#include "replica/logged_step.h"
#include "transfer/rebuilder.h"

namespace tidemark {
namespace {

constexpr size_t kUnpackedAhead = 4;
constexpr uint64_t kReadAheadBytes = uint64_t{2} << 20;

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

// Reads and decrypts the next few chunks while the last few are rebuilt.
class ChunksAhead {
 public:
  ChunksAhead(BodyFileReader reader, const SpareThreads& threads)
      : reader_(std::move(reader)), task_(threads.start([this] { read_some(); })) {}
  ChunksAhead(const ChunksAhead&) = delete;

  // Nothing once the file has ended soundly.
  std::optional<std::string> next() {
    if (ready_.empty() && !ended_) {
      task_.finish();
      ready_ = std::exchange(coming_, {});
      bytes_read_ = reader_.bytes_read();
      ended_ = ready_.empty();
      if (ended_) reader_.check_trailer();
      if (!ended_) task_.request();
    }
    if (ended_) return std::nullopt;
    std::string chunk = std::move(ready_.front());
    ready_.pop_front();
    return chunk;
  }
  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }

 private:
  void read_some() {
    for (const uint64_t end = reader_.bytes_read() + kReadAheadBytes; reader_.bytes_read() < end;) {
      auto chunk = reader_.next();
      if (!chunk) return;
      coming_.push_back(std::move(*chunk));
    }
  }

  BodyFileReader reader_;
  std::deque<std::string> coming_;
  std::deque<std::string> ready_;
  uint64_t bytes_read_ = 0;
  bool ended_ = false;
  SpareTask task_;  // has the first two, between request() and finish()
};

}  // namespace

SignedFile::SignedFile(Disk& disk, Path path, BodyFileKind kind, Keys keys)
    : path_(std::move(path)), kind_(kind), keys_(std::move(keys)) {
  if (!disk.exists(path_)) fail(Code::kInvalid, "the {} {} is missing", name_of(kind_), path_.string());
  file_ = disk.open(path_, Open::kRead);
  size_ = file_->size();
  read_header();
}

SignedFile::SignedFile(std::unique_ptr<PipedFile> pipe, Path name, Keys keys)
    : path_(std::move(name)), kind_(BodyFileKind::kBackup), keys_(std::move(keys)), pipe_(std::move(pipe)) {
  read_header();
}

BodyFileReader SignedFile::read_from_start() const {
  return {pipe_ ? pipe_->from_start() : source_from(*file_), kind_, BodyFileFormat::kEncrypted};
}

std::string SignedFile::header_bytes() {
  BodyFileReader reader = read_from_start();
  if (reader.format() == BodyFileFormat::kPlain) return reader.header();
  const auto encryption = EncryptionHeader::decode(reader.header());
  for (const auto& [id, sealed] : encryption.recipients) recipients_.insert(id);
  return keys_ ? decrypted(std::move(reader), *keys_).header() : encryption.label;
}

void SignedFile::read_header() {
  try {
    const std::string header = header_bytes();
    ByteReader fields(header);
    header_ = BodyHeader::decode(fields);
    lists_ = FileLists::decode(fields.rest());
  } catch (const Error& error) {
    blame(error);
  }
  if (!target().authentic(signers()))
    fail(Code::kCorrupt, "the header of the {} {} is not signed by its database", name_of(kind_),
         path_.string());
}

BodyFileReader SignedFile::past_slices(SliceCatalog* into) const {
  BodyFileReader reader = keys_ ? decrypted(read_from_start(), *keys_) : read_from_start();
  for (uint64_t left = lists_.slices; left > 0; --left) {
    const auto definition = reader.next();
    if (!definition) fail(Code::kCorrupt, "it ends before its slices do");
    if (into != nullptr) into->take(*definition, signers());
  }
  return reader;
}

void SignedFile::add_slices_to(SliceCatalog& catalog) const try {
  if (lists_.slices != 0) past_slices(&catalog);
} catch (const Error& error) {
  blame(error);
}

void SignedFile::read_through(const BytesRead& progress, bool decrypts) try {
  // The system's cache has a sound copy of a file that was just written, whatever the disk kept.
  if (file_) file_->drop_cached_copy();
  BodyFileReader reader = decrypts ? past_slices() : read_from_start();
  while (reader.next()) progress(reader.bytes_read());
  reader.check_trailer();  // an archive's note, or commit IDs from 0.3.0
  if (pipe_) size_ = pipe_->bytes_read();
} catch (const Error& error) {
  blame(error);
}

SignedFile::BodySize SignedFile::measure() const try {
  BodyFileReader reader = past_slices();
  BodySize size;
  while (const auto packed = reader.next()) {
    size.pages += describe_chunk(*packed).pages;
    size.bytes += unpack(*packed).size();
  }
  return size;
} catch (const Error& error) {
  blame(error);
}

Ref SignedFile::rebuild(Draft& draft, SpareThreads unpackers, SpareThreads builders,
                        const BytesRead& progress) try {
  if (pipe_) pipe_->begin_last_pass();
  ChunksAhead reader(past_slices(), unpackers);
  Rebuilder rebuilder(draft);
  std::deque<UnpackingChunk> unpacking;
  for (bool more = true; more || !unpacking.empty();) {
    if (more && unpacking.size() < kUnpackedAhead) {
      auto packed = reader.next();
      more = packed.has_value();
      if (packed) unpacking.emplace_back(std::move(*packed), unpackers);
      continue;
    }
    rebuilder.apply(unpacking.front().raw(), builders);
    unpacking.pop_front();
    progress(reader.bytes_read());
  }
  if (!rebuilder.done()) fail(Code::kCorrupt, "it ends before its root");
  require_signed_root(rebuilder.root(), target().header);
  return rebuilder.root();
} catch (const Error& error) {
  blame(error);
}

// A disk's errors name their own file, which may be the draft's.
void SignedFile::blame(const Error& error) const {
  if (dynamic_cast<const WrongKey*>(&error) != nullptr)
    throw WrongKey(
        fmt::format("{}: {}; give that key with --decrypt-key-file", path_.string(), error.what()));
  if (error.code() != Code::kCorrupt && error.code() != Code::kInvalid) throw Error(error);
  fail(error.code(), "{}: {}", path_.string(), error.what());
}

}  // namespace tidemark
