// How an HTTP client or a load balancer finds a group's primary.
#include "server/http/http_connection.h"
#include "server/json_text.h"
#include "status/node_status.h"

namespace tidemark::server {

void HttpConnection::get_primacy() {
  const NodeStatus node = context().node.status(false);
  const bool leads = node.role == Role::kPrimary && node.ready && (!node.group || node.group->has_majority);
  respond({.status = leads ? HttpStatus::kOk : HttpStatus::kUnavailable,
           .content_type = kTextType,
           .body = fmt::format("{}\n", role_name(node.role))});
}

HttpResponse HttpConnection::refusal_of_commit(const Error& error) {
  HttpResponse response = error_response(error);
  const auto group = error.code() == Code::kReadOnly ? context().node.status(false).group : std::nullopt;
  if (!group) return response;
  const GroupRow* primary = group->working_primary();
  if (primary == nullptr || primary->self) {
    response.status = HttpStatus::kUnavailable;
    response.headers += "Retry-After: 1\r\n";
  } else if (!primary->http_address.empty()) {
    response.status = HttpStatus::kTemporaryRedirect;
    response.headers += fmt::format("Location: http{}://{}/v1/commit\r\n", context().uses_tls ? "s" : "",
                                    printable_utf8(primary->http_address));
  }
  return response;
}

}  // namespace tidemark::server
