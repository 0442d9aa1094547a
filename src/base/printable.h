#pragma once

#include <string>

#include "base/bytes.h"

namespace tidemark {

// Any bytes, in quotes and safe for one line of a log or an error. Use it in place of fmt's debug format,
// which in fmt 9 aborts on bytes that are not UTF-8.
inline std::string printable(Bytes bytes) {
  std::string text = "\"";
  for (const char c : bytes) {
    if (c == '"' || c == '\\') text += '\\';
    text += c >= ' ' && c <= '~' ? std::string(1, c) : "\\x" + to_hex({&c, 1});
  }
  return text + '"';
}

// For a key in an error, whose advice must not be lost behind it.
inline std::string printable_start(Bytes bytes) {
  constexpr size_t kMostBytes = 200;
  return printable(bytes.substr(0, kMostBytes)) + (bytes.size() > kMostBytes ? "..." : "");
}

}  // namespace tidemark
