// A body as a file or a stream: a backup, or a delta carried by hand. docs/internals/transfer.md gives the
// layout. Both ends hold one chunk at a time and never seek.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "io/disk.h"

namespace tidemark {

enum class BodyFileKind : uint8_t { kBackup, kDelta };

// The records of an encrypted file hold a plain one: see replica/encrypted_file.h.
enum class BodyFileFormat : uint8_t { kPlain = 1, kEncrypted = 2 };

Bytes name_of(BodyFileKind kind);
// Whether a file of that kind which begins so is encrypted.
bool is_encrypted(BodyFileKind kind, Bytes start);

constexpr size_t kMaxBodyFileHeaderBytes = size_t{16} << 20;

using ByteSink = std::function<void(Bytes)>;
// Fills the span, except at the end of the input, and returns the bytes given.
using ByteSource = std::function<size_t(std::span<char>)>;

// From the start of a file, which outlives the result.
ByteSink sink_into(File& file);
ByteSource source_from(File& file);

class BodyFileWriter {
 public:
  // `header` is the caller's, and opaque here.
  BodyFileWriter(ByteSink sink, BodyFileKind kind, Bytes header,
                 BodyFileFormat format = BodyFileFormat::kPlain);
  void append(Bytes packed_chunk);
  // Writes the end mark. Syncing is left to the caller.
  void finish();

 private:
  void write_record(Bytes payload);

  ByteSink sink_;
  std::string record_;  // kept, since a new one would cost page faults
  uint32_t checksum_ = 0;
};

// Throws Error(kInvalid) for another kind of file or an unknown format version, and Error(kCorrupt) for a
// file that is damaged or cut short.
class BodyFileReader {
 public:
  BodyFileReader(ByteSource source, BodyFileKind kind, BodyFileFormat highest = BodyFileFormat::kPlain);
  [[nodiscard]] BodyFileKind kind() const { return kind_; }
  [[nodiscard]] BodyFileFormat format() const { return format_; }
  [[nodiscard]] const std::string& header() const { return header_; }
  // The next packed chunk, or nothing after the end mark.
  std::optional<std::string> next();
  // After the end mark. Checks the record that follows, if the input has more. An encrypted file must end
  // there.
  void check_trailer();
  [[nodiscard]] uint64_t bytes_read() const { return offset_; }

 private:
  std::string read_exactly(size_t size);
  // `begun` is what has been read of it already.
  std::string read_record(size_t limit, Bytes begun = {});

  ByteSource source_;
  BodyFileKind kind_;
  BodyFileFormat format_ = BodyFileFormat::kPlain;
  std::string header_;
  uint64_t offset_ = 0;
  uint32_t checksum_ = 0;
  bool ended_ = false;
};

}  // namespace tidemark
