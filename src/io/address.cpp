#include "io/address.h"

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/printable.h"

namespace tidemark {

Address Address::parse(std::string_view text) {
  constexpr size_t kLongestHost = 255;
  if (text.contains('@'))
    fail(Code::kInvalid,
         "an address may hold no user or password: write host:port, and put the password in a file");
  const size_t colon = std::min(text.rfind(':'), text.size());
  std::string_view host = text.substr(0, colon);
  const std::string_view port = text.substr(std::min(colon + 1, text.size()));
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);

  const auto allowed = [&](unsigned char c) {
    return std::isalnum(c) != 0 ||
           std::string_view(bracketed ? ".-_:%" : ".-_").contains(static_cast<char>(c));
  };
  Address address{std::string(host)};
  const auto [end, error] = std::from_chars(port.begin(), port.end(), address.port);
  if (error != std::errc() || end != port.end() || host.empty() || host.size() > kLongestHost ||
      !std::ranges::all_of(host, allowed)) {
    fail(Code::kInvalid, "{} is not an address: write host:port, as in 127.0.0.1:7400 or [::1]:7400",
         printable(text.substr(0, kLongestHost)));
  }
  return address;
}

std::string Address::text() const {
  return fmt::format("{}:{}", host.contains(':') ? "[" + host + "]" : host, port);
}

std::string dialable(const std::string& advertised, const std::string& caller) {
  if (advertised.empty()) return advertised;
  const Address address = Address::parse(advertised);
  if (address.host != "0.0.0.0" && address.host != "::") return advertised;
  return Address{Address::parse(caller).host, address.port}.text();
}

}  // namespace tidemark
