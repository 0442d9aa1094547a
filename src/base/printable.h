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

}  // namespace tidemark
