#include "cli/records/record.h"

#include <openssl/evp.h>
#include <simdjson.h>
#include <strings.h>

#include <algorithm>

#include "cli/text.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxIgnoredNames = 20;

unsigned char* unsigned_bytes(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* unsigned_bytes(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// OpenSSL accepts padding in the wrong places, so the result counts only if it encodes to the same text.
bool decode_base64(Bytes text, std::string& bytes, std::string& scratch) {
  bytes.resize(text.size());
  const int size =
      EVP_DecodeBlock(unsigned_bytes(bytes.data()), unsigned_bytes(text), static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (size < padding) return false;
  bytes.resize(size - padding);
  scratch.clear();
  append_base64(scratch, bytes);
  return scratch == text;
}

// A CSV file has every column in every row, so an empty field gives way to its twin.
Bytes decode(const Fields& fields, Field plain, Field encoded, std::string& buffer, std::string& scratch) {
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
  if (!decode_base64(base64, buffer, scratch)) {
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
  return equal_ignoring_case(ending, ".csv") || equal_ignoring_case(ending, ".tsv") ? kCsv : kJsonLines;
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

std::optional<Field> field_named(Bytes name) {
  while (name.starts_with(' ')) name.remove_prefix(1);
  while (name.ends_with(' ')) name.remove_suffix(1);
  for (const Field field : {kKey, kValue, kKeyBase64, kValueBase64}) {
    if (equal_ignoring_case(name, kFieldNames[field])) return field;
  }
  return {};
}

void RecordDecoder::deliver(const Fields& fields) {
  const Bytes key = decode(fields, kKey, kKeyBase64, key_, scratch_);
  sink_(key, decode(fields, kValue, kValueBase64, value_, scratch_));
}

void RecordDecoder::note_ignored_field(Bytes name) {
  if (ignored_.size() >= kMaxIgnoredNames || ignored_.contains(name)) return;
  ignored_.emplace(name);
  fmt::print(stderr, "Ignoring the field '{}': only the key and the value are stored.\n",
             without_controls(name.substr(0, 80)));
}

bool is_utf8(Bytes bytes) { return simdjson::validate_utf8(bytes); }

void append_base64(std::string& out, Bytes bytes) {
  const size_t start = out.size();
  out.resize(start + (bytes.size() + 2) / 3 * 4);
  // Its closing zero lands on the string's own.
  EVP_EncodeBlock(unsigned_bytes(out.data() + start), unsigned_bytes(bytes), static_cast<int>(bytes.size()));
}

}  // namespace tidemark::cli
