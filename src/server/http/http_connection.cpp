#include "server/http/http_connection.h"

#include "server/http/http_parser.h"

namespace tidemark::server {
namespace {

namespace http = boost::beast::http;

// Room for two percent-encoded keys of the largest size, and a browser's cookies.
constexpr uint32_t kMaxHeadBytes = 32 * kKiB;

HttpError parse_failure(const boost::system::error_code& error) {
  if (error == http::error::header_limit) {
    return {HttpStatus::kHeadersTooLarge, Code::kInvalid,
            fmt::format("the request's head is larger than the limit of {} bytes", kMaxHeadBytes)};
  }
  if (error == http::error::body_limit) {
    return {HttpStatus::kPayloadTooLarge, Code::kInvalid,
            fmt::format("the request's body is larger than the limit of {} bytes", kMaxRequestBytes)};
  }
  return {HttpStatus::kBadRequest, Code::kInvalid, "the request is not valid HTTP/1.1: " + error.message()};
}

}  // namespace

struct HttpConnection::Incoming {
  explicit Incoming(Budget& budget) : claim(budget) {
    parser.header_limit(kMaxHeadBytes);
    parser.body_limit(kMaxRequestBytes);
  }

  void claim_memory() {
    const size_t announced = parser.is_header_done() ? parser.content_length().value_or(0) : 0;
    claim.require(parser.head_bytes() + std::max(announced, parser.body.capacity()));
  }

  HttpParser parser;
  Claim claim;
};

HttpConnection::HttpConnection(Loop& loop, StreamPtr stream) : Connection(loop, std::move(stream)) {}

HttpConnection::~HttpConnection() = default;

size_t HttpConnection::take_request(Bytes input) {
  if (wait_for_commits()) return 0;
  if (!incoming_) {
    // Some clients end a body with a line end that its length leaves out.
    if (input.starts_with("\r\n")) return 2;
    incoming_ = std::make_unique<Incoming>(context().budget);
    framing_ = {};
  }
  size_t size = 0;
  const auto step = [&] {
    const bool had_head = incoming_->parser.is_header_done();
    size = parse(input);
    if (!had_head && incoming_->parser.is_header_done()) accept_head();
  };
  const bool goes_on = advance(std::ref(step));
  return goes_on ? size : input.size();
}

bool HttpConnection::advance(const std::function<void()>& step) {
  try {
    step();
    if (awaits_password_check()) return true;
    incoming_->claim_memory();
  } catch (const Error& error) {
    // With a body unread, the next request cannot be found.
    if (!incoming_->parser.is_done()) framing_.keep_alive = false;
    // A copy would lose the status of an HttpError.
    respond(error.code() == Code::kNoSpace ? error_response(refusal_of_unread(error), framing_)
                                           : error_response(error, framing_));
    incoming_.reset();
    return framing_.keep_alive;
  }
  if (incoming_->parser.is_done()) {
    const std::unique_ptr<Incoming> request = std::move(incoming_);
    or_error([&] { route_once_confirmed(request->parser.head, std::move(request->parser.body)); });
  }
  return true;
}

// Takes the head, or a piece of the body.
size_t HttpConnection::parse(Bytes input) {
  boost::system::error_code error;
  const size_t size = incoming_->parser.put(boost::asio::buffer(input), error);
  // Beast bounds the head, but not the line that begins a chunk or the trailer.
  if (error == http::error::need_more && input.size() - size > kMaxHeadBytes)
    error = http::error::header_limit;
  if (error && error != http::error::need_more) {
    counters().add(Count::kProtocolErrors);
    throw parse_failure(error);
  }
  return size;
}

// Everything that can be refused without the body is refused before it is read.
void HttpConnection::accept_head() {
  auto& parser = incoming_->parser;
  HttpHead& head = parser.head;
  count_request();
  if (parser.has_unknown_coding) {
    framing_.keep_alive = false;
    fail(Code::kInvalid, "the only Transfer-Encoding that is understood is chunked");
  }
  framing_ = {.keep_alive = parser.keep_alive(),
              .head_only = head.method == "HEAD",
              .for_a_person = head.takes_html && !head.path().starts_with("/v1/")};
  if (framing_.head_only) head.method = "GET";
  incoming_->claim.require(parser.head_bytes());
  admit();
}

void HttpConnection::admit() {
  auto& parser = incoming_->parser;
  const HttpHead& head = parser.head;
  authorize(head);
  if (awaits_password_check() || parser.is_done()) return;
  if (head.method != "POST") fail(Code::kInvalid, "only a POST may have a body");
  incoming_->claim_memory();
  if (parser.expects_continue) {
    output() += "HTTP/1.1 100 Continue\r\n\r\n";
  }
}

void HttpConnection::respond(const HttpResponse& response) { send_response(response.serialize(framing_)); }

void HttpConnection::send_response(std::string bytes) {
  append_output(std::move(bytes));
  if (!framing_.keep_alive) close_after_replies();
}

void HttpConnection::respond_from_pool(ReadTier tier, std::move_only_function<HttpResponse(Reader&)> work) {
  run_on_pool<std::string>(
      tier,
      [work = std::move(work), framing = framing_](Reader& reader) mutable {
        return work(reader).serialize(framing);
      },
      [this](std::expected<std::string, Error> bytes) {
        send_response(bytes ? std::move(*bytes) : error_response(bytes.error()).serialize(framing_));
      });
}

Error HttpConnection::refusal_of_unread(const Error& error) const {
  const bool has_head = incoming_ && incoming_->parser.is_header_done();
  const bool posts = has_head ? incoming_->parser.head.method == "POST" : unread_input().starts_with("POST");
  return posts ? refusal_of_unread_commit(error) : error;
}

void HttpConnection::reply_with_refusal(const Error& error, Count reason) {
  HttpResponse response = error_response(refusal_of_unread(error));
  if (reason == Count::kRefusedAtConnectionLimit) response.status = HttpStatus::kUnavailable;
  if (reason == Count::kTimedOut) response.status = HttpStatus::kRequestTimeout;
  append_output(response.serialize({}));
  incoming_.reset();
}

}  // namespace tidemark::server
