#include "store/disk/log_record.h"

#include <algorithm>

#include "base/hash.h"
#include "page/geometry.h"

namespace tidemark {
namespace {

constexpr uint16_t kRecordFormat = 1;

Bytes view_of(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

Bytes payload_of(Bytes rest, const RecordHeader& header) {
  return rest.substr(sizeof header, header.payload_bytes);
}

// The state of a CRC-64 one zero byte earlier.
uint64_t one_byte_back(uint64_t crc) {
  for (int bit = 0; bit < 8; ++bit) crc = (crc >> 63) != 0 ? ((crc ^ kCrc64Polynomial) << 1) | 1 : crc << 1;
  return crc;
}

void flip(std::span<char> bytes, uint64_t bits) {
  for (size_t i = 0; i < bytes.size() && bits != 0; ++i, bits >>= 8) bytes[i] ^= static_cast<char>(bits);
}

}  // namespace

size_t RecordHeader::size() const {
  const size_t bytes = sizeof(RecordHeader) + payload_bytes + (record_format == 0 ? 0 : sizeof(uint64_t));
  return (bytes + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
}

uint32_t RecordCoder::checksum(const RecordHeader& header, LogOffset offset) const {
  return crc32c(bytes_of(header).substr(sizeof header.checksum), crc32c(bytes_of(offset), salt_));
}

uint64_t RecordCoder::check_word(Bytes payload, LogOffset offset) const {
  return crc64(payload, crc64(bytes_of(offset), salt_));
}

size_t RecordCoder::size_for(Bytes payload) {
  return RecordHeader{0, kTreeFormat, kRecordFormat, 0, static_cast<uint32_t>(payload.size()), 0}.size();
}

RecordCoder::Frame RecordCoder::frame(std::span<const Bytes> payload, LogOffset offset,
                                      LogOffset synced) const {
  RecordHeader header{0, kTreeFormat, kRecordFormat, 0, 0, synced};
  uint64_t word = check_word("", offset);
  for (const Bytes part : payload) {
    header.payload_checksum = crc32c(part, header.payload_checksum);
    header.payload_bytes += static_cast<uint32_t>(part.size());
    word = crc64(part, word);
  }
  header.checksum = checksum(header, offset);
  return {header, word};
}

std::optional<RecordHeader> RecordCoder::header_at(Bytes rest, LogOffset offset) const {
  if (rest.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load_fixed<RecordHeader>(rest.data());
  if (header.tree_format == 0 || header.synced > offset || header.checksum != checksum(header, offset))
    return std::nullopt;
  return header;
}

std::optional<LogRecord> RecordCoder::read(std::span<char> rest, LogOffset offset) const {
  auto header = header_at(view_of(rest), offset);
  bool corrected = !header;
  if (corrected) header = correct_header(view_of(rest), offset);
  if (!header) return std::nullopt;
  if (header->record_format > kRecordFormat) {
    fail(Code::kInvalid,
         "the log has records of format {}, and this program {}; use the release that wrote it",
         header->record_format, kRecordFormat);
  }
  if (header->size() > rest.size()) return std::nullopt;
  const Bytes payload = payload_of(view_of(rest), *header);
  if (crc32c(payload) != header->payload_checksum) {
    if (!correct_payload(rest, *header, offset)) return std::nullopt;
    corrected = true;
  }
  return LogRecord{*header, payload, corrected};
}

std::optional<uint64_t> RecordCoder::syndrome(Bytes rest, const RecordHeader& header,
                                              LogOffset offset) const {
  if (header.record_format == 0 || header.size() > rest.size()) return std::nullopt;
  const Bytes payload = payload_of(rest, header);
  return check_word(payload, offset) ^ load_fixed<uint64_t>(payload.data() + payload.size());
}

// The check word covers the offset too, so no record from a file's earlier use is taken for a damaged one.
std::optional<RecordHeader> RecordCoder::correct_header(Bytes rest, LogOffset offset) const {
  std::string trial(rest.substr(0, sizeof(RecordHeader)));
  if (trial.find_first_not_of('\0') == std::string::npos) return std::nullopt;
  for (char& byte : trial) {
    const char stored = byte;
    for (int bits = 1; bits < 256; ++bits) {
      byte = static_cast<char>(stored ^ bits);
      const auto header = header_at(trial, offset);
      if (header && syndrome(rest, *header, offset) == 0) return header;
    }
    byte = stored;
  }
  return std::nullopt;
}

// Run backwards, the syndrome becomes the wrong bits themselves at the place where they lie. With the
// payload's own checksum, a torn record passes for such a one by a chance of 1 in 2^64 for each of its bytes.
bool RecordCoder::correct_payload(std::span<char> rest, const RecordHeader& header, LogOffset offset) const {
  const std::span payload = rest.subspan(sizeof header, header.payload_bytes);
  uint64_t bits = syndrome(view_of(rest), header, offset).value_or(0);
  for (size_t at = payload.size(); bits != 0 && at-- > 0;) {
    bits = one_byte_back(bits);
    if (bits > UINT32_MAX) continue;
    flip(payload.subspan(at), bits);
    if (crc32c(view_of(payload)) == header.payload_checksum) return true;
    flip(payload.subspan(at), bits);
  }
  return false;
}

}  // namespace tidemark
