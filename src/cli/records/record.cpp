#include "cli/records/record.h"

#include <strings.h>

#include <algorithm>

#include "cli/records/condition_names.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxIgnoredNames = 20;

// A CSV file has every column in every row, so an empty field gives way to its twin.
Bytes decode(const Fields& fields, Field plain, Field encoded, std::string& buffer) {
  if (!fields[plain] && !fields[encoded]) {
    throw BadRecord(fmt::format("there is no {} or {}", kFieldNames[plain], kFieldNames[encoded]));
  }
  const Bytes text = fields[plain].value_or("");
  const Bytes base64 = fields[encoded].value_or("");
  if (base64.empty()) return text;
  if (!text.empty()) {
    throw BadRecord(
        fmt::format("both {} and {} are given: keep one", kFieldNames[plain], kFieldNames[encoded]));
  }
  if (!decode_base64(base64, buffer)) {
    throw BadRecord(
        fmt::format("{} is not standard base64, with padding and no spaces", kFieldNames[encoded]));
  }
  return buffer;
}

bool equal_ignoring_case(Bytes a, Bytes b) {
  return a.size() == b.size() && strncasecmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace

const RecordFormat& choose_format(std::string_view name, const Path& file) {
  if (!name.empty()) return name == kCsv.name ? kCsv : kJsonLines;
  const std::string ending = file.extension();
  if (equal_ignoring_case(ending, ".tsv")) return kTsv;
  return equal_ignoring_case(ending, ".csv") ? kCsv : kJsonLines;
}

void BadRecord::throw_at(const InputFile& file, uint64_t line) const {
  fail(Code::kInvalid, "{}, line {}: {}", file.name(), line, what());
}

Bytes first_text_block(InputFile& file) {
  constexpr std::pair<Bytes, const char*> kNotText[] = {
      {"\xFF\xFE", "this is UTF-16: save it as UTF-8"},
      {"\xFE\xFF", "this is UTF-16: save it as UTF-8"},
      {"\x1F\x8B", "this is compressed: pipe it through gzip -d"},
      {"\x28\xB5\x2F\xFD", "this is compressed: pipe it through zstd -d"},
      {"PK\x03\x04", "this is a zip file or a workbook: unpack it, or save it as CSV in UTF-8"}};
  Bytes block = file.next_block();
  for (const auto& [start, cause] : kNotText) {
    if (block.starts_with(start)) BadRecord(cause).throw_at(file, 1);
  }
  if (block.starts_with(kByteOrderMark)) block.remove_prefix(kByteOrderMark.size());
  return block;
}

Bytes trimmed(Bytes name) {
  while (name.starts_with(' ')) name.remove_prefix(1);
  while (name.ends_with(' ')) name.remove_suffix(1);
  return name;
}

bool same_name(Bytes a, Bytes b) { return equal_ignoring_case(trimmed(a), trimmed(b)); }

std::optional<Field> field_named(Bytes name, Field last) {
  for (uint8_t field = kKey; field <= last; ++field) {
    if (same_name(name, kFieldNames[field])) return static_cast<Field>(field);
  }
  return {};
}

void RecordDecoder::deliver(const Fields& fields, bool deleted, bool if_absent,
                            std::optional<Version> unwritten_since) {
  const Bytes key = decode(fields, kKey, kKeyBase64, key_);
  Guard guard{.unwritten_since = unwritten_since};
  if (fields[kIfValue] || fields[kIfValueBase64])
    guard.value.emplace(decode(fields, kIfValue, kIfValueBase64, expected_));
  if (guard.value && if_absent) throw BadRecord("both if_value and if_absent are given: keep one");
  if (if_absent) guard.value.emplace();
  sink_(key, deleted ? RecordValue() : decode(fields, kValue, kValueBase64, value_), guard);
}

bool IgnoredFields::add(Bytes name) {
  if (std::ranges::find(names_, name) != names_.end()) return false;
  if (looks_like_condition(name)) {
    throw BadRecord(fmt::format(
        "the field '{}' looks like a condition, but only JSON Lines has those, and they are if_value, "
        "if_value_base64, if_absent and if_unwritten_since: correct it, or rename it",
        without_controls(name.substr(0, 80))));
  }
  if (names_.size() >= kMaxIgnoredNames) return false;
  names_.emplace_back(name);
  return true;
}

void IgnoredFields::report(Bytes name) {
  if (!add(name)) return;
  if (name == kGapField) return say("Nothing is deleted for 'maybe_deleted': look at those keys yourself.\n");
  say(fmt::format("Ignoring the field '{}': only the key and the value are stored.\n",
                  without_controls(name.substr(0, 80))));
}

}  // namespace tidemark::cli
