#include "fleet/uplink/peer_catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr unsigned kMaxFailures = 3;

bool is_ahead(const Position& peer, const std::optional<Position>& own) {
  const Relation relation = own ? relate(*own, peer) : Relation::kAncestor;
  return relation == Relation::kAncestor || relation == Relation::kAbandoned;
}

// That of a primary which crashed has only a point and a lineage.
std::optional<Position> held_position(Follower& follower) {
  if (const SealedPtr newest = follower.newest()) return newest->position;
  const Label label = follower.status().label;
  const auto history = StoredHistory::of(label);
  if (!history) return std::nullopt;
  return Position{
      {.database = database_id_of(history->key), .point = history->lineage->point_at(label.version)},
      history->lineage};
}

}  // namespace

PeerCatchUp::PeerCatchUp(const FleetContext& context, Follower& follower, const Findings& findings,
                         Duration patience, Task done)
    : context_(context),
      follower_(follower),
      patience_(patience),
      done_(std::move(done)),
      receiver_(context, follower,
                {.acknowledge = [this](const Ack& ack) { call_->send(ack); },
                 .step_arrived = [](const LiveStep&) {},
                 .failed =
                     [this](const Outcome& outcome) {
                       if (!welcomed_) return;
                       if (receiver_.failures_in_a_row() < kMaxFailures) return ask();
                       give_up(outcome.reason);
                     }}) {
  for (const auto& [address, node] : findings.answered) {
    if (node.position) peers_.push_back({address, *node.position});
  }
  std::ranges::stable_sort(peers_, {}, [](const Peer& peer) { return peer.position.version(); });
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
          if (std::exchange(welcomed_, true)) return;
          ask();
        } else if constexpr (requires { this->receiver_.take(record, message); }) {
          receiver_.take(record, message);
        } else if constexpr (requires { this->receiver_.take(record); }) {
          receiver_.take(record);
        } else if constexpr (std::same_as<T, BodyLost>) {
          fail(Code::kIo, "it could not finish the transfer");
        }
      },
      frame);
}

void PeerCatchUp::closed(Call& /*call*/, const Error& error) { give_up(error.what()); }

void PeerCatchUp::give_up(std::string_view why) {
  spdlog::warn("cannot catch up from {}: {}", plain_text(peers_.back().address), why);
  next_peer();
}

void PeerCatchUp::next_peer() {
  receiver_.stop_taking();
  call_.reset();
  welcomed_ = false;
  peers_.pop_back();
}

void PeerCatchUp::tick() {
  if (!done_) return;
  const auto own = held_position(follower_);
  while (!peers_.empty() && !is_ahead(peers_.back().position, own)) next_peer();
  if (peers_.empty()) return std::exchange(done_, nullptr)();
  const Instant now = context_.now();
  if (!call_) {
    spdlog::info("catching up from {}, which has version {}", plain_text(peers_.back().address),
                 peers_.back().position.version());
    deadline_ = now + patience_;
    call_ = Call::dial(context_, peers_.back().address, Approach::kPromoting, *this);
  } else if (now > std::max(deadline_, receiver_.last_progress() + patience_)) {
    give_up("it has stopped sending");
  } else if (welcomed_) {
    call_->send(Ping{});
    receiver_.acknowledge();
  }
}

void PeerCatchUp::ask() {
  deadline_ = context_.now() + patience_;
  receiver_.prepare_ask([this, call = std::weak_ptr(call_)](Ask ask) {
    if (call.expired()) return;
    // The rest of a body that only the lost primary had will never come.
    const Position& peer = peers_.back().position;
    if (ask.want && ask.want->partial && !peer.includes(ask.want->partial->offer.target.point()))
      ask.want->partial.reset();
    call_->send(ask);
    receiver_.expect(ask);
  });
}

}  // namespace tidemark
