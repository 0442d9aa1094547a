#include "group/peers.h"

#include <spdlog/spdlog.h>

#include "group/codec.h"

namespace tidemark::group {
namespace {

// No frame of the fleet begins with this byte. The number is the protocol's.
constexpr std::string_view kGreeting = "\x7fgroup 2";
// The last byte of each piece.
constexpr char kMore = 0;
constexpr char kLast = 1;
constexpr char kBarePart = 2;  // a ParcelPart, in place of the one in the last message

// Throws Error(kCorrupt).
GroupMessage join(std::vector<Message> pieces, size_t size) {
  if (pieces.size() == 1) return decoded<GroupMessage>(Bytes(*pieces.front()).substr(0, size - 1));
  std::string bytes;
  bytes.reserve(size);
  for (Message& piece : pieces) {
    bytes.append(*piece, 0, piece->size() - 1);
    piece.reset();
  }
  return decoded<GroupMessage>(bytes);
}

ParcelPart* part_in(GroupMessage& message) {
  auto* append = std::get_if<Append>(&message.content);
  return append != nullptr && append->part ? &*append->part : nullptr;
}

// Whether it is sent again and again, so that only the last of its kind matters.
bool is_repeated(const Content& content) {
  if (const auto* append = std::get_if<Append>(&content)) return append->entries.empty() && !append->part;
  if (const auto* request = std::get_if<VoteRequest>(&content)) return request->poll != 0;
  if (const auto* fence = std::get_if<Fence>(&content)) return fence->own;
  return std::holds_alternative<Join>(content);
}

}  // namespace

Peers::Unsent::Unsent(GroupMessage given) : message(std::move(given)), bytes(message) {}

bool Peers::is_greeting(const Message& message) {
  return message->starts_with(kGreeting.substr(0, kGreeting.size() - 1));
}

void Peers::dial(const std::string& address, Outgoing& out) {
  const bool silent = !out.heard || context_.now() - *out.heard > context_.tuning.silence;
  out = {.link = context_.fleet.network.dial(address, context_.fleet.loop),
         .dialled = context_.now(),
         .blind = silent};
  out.link->start({.opened =
                       [this, &out] {
                         out.blind = false;
                         if (out.link->outdated()) return ignore_other_release(*out.link);
                         out.open = true;
                         // The answer needs a dial of its own, which may take as long as this one.
                         if (out.unanswered_since) out.unanswered_since = context_.now() + out.link->age();
                         if (!out.link->peer().is_primary) return out.link.reset();
                         pump(out);
                       },
                   .drained = [this, &out] { pump(out); },
                   .closed = [&out](const Error& /*why*/) { out.link.reset(); }});
  out.link->send(std::make_shared<const std::string>(kGreeting));
}

void Peers::send(const std::string& address, GroupMessage message, Route route) {
  const GroupTuning& tuning = context_.tuning;
  const Instant now = context_.now();
  const auto [found, added] = outgoing_.try_emplace({address, route});
  Outgoing& out = found->second;
  if (added || (!out.link && now >= out.dialled + tuning.heartbeat)) dial(address, out);
  out.used = now;
  if (!out.link || out.queued_bytes + out.link->unsent_bytes() > 4 * tuning.window_bytes) return;
  if (!out.unanswered_since) out.unanswered_since = now;
  const ParcelPart* part = part_in(message);
  const bool after_part = std::exchange(out.after_part, part != nullptr);
  if (after_part && part != nullptr && part->may_go_bare && out.open && out.queue.empty())
    return out.link->send(std::make_shared<const std::string>(encoded(*part) += kBarePart));
  if (!out.open && is_repeated(message.content)) {
    out.queue.remove_if([&](const Unsent& earlier) {
      const Content& content = earlier.message.content;
      const bool replaced = content.index() == message.content.index() && is_repeated(content);
      if (replaced) out.queued_bytes -= earlier.bytes.size();
      return replaced;
    });
  }
  out.queued_bytes += out.queue.emplace_back(std::move(message)).bytes.size();
  pump(out);
}

void Peers::pump(Outgoing& out) const {
  const GroupTuning& tuning = context_.tuning;
  while (out.open && !out.queue.empty()) {
    if (out.link->unsent_bytes() > tuning.window_bytes)
      return out.link->notify_when_drained(tuning.window_bytes / 2);
    Unsent& next = out.queue.front();
    const size_t size = std::min(tuning.piece_bytes, next.bytes.size() - next.taken);
    std::string piece;
    piece.reserve(size + 1);
    next.bytes.copy(next.taken, size, piece);
    next.taken += size;
    out.queued_bytes -= size;
    const bool last = next.taken == next.bytes.size();
    if (last) out.queue.pop_front();
    out.link->send(std::make_shared<const std::string>(std::move(piece += last ? kLast : kMore)));
  }
}

void Peers::ignore_other_release(const Link& link) {
  if (!hears_another_release()) {
    spdlog::warn("a member at {} runs another release, and is ignored; upgrade every member",
                 link.peer_address());
  }
  other_release_until_ = context_.now() + context_.tuning.patience;
}

void Peers::accept(std::unique_ptr<Link> link, const Message& greeting) {
  const bool understood = *greeting == kGreeting && !link->outdated();
  if (!understood) ignore_other_release(*link);
  // Even that one's link stays open, or it would dial again at once.
  const uint64_t serial = next_serial_++;
  Incoming& in =
      incoming_[serial] = {.link = std::move(link), .heard = context_.now(), .understood = understood};
  in.link->start({.received = [this, serial](const Message& piece) { take(serial, piece); },
                  .closed = [this, serial](const Error& /*why*/) { incoming_.erase(serial); }});
}

void Peers::take(uint64_t serial, const Message& piece) {
  Incoming& in = incoming_.at(serial);
  in.heard = context_.now();
  if (!in.understood || piece->empty() || *piece == kGreeting) return;
  if (piece->back() == kBarePart) return take_bare_part(in, *piece);
  in.pieces.push_back(piece);
  in.bytes += piece->size();
  if (piece->back() == kMore) return;

  const size_t size = std::exchange(in.bytes, 0);
  auto decode = [pieces = std::exchange(in.pieces, {}), size]() mutable -> std::optional<GroupMessage> {
    try {
      return join(std::move(pieces), size);
    } catch (const Error& error) {
      spdlog::warn("ignored a message from a member: {}", error.what());
      return std::nullopt;
    }
  };
  if (size <= std::max(context_.tuning.window_bytes, context_.tuning.piece_bytes)) {
    auto message = decode();
    if (!message) return;
    if (part_in(*message) != nullptr) in.last_part = message;
    return deliver(*message);
  }
  in.link->pause_reading();
  context_.fleet.offload(context_.fleet.workers, std::move(decode), [this, serial](auto message) {
    if (const auto same = incoming_.find(serial); same != incoming_.end())
      same->second.link->resume_reading();
    if (message && *message) deliver(**message);
  });
}

void Peers::take_bare_part(Incoming& in, Bytes bytes) {
  if (!in.last_part) return;
  GroupMessage message = *in.last_part;
  ParcelPart& part = *part_in(message);
  const ParcelPlace earlier = part.place;
  try {
    part = decoded<ParcelPart>(bytes);
  } catch (const Error& error) {
    return spdlog::warn("ignored a message from a member: {}", error.what());
  }
  if (part.place.previous == earlier.previous && part.place.last == earlier.last) deliver(message);
}

void Peers::deliver(GroupMessage& message) {
  for (const Route route : {Route::kMain, Route::kSide}) {
    const auto out = outgoing_.find({message.from.fleet_address, route});
    if (out == outgoing_.end()) continue;
    out->second.heard = context_.now();
    if (!out->second.blind) out->second.unanswered_since.reset();
  }
  received_(message);
}

bool Peers::is_open(const std::string& address) const {
  const auto out = outgoing_.find({address, Route::kMain});
  return out != outgoing_.end() && out->second.link && out->second.open;
}

bool Peers::speaks_0_6(const std::string& address) const {
  return is_open(address) && outgoing_.at({address, Route::kMain}).link->speaks_0_6();
}

bool Peers::lost_since(const std::string& address, Instant time) const {
  const auto out = outgoing_.find({address, Route::kMain});
  return out == outgoing_.end() || !out->second.link || out->second.dialled > time;
}

void Peers::keep_in_reach(const Config& config, MemberId self, const Contact* primary) {
  if (context_.now() < next_look_up_) return;
  next_look_up_ = context_.now() + context_.tuning.coordinator_interval;
  out_of_reach_.clear();
  for (const Contact& member : config.members) {
    if (primary == nullptr || member.id == primary->id || member.id == self) {
      context_.fleet.network.look_up(member.fleet_address);
    } else if (!context_.fleet.network.probe(member.fleet_address)) {
      out_of_reach_.push_back(member.name);
    }
  }
}

void Peers::tick() {
  const Instant now = context_.now();
  const Duration idle = context_.fleet.tuning.drop_limit;
  std::erase_if(incoming_, [&](const auto& each) { return now - each.second.heard > 2 * idle; });
  std::erase_if(outgoing_, [&](const auto& each) { return now - each.second.used > idle; });
  for (auto& [to, out] : outgoing_) {
    if (!out.link || !out.unanswered_since) continue;
    // A handshake that moves is on a thin link, and not a dead one.
    if (const uint64_t bytes = out.link->wire_bytes().received;
        !out.open && std::exchange(out.handshake_bytes, bytes) != bytes)
      out.unanswered_since = now;
    // After an outage a new connection gets through long before the old one's next retransmission.
    if (now - *out.unanswered_since > 2 * context_.tuning.silence) out.link.reset();
  }
}

}  // namespace tidemark::group
