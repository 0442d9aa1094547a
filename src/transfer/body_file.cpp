#include "transfer/body_file.h"

#include "base/hash.h"
#include "transfer/chunk.h"

namespace tidemark {
namespace {

Bytes magic_of(BodyFileKind kind) { return kind == BodyFileKind::kBackup ? "TMBACKUP" : "TMDELTA\n"; }

std::string start_of(BodyFileKind kind, BodyFileFormat format) {
  return std::string(magic_of(kind)).append(bytes_of(static_cast<uint32_t>(format)));
}

}  // namespace

Bytes name_of(BodyFileKind kind) { return kind == BodyFileKind::kBackup ? "backup" : "delta file"; }

bool is_encrypted(BodyFileKind kind, Bytes start) {
  return start.starts_with(start_of(kind, BodyFileFormat::kEncrypted));
}

ByteSink sink_into(File& file) {
  return [&file, offset = uint64_t{0}](Bytes bytes) mutable {
    file.write(offset, bytes);
    offset += bytes.size();
  };
}

ByteSource source_from(File& file) {
  return [&file, offset = uint64_t{0}](std::span<char> into) mutable {
    const size_t size = file.read(offset, into);
    offset += size;
    return size;
  };
}

BodyFileWriter::BodyFileWriter(ByteSink sink, BodyFileKind kind, Bytes header, BodyFileFormat format)
    : sink_(std::move(sink)) {
  if (header.size() > kMaxBodyFileHeaderBytes)
    fail(Code::kInvalid, "a {}'s header is too long", name_of(kind));
  sink_(start_of(kind, format));
  write_record(header);
}

void BodyFileWriter::append(Bytes packed_chunk) {
  TIDEMARK_CHECK(!packed_chunk.empty() && packed_chunk.size() <= kMaxChunkBytes);
  write_record(packed_chunk);
}

void BodyFileWriter::finish() { write_record({}); }

// Each checksum continues the last, so a record that is missing or out of place fails too.
void BodyFileWriter::write_record(Bytes payload) {
  record_.clear();
  put_fixed(record_, static_cast<uint32_t>(payload.size()));
  record_.append(payload);
  const uint32_t checksum = crc32c(record_, checksum_);
  put_fixed(record_, checksum);
  sink_(record_);
  checksum_ = checksum;
}

BodyFileReader::BodyFileReader(ByteSource source, BodyFileKind kind, BodyFileFormat highest)
    : source_(std::move(source)), kind_(kind) {
  std::string magic(magic_of(kind).size(), '\0');
  offset_ = source_(magic);
  if (magic != magic_of(kind)) {
    const auto other = kind == BodyFileKind::kBackup ? BodyFileKind::kDelta : BodyFileKind::kBackup;
    if (magic == magic_of(other))
      fail(Code::kInvalid, "this is a {}, not a {}", name_of(other), name_of(kind));
    fail(Code::kInvalid, "this is not a Tidemark {}", name_of(kind));
  }
  const auto format = load_fixed<uint32_t>(read_exactly(sizeof(uint32_t)).data());
  if (format == 0 || format > static_cast<uint32_t>(highest)) {
    fail(Code::kInvalid, "the {} has format {}, and this release reads up to format {}", name_of(kind),
         format, static_cast<uint32_t>(highest));
  }
  format_ = static_cast<BodyFileFormat>(format);
  header_ = read_record(kMaxBodyFileHeaderBytes);
}

std::optional<std::string> BodyFileReader::next() {
  if (ended_) return std::nullopt;
  std::string chunk = read_record(kMaxChunkBytes);
  ended_ = chunk.empty();
  if (ended_) return std::nullopt;
  return chunk;
}

void BodyFileReader::check_trailer() {
  std::string first(1, '\0');
  if (source_(first) == 0) return;
  ++offset_;
  read_record(kMaxBodyFileHeaderBytes, first);
  if (format_ == BodyFileFormat::kEncrypted && source_(first) != 0)
    fail(Code::kCorrupt, "the {} goes on after its end, at byte {}", name_of(kind_), offset_);
}

std::string BodyFileReader::read_exactly(size_t size) {
  std::string bytes(size, '\0');
  const size_t given = size == 0 ? 0 : source_(bytes);
  offset_ += given;
  if (given < size) fail(Code::kCorrupt, "the {} is cut short at byte {}", name_of(kind_), offset_);
  return bytes;
}

std::string BodyFileReader::read_record(size_t limit, Bytes begun) {
  const uint64_t start = offset_ - begun.size();
  const auto size =
      load_fixed<uint32_t>(read_exactly(sizeof(uint32_t) - begun.size()).insert(0, begun).data());
  if (size <= limit) {
    std::string payload = read_exactly(size);
    checksum_ = crc32c(payload, crc32c(bytes_of(size), checksum_));
    if (read_exactly(sizeof checksum_) == bytes_of(checksum_)) return payload;
  }
  fail(Code::kCorrupt, "the {} is damaged in the record that starts at byte {}", name_of(kind_), start);
}

}  // namespace tidemark
