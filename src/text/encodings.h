// Users' bytes as text, for the HTTP API and for import and export.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tidemark {

constexpr Bytes kByteOrderMark = "\xEF\xBB\xBF";

bool is_utf8(Bytes bytes);
// With U+FFFD for each stray byte, and for each character that is cut short.
std::string repaired_utf8(Bytes bytes);

void append_base64(std::string& out, Bytes bytes);
// Takes only the standard alphabet, with padding and no spaces. Returns whether `text` was that.
[[nodiscard]] bool decode_base64(Bytes text, std::string& bytes);

// Appends UTF-8 text in quotes.
void append_json_string(std::string& out, Bytes text);
// Appends "name":"text", or "name_base64":"..." for bytes that are not UTF-8.
void append_json_member(std::string& out, Bytes name, Bytes bytes);
// Appends {"key":...,"value":...} in the same way.
void append_json_record(std::string& out, Bytes key, Bytes value);
// Appends {"key":...,"deleted":true}.
void append_json_deletion(std::string& out, Bytes key);
// Appends {"maybe_deleted":true,"key":...,"end":...}, which is no record. An empty end is the end of all
// keys.
constexpr Bytes kGapField = "maybe_deleted";
void append_json_gap(std::string& out, Bytes key, Bytes end);

}  // namespace tidemark
