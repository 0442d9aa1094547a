// Users' bytes in JSON: as a string if they are UTF-8, else in base64.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace tidemark::server {

// In quotes. Bytes that are not UTF-8 become U+FFFD.
std::string json_string(Bytes text);
// Likewise without quotes or escapes, and with a space for each control character.
std::string printable_utf8(Bytes text);
// Appends "name":"text", or "name_base64":"..." for bytes that are not UTF-8.
void put_json_field(std::string& out, Bytes name, Bytes bytes);

std::optional<std::string> from_base64(Bytes text);

}  // namespace tidemark::server
