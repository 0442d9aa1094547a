#include "cli/archive/metrics_port.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "base/error.h"
#include "io/address.h"

namespace tidemark::cli {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

// So that callers cannot use up the descriptors that files need.
constexpr unsigned kMostCallers = 64;
constexpr std::chrono::seconds kPatience{5};

class MetricsPort {
 public:
  MetricsPort(const Address& address, std::function<std::string()> text)
      : text_(std::move(text)),
        acceptor_(context_,
                  tcp::resolver(context_).resolve(address.host, std::to_string(address.port))->endpoint()) {
    accept();
    thread_ = std::jthread([this] { context_.run(); });
  }
  MetricsPort(const MetricsPort&) = delete;
  ~MetricsPort() { context_.stop(); }

 private:
  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (!error && callers_ < kMostCallers) {
        ++callers_;
        asio::co_spawn(context_, answer(std::move(socket)),
                       [this](const std::exception_ptr&) { --callers_; });
      }
      accept();
    });
  }

  asio::awaitable<void> answer(tcp::socket socket) {
    boost::beast::tcp_stream stream(std::move(socket));
    stream.expires_after(kPatience);
    boost::beast::flat_buffer buffer;
    http::request<http::empty_body> request;
    co_await http::async_read(stream, buffer, request, use_awaitable);
    const bool found = request.method() == http::verb::get && request.target() == "/metrics";
    http::response<http::string_body> response(found ? http::status::ok : http::status::not_found,
                                               request.version(), found ? text_() : "");
    response.set(http::field::content_type, "text/plain; version=0.0.4");
    response.keep_alive(false);
    response.prepare_payload();
    co_await http::async_write(stream, response, use_awaitable);
  }

  const std::function<std::string()> text_;
  unsigned callers_ = 0;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<void> serve_metrics(const std::string& address, std::function<std::string()> text) try {
  return std::make_shared<MetricsPort>(Address::parse(address), std::move(text));
} catch (const boost::system::system_error& error) {
  fail(Code::kIo, "cannot listen on {}: {}", address, error.code().message());
}

}  // namespace tidemark::cli
