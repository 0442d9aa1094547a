// The same requests over HTTP, from one client that keeps its connection.
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "bench/scenarios/scenarios.h"
#include "bench/sockets.h"

namespace tidemark::bench {
namespace {

namespace http = boost::beast::http;

class HttpClient {
 public:
  explicit HttpClient(const std::string& address) : address_(address) {
    socket_.connect(resolve(socket_.get_executor(), address));
    socket_.set_option(tcp::no_delay(true));
    // Beast reads no more at once than the buffer has room for.
    buffer_.reserve(size_t{64} << 10);
  }

  // With a body, a POST.
  std::string call(const std::string& target, Bytes body = {}) {
    http::request<http::span_body<const char>> request(body.empty() ? http::verb::get : http::verb::post,
                                                       target, 11,
                                                       boost::beast::span(body.data(), body.size()));
    request.set(http::field::host, address_);
    request.set(http::field::content_type, "application/json");
    request.prepare_payload();
    http::write(socket_, request);
    http::response_parser<http::string_body> response;
    response.body_limit(UINT32_MAX);
    http::read(socket_, buffer_, response);
    if (response.get().result() != http::status::ok) {
      fail(Code::kInvalid, "{} was refused: {}", target, response.get().body());
    }
    return std::move(response.get().body());
  }

 private:
  std::string address_;
  asio::io_context context_;
  tcp::socket socket_{context_};
  boost::beast::flat_buffer buffer_;
};

}  // namespace

void time_http_requests(Rig& rig, const std::string& address) {
  HttpClient client(address);
  for (const auto& [label, size] : {std::pair{"100 bytes", 100}, {"1 MiB", 1 << 20}, {"16 MiB", 16 << 20}}) {
    const std::string value(size, 'v');
    const std::string commit = R"({"operations":[{"op":"put","key":"~http","value":")" + value + R"("}]})";
    time_request(rig.report, fmt::format("HTTP put of {}", label),
                 [&](uint64_t) { client.call("/v1/commit", commit); });
    time_request(rig.report, fmt::format("HTTP get of {}", label), [&](uint64_t) {
      if (client.call("/v1/keys/~http") != value) rig.ledger.submit_violation("a value came back changed");
    });
  }
  time_request(rig.report, "HTTP range of 10,000", [&](uint64_t) { client.call("/v1/range?limit=10000"); });
}

}  // namespace tidemark::bench
