#include "fleet/tunnel/tunnel.h"

#include "base/attempt.h"

namespace tidemark {
namespace {

// A greeting with the most prefixes that a user can have fits.
constexpr size_t kLongestTunnelMessage = 1100 << 10;
// One channel's share, before the next gets its turn.
constexpr size_t kTurnBytes = 16'000;

}  // namespace

Tunnel::Tunnel(Executor& loop, Clock& clock, std::unique_ptr<SecureSession> session, Hooks hooks,
               std::optional<Name> name)
    : loop_(loop), clock_(clock), hooks_(std::move(hooks)), name_(name), session_(std::move(session)) {
  if (name_) flush_soon();
}

void Tunnel::receive(Bytes encrypted) {
  hooks_.require_allowed();
  session_->receive(encrypted, incoming_);
  if (name_ && session_->peer() && !window_) {
    window_.emplace(1, clock_.now() - began_);
    if (!session_->peer()->is_primary) fail(Code::kNoAuth, "a node that is not the primary answered");
    put(Kind::kName, name_->serial, bytes_of(name_->process));
  }
  ByteReader reader(incoming_);
  while (reader.rest().size() >= sizeof(uint32_t)) {
    const auto size = load_fixed<uint32_t>(reader.rest().data());
    if (size > kLongestTunnelMessage) fail(Code::kCorrupt, "a message in a tunnel is too long");
    if (reader.rest().size() < sizeof size + size) break;
    take(ByteReader(reader.take(sizeof size + size).substr(sizeof size)));
  }
  if (reader.rest().size() < incoming_.size()) incoming_ = std::string(reader.rest());
  flush_soon();
}

void Tunnel::take(ByteReader message) {
  const auto kind = message.fixed<Kind>();
  const uint64_t number = message.varint();
  if ((kind == Kind::kName) == window_.has_value())
    fail(Code::kCorrupt, "a tunnel must begin with exactly one name");
  // The other end may not have heard yet that a channel is closed.
  const auto channel = channels_.find(number);
  const bool known = channel != channels_.end();
  switch (kind) {
    case Kind::kName:
      window_.emplace(1, clock_.now() - began_);
      return hooks_.named(*session_->peer(), {message.fixed<uint64_t>(), number});
    case Kind::kOpen: {
      if (name_ || number <= last_id_ || channels_.size() >= kMostChannels)
        fail(Code::kCorrupt, "a channel was opened out of place");
      const auto state = std::make_shared<ChannelState>();
      add(last_id_ = number, {state});
      return hooks_.called(std::make_unique<TunnelChannel>(state), std::string(message.rest()));
    }
    case Kind::kData:
      if (known) channel->second.state->receive(message.rest());
      return;
    case Kind::kCredit:
      if (known) channel->second.state->add_credit(message.varint());
      return;
    case Kind::kClose:
      if (known) channels_.extract(channel).mapped().state->end("the primary closed the connection");
      return;
    case Kind::kMark:
      return put(Kind::kReceipt, number);
    case Kind::kReceipt:
      return window_->confirm(number, clock_.now());
  }
  fail(Code::kCorrupt, "a message in a tunnel is of an unknown kind");
}

void Tunnel::open(const std::shared_ptr<ChannelState>& channel, std::string greeting) {
  if (channels_.size() >= kMostChannels)
    return channel->end(fmt::format("{} other connections are forwarding requests", kMostChannels));
  add(++last_id_, {channel, std::move(greeting)});
}

void Tunnel::add(uint64_t id, Entry entry) {
  channels_.emplace(id, std::move(entry))
      .first->second.state->attach([this, id, &loop = loop_, alive = std::weak_ptr(alive_)] {
        loop.post([this, id, alive] {
          if (alive.expired()) return;
          turns_.push_back(id);
          flush_soon();
        });
      });
}

void Tunnel::put(Kind kind, uint64_t number, Bytes bytes) {
  const size_t start = outgoing_.size();
  put_fixed(outgoing_, uint32_t{0});
  put_fixed(outgoing_, kind);
  put_varint(outgoing_, number);
  outgoing_ += bytes;
  store_fixed(&outgoing_[start], static_cast<uint32_t>(outgoing_.size() - start - sizeof(uint32_t)));
}

void Tunnel::put_turn(uint64_t id) {
  const auto channel = channels_.find(id);
  if (channel == channels_.end()) return;
  auto& [state, greeting] = channel->second;
  const size_t before = outgoing_.size();
  const ChannelState::Turn turn = state->take_turn(std::min(kTurnBytes, window_->part_bytes()));
  if (greeting) put(Kind::kOpen, id, *std::exchange(greeting, std::nullopt));
  if (!turn.bytes.empty()) put(Kind::kData, id, turn.bytes);
  if (turn.credit > 0) {
    std::string credit;
    put_varint(credit, turn.credit);
    put(Kind::kCredit, id, credit);
  }
  if (turn.has_more) turns_.push_back(id);
  if (turn.closes) {
    put(Kind::kClose, id);
    channels_.extract(channel).mapped().state->end("it was closed");
  }
  window_->count(outgoing_.size() - before);
}

// Behind the tasks that are queued, so that what they bring shares a record.
void Tunnel::flush_soon() {
  if (std::exchange(flush_posted_, true)) return;
  loop_.post([this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    flush_posted_ = false;
    // A copy, since it destroys the original.
    if (const auto flushed = attempt([this] { flush(); }); !flushed)
      std::function(hooks_.failed)(flushed.error());
  });
}

void Tunnel::flush() {
  hooks_.require_allowed();
  const auto can_send = [this] { return window_ && !turns_.empty() && window_->is_open(); };
  while (can_send() && outgoing_.size() < std::min(4 * kTurnBytes, window_->part_bytes())) {
    const uint64_t id = turns_.front();
    turns_.pop_front();
    put_turn(id);
  }
  if (const auto mark = window_ ? window_->take_mark(clock_.now()) : std::nullopt) put(Kind::kMark, *mark);
  if (std::string encrypted = session_->send(std::exchange(outgoing_, {})); !encrypted.empty())
    hooks_.send(std::move(encrypted));
  if (can_send()) flush_soon();
}

void Tunnel::check(Duration patience) {
  hooks_.require_allowed();
  const std::optional<Instant> since = window_ ? window_->unanswered_since() : began_;
  if (since && clock_.now() - *since > patience)
    fail(Code::kTimeout, "no answer came through the tunnel in time");
}

void Tunnel::end(const std::string& why) {
  for (const auto& [id, channel] : std::exchange(channels_, {})) channel.state->end(why);
}

}  // namespace tidemark
