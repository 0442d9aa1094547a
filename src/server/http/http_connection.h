// A client that speaks HTTP/1.1, one request at a time. Beast parses; the bytes come from Connection.
#pragma once

#include "server/connection.h"
#include "server/http/http_message.h"

namespace tidemark::server {

class HttpConnection final : public Connection {
 public:
  static constexpr Bytes kServerFull =
      "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\nmax number of clients reached\n";

  HttpConnection(Loop& loop, StreamPtr stream);
  ~HttpConnection() override;

 private:
  struct Incoming;
  using Read = std::function<HttpResponse(const Snapshot&, Reader&)>;

  size_t take_request(Bytes input) override;
  [[nodiscard]] bool in_request() const override { return incoming_ != nullptr; }
  [[nodiscard]] bool logged_in() const override { return logged_in_ || is_guest(); }
  void reply_to_commit(const CommitResult& result) override;
  void reply_with_answer(const Forwarder::Answer& answer) override;
  void reply_with_refusal(const Error& error, Count reason) override;

  // In http_connection.cpp.
  size_t parse(Bytes input);
  // Runs a step of the incoming request, and then answers it if it is whole. Returns whether another request
  // can follow.
  bool advance(const std::function<void()>& step);
  void accept_head();
  void admit();
  void respond(const HttpResponse& response);
  void send_response(std::string bytes);
  void respond_from_pool(ReadTier tier, std::move_only_function<HttpResponse(Reader&)> work);
  template <class Work>
  void or_error(const Work& work) {
    try {
      work();
    } catch (const Error& error) {
      respond(error_response(error, framing_));
    }
  }

  [[nodiscard]] Error refusal_of_unread(const Error& error) const;

  // In http_api.cpp.
  void authorize(const HttpHead& head);
  void route(const HttpHead& head, std::string body);
  void get_key(const HttpHead& head);
  void get_keys(const HttpHead& head);
  void get_range(const HttpHead& head);
  void get_changes(const HttpHead& head);  // in http_changes.cpp
  void post_commit(std::string body);
  void post_pin(const HttpHead& head);
  void post_unpin(const HttpHead& head);
  void get_readiness();
  // Runs `then` once the node has the query's min_version, if any, and demands that of its views.
  void once_reached(const HttpQuery& query, std::function<void()> then);
  void read_when_ready(const HttpHead& head, const HttpQuery& query, const IsEnough& is_enough, Read read);
  void read_now(const SnapshotPtr& snapshot, Read read);

  // In http_forwarding.cpp.
  static void require_open_to_guests(const HttpHead& head);
  void send_to_primary(Errand errand, const HttpHead& head, Bytes body);
  void read_latest(const HttpHead& head, const HttpQuery& query, Read read);

  // In http_group.cpp.
  void route_once_confirmed(const HttpHead& head, std::string body);
  void get_primacy();
  HttpResponse refusal_of_commit(const Error& error);

  std::unique_ptr<Incoming> incoming_;
  HttpFraming framing_;  // of the request being answered
  bool logged_in_ = false;
};

}  // namespace tidemark::server
