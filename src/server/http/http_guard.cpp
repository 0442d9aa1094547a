#include "server/http/http_guard.h"

#include <arpa/inet.h>

#include <boost/beast/core/string.hpp>

#include "server/listener.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

using boost::beast::iequals;

// Whether no stranger's DNS can have pointed this host here.
bool is_own_host(const std::string& host, const Context& context) {
  in6_addr parsed{};
  return host.empty() || iequals(host, "localhost") || iequals(host, context.http_host) ||
         inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

[[noreturn]] void forbid(const std::string& message) {
  throw HttpError(HttpStatus::kForbidden, Code::kNoAuth, message);
}

}  // namespace

void refuse_other_origins(const HttpHead& head, const Context& context) {
  // A rebound name is an origin of its own, for which the browser holds no password.
  if (!context.passwords.required() && !is_own_host(std::string(host_of(head.host)), context)) {
    forbid(
        "without a password, the Host header must be localhost or an IP address; set a password to use a "
        "name");
  }
  const bool same_origin =
      iequals(head.origin, "http://" + head.host) || iequals(head.origin, "https://" + head.host);
  const bool other_site =
      !head.fetch_site.empty() && head.fetch_site != "same-origin" && head.fetch_site != "none";
  // A dashboard may link to the fleet page, which itself holds no data and cannot be framed.
  if ((!head.origin.empty() && !same_origin) || (other_site && head.path() != "/")) {
    forbid("a web page from another origin may not use this address");
  }
}

std::optional<HttpCredentials> credentials_in(const HttpHead& head) {
  const Bytes header = head.authorization;
  const Bytes scheme = header.substr(0, header.find(' '));
  const Bytes value = header.substr(std::min(header.size(), scheme.size() + 1));
  if (iequals(scheme, "Bearer")) return HttpCredentials{.password = std::string(value)};
  std::string credentials;
  if (!iequals(scheme, "Basic") || !decode_base64(value, credentials) || !credentials.contains(':')) {
    return std::nullopt;
  }
  const size_t colon = credentials.find(':');
  return HttpCredentials{credentials.substr(0, colon), credentials.substr(colon + 1)};
}

}  // namespace tidemark::server
