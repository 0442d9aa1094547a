// Sees a short text as fields (words and numbers) between punctuation, whatever its syntax: JSON, CSV, a
// path.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace tidemark {

constexpr char kFieldMark = '\0';
constexpr size_t kMaxFields = 512;

class Fields {
 public:
  // Binary or long bytes are one field, as are any if `divide` is false. Empty bytes are none.
  void split(Bytes bytes, bool divide = true);

  // The bytes, with kFieldMark for each field.
  [[nodiscard]] Bytes outline() const { return {outline_.data(), outline_size_}; }
  [[nodiscard]] std::span<const Bytes> fields() const { return {fields_.data(), field_count_}; }

 private:
  static constexpr size_t kMaxTextBytes = 4096;

  bool split_text(Bytes text);

  std::string outline_ = std::string(kMaxTextBytes + 1, '\0');
  std::vector<Bytes> fields_ = std::vector<Bytes>(kMaxFields);
  size_t outline_size_ = 0;
  size_t field_count_ = 0;
};

}  // namespace tidemark
