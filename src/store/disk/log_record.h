// The framing of one log record: a header, the payload, and a check word with which a few bad bytes can be
// put right. docs/internals/format.md has the layout.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"

namespace tidemark {

using LogOffset = uint64_t;

constexpr size_t kRecordAlignment = 8;

struct RecordHeader {
  uint32_t checksum;  // of the salt, the record's offset and the fields below
  uint16_t tree_format;
  uint16_t record_format;  // 0 has no check word
  uint32_t payload_checksum;
  uint32_t payload_bytes;
  LogOffset synced;  // how much of the log was durable when this was written

  [[nodiscard]] size_t size() const;  // of the whole record
};

struct LogRecord {
  RecordHeader header;
  Bytes payload;
  bool corrected = false;
};

class RecordCoder {
 public:
  // The salt keeps a user's bytes from ever passing for a record.
  explicit RecordCoder(uint32_t salt) : salt_(salt) {}

  [[nodiscard]] static size_t size_for(Bytes payload);
  // What goes before and after a payload, which may lie in parts.
  struct Frame {
    RecordHeader header;
    uint64_t check_word;
  };
  [[nodiscard]] Frame frame(std::span<const Bytes> payload, LogOffset offset, LogOffset synced) const;
  // Both look at the front of `rest`, which lies at `offset` in the log.
  [[nodiscard]] std::optional<RecordHeader> header_at(Bytes rest, LogOffset offset) const;
  // Corrects one bad byte in the header, or up to four in a row after it, in `rest` itself.
  [[nodiscard]] std::optional<LogRecord> read(std::span<char> rest, LogOffset offset) const;

 private:
  [[nodiscard]] uint32_t checksum(const RecordHeader& header, LogOffset offset) const;
  [[nodiscard]] uint64_t check_word(Bytes payload, LogOffset offset) const;
  // How the stored check word differs from the payload's. Nothing if the record has none, or is cut short.
  [[nodiscard]] std::optional<uint64_t> syndrome(Bytes rest, const RecordHeader& header,
                                                 LogOffset offset) const;
  [[nodiscard]] std::optional<RecordHeader> correct_header(Bytes rest, LogOffset offset) const;
  [[nodiscard]] bool correct_payload(std::span<char> rest, const RecordHeader& header,
                                     LogOffset offset) const;

  uint32_t salt_;
};

}  // namespace tidemark
