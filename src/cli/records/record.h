// What JSON Lines and CSV have in common: a record has a key and a value, each as text or in base64.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "cli/shell/files.h"
#include "page/geometry.h"
#include "page/ref.h"
#include "text/encodings.h"

namespace tidemark::cli {

// Longer than the largest record in its longest spelling, \u00XX for each byte.
constexpr size_t kMaxRecordText = 7 * kMaxValueBytes;

// Nothing for a key that is to be deleted.
using RecordValue = std::optional<Bytes>;
// The conditions on a record's key, under which it applies.
struct Guard {
  std::optional<RecordValue> value;  // that it has, or none
  std::optional<Version> unwritten_since;

  explicit operator bool() const { return value || unwritten_since; }
};
// Takes one record. If it throws BadRecord, the reader adds the line.
using RecordSink = std::function<void(Bytes key, RecordValue value, const Guard& guard)>;

struct RecordFormat {
  std::string_view name;
  // Calls `sink` for each record in turn. Throws kInvalid, with the line and the cause, at the first bad one.
  void (*read)(InputFile& file, const RecordSink& sink);
  Bytes header;
  void (*append)(std::string& out, Bytes key, Bytes value);
};

extern const RecordFormat kJsonLines;
extern const RecordFormat kCsv;
extern const RecordFormat kTsv;  // CSV that is written with tabs

// The format of that name, or without one the format that the file's ending suggests.
const RecordFormat& choose_format(std::string_view name, const Path& file);

// Reads CSV with any columns. The key is `prefix` and that column's cell, and the value is a JSON object of
// the other cells.
void read_spreadsheet(InputFile& file, Bytes key_column, Bytes prefix, const RecordSink& sink);

struct BadRecord : std::runtime_error {
  using runtime_error::runtime_error;
  [[noreturn]] void throw_at(const InputFile& file, uint64_t line) const;
};

// The file's first block, without a byte-order mark. Throws kInvalid for a file that is plainly not UTF-8.
Bytes first_text_block(InputFile& file);

enum Field : uint8_t { kKey, kValue, kKeyBase64, kValueBase64, kIfValue, kIfValueBase64 };
constexpr std::array<Bytes, 6> kFieldNames = {"key",          "value",    "key_base64",
                                              "value_base64", "if_value", "if_value_base64"};
constexpr Bytes kDeletedField = "deleted";
constexpr Bytes kIfAbsentField = "if_absent";
constexpr Bytes kIfUnwrittenField = "if_unwritten_since";
using Fields = std::array<std::optional<Bytes>, kFieldNames.size()>;

Bytes trimmed(Bytes name);
// Both ignore case and surrounding spaces.
bool same_name(Bytes a, Bytes b);
std::optional<Field> field_named(Bytes name, Field last = kValueBase64);

class RecordDecoder {
 public:
  explicit RecordDecoder(const RecordSink& sink) : sink_(sink) {}
  // Throws BadRecord.
  void deliver(const Fields& fields, bool deleted = false, bool if_absent = false,
               std::optional<Version> unwritten_since = {});

 private:
  const RecordSink& sink_;
  std::string key_;
  std::string value_;
  std::string expected_;
};

// The first few names of fields that are not stored.
class IgnoredFields {
 public:
  // Returns whether the name is new, and was kept. Throws BadRecord if it may be meant as a condition.
  bool add(Bytes name);
  // Tells the user, once for each name.
  void report(Bytes name);
  [[nodiscard]] const std::vector<std::string>& names() const { return names_; }

 private:
  std::vector<std::string> names_;
};

}  // namespace tidemark::cli
