#include "server/server.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "io/cores.h"
#include "io/descriptor_reserve.h"
#include "server/http/http_connection.h"
#include "server/http/starting_server.h"
#include "server/listener.h"
#include "server/resp/resp_connection.h"
#include "server/socket_stream.h"

namespace tidemark {
namespace {

using namespace server;  // NOLINT(google-build-using-namespace): this file only assembles that namespace

constexpr unsigned kMostFollowerThreads = 64;
// Each fsync ends by waking every loop in turn, and the writer needs a core too.
constexpr unsigned kMostPrimaryThreads = 8;
// They mostly wait for the disk, which needs many reads in flight.
constexpr unsigned kShortPoolThreads = 32;
constexpr unsigned kLongPoolThreads = 8;
// Past the limit on connections, this many more are kept for long enough to be told so.
constexpr size_t kTurnedAwayAtOnce = 32;
// For the store's files, their reserve, and the threads' event queues.
constexpr size_t kOwnDescriptors = 96;

unsigned network_threads(Role role, const ServerOptions& options) {
  if (options.network_threads > 0) return options.network_threads;
  const unsigned count = usable_cores();
  return role != Role::kFollower ? std::clamp(count - 1, 1U, kMostPrimaryThreads)
                                 : std::min(count, kMostFollowerThreads);
}

size_t open_file_limit() {
  rlimit files{};
  checked(getrlimit(RLIMIT_NOFILE, &files), "read the open-file limit");
  return files.rlim_cur;
}

// Clients must not use up the descriptors that the store and the fleet need.
ServerLimits fit_to_process(ServerLimits limits) {
  if (limits.max_connections == 0 || limits.max_buffered_bytes == 0 || limits.stall_timeout.count() <= 0) {
    fail(Code::kInvalid, "the limits on connections, buffers and stalls must be above zero");
  }
  const size_t files = open_file_limit();
  // Fleet links take a quarter, their handshakes an eighth, and clients that are turned away a 32nd.
  const size_t for_others =
      std::max(std::min<size_t>(files / 2, 4096), std::min<size_t>(files, 1024) * 13 / 32 + kOwnDescriptors);
  const size_t for_clients = std::max(files - std::min(files, for_others), files / 8);
  if (for_clients < limits.max_connections) {
    spdlog::info("the open-file limit of {} allows {} client connections; raise it for more", files,
                 for_clients);
    limits.max_connections = for_clients;
  }
  return limits;
}

}  // namespace

class Server::Impl {
 public:
  Impl(Node& node, const ServerOptions& options, StartingServer* starting)
      : context_{.node = node,
                 .limits = fit_to_process(options.limits),
                 .passwords = Passwords(options),
                 .http_host = std::string(host_of(options.http)),
                 .uses_tls = !options.tls_cert.empty(),
                 .certificate = {options.tls_cert, options.tls_key},
                 .etcd_certificate = options.etcd_cert,
                 .plain_reads = options.plain_reads,
                 .cursors = std::make_shared<ScanCursors>(system_environment().random.next()),
                 .shared_budget = std::make_shared<Budget>(options.limits.max_buffered_bytes),
                 .counters = std::vector<Counters>(network_threads(node.status(false).role, options)),
                 .short_pool = system_scheduler().make_executor("cold reads", kShortPoolThreads),
                 .long_pool = system_scheduler().make_executor("long reads", kLongPoolThreads)},
        http_(starting != nullptr ? starting->release_listener() : nullptr),
        resp_(options.listen, context_.passwords.required(),
              [this](Descriptor socket) { accept<RespConnection>(std::move(socket)); }) {
    if (context_.uses_tls) context_.certificate.warn_of(context_.certificate.current().chain);
    if (!http_ && !options.http.empty())
      http_ = std::make_unique<Listener>(options.http, context_.passwords.required(), nullptr);
    if (http_) http_->on_accept([this](Descriptor socket) { accept<HttpConnection>(std::move(socket)); });
    Loop& first = *loops_.emplace_back(std::make_unique<Loop>(context_, context_.counters[0], false));
    first.poller().add(resp_.fd(), resp_, {.read = true});
    if (http_) first.poller().add(http_->fd(), *http_, {.read = true});
    first_ = &first;
    first.start();
    node.serve_channels([this, queue = first.task_queue()](ChannelCall call) {
      queue->post([this, call = std::move(call)]() mutable { accept(std::move(call)); });
    });
    if (http_) context_.long_pool->post([this] { sample_lag(); });
    if (node.status(false).group) group_watch_.emplace(node, [this](const auto& change) { spread(change); });
  }

  ~Impl() {
    group_watch_.reset();
    first_->stop();  // it is the only one that adds loops
    for (const auto& loop : loops_) loop->stop();
    context_.short_pool->stop();
    context_.long_pool->stop();
  }

  void reload(const ServerOptions& options) {
    auto certificate = context_.certificate.read_again();
    context_.passwords.replace(options);
    context_.certificate.replace(std::move(certificate));
  }

  [[nodiscard]] std::string address() const { return resp_.address(); }
  [[nodiscard]] std::string http_address() const { return http_ ? http_->address() : ""; }

 private:
  template <class Protocol>
  void accept(Descriptor socket) {
    const TlsContext tls = context_.certificate.current().context;
    const size_t open = context_.open_connections;
    const size_t allowed = context_.limits.max_connections;
    if (open >= allowed) warn_of_full_server();
    if (open >= allowed + most_turned_away_ || is_kept_for_files(socket.get())) {
      first_->counters().add(Count::kRefusedAtConnectionLimit);
      if (!tls) SocketStream(std::move(socket), nullptr).write(Protocol::kServerFull);
      return;
    }
    adopt([&](Loop& loop) {
      auto connection =
          std::make_shared<Protocol>(loop, std::make_unique<SocketStream>(std::move(socket), tls));
      if (open >= allowed) connection->turn_away();
      return connection;
    });
  }

  // Followers leave a quarter of the connections to the primary's own clients. A token leaves as many of the
  // rest as it has.
  void accept(ChannelCall call) {
    const bool full = context_.open_connections + guests_.connections_of(call.token) >=
                      context_.limits.max_connections * 3 / 4;
    if (full) warn_of_full_server();
    adopt([&](Loop& loop) {
      auto [greeting, share, stream] = guests_.admit(std::move(call));
      std::shared_ptr<Connection> connection;
      if (greeting.dialect == Dialect::kHttp) {
        connection = std::make_shared<HttpConnection>(loop, std::move(stream));
      } else {
        connection = std::make_shared<RespConnection>(loop, std::move(stream));
      }
      connection->serve_as_guest(greeting, std::move(share));
      if (full) connection->turn_away();
      return connection;
    });
  }

  void adopt(const std::function<std::shared_ptr<Connection>(Loop&)>& make) {
    Loop* loop = &least_loaded_loop();
    if (!loop->make_room()) (loop = first_)->make_room();
    try {
      loop->adopt(make(*loop));
    } catch (const std::exception& error) {
      loop->give_room_back();
      spdlog::error("dropped a new client: {}", error.what());
    }
  }

  // Starts another loop rather than give a second connection to one, so threads follow the clients.
  // The first also accepts, so it may not wait for a sync, and a primary fills it last.
  Loop& least_loaded_loop() {
    const auto load = [this](const auto& loop) {
      return loop->load() + (takes_commits_ && loop.get() == first_ ? 1 : 0);
    };
    const auto found = std::ranges::min_element(loops_, {}, load);
    Loop& least = **found;
    if (load(*found) == 0 || loops_.size() == context_.counters.size()) return least;
    try {
      auto loop = std::make_unique<Loop>(context_, context_.counters[loops_.size()], true);
      loop->start();
      return *loops_.emplace_back(std::move(loop));
    } catch (const std::exception&) {
      return least;  // the process may have no more threads or descriptors
    }
  }

  void spread(const PrimaryChange& change) {
    first_->task_queue()->post([this, change] {
      for (const auto& loop : loops_)
        loop->task_queue()->post([&loop = *loop, change] { loop.spread(change); });
    });
  }

  void warn_of_full_server() {
    if (first_->now() < next_warning_) return;
    next_warning_ = first_->now() + std::chrono::minutes(1);
    spdlog::warn("refusing clients: all {} connections are in use; close some, or raise --max-connections",
                 context_.limits.max_connections);
  }

  void sample_lag() {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    context_.lag_history.record(context_.node.status(true),
                                static_cast<uint64_t>(now / std::chrono::milliseconds(1)));
    context_.long_pool->post_after(LagHistory::kInterval, [this] { sample_lag(); });
  }

  Context context_;
  const bool takes_commits_ = context_.node.status(false).role != Role::kFollower;
  // Each holds a descriptor until it has read its refusal.
  const size_t most_turned_away_ = std::min(kTurnedAwayAtOnce, open_file_limit() / 32);
  // Before the listeners, so that those close first: a caller is then refused at once, and tries elsewhere.
  std::vector<std::unique_ptr<Loop>> loops_;
  std::unique_ptr<Listener> http_;
  Listener resp_;
  Loop* first_ = nullptr;  // also accepts
  Instant next_warning_;
  GuestBook guests_{context_.limits.forwarded_per_second};
  std::optional<GroupWatch> group_watch_;
};

Server::Server(Node& node, const ServerOptions& options, StartingServer* starting)
    : impl_(std::make_unique<Impl>(node, options, starting)) {}

Server::~Server() = default;

void Server::reload(const ServerOptions& options) { impl_->reload(options); }

std::string Server::address() const { return impl_->address(); }

std::string Server::http_address() const { return impl_->http_address(); }

}  // namespace tidemark
