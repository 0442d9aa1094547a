// Names and messages, which may hold any bytes, made fit for a reply that must be UTF-8.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tidemark::server {

// In quotes. Bytes that are not UTF-8 become U+FFFD.
std::string json_string(Bytes text);
// Likewise without quotes or escapes, and with a space for each control character.
std::string printable_utf8(Bytes text);

}  // namespace tidemark::server
