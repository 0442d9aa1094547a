#include "fleet/uplink/peer_catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/printable.h"

namespace tidemark {
namespace {

constexpr unsigned kMaxFailures = 3;

bool is_ahead(const Position& peer, const SealedPtr& own) {
  const Relation relation = own ? relate(own->position, peer) : Relation::kAncestor;
  return relation == Relation::kAncestor || relation == Relation::kAbandoned;
}

}  // namespace

PeerCatchUp::PeerCatchUp(const FleetContext& context, Follower& follower, std::vector<std::string> peers,
                         Duration patience, Done<Version> done)
    : context_(context),
      follower_(follower),
      patience_(patience),
      done_(std::move(done)),
      inflow_(context, follower,
              {.acknowledge = [this](const Ack& ack) { chosen_->send(ack); },
               .step_arrived = [](const LiveStep&) {},
               .failed =
                   [this](const Outcome& outcome) {
                     if (!chosen_) return;
                     if (inflow_.failures_in_a_row() < kMaxFailures) return ask();
                     drop(std::string(chosen_->address), outcome.reason);
                   }}),
      deadline_(context.now() + patience) {
  context.loop.post([this, peers = std::move(peers)] {
    for (const std::string& address : peers) {
      peers_[address].call = Call::dial(context_, address, Approach::kPromoting, *this);
    }
    context_.repeat(context_.tuning.tick, [this] { tick(); });
  });
}

void PeerCatchUp::opened(Call& call) {
  call.send(Hello{.run = context_.environment.random.next(),
                  .member = {.row = {.name = context_.name, .state = NodeState::kCatchingUp},
                             .standing = follower_.standing()},
                  .approach = Approach::kPromoting});
}

void PeerCatchUp::received(Call& call, Frame& frame, const Message& message) {
  if (const auto* refusal = std::get_if<Refusal>(&frame))
    fail(refusal->code, "{}", plain_text(refusal->reason));
  if (const auto* answer = std::get_if<Answer>(&frame); answer != nullptr && answer->serial == 0) {
    ++answers_;
    if (!answer->position) fail(Code::kLoading, "it holds no data");
    if (!answer->position->authentic(follower_.database_key()))
      fail(Code::kCorrupt, "its version is not signed");
    spdlog::info("peer {} is at version {}", call.address, answer->position->version());
    peers_[call.address].position = answer->position;
  }
  if (const auto* report = std::get_if<Report>(&frame); report != nullptr && !peers_[call.address].position) {
    if (report->members.size() != 1 || furthest_.size() == kMaxListItems)
      fail(Code::kCorrupt, "its report is out of place");
    furthest_.push_back(report->members.front());
  }
  if (&call != chosen_.get()) return;
  std::visit(
      [&]<class T>(T& record) {
        if constexpr (requires { this->inflow_.take(record, message); }) {
          inflow_.take(record, message);
        } else if constexpr (requires { this->inflow_.take(record); }) {
          inflow_.take(record);
        } else if constexpr (std::same_as<T, BodyLost>) {
          fail(Code::kIo, "it could not finish the transfer");
        }
      },
      frame);
}

void PeerCatchUp::closed(Call& call, const Error& error) { drop(call.address, error.what()); }

void PeerCatchUp::drop(const std::string& address, std::string_view why) {
  spdlog::warn("going on without peer {}: {}", address, why);
  if (chosen_ && chosen_->address == address) {
    inflow_.stop_taking();
    chosen_.reset();
  }
  const auto peer = peers_.extract(address);
  if (peer && peer.mapped().position) lost_.emplace(peer.key(), *peer.mapped().position);
}

void PeerCatchUp::tick() {
  if (!done_) return;
  const Instant now = context_.now();
  for (auto& [address, peer] : peers_) {
    if (peer.position) peer.call->send(Ping{});
  }
  if (chosen_) {
    inflow_.acknowledge();
    if (now > std::max(deadline_, inflow_.last_progress() + patience_)) {
      drop(std::string(chosen_->address), "it has stopped sending");
    }
  }
  const auto silent = std::ranges::find_if(peers_, [](const auto& each) { return !each.second.position; });
  if (silent == peers_.end()) return choose();
  if (now > deadline_) drop(std::string(silent->first), "it did not answer in time");
}

void PeerCatchUp::choose() {
  const SealedPtr newest = follower_.newest();
  const Peer* best = nullptr;
  for (const auto& [address, peer] : peers_) {
    if (!is_ahead(*peer.position, newest)) continue;
    if (best == nullptr || peer.position->version() > best->position->version()) best = &peer;
  }
  if (best != nullptr) {
    if (std::exchange(chosen_, best->call) != best->call) ask();
    return;
  }
  inflow_.stop_taking();
  chosen_.reset();
  peers_.clear();
  std::exchange(done_, nullptr)(result());
}

std::expected<Version, Error> PeerCatchUp::result() const {
  if (answers_ == 0) return std::unexpected(Error(Code::kTimeout, "none of the peers could be reached"));
  const SealedPtr newest = follower_.newest();
  for (const auto& [address, position] : lost_) {
    if (!is_ahead(position, newest)) continue;
    return std::unexpected(
        Error(Code::kIo, fmt::format("peer {} has version {}, but catching up from it failed; try again, or "
                                     "leave it out to abandon those commits",
                                     address, position.version())));
  }
  const Version reached = newest ? newest->position.version() : 0;
  const auto ahead =
      std::ranges::max_element(furthest_, {}, [](const Member& member) { return member.row.version; });
  if (ahead == furthest_.end() || ahead->row.version <= reached) return reached;
  return std::unexpected(
      Error(Code::kConflict,
            fmt::format(
                "follower {} has version {}, and the peers only {}; promote that follower, or start it with "
                "--fleet-listen and add it to --peers, or leave out --peers to abandon those commits",
                printable(ahead->row.name), ahead->row.version, reached)));
}

void PeerCatchUp::ask() {
  deadline_ = context_.now() + patience_;
  inflow_.prepare_ask([this, call = chosen_](Ask ask) {
    if (call != chosen_) return;
    // The rest of a body that only the lost primary had will never come.
    const Position& peer = *peers_.at(call->address).position;
    if (ask.want && ask.want->partial && !peer.includes(ask.want->partial->offer.target.point()))
      ask.want->partial.reset();
    chosen_->send(ask);
    inflow_.expect(ask);
  });
}

}  // namespace tidemark
