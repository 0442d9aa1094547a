// How an HTTP client or a load balancer finds a group's primary.
#include "server/http/http_connection.h"
#include "server/json_text.h"
#include "status/node_status.h"

namespace tidemark::server {

void HttpConnection::get_primacy() {
  const NodeStatus node = context().node.status(false);
  respond({.status = node.takes_commits() ? HttpStatus::kOk : HttpStatus::kUnavailable,
           .content_type = kTextType,
           .body = fmt::format("{}\n", role_name(node.role))});
}

// A primary that may have been replaced must not answer a read as the primary.
void HttpConnection::route_once_confirmed(const HttpHead& head, std::string body) {
  const Bytes path = head.path();
  const bool reads = path.starts_with("/v1/keys/") || path == "/v1/read" || path == "/v1/range" ||
                     path == "/v1/changes" || path == "/v1/pin";
  if (!reads || !context().node.doubts_lead()) return route(head, std::move(body));
  context().node.confirm_lead(resume_with<void>(
      [this, head, body = std::move(body)](const std::expected<void, Error>& confirmed) mutable {
        or_error([&] {
          if (!confirmed) throw Error(confirmed.error());
          route(head, std::move(body));
        });
      }));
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
