#include "bench/link.h"

#include <boost/asio.hpp>
#include <deque>
#include <future>
#include <sstream>

#include "bench/clock.h"
#include "bench/sockets.h"
#include "io/descriptor.h"
#include "workload/random.h"

namespace tidemark::bench {
namespace {

using asio::awaitable;
using asio::use_awaitable;

constexpr double kSegmentSeconds = 0.002;  // traffic moves in pieces of about this long
constexpr size_t kPacketBytes = 1448;
constexpr size_t kLargestSegment = size_t{256} << 10;
constexpr size_t kStreamWindowBytes = size_t{4}
                                      << 20;   // under way on one connection, as Linux allows by default
constexpr int kSocketBufferBytes = 128 << 10;  // so that the kernel adds no queue of its own

asio::thread_pool& threads() {
  static asio::thread_pool pool(4);
  return pool;
}

// Ends early if the timer is cancelled.
awaitable<void> pause(asio::steady_timer& timer, double seconds) {
  boost::system::error_code ignored;
  timer.expires_after(as_duration(seconds));
  auto token = asio::redirect_error(use_awaitable, ignored);
  co_await timer.async_wait(token);
}

struct Bottleneck {
  double busy_until = 0;
  std::atomic<uint64_t> delivered = 0;
};

// One direction of one connection.
struct Pipe {
  struct Segment {
    double arrival;
    std::string bytes;  // empty at the end of the stream
  };

  Pipe(tcp::socket& from, tcp::socket& to, Bottleneck& bottleneck)
      : from(from), to(to), bottleneck(bottleneck), room(from.get_executor()), work(from.get_executor()) {}

  tcp::socket& from;
  tcp::socket& to;
  Bottleneck& bottleneck;
  std::deque<Segment> segments;
  size_t bytes = 0;
  asio::steady_timer room;
  asio::steady_timer work;
};

struct Connection {
  Connection(tcp::socket accepted, Bottleneck& upward, Bottleneck& downward)
      : near(std::move(accepted)),
        far(near.get_executor()),
        up(near, far, upward),
        down(far, near, downward) {}

  void close() {
    for (Pipe* pipe : {&up, &down}) {
      pipe->from.close();
      pipe->room.cancel();
      pipe->work.cancel();
    }
  }

  tcp::socket near;
  tcp::socket far;
  Pipe up;
  Pipe down;
  std::array<char, 1> peeked{};
  bool connected = false;
  bool silent = false;
};

using ConnectionPtr = std::shared_ptr<Connection>;

// Everything but the byte counts belongs to the strand.
class Relay : public std::enable_shared_from_this<Relay> {
 public:
  Relay(const std::string& listen, std::string target, std::string via, std::string device)
      : strand_(asio::make_strand(threads())),
        acceptor_(strand_, resolve(strand_, listen)),
        address_(Address{Address::parse(listen).host, acceptor_.local_endpoint().port()}.text()),
        drop_timer_(strand_),
        target_(std::move(target)),
        via_(std::move(via)),
        device_(std::move(device)) {
    acceptor_.set_option(tcp::socket::receive_buffer_size(kSocketBufferBytes));
  }

  template <class Work>
  void call(Work work) {
    asio::post(strand_, std::packaged_task<void()>(std::move(work))).get();
  }
  void start() { spawn(accept(), nullptr); }
  void stop() {
    acceptor_.close();
    drop_timer_.cancel();
    set_state(LinkState::kCut);
  }
  void set_shape(LinkShape shape) {
    shape_ = shape;
    up_since_ = now();
    schedule_drop();
  }
  void set_state(LinkState state) {
    state_ = state;
    up_since_ = now();
    if (state == LinkState::kUp) return;
    for (const auto& weak : connections_) {
      const ConnectionPtr connection = weak.lock();
      if (connection) connection->silent = true;
      if (connection && state == LinkState::kCut) connection->close();
    }
  }

  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] uint64_t bytes_up() const { return upward_.delivered; }
  [[nodiscard]] uint64_t bytes_down() const { return downward_.delivered; }

 private:
  // Keeps the relay and the connection alive, and closes the connection if the task throws.
  void spawn(awaitable<void> task, const ConnectionPtr& connection) {
    asio::co_spawn(strand_, std::move(task),
                   [self = shared_from_this(), connection](std::exception_ptr error) {
                     if (error && connection) connection->close();
                   });
  }

  void schedule_drop() {
    drop_timer_.cancel();
    if (shape_.drop_every_seconds <= 0 || !acceptor_.is_open()) return;
    drop_timer_.expires_after(as_duration(shape_.drop_every_seconds));
    drop_timer_.async_wait([self = shared_from_this()](boost::system::error_code cancelled) {
      if (cancelled) return;
      const LinkState before = self->state_;
      self->set_state(LinkState::kCut);
      self->state_ = before;
      self->schedule_drop();
    });
  }

  awaitable<void> accept() {
    while (true) {
      tcp::socket socket = co_await acceptor_.async_accept(use_awaitable);
      if (state_ == LinkState::kCut) continue;
      const auto connection = std::make_shared<Connection>(std::move(socket), upward_, downward_);
      connection->silent = state_ == LinkState::kSilent;
      std::erase_if(connections_, [](const auto& weak) { return weak.expired(); });
      connections_.push_back(connection);
      spawn(open(connection), connection);
    }
  }

  // A proxy stops calling when its own caller gives up.
  awaitable<void> connect(ConnectionPtr connection, tcp::endpoint endpoint) {
    if (target_.empty()) {
      connection->near.async_receive(asio::buffer(connection->peeked), tcp::socket::message_peek,
                                     [connection](boost::system::error_code ended, size_t /*size*/) {
                                       if (ended && !connection->connected) connection->close();
                                     });
    }
    co_await connection->far.async_connect(endpoint, use_awaitable);
    connection->connected = true;
  }

  awaitable<void> open(ConnectionPtr connection) {
    // In front of a relay, this end sends over the ship's lossy link, as the relay would.
    if (!connection->near.remote_endpoint().address().is_loopback())
      setsockopt(connection->near.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3);
    std::string target = target_;
    if (target_.empty()) {
      std::string request;
      auto buffer = asio::dynamic_buffer(request, 4096);
      co_await asio::async_read_until(connection->near, buffer, "\r\n\r\n", use_awaitable);
      std::string method;
      std::istringstream(request) >> method >> target;
    }
    co_await pause(connection->up.room, shape_.round_trip_ms / 1e3);
    if (!via_.empty()) target = Address{via_, Address::parse(target).port}.text();
    const tcp::endpoint endpoint = resolve(strand_, target);
    connection->far.open(endpoint.protocol());
    if (!device_.empty()) {
      checked(setsockopt(connection->far.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, device_.data(),
                         device_.size()),
              "call through " + device_);
    } else if (via_.empty()) {
      connection->far.set_option(tcp::socket::receive_buffer_size(kSocketBufferBytes));
    }
    if (!connection->silent) co_await connect(connection, endpoint);
    if (target_.empty() && !connection->silent) {
      asio::write(connection->near, asio::buffer(std::string_view("HTTP/1.1 200 OK\r\n\r\n")));
    }
    for (Pipe* pipe : {&connection->up, &connection->down}) {
      if (pipe == &connection->down && connection->silent) break;
      pipe->from.set_option(tcp::no_delay(true));
      spawn(take_in(*connection, *pipe), connection);
      spawn(deliver(*connection, *pipe), connection);
    }
  }

  [[nodiscard]] double bytes_per_second() const { return shape_.mbit_per_second * 1e6 / 8; }

  double arrival_of(Pipe& pipe, size_t bytes) {
    const auto size = static_cast<double>(bytes);
    double& busy_until = pipe.bottleneck.busy_until;
    busy_until = std::max(busy_until, now()) + (bytes_per_second() > 0 ? size / bytes_per_second() : 0);
    const bool lost = random_.unit() < std::ceil(size / kPacketBytes) * shape_.loss_at(now() - up_since_);
    return busy_until + shape_.round_trip_ms / 1e3 * (lost ? 1.5 : 0.5);
  }

  awaitable<void> take_in(Connection& connection, Pipe& pipe) {
    std::string buffer;
    for (boost::system::error_code ended; !ended;) {
      const double excess = pipe.bottleneck.busy_until - now() - shape_.queue_ms / 1e3;
      if (pipe.from.is_open() && (excess > 0 || pipe.bytes >= kStreamWindowBytes)) {
        co_await pause(pipe.room, excess > 0 ? excess + kSegmentSeconds : 1);
        continue;
      }
      const auto paced = static_cast<size_t>(bytes_per_second() * kSegmentSeconds);
      buffer.resize(bytes_per_second() > 0 ? std::clamp(paced, kPacketBytes, kLargestSegment)
                                           : kLargestSegment);
      auto token = asio::redirect_error(use_awaitable, ended);
      const size_t size = co_await pipe.from.async_read_some(asio::buffer(buffer), token);
      if (connection.silent && !ended) continue;
      pipe.segments.push_back({arrival_of(pipe, size), buffer.substr(0, size)});
      pipe.bytes += size;
      if (pipe.segments.size() == 1) pipe.work.cancel();
    }
  }

  static awaitable<void> deliver(Connection& connection, Pipe& pipe) {
    while (true) {
      const double wait = pipe.segments.empty() ? 3600 : pipe.segments.front().arrival - now();
      if (wait > 0 && pipe.from.is_open()) {
        co_await pause(pipe.work, wait);
        continue;
      }
      if (pipe.segments.empty() || pipe.segments.front().bytes.empty()) break;
      const std::string& bytes = pipe.segments.front().bytes;
      if (!connection.silent) {
        co_await asio::async_write(pipe.to, asio::buffer(bytes), use_awaitable);
        pipe.bottleneck.delivered += bytes.size();
      }
      if (pipe.bytes >= kStreamWindowBytes) pipe.room.cancel();
      pipe.bytes -= bytes.size();
      pipe.segments.pop_front();
    }
    if (!connection.silent) pipe.to.shutdown(tcp::socket::shutdown_send);
  }

  asio::any_io_executor strand_;
  tcp::acceptor acceptor_;
  const std::string address_;
  asio::steady_timer drop_timer_;
  const std::string target_;
  const std::string via_;
  const std::string device_;
  LinkShape shape_;
  LinkState state_ = LinkState::kUp;
  double up_since_ = 0;
  Bottleneck upward_;
  Bottleneck downward_;
  workload::SplitMix random_{1};
  std::vector<std::weak_ptr<Connection>> connections_;
};

class StreamLink final : public Link {
 public:
  explicit StreamLink(std::shared_ptr<Relay> relay) : relay_(std::move(relay)) { relay_->start(); }
  ~StreamLink() override {
    relay_->call([this] { relay_->stop(); });
  }

  [[nodiscard]] std::string address() const override { return relay_->address(); }
  void set_shape(LinkShape shape) override {
    relay_->call([&] { relay_->set_shape(shape); });
  }
  void set_state(LinkState state) override {
    relay_->call([&] { relay_->set_state(state); });
  }
  [[nodiscard]] uint64_t bytes_down() const override { return relay_->bytes_down(); }
  [[nodiscard]] uint64_t bytes_up() const override { return relay_->bytes_up(); }

 private:
  std::shared_ptr<Relay> relay_;
};

}  // namespace

std::unique_ptr<Link> make_stream_link(const std::string& listen, const std::string& target,
                                       const std::string& via, const std::string& device) {
  return std::make_unique<StreamLink>(std::make_shared<Relay>(listen, target, via, device));
}

}  // namespace tidemark::bench
