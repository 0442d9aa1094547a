#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark {

// host:port, with an IPv6 host in brackets.
struct Address {
  // Throws kInvalid.
  static Address parse(std::string_view text);
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }

  std::string host;  // without brackets
  uint16_t port = 0;
};

// A node that listens on every interface is reached at the host that it called from. Throws kInvalid.
std::string dialable(const std::string& advertised, const std::string& caller);

}  // namespace tidemark
