#include "simnet/sim_network.h"

#include "history/key_ring.h"
#include "net/mailbox.h"
#include "net/tls_session.h"

namespace tidemark {
namespace {

constexpr size_t kSegmentBytes = 16 << 10;
constexpr size_t kWindowBytes = 4 << 20;
constexpr size_t kFramingBytes = 26;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);

// One process's place on the network.
struct Station {
  std::string host;
  Identity identity;
  PublicKey root;
  WireBytes wire_bytes;
};

PublicKey root_of(const Token& token) { return KeyRing(token.database_key(), token.list()).root(); }

}  // namespace

// One end of a link.
class SimNetwork::Socket : public std::enable_shared_from_this<Socket> {
 public:
  class UserEnd final : public MailboxLink {
   public:
    explicit UserEnd(std::shared_ptr<Socket> socket)
        : MailboxLink(socket->mailbox_), socket_(std::move(socket)) {
      socket_->mailbox_->set_on_room([this] { at_once([&] { socket_->take_arrivals(); }); });
    }
    ~UserEnd() override {
      at_once([&] { socket_->release(); });
    }

   private:
    void transmit(Message message) override {
      at_once([&] {
        socket_->send(std::move(message));
        socket_->mailbox_->set_figures(socket_->figures());
      });
    }
    void at_once(const std::function<void()>& work) { socket_->network_.scheduler_.without_preemption(work); }

    std::shared_ptr<Socket> socket_;
  };

  static std::shared_ptr<Socket> make(SimNetwork& network, std::shared_ptr<Station> station,
                                      Executor& executor, const std::string& address) {
    auto socket =
        std::make_shared<Socket>(network, std::move(station), std::make_shared<Mailbox>(executor, address));
    network.sockets_.push_back(socket);
    return socket;
  }
  Socket(SimNetwork& network, std::shared_ptr<Station> station, std::shared_ptr<Mailbox> mailbox)
      : network_(network),
        station_(std::move(station)),
        host_(network.hosts_[station_->host]),
        mailbox_(std::move(mailbox)) {}

  [[nodiscard]] LinkFigures figures() const {
    if (peer_host_.empty()) return {};
    const LinkConditions& here = host_.conditions;
    const LinkConditions& there = network_.hosts_[peer_host_].conditions;
    return {
        .round_trip_ms = static_cast<uint64_t>(2 * (here.delay + there.delay) / std::chrono::milliseconds(1)),
        .loss_permille = here.loss_permille + there.loss_permille,
        .connections = 1};
  }

  void dial(const std::string& address);
  [[nodiscard]] const std::string& host() const { return station_->host; }

  // Without a word to the peer.
  void drop(const Error& reason) {
    dropped_ = true;
    unsent_.clear();
    peer_.reset();
    mailbox_->close(reason);
  }
  void reset() {
    if (const auto peer = peer_) peer->drop(Error(Code::kIo, "the link was reset"));
    drop(Error(Code::kIo, "the link was reset"));
  }

  // Hands over what has arrived, as far as the route and the mailbox allow.
  void deliver() {
    if (arrived_.empty() || !network_.passes(peer_host_, host())) return;
    const auto sender = sender_.lock();
    if (dropped_) {
      arrived_.clear();
      // A socket that is gone answers with a reset.
      if (sender && !sender->dropped_) say_goodbye_to(*sender);
      return;
    }
    while (!arrived_.empty() && !full_ && !dropped_) {
      const Segment segment = std::move(arrived_.front());
      arrived_.pop_front();
      count(&WireBytes::received, segment.size);
      if (sender) sender->in_flight_ -= segment.size;
      if (segment.message) receive(segment.message);
      if (segment.is_goodbye) drop(Error(Code::kIo, "the peer closed the link"));
    }
    if (sender) sender->pump();
  }

  void take_arrivals() {
    full_ = false;
    deliver();
  }

 private:
  // A message rides on its last segment.
  struct Segment {
    size_t size = 0;
    Message message;
    bool is_goodbye = false;
  };

  template <class Work>
  void after(Duration delay, Work work) {
    network_.scheduler_.after(delay,
                              [self = shared_from_this(), work = std::move(work)]() mutable { work(*self); });
  }

  void connect(const std::string& address, const std::string& to);

  void send(Message message) {
    if (dropped_) return;
    unsent_.push_back(std::move(message));
    pump();
  }

  void release() {
    if (!peer_) return drop(Error(Code::kIo, "closed"));
    unsent_.push_back(nullptr);
    pump();
    after({}, [](Socket& self) { self.take_arrivals(); });
    after(std::chrono::seconds(3), [](Socket& self) { self.drop(Error(Code::kIo, "closed")); });
  }

  void pump() {
    if (!peer_ || sending_ || unsent_.empty() || in_flight_ >= kWindowBytes) return;
    const Message& next = unsent_.front();
    const size_t left = next ? next->size() - offset_ : 0;
    Segment segment{std::min(left, kSegmentBytes), nullptr, !next};
    offset_ += segment.size;
    if (segment.size == left) {
      segment.message = next;
      unsent_.pop_front();
      offset_ = 0;
    }
    mailbox_->count_sent(segment.size);
    segment.size += kFramingBytes;
    in_flight_ += segment.size;
    count(&WireBytes::sent, segment.size);

    const LinkConditions& here = host_.conditions;
    const LinkConditions& there = peer_->host_.conditions;
    const Duration sending(
        segment.size * 1'000'000'000 /
        std::min({here.bytes_per_second, there.bytes_per_second, here.bytes_sent_per_second}));
    const Duration delay =
        here.delay + there.delay + network_.random_.between({}, here.jitter + there.jitter);
    const Instant now = network_.scheduler_.clock().now();
    last_arrival_ = std::max(last_arrival_, now + sending + delay);
    peer_->after(last_arrival_ - now, [segment = std::move(segment)](Socket& peer) mutable {
      peer.arrived_.push_back(std::move(segment));
      peer.deliver();
    });
    sending_ = true;
    after(sending, [](Socket& self) {
      self.sending_ = false;
      self.pump();
    });
  }

  void say_goodbye_to(Socket& peer) {
    const Duration wait = std::max(Duration::zero(), last_arrival_ - network_.scheduler_.clock().now());
    peer.after(wait + host_.conditions.delay + peer.host_.conditions.delay, [](Socket& self) {
      self.arrived_.push_back({0, nullptr, true});
      self.deliver();
    });
  }

  void receive(Message message) {
    SeededRandom& random = network_.random_;
    const LinkConditions& sender = network_.hosts_[peer_host_].conditions;
    if (sender.corrupt_chance > 0 && !message->empty() && random.chance(sender.corrupt_chance)) {
      std::string bytes = *message;
      bytes[random.chance(0.5) ? random.below(bytes.size()) : random.skewed(0, bytes.size() - 1)] ^=
          static_cast<char>(1 << random.below(8));
      message = std::make_shared<const std::string>(std::move(bytes));
    }
    if (sender.duplicate_chance > 0 && random.chance(sender.duplicate_chance))
      full_ = !mailbox_->receive(message);
    if (!network_.tamper_) {
      full_ = !mailbox_->receive(std::move(message));
      return;
    }
    for (Message& each : network_.tamper_(peer_host_, host(), message))
      full_ = !mailbox_->receive(std::move(each));
  }

  void count(uint64_t WireBytes::* direction, size_t bytes) {
    for (WireBytes* total : {&wire_bytes_, &station_->wire_bytes, &host_.wire_bytes})
      total->*direction += bytes;
    mailbox_->set_wire_bytes(wire_bytes_);
  }

  void join(const std::shared_ptr<Socket>& peer, const std::string& address, bool dialled) {
    sender_ = peer_ = peer;
    peer_host_ = peer->host();
    mailbox_->open(peer->station_->identity, address, dialled,
                   std::min(std::max(host_.release, PeerRelease::k0_5), peer->host_.release));
    pump();
  }

  SimNetwork& network_;
  std::shared_ptr<Station> station_;
  Host& host_;
  std::shared_ptr<Mailbox> mailbox_;
  std::shared_ptr<Socket> peer_;  // while this end can send
  std::weak_ptr<Socket> sender_;
  std::string peer_host_;
  std::deque<Message> unsent_;  // null is the goodbye
  std::deque<Segment> arrived_;
  WireBytes wire_bytes_;
  Instant last_arrival_;
  size_t offset_ = 0;
  size_t in_flight_ = 0;
  bool sending_ = false;
  bool full_ = false;
  bool dropped_ = false;
};

class SimNetwork::Port final : public Listener {
 public:
  using Accepted = std::function<void(std::unique_ptr<Link>)>;

  Port(SimNetwork& network, std::shared_ptr<Station> station, std::string address, Executor& executor,
       Accepted accepted)
      : station(std::move(station)),
        executor(executor),
        network_(network),
        address_(std::move(address)),
        accepted_(std::make_shared<Accepted>(std::move(accepted))) {
    if (!network_.ports_.emplace(address_, this).second) fail(Code::kIo, "{} is in use", address_);
  }
  ~Port() override { network_.ports_.erase(address_); }
  [[nodiscard]] std::string address() const override { return address_; }

  void hand_over(std::unique_ptr<Link> link) {
    executor.post([weak = std::weak_ptr(accepted_), link = std::move(link)]() mutable {
      if (const auto accepted = weak.lock()) (*accepted)(std::move(link));
    });
  }

  const std::shared_ptr<Station> station;
  Executor& executor;

 private:
  SimNetwork& network_;
  std::string address_;
  std::shared_ptr<Accepted> accepted_;
};

void SimNetwork::Socket::dial(const std::string& address) {
  std::string to = address.substr(0, address.rfind(':'));
  if (const auto route = network_.routes_.find({host(), to}); route != network_.routes_.end())
    to = route->second;
  const Duration two_round_trips = 4 * (host_.conditions.delay + network_.hosts_[to].conditions.delay);
  after(two_round_trips, [address, to](Socket& self) { self.connect(address, to); });
}

void SimNetwork::Socket::connect(const std::string& address, const std::string& to) {
  if (dropped_) return;
  if (!network_.passes(host(), to) || !network_.passes(to, host()) || !network_.hosts_[to].powered) {
    return after(kHandshakeTimeout,
                 [](Socket& self) { self.drop(Error(Code::kTimeout, "no answer in time")); });
  }
  const auto found = network_.ports_.find(to + address.substr(std::min(address.rfind(':'), address.size())));
  if (found == network_.ports_.end()) return drop(Error(Code::kIo, "cannot connect: Connection refused"));
  Port& port = *found->second;
  if (port.station->root != station_->root) {
    return drop(Error(Code::kNoAuth, "the two ends do not hold tokens of the same database"));
  }
  const auto accepted = make(network_, port.station, port.executor, {});
  accepted->join(shared_from_this(), fmt::format("{}:{}", host(), 40000 + network_.random_.below(20000)),
                 false);
  join(accepted, address, true);
  port.hand_over(std::make_unique<UserEnd>(accepted));
}

class SimNetwork::Attachment final : public Network {
 public:
  Attachment(SimNetwork& network, Station station, Token token)
      : network_(network),
        station_(std::make_shared<Station>(std::move(station))),
        token_(std::move(token)) {}

  // Real TLS. Its random bytes do not follow the seed, but its sizes and outcomes do.
  std::unique_ptr<SecureSession> secure(bool dials) override {
    if (!tls_) tls_ = make_tls_context(token_);
    return make_secure_session(tls_.get(), dials);
  }

  std::unique_ptr<Listener> listen(const std::string& address, Executor& executor,
                                   Port::Accepted accepted) override {
    const size_t colon = address.rfind(':');
    if (colon == std::string::npos) fail(Code::kInvalid, "{} is not an address", address);
    std::string bound = station_->host + address.substr(colon);
    for (int port = 30000; address.ends_with(":0"); ++port) {
      bound = fmt::format("{}:{}", station_->host, port);
      if (!network_.ports_.contains(bound)) break;
    }
    return std::make_unique<Port>(network_, station_, bound, executor, std::move(accepted));
  }

  std::unique_ptr<Link> dial(const std::string& address, Executor& executor) override {
    const auto socket = Socket::make(network_, station_, executor, address);
    socket->dial(address);
    return std::make_unique<Socket::UserEnd>(socket);
  }

  void use_token(const Token& token) override {
    station_->identity = token.identity();
    station_->root = root_of(token);
    token_ = token;
    tls_.reset();
  }

  [[nodiscard]] WireBytes wire_bytes() const override { return station_->wire_bytes; }

 private:
  SimNetwork& network_;
  std::shared_ptr<Station> station_;
  Token token_;
  Owned<SSL_CTX, SSL_CTX_free> tls_;
};

SimNetwork::~SimNetwork() {
  // The two ends of a link hold each other.
  for (const auto& socket : sockets()) socket->drop(Error(Code::kIo, "the network is gone"));
}

std::unique_ptr<Network> SimNetwork::attach(const std::string& host, const Token& token) {
  if (!std::exchange(hosts_[host].powered, true)) retry_held_up();
  return std::make_unique<Attachment>(*this, Station{host, token.identity(), root_of(token)}, token);
}

void SimNetwork::cut(const std::string& host) {
  for (const auto& socket : sockets()) {
    if (socket->host() == host) socket->reset();
  }
}

void SimNetwork::unblock(const std::string& from, const std::string& to) {
  blocked_.erase({from, to});
  retry_held_up();
}

void SimNetwork::isolate(const std::string& host) {
  block(host, "*");
  block("*", host);
}

void SimNetwork::rejoin(const std::string& host) {
  blocked_.erase({host, "*"});
  unblock("*", host);
}

void SimNetwork::heal() {
  blocked_.clear();
  retry_held_up();
}

void SimNetwork::power_off(const std::string& host) {
  hosts_[host].powered = false;
  for (const auto& socket : sockets()) {
    if (socket->host() == host) socket->drop(Error(Code::kIo, "the power is off"));
  }
}

bool SimNetwork::passes(const std::string& from, const std::string& to) {
  if (!hosts_[to].powered) return false;
  return blocked_.empty() ||
         !(blocked_.contains({from, to}) || blocked_.contains({from, "*"}) || blocked_.contains({"*", to}));
}

std::vector<std::shared_ptr<SimNetwork::Socket>> SimNetwork::sockets() {
  std::vector<std::shared_ptr<Socket>> alive;
  for (const auto& weak : sockets_) {
    if (auto socket = weak.lock()) alive.push_back(std::move(socket));
  }
  sockets_.assign(alive.begin(), alive.end());
  return alive;
}

void SimNetwork::retry_held_up() {
  for (const auto& socket : sockets()) socket->deliver();
}

}  // namespace tidemark
