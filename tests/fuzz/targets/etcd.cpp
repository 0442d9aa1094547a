// What etcd answers. The input is the reply to every request of a real coordinator.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <thread>

#include "etcd/coordinator.h"
#include "fuzz/targets/target.h"

namespace tidemark::fuzz {
namespace {

namespace asio = boost::asio;

class CannedServer {
 public:
  CannedServer() {
    std::thread([this] {
      while (true) answer(acceptor_.accept());
    }).detach();
  }

  [[nodiscard]] const std::string& url() const { return url_; }
  void reply_with(Bytes reply) { reply_ = std::make_shared<const std::string>(reply); }

 private:
  void answer(asio::ip::tcp::socket client) {
    boost::system::error_code ended;
    asio::write(client, asio::buffer(*reply_.load()), ended);
    std::ignore = client.shutdown(asio::socket_base::shutdown_send, ended);
    // Closing with the request unread would reset the connection.
    for (std::array<char, 1024> request{}; !ended;) client.read_some(asio::buffer(request), ended);
  }

  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  const std::string url_ = fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port());
  std::atomic<std::shared_ptr<const std::string>> reply_;
};

template <class T>
std::expected<T, Error> outcome_of(const std::function<void(Done<T>)>& call) {
  std::promise<std::expected<T, Error>> ended;
  auto outcome = ended.get_future();
  call([ended = std::move(ended)](auto result) mutable { ended.set_value(std::move(result)); });
  return outcome.get();
}

// Logs in, reads and swaps.
void take_reply(Bytes reply) {
  static auto* const server = new CannedServer;  // never destroyed, since its thread never ends
  server->reply_with(reply);
  const auto coordinator = etcd::make_coordinator({server->url()}, "fuzz", {.user = "u", .password = "p"});
  const auto value = outcome_of<Coordinator::Value>([&](auto done) { coordinator->read(std::move(done)); });
  const auto swapped = outcome_of<bool>([&](auto done) { coordinator->swap(3, "ab", std::move(done)); });
  if (!value) throw Error(value.error());
  if (!swapped) throw Error(swapped.error());
}

std::string in_http(Bytes body) {
  return fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
}

// Each has the fields of all three replies.
Samples bodies() {
  return {R"({"header":{},"token":"t.1","kvs":[{"mod_revision":"3","value":"YWI="}],"succeeded":true})",
          R"({"header":{},"token":"t.1","message":"m",)"
          R"("responses":[{"response_range":{"kvs":[{"mod_revision":"4","value":"YWI="}]}}]})"};
}

Samples replies() {
  const std::string body = bodies().back();
  return {in_http(body),
          fmt::format("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\nA: b\r\n\r\n",
                      body.size(), body)};
}

}  // namespace

Targets etcd_targets() {
  return {{"etcd_http", {replies, take_reply}},
          {"etcd_json", {bodies, [](Bytes body) { take_reply(in_http(body)); }}}};
}

}  // namespace tidemark::fuzz
