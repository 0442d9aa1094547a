#include "group/peers.h"

#include <spdlog/spdlog.h>

#include "group/codec.h"

namespace tidemark::group {
namespace {

// No frame of the fleet begins with this byte. The number is the protocol's.
constexpr std::string_view kGreeting = "\x7fgroup 1";
// The last byte of each piece.
constexpr char kMore = 0;
constexpr char kLast = 1;

}  // namespace

bool Peers::is_greeting(const Message& message) { return *message == kGreeting; }

void Peers::dial(const std::string& address, Outgoing& out) {
  out = {.link = context_.fleet.network.dial(address, context_.fleet.loop), .dialled = context_.now()};
  out.link->start({.opened =
                       [&out] {
                         if (!out.link->peer().is_primary) out.link.reset();
                       },
                   .closed = [&out](const Error& /*why*/) { out.link.reset(); }});
  out.link->send(std::make_shared<const std::string>(kGreeting));
}

void Peers::send(const std::string& address, const GroupMessage& message, Route route) {
  const GroupTuning& tuning = context_.tuning;
  const Instant now = context_.now();
  const auto [found, added] = outgoing_.try_emplace({address, route});
  Outgoing& out = found->second;
  if (added || (!out.link && now >= out.dialled + tuning.heartbeat)) dial(address, out);
  out.used = now;
  if (!out.link || out.link->unsent_bytes() > 4 * tuning.window_bytes) return;
  if (!out.unanswered_since) out.unanswered_since = now;

  std::string bytes = encoded(message);
  size_t sent = 0;
  for (; bytes.size() - sent > tuning.piece_bytes; sent += tuning.piece_bytes)
    out.link->send(std::make_shared<const std::string>(bytes.substr(sent, tuning.piece_bytes) + kMore));
  bytes.erase(0, sent);
  out.link->send(std::make_shared<const std::string>(std::move(bytes += kLast)));
}

void Peers::accept(std::unique_ptr<Link> link) {
  const uint64_t serial = next_serial_++;
  Incoming& in = incoming_[serial] = {.link = std::move(link), .heard = context_.now()};
  in.link->start({.received = [this, serial](const Message& piece) { take(serial, *piece); },
                  .closed = [this, serial](const Error& /*why*/) { incoming_.erase(serial); }});
}

void Peers::take(uint64_t serial, Bytes piece) {
  Incoming& in = incoming_.at(serial);
  in.heard = context_.now();
  if (piece.empty() || piece == kGreeting) return;
  in.pieces += piece.substr(0, piece.size() - 1);
  if (piece.back() == kMore) return;
  GroupMessage message;
  try {
    message = decoded<GroupMessage>(std::exchange(in.pieces, {}));
  } catch (const Error& error) {
    spdlog::warn("ignored a message from the member at {}: {}", in.link->peer_address(), error.what());
    return;
  }
  for (const Route route : {Route::kMain, Route::kSide}) {
    const auto out = outgoing_.find({message.from.fleet_address, route});
    if (out != outgoing_.end()) out->second.unanswered_since.reset();
  }
  received_(message);
}

void Peers::tick() {
  const Instant now = context_.now();
  const Duration idle = context_.fleet.tuning.drop_limit;
  std::erase_if(incoming_, [&](const auto& each) { return now - each.second.heard > 2 * idle; });
  std::erase_if(outgoing_, [&](const auto& each) { return now - each.second.used > idle; });
  for (auto& [to, out] : outgoing_) {
    if (!out.link || !out.unanswered_since) continue;
    // After an outage a new connection gets through long before the old one's next retransmission.
    if (now - *out.unanswered_since > 2 * context_.tuning.silence) out.link.reset();
  }
}

}  // namespace tidemark::group
