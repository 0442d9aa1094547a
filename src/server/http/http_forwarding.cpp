// Which of an HTTP client's requests a follower sends on to the primary. The response is the primary's own.
#include "server/http/http_connection.h"
#include "status/node_status.h"

namespace tidemark::server {

void HttpConnection::require_open_to_guests(const HttpHead& head) {
  const Bytes path = head.path();
  if (path != "/v1/commit" && path != "/v1/read" && path != "/v1/range" && !path.starts_with("/v1/keys/"))
    fail(Code::kNoPerm, "a follower cannot forward that request");
}

// The follower has checked the credentials, and they stay there.
void HttpConnection::send_to_primary(Errand errand, const HttpHead& head, Bytes body) {
  std::string request = fmt::format("{} {} HTTP/1.1\r\n{}", framing_.head_only ? "HEAD" : head.method,
                                    head.target, framing_.keep_alive ? "" : "Connection: close\r\n");
  if (errand == Errand::kWrite)
    request += fmt::format("Content-Type: {}\r\nContent-Length: {}\r\n", kJsonType, body.size());
  forward(Dialect::kHttp, errand, request.append("\r\n").append(body), 1);
}

void HttpConnection::reply_with_answer(const Forwarder::Answer& answer) {
  if (answer.reply) return send_response(std::string(*answer.reply));
  if (answer.errand == Errand::kReadOfOwnWrite) framing_.keep_alive = false;
  respond(error_response(answer.reply.error()));
}

void HttpConnection::read_latest(const HttpHead& head, const HttpQuery& query, Read read) {
  if (query.get("at")) fail(Code::kInvalid, "give either at or latest");
  demand_latest(query.flag("latest", false));
  if (on_follower()) return send_to_primary(Errand::kLatestRead, head, {});
  if (context().node.status(false).role != Role::kPrimary)
    fail(Code::kLoading, "this member is not the primary; ask the primary, or a follower");
  once_reached(query, [this, read = std::move(read)] {
    context().node.confirm_lead(resume_with<void>([this, read](const std::expected<void, Error>& confirmed) {
      or_error([&] {
        if (!confirmed) throw Error(confirmed.error());
        read_now(current_view(), read);
      });
    }));
  });
}

}  // namespace tidemark::server
