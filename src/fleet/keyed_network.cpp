#include "fleet/keyed_network.h"

#include "fleet/frames.h"
#include "history/key_list.h"

namespace tidemark {
namespace {

// The longest list takes half of that at 128 kbit/s.
constexpr Duration kLongestExchange = std::chrono::seconds(90);
constexpr Duration kBetweenOutsiders = std::chrono::milliseconds(100);
constexpr size_t kMostExchanges = 2048;

class AdmittedSession final : public SecureSession {
 public:
  AdmittedSession(std::unique_ptr<SecureSession> session, KeyRing keys)
      : session_(std::move(session)), keys_(std::move(keys)) {}

  void receive(Bytes encrypted, std::string& plain) override {
    session_->receive(encrypted, plain);
    if (peer() && !keys_.admits(*peer()))
      fail(Code::kNoAuth, "a token or key in this tunnel was retired by a rotation");
  }
  std::string send(Bytes plain) override { return session_->send(plain); }
  [[nodiscard]] const std::optional<Identity>& peer() const override { return session_->peer(); }

 private:
  const std::unique_ptr<SecureSession> session_;
  const KeyRing keys_;
};

}  // namespace

class KeyedNetwork::Session : public std::enable_shared_from_this<Session> {
 public:
  Session(KeyedNetwork& owner, Executor& executor, std::unique_ptr<Link> link)
      : owner_(owner), executor_(executor), link_(std::move(link)) {}
  Session(const Session&) = delete;
  ~Session() {
    const std::lock_guard lock(owner_.mutex_);
    owner_.sessions_.erase(serial_);
  }

  static std::shared_ptr<Session> make(KeyedNetwork& owner, Executor& executor, std::unique_ptr<Link> link) {
    auto session = std::make_shared<Session>(owner, executor, std::move(link));
    const std::lock_guard lock(owner.mutex_);
    session->serial_ = ++owner.last_serial_;
    owner.sessions_.try_emplace(session->serial_, session, &executor);
    // Under the lock, so that close_links() cannot miss a session of an earlier list.
    session->list_ = owner.keys_.list();
    return session;
  }

  [[nodiscard]] Link& link() const { return *link_; }

  // Once the link is open. Returns whether its user may have it.
  bool greet() {
    if (list_ && !link_->speaks_0_6()) {
      refuse(Error(Code::kInvalid,
                   "this database's key has been rotated, which takes release 0.6.0 on every node"));
      return false;
    }
    if (list_) tell_rank();
    if (!is_current() || !owner_.keys_.admits(link_->peer())) {
      begin_exchange();
      return false;
    }
    phase_ = Phase::kAwaitingRank;
    if (!held_.empty()) link_->send_together(std::exchange(held_, {}));
    return true;
  }

  void start(LinkEvents events) {
    events_ = std::make_shared<LinkEvents>(std::move(events));
    if (ended_) return executor_.post(bound(+[](Session& self) { self.report_end(); }));
    listen();
  }

  // Nothing must reach the holder of a retired key, so a node that knows of one waits to see who answers.
  void send(std::vector<Message> messages) {
    if (phase_ == Phase::kOpening && list_) {
      held_.insert(held_.end(), messages.begin(), messages.end());
    } else if (phase_ != Phase::kExchanging && !ended_) {
      link_->send_together(std::move(messages));
    }
  }

  void release() { events_.reset(); }

  void close() { end(Error(Code::kIo, "the database's key or this node's token has changed")); }

 private:
  enum class Phase : uint8_t { kOpening, kAwaitingRank, kOpen, kExchanging };

  // The task keeps the session until it returns, since a user's event may drop it.
  template <class... Arguments>
  std::function<void(Arguments...)> bound(void (*work)(Session&, Arguments...)) {
    return [weak = weak_from_this(), work](Arguments... arguments) {
      if (const auto self = weak.lock()) work(*self, std::forward<Arguments>(arguments)...);
    };
  }

  void listen() {
    if (std::exchange(listening_, true)) return;
    link_->start(
        {.opened = bound(+[](Session& self) {
           if (!self.ended_ && self.greet()) self.pass(&LinkEvents::opened);
         }),
         .received = bound(+[](Session& self, Message message) { self.receive(std::move(message)); }),
         .drained = bound(+[](Session& self) {
           if (!self.ended_) self.pass(&LinkEvents::drained);
         }),
         .closed = bound(+[](Session& self, const Error& error) { self.end(error); })});
  }

  template <class Event, class... Arguments>
  void pass(Event LinkEvents::* event, Arguments&&... arguments) {
    if (const auto events = events_; events && (*events).*event)
      ((*events).*event)(std::forward<Arguments>(arguments)...);
  }

  [[nodiscard]] bool is_current() const { return owner_.keys_.list() == list_; }

  void tell_rank() {
    const auto [number, hash] = rank_of(list_);
    if (!std::exchange(told_rank_, true)) link_->send(encode_frame(KeyRank{number, hash}));
  }

  void receive(Message message) try {
    if (!is_current()) close();
    if (ended_) return;
    if (phase_ == Phase::kOpen) return pass(&LinkEvents::received, std::move(message));
    if (std::exchange(heard_rank_, true)) return take_list(message);
    const bool is_rank = !message->empty() && is_one_of<KeyRank>(message);
    const KeyRank theirs = is_rank ? std::get<KeyRank>(decode_frame(*message)) : KeyRank();
    if (const KeyList::Rank rank(theirs.number, theirs.hash); rank != rank_of(list_)) return exchange(rank);
    if (phase_ == Phase::kExchanging)
      return refuse(
          Error(Code::kNoAuth, "a token or key on this link was retired by a rotation; ask for a new one"));
    phase_ = Phase::kOpen;
    if (!is_rank) pass(&LinkEvents::received, std::move(message));
  } catch (const Error& error) {
    if (phase_ == Phase::kOpen) throw;  // it is the user's
    end(error);
  }

  void exchange(const KeyList::Rank& theirs) {
    begin_exchange();
    if (ended_) return;
    tell_rank();
    if (theirs > rank_of(list_)) return;
    if (!owner_.keys_.admits(link_->peer()) && !owner_.may_tell_an_outsider())
      return end(Error(Code::kNoAuth, "its token or key was retired by a rotation"));
    link_->send(encode_frame(LaterKeys{list_->encode()}));
  }

  // What its user had sent before it knew may come first.
  void take_list(const Message& message) {
    if (message->empty() || !is_one_of<LaterKeys>(message)) return;
    const KeyListPtr list = KeyList::decode(std::get<LaterKeys>(decode_frame(*message)).list);
    if (owner_.keys_.lacks(list)) owner_.learn_(list);
    close();
  }

  // Its user may give up on a link that brings it nothing, while a long list is on its way.
  void begin_exchange() {
    if (std::exchange(phase_, Phase::kExchanging) == Phase::kExchanging) return;
    bool has_room = false;
    {
      const std::lock_guard lock(owner_.mutex_);
      has_room = owner_.exchanging_.size() < kMostExchanges;
      if (has_room) owner_.exchanging_.emplace(serial_, shared_from_this());
    }
    if (!has_room) return end(Error(Code::kIo, "too many links are exchanging keys"));
    listen();
    link_->resume_reading();
    executor_.post_after(kLongestExchange, bound(+[](Session& self) {
                           self.end(Error(Code::kTimeout, "no list of keys in time"));
                         }));
  }

  void refuse(const Error& why) {
    link_->send(encode_frame(Refusal{why.code(), why.what()}));
    end(why);
  }

  void end(const Error& why) {
    if (ended_) return;
    ended_ = why;
    const auto self = shared_from_this();
    {
      const std::lock_guard lock(owner_.mutex_);
      owner_.exchanging_.erase(serial_);
    }
    report_end();
  }

  void report_end() {
    if (const auto events = std::exchange(events_, nullptr); events && events->closed && ended_)
      events->closed(*ended_);
  }

  KeyedNetwork& owner_;
  Executor& executor_;
  const std::unique_ptr<Link> link_;
  uint64_t serial_ = 0;
  KeyListPtr list_;  // as the link began
  std::shared_ptr<LinkEvents> events_;
  std::vector<Message> held_;
  std::optional<Error> ended_;
  Phase phase_ = Phase::kOpening;
  bool listening_ = false;
  bool told_rank_ = false;
  bool heard_rank_ = false;
};

class KeyedNetwork::KeyedLink final : public Link {
 public:
  explicit KeyedLink(std::shared_ptr<Session> session) : session_(std::move(session)) {}
  ~KeyedLink() override { session_->release(); }

  void start(LinkEvents events) override { session_->start(std::move(events)); }
  void send(Message message) override { session_->send({std::move(message)}); }
  void send_together(std::vector<Message> messages) override { session_->send(std::move(messages)); }
  [[nodiscard]] size_t unsent_bytes() const override { return link().unsent_bytes(); }
  void notify_when_drained(size_t bytes) override { link().notify_when_drained(bytes); }
  void pause_reading() override { link().pause_reading(); }
  void resume_reading() override { link().resume_reading(); }
  void set_stalled(bool stalled) override { link().set_stalled(stalled); }
  [[nodiscard]] const Identity& peer() const override { return link().peer(); }
  [[nodiscard]] PeerRelease release() const override { return link().release(); }
  [[nodiscard]] Duration age() const override { return link().age(); }
  [[nodiscard]] std::string peer_address() const override { return link().peer_address(); }
  [[nodiscard]] WireBytes wire_bytes() const override { return link().wire_bytes(); }
  [[nodiscard]] LinkFigures figures() const override { return link().figures(); }
  [[nodiscard]] std::optional<double> own_pace() const override { return link().own_pace(); }

 private:
  [[nodiscard]] Link& link() const { return session_->link(); }

  std::shared_ptr<Session> session_;
};

KeyedNetwork::KeyedNetwork(Network& network, Clock& clock, KeyRing keys,
                           std::function<void(KeyListPtr)> learn)
    : network_(network), clock_(clock), keys_(std::move(keys)), learn_(std::move(learn)) {}

KeyedNetwork::~KeyedNetwork() = default;

void KeyedNetwork::close_links() {
  const std::lock_guard lock(mutex_);
  for (const auto& [serial, session] : sessions_) {
    session.second->post([weak = session.first] {
      if (const auto held = weak.lock()) held->close();
    });
  }
}

bool KeyedNetwork::may_tell_an_outsider() {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_.now();
  if (now < next_outsider_) return false;
  next_outsider_ = now + kBetweenOutsiders;
  return true;
}

std::unique_ptr<Listener> KeyedNetwork::listen(const std::string& address, Executor& executor,
                                               std::function<void(std::unique_ptr<Link>)> accepted) {
  return network_.listen(address, executor,
                         [this, &executor, accepted = std::move(accepted)](std::unique_ptr<Link> link) {
                           auto session = Session::make(*this, executor, std::move(link));
                           if (session->greet()) accepted(std::make_unique<KeyedLink>(std::move(session)));
                         });
}

std::unique_ptr<Link> KeyedNetwork::dial(const std::string& address, Executor& executor) {
  return std::make_unique<KeyedLink>(Session::make(*this, executor, network_.dial(address, executor)));
}

std::unique_ptr<SecureSession> KeyedNetwork::secure(bool dials) {
  return std::make_unique<AdmittedSession>(network_.secure(dials), keys_);
}

}  // namespace tidemark
