#include "server/http/starting_server.h"

#include <spdlog/spdlog.h>

#include <array>

#include "server/http/http_parser.h"
#include "server/passwords.h"
#include "server/tls_certificate.h"

namespace tidemark::server {
namespace {

// The store is opening its files meanwhile, and must not lack descriptors.
constexpr size_t kMostCallersAtStart = 32;
constexpr size_t kLongestHeadAtStart = size_t{32} << 10;
constexpr std::chrono::seconds kCallersTimeAtStart(5);

HttpResponse response_at_start(const HttpHead& head) {
  if (head.path() == "/healthz") return {.content_type = kTextType, .body = "ok\n"};
  return error_response(Error(Code::kLoading, "this node is starting; try again"));
}

}  // namespace

// One request, and then the end of the connection.
class StartingServer::Caller final : public Watcher {
 public:
  Caller(Poller& poller, SocketStream stream) : poller_(poller), stream_(std::move(stream)) {
    parser_.header_limit(kLongestHeadAtStart);
    parser_.body_limit(boost::none);
    poller_.add(stream_.fd(), *this, {.read = true});
  }
  ~Caller() override { poller_.remove(stream_.fd()); }

  [[nodiscard]] bool is_over() const { return over_ || std::chrono::steady_clock::now() > deadline_; }

  void on_ready(Interest /*ready*/, bool broken) override try {
    Stream::Stop stop = output_.empty() ? receive() : Stream::Stop::kNone;
    if (!output_.empty()) stop = send();
    over_ |= broken || stop > Stream::Stop::kNeedsWrite;
    const bool writes = stop == Stream::Stop::kNeedsWrite;
    poller_.change(stream_.fd(), *this, {.read = !writes, .write = writes});
  } catch (const std::exception&) {
    over_ = true;
  }

 private:
  // A body is read and dropped, since a close with bytes unread could cost the caller its response.
  Stream::Stop receive() {
    std::array<char, size_t{16} << 10> block{};  // the largest record of TLS
    const auto [size, stop] = stream_.read(block);
    if (size == 0 || parser_.is_header_done()) return stop;
    input_.append(block.data(), size);
    boost::system::error_code error;
    input_.erase(0, parser_.put(boost::asio::buffer(input_), error));
    over_ = error && error != boost::beast::http::error::need_more;
    if (parser_.is_header_done())
      output_ = response_at_start(parser_.head).serialize({.head_only = parser_.head.method == "HEAD"});
    return stop;
  }

  Stream::Stop send() {
    const auto [size, stop] = stream_.write(output_);
    output_.erase(0, size);
    if (!output_.empty()) return stop == Stream::Stop::kNone ? Stream::Stop::kNeedsWrite : stop;
    stream_.end_writing();
    return stop;
  }

  Poller& poller_;
  SocketStream stream_;
  const std::chrono::steady_clock::time_point deadline_ =
      std::chrono::steady_clock::now() + kCallersTimeAtStart;
  HttpParser parser_;
  std::string input_;
  std::string output_;
  bool over_ = false;
};

StartingServer::StartingServer(const ServerOptions& options) {
  tls_ = TlsCertificate(options.tls_cert, options.tls_key).current().context;
  listener_ = std::make_unique<Listener>(options.http, Passwords(options).required(),
                                         [this](Descriptor socket) { accept(std::move(socket)); });
  poller_.add(listener_->fd(), *listener_, {.read = true});
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

StartingServer::~StartingServer() = default;

std::unique_ptr<Listener> StartingServer::release_listener() {
  const std::scoped_lock lock(mutex_);
  poller_.remove(listener_->fd());
  return std::move(listener_);
}

void StartingServer::accept(Descriptor socket) try {
  callers_.emplace_back(poller_, SocketStream(std::move(socket), tls_));
} catch (const std::exception& error) {
  spdlog::error("dropped a new client: {}", error.what());
}

void StartingServer::run(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { poller_.wake(); });
  while (!stop.stop_requested()) {
    poller_.wait(std::chrono::seconds(1));
    const std::scoped_lock lock(mutex_);
    // The listener may be among those that were found ready, and is another thread's by now.
    if (!listener_) poller_.wait({});
    poller_.dispatch();
    callers_.remove_if([](const Caller& caller) { return caller.is_over(); });
    // Silent callers must not keep a probe out.
    while (callers_.size() > kMostCallersAtStart) callers_.pop_front();
    if (!listener_ && callers_.empty()) return;
  }
}

}  // namespace tidemark::server
