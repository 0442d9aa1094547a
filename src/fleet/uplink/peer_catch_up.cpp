#include "fleet/uplink/peer_catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/printable.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr unsigned kMaxFailures = 3;
constexpr unsigned kCatchUpChunksInFlight = 4;
// More than a caller's pings and reports come to.
constexpr uint64_t kLeastBytesPerSecond = 512;

bool is_ahead(const Position& peer, const std::optional<Position>& own) {
  const Relation relation = own ? relate(*own, peer) : Relation::kAncestor;
  return relation == Relation::kAncestor || relation == Relation::kAbandoned;
}

// That of a primary which crashed has only a point and a lineage.
std::optional<Position> held_position(Follower& follower) {
  const SealedPtr newest = follower.newest();
  return newest ? newest->position : place_of(follower.status().label);
}

}  // namespace

PeerCatchUp::PeerCatchUp(const FleetContext& context, Follower& follower, CatchUpOrder order, Task done)
    : context_(context),
      follower_(follower),
      order_(std::move(order)),
      done_(std::move(done)),
      receiver_(context, follower,
                {.acknowledge = [this](const Ack& ack) { call_->send(ack); },
                 .step_arrived = [](const LiveStep&) {},
                 .failed =
                     [this](const Outcome& outcome) {
                       if (!welcomed_) return;
                       if (receiver_.failures_in_a_row() < kMaxFailures) return ask();
                       give_up(outcome.reason);
                     }}),
      unpacker_(context, follower, [this](const Outcome& outcome, uint64_t /*mark*/) { applied(outcome); }) {
  if (std::ranges::any_of(order_.sources, [](const SurveyedNode& each) { return each.address.empty(); }))
    doorway_.emplace(context.network, context.loop, order_.listen,
                     std::bind_front(&PeerCatchUp::greet, this));
  context.repeat(context.tuning.tick, [this] { tick(); });
}

void PeerCatchUp::opened(Call& call) {
  call.send(Hello{.run = context_.environment.random.next(),
                  .follower = {.row = {.name = context_.name, .state = NodeState::kCatchingUp},
                               .progress = follower_.progress()},
                  .approach = Approach::kPromoting});
}

void PeerCatchUp::received(Call& /*call*/, Frame& frame, const Message& message) {
  std::visit(
      [&]<class T>(T& record) {
        if constexpr (std::same_as<T, Refusal>) {
          fail(record.code, "{}", plain_text(record.reason));
        } else if constexpr (std::same_as<T, Welcome>) {
          if (!std::exchange(welcomed_, true)) ask();
        } else if constexpr (requires { this->receiver_.take(record, message); }) {
          receiver_.take(record, message);
        } else if constexpr (requires { this->receiver_.take(record); }) {
          receiver_.take(record);
        } else if constexpr (std::same_as<T, MendReply>) {
          take(record);
        } else if constexpr (std::same_as<T, BodyLost>) {
          fail(Code::kIo, "it could not finish the transfer");
        }
      },
      frame);
}

void PeerCatchUp::ask() {
  progressed_ = context_.now();
  receiver_.prepare_ask([this, call = std::weak_ptr(call_)](Ask ask) {
    if (call.expired()) return;
    // The rest of a body that only the lost primary had will never come.
    if (ask.want && ask.want->partial &&
        !source().position->includes(ask.want->partial->offer.target.point()))
      ask.want->partial.reset();
    call_->send(ask);
    receiver_.expect(ask);
  });
}

void PeerCatchUp::greet(const CallPtr& call, const Hello& hello) {
  if (call_ || order_.sources.empty() || !source().address.empty() ||
      call->link->peer().name != source().identity.name || hello.follower.row.id != source().id ||
      hello.follower.progress.held.version < source().position->version())
    return Doorway::turn_away(*call);
  call_ = call;
  call->owner = this;
  call->send(Welcome{.name = context_.name});
  progressed_ = context_.now();
  receiver_.prepare_ask([this, call = std::weak_ptr(call_)](Ask ask) {
    if (call.expired()) return;
    if (!ask.want) return give_up("this node cannot take data");
    base_ = ask.want->base ? ask.want->base->point() : Point();
    call_->send(MendRequest{.floors = std::move(ask.want->floors)});
    for (unsigned more = 1; more < kCatchUpChunksInFlight; ++more) call_->send(MendRequest{});
  });
}

void PeerCatchUp::take(MendReply& reply) {
  if (reply.target && !offer_) offer_ = std::make_shared<const Offer>(std::move(*reply.target), base_);
  if (!offer_ || reply.chunk.empty()) fail(Code::kCorrupt, "it cannot read its own copy");
  const auto chunk = std::make_shared<InboxChunk>();
  *chunk->memory = std::move(reply.chunk);
  unpacker_.add({offer_, chunks_++, chunk});
}

void PeerCatchUp::applied(const Outcome& outcome) {
  progressed_ = context_.now();
  if (outcome.verdict == Verdict::kTaken) return call_->send(MendRequest{});
  if (outcome.verdict != Verdict::kApplied) closed(*call_, Error(Code::kIo, outcome.reason));
}

// A ship's link may break, and it may alone have those commits.
void PeerCatchUp::closed(Call& /*call*/, const Error& error) {
  ++broken_calls_ < kMaxFailures ? hang_up() : give_up(error.what());
}

void PeerCatchUp::give_up(std::string_view why) {
  spdlog::warn("cannot catch up from {}: {}", printable(source().name), why);
  hang_up();
  broken_calls_ = 0;
  order_.sources.pop_back();
  if (!follower_.status().takes_data) order_.sources.clear();
}

void PeerCatchUp::hang_up() {
  receiver_.stop_taking();
  unpacker_.clear();
  call_.reset();
  offer_.reset();
  welcomed_ = false;
  chunks_ = bytes_received_ = 0;
  progressed_ = context_.now();
}

void PeerCatchUp::tick() {
  if (!done_) return;
  const auto own = held_position(follower_);
  for (; !order_.sources.empty() && !is_ahead(*source().position, own); order_.sources.pop_back()) hang_up();
  if (order_.sources.empty()) {
    doorway_.reset();
    return std::exchange(done_, nullptr)();
  }
  const Instant now = context_.now();
  // On a thin link, one chunk can take longer than the patience.
  const uint64_t bytes = call_ ? call_->link->wire_bytes().received : 0;
  if (!unpacker_.idle() ||
      bytes - bytes_received_ > kLeastBytesPerSecond * to_millis(order_.patience) / 1000) {
    progressed_ = now;
    bytes_received_ = bytes;
  }
  if (now - std::max(progressed_, receiver_.last_progress()) > order_.patience) {
    give_up(call_ ? "it has stopped sending" : "it has not called again");
  } else if (!call_ && !source().address.empty()) {
    call_ = Call::dial(context_, source().address, Approach::kPromoting, *this);
  } else if (welcomed_) {
    call_->send(Ping{});
    receiver_.acknowledge();
  } else if (call_ && call_->address.empty()) {
    call_->send(Pulse{});
  }
}

}  // namespace tidemark
