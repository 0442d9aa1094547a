#include "net/proxy.h"

#include <boost/beast/http/status.hpp>
#include <charconv>

#include "text/encodings.h"

namespace tidemark {

void Proxy::check() const {
  if (user.contains(':'))
    fail(Code::kInvalid, "--proxy-user takes only a name; give the password with --proxy-password-file");
  try {
    if (!address.empty()) Address::parse(address);
  } catch (const Error&) {
    fail(Code::kInvalid,
         "--proxy is not an address: write only host:port, and give any login with --proxy-user and "
         "--proxy-password-file");
  }
}

std::string Proxy::tunnel_request(const Address& target) const {
  std::string request = fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", target.text());
  if (user.empty()) return request + "\r\n";
  append_base64(request += "Proxy-Authorization: Basic ", user + ":" + password);
  return request + "\r\n\r\n";
}

std::optional<Error> tunnel_refusal(Bytes reply, size_t head_bytes) {
  namespace http = boost::beast::http;
  const Bytes digits = reply.substr(std::min(reply.size(), Bytes("HTTP/1.1 ").size()), 3);
  unsigned code = 0;
  if (reply.starts_with("HTTP/1.")) std::from_chars(digits.begin(), digits.end(), code);
  if (code / 100 == 2 && head_bytes == reply.size()) return std::nullopt;
  if (code < 300)
    return Error(Code::kIo, "the proxy did not open a tunnel: its reply is not an HTTP proxy's");
  const http::status status = http::int_to_status(code);
  return Error(Code::kIo, fmt::format("the proxy did not open a tunnel: {} {}{}", code,
                                      Bytes(http::obsolete_reason(status)),
                                      status == http::status::proxy_authentication_required
                                          ? "; check --proxy-user and --proxy-password-file"
                                          : ""));
}

}  // namespace tidemark
