#include "net/tls_network.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <map>
#include <thread>

#include "io/address.h"
#include "io/descriptor_reserve.h"
#include "net/spreader.h"
#include "net/tls_context.h"
#include "net/tls_link.h"
#include "net/tls_session.h"

namespace tidemark {
namespace {

class IoThreads {
 public:
  explicit IoThreads(unsigned count) : threads_(count) {}
  ~IoThreads() {
    // Behind what is queued, so that last messages reach the kernel.
    for (Thread& each : threads_) asio::post(each.context, [&each] { each.context.stop(); });
    for (Thread& each : threads_) each.thread.join();
  }

  asio::io_context& first() { return threads_.front().context; }
  asio::io_context& next() { return threads_[turn_++ % threads_.size()].context; }

 private:
  struct Thread {
    asio::io_context context{1};
    // Makes the context take its descriptors now. At its first socket there may be none left.
    asio::steady_timer first_user{context};
    std::thread thread{[this] {
      name_this_thread("fleet-net");
      const auto keep_running = asio::make_work_guard(context);
      context.run();
    }};
  };

  std::vector<Thread> threads_;
  std::atomic<size_t> turn_ = 0;
};

// Takes connections, and hands over those that prove a token. Until it is closed it may use the executor.
class Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  using Accepted = std::function<void(std::unique_ptr<Link>)>;

  Acceptor(IoThreads& threads, ConnectionContext& context, Executor& executor, Accepted accepted)
      : threads_(threads),
        context_(context),
        executor_(executor),
        socket_(threads.first()),
        retry_(threads.first()),
        accepted_(std::move(accepted)) {}

  std::string listen(const std::string& address) try {
    const Address parsed = Address::parse(address);
    const Tcp::endpoint endpoint =
        *Tcp::resolver(threads_.first())
             .resolve(parsed.host, std::to_string(parsed.port), Tcp::resolver::numeric_service)
             .begin();
    socket_ = Tcp::acceptor(threads_.first(), endpoint);
    const std::string bound = address_of(socket_.local_endpoint());
    asio::post(threads_.first(), [self = shared_from_this()] { self->accept(); });
    return bound;
  } catch (const boost::system::system_error& error) {
    fail(Code::kIo, "cannot listen on {}: {}", address, error.code().message());
  }

  // Waits for the socket's thread, so that the port is free when it returns.
  void close() {
    std::packaged_task<void()> task([this] {
      const std::scoped_lock lock(mutex_);
      closed_ = true;
      socket_.close();
      retry_.cancel();
      proven_.clear();
      while (!handshakes_.empty()) drop_oldest_handshake("the listener has closed");
    });
    const auto done = task.get_future();
    asio::post(threads_.first(), [task = std::move(task)]() mutable { task(); });
    done.wait();
  }

 private:
  void accept() {
    socket_.async_accept(threads_.next(),
                         [self = shared_from_this()](boost::system::error_code error, Tcp::socket socket) {
                           const std::scoped_lock lock(self->mutex_);
                           if (self->closed_) return;
                           if (error) return self->accept_later(error.message());
                           self->greet(std::move(socket));
                           self->accept();
                         });
  }

  // Out of file descriptors, most likely. Trying again at once would spin.
  void accept_later(const std::string& cause) {
    warn("a peer", cause);
    retry_.expires_after(std::chrono::milliseconds(100));
    retry_.async_wait([self = shared_from_this()](boost::system::error_code error) {
      if (!error) self->accept();
    });
  }

  void greet(Tcp::socket socket) {
    boost::system::error_code already_reset;
    const std::string address = address_of(socket.remote_endpoint(already_reset));
    if (is_kept_for_files(socket.native_handle()))
      return warn(address, "too few file descriptors are left; raise the open-file limit");
    if (handshakes_.size() >= context_.options.max_handshakes)
      drop_oldest_handshake("too many handshakes at once");
    const auto connection = std::make_shared<TlsConnection>(std::move(socket), context_, patience_);
    const uint64_t turn = turns_++;
    handshakes_.emplace(turn, connection);
    connection->accept([weak = weak_from_this(), turn, address](const std::optional<Error>& failure) {
      if (const auto self = weak.lock()) self->finish(turn, address, failure);
    });
  }

  void drop_oldest_handshake(const char* cause) {
    handshakes_.extract(handshakes_.begin()).mapped()->abort(Error(Code::kTimeout, cause));
  }

  void finish(uint64_t turn, const std::string& address, const std::optional<Error>& failure) {
    const std::scoped_lock lock(mutex_);
    const auto entry = handshakes_.extract(turn);
    if (closed_) return;
    // A port check that connects and hangs up is not worth a line.
    if (failure && failure->code() != Code::kIo) warn(address, failure->what());
    if (failure || entry.empty()) return;
    // Only now is it known whether the caller is a group's member, for which there is always room.
    const size_t most = context_.options.max_accepted_links;
    if (context_.accepted() > most + handshakes_.size() && !entry.mapped()->peer().is_primary)
      return warn(address, fmt::format("{} links are open, which is the limit", most));
    if (entry.mapped()->is_side()) return Spreader::greet(*entry.mapped());
    proven_.push_back(make_tls_link(entry.mapped(), executor_, address));
    executor_.post([weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->hand_over();
    });
  }

  void hand_over() {
    std::unique_lock lock(mutex_);
    if (closed_) return;
    auto link = std::move(proven_.front());
    proven_.pop_front();
    lock.unlock();
    accepted_(std::move(link));
  }

  // At most once a second: strangers must not be able to fill the log.
  void warn(const std::string& peer, const std::string& cause) {
    const Instant now = std::chrono::steady_clock::now();
    if (now < quiet_until_) return;
    quiet_until_ = now + std::chrono::seconds(1);
    spdlog::warn("refused a fleet link from {}: {}", peer, cause);
  }

  IoThreads& threads_;
  ConnectionContext& context_;
  Executor& executor_;
  Tcp::acceptor socket_;
  asio::steady_timer retry_;
  const Accepted accepted_;
  const std::shared_ptr<Patience> patience_ = std::make_shared<Patience>(context_.options.handshake_timeout);
  std::mutex mutex_;  // guards all below
  std::map<uint64_t, std::shared_ptr<TlsConnection>> handshakes_;
  std::deque<std::unique_ptr<Link>> proven_;
  uint64_t turns_ = 0;
  Instant quiet_until_;
  bool closed_ = false;
};

class TlsListener final : public Listener {
 public:
  TlsListener(std::shared_ptr<Acceptor> acceptor, const std::string& address)
      : acceptor_(std::move(acceptor)), address_(acceptor_->listen(address)) {}
  ~TlsListener() override { acceptor_->close(); }
  [[nodiscard]] std::string address() const override { return address_; }

 private:
  std::shared_ptr<Acceptor> acceptor_;
  std::string address_;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(const Token& token, const TlsOptions& options)
      : context_{asio::ssl::context(make_tls_context(token).release()), options}, threads_(options.threads) {}

  std::unique_ptr<Listener> listen(const std::string& address, Executor& executor,
                                   Acceptor::Accepted accepted) override {
    const std::string& wanted = context_.options.congestion_control;
    if (const std::string given = congestion_control_for(wanted); given != wanted) {
      spdlog::info(
          "this host does not allow the congestion control {}, so fleet links use {}, and a lossy one "
          "takes more connections. 'modprobe tcp_{}' as root may help",
          wanted, given, wanted);
    }
    return std::make_unique<TlsListener>(
        std::make_shared<Acceptor>(threads_, context_, executor, std::move(accepted)), address);
  }

  std::unique_ptr<Link> dial(const std::string& address, Executor& executor) override {
    return dial_tls_link(dialer_for(address), executor, address);
  }

  std::unique_ptr<SecureSession> secure(bool dials) override {
    const std::scoped_lock lock(context_.mutex);
    return make_secure_session(context_.tls.native_handle(), dials);
  }

  void use_token(const Token& token) override {
    asio::ssl::context tls(make_tls_context(token).release());
    const std::scoped_lock lock(context_.mutex);
    context_.tls = std::move(tls);
  }

  void look_up(const std::string& address) override try {
    if (context_.options.proxy.address.empty()) std::ignore = Lookup(Address::parse(address));
  } catch (const Error&) {
    // A dial reports a bad address.
  }

  bool probe(const std::string& address) override { return dialer_for(address)->probe(); }

  [[nodiscard]] WireBytes wire_bytes() const override {
    WireBytes bytes{context_.bytes_sent, context_.bytes_received};
    const std::scoped_lock lock(context_.mutex);
    for (const auto& [token, held] : context_.held_by_token) bytes.held += *held;
    return bytes;
  }

  [[nodiscard]] PacketBytes dialled_bytes() const override { return context_.dialled.sum(); }

 private:
  std::shared_ptr<Dialer> dialer_for(const std::string& address) {
    constexpr size_t kMostRemembered = 1024;
    const std::scoped_lock lock(mutex_);
    if (const auto found = dialers_.find(address); found != dialers_.end()) return found->second;
    if (dialers_.size() % kMostRemembered == 0)
      std::erase_if(dialers_, [](const auto& each) { return each.second.use_count() == 1; });
    return dialers_[address] = std::make_shared<Dialer>(threads_.next().get_executor(), context_, address);
  }

  ConnectionContext context_;
  IoThreads threads_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Dialer>> dialers_;
};

// A store that cannot open its next log file stops writing, so anyone who can connect must not get them all.
TlsOptions fit_to_open_file_limit(TlsOptions options) {
  rlimit files{};
  TIDEMARK_CHECK(getrlimit(RLIMIT_NOFILE, &files) == 0);
  options.max_accepted_links = std::min<size_t>(options.max_accepted_links, files.rlim_cur / 4);
  options.max_handshakes = std::clamp<size_t>(files.rlim_cur / 8, 1, options.max_handshakes);
  return options;
}

}  // namespace

std::unique_ptr<Network> make_tls_network(const Token& token, const TlsOptions& options) {
  TIDEMARK_CHECK(options.threads > 0 && options.max_handshakes > 0);
  options.proxy.check();
  return std::make_unique<TlsNetwork>(token, fit_to_open_file_limit(options));
}

}  // namespace tidemark
