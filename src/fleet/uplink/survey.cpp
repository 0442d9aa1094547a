#include "fleet/uplink/survey.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark {

Survey::Survey(Environment environment, Network& network, Executor& loop, const FleetTuning& tuning,
               JumpPlan plan, std::vector<std::string> named, Duration patience,
               std::move_only_function<void(Findings)> done)
    : environment_(environment),
      tuning_(tuning),
      network_(network),
      loop_(loop),
      plan_(std::move(plan)),
      named_(std::move(named)),
      patience_(patience),
      done_(std::move(done)),
      found_{.revoked = plan_.revoked} {
  loop.post([this] {
    doorway_.emplace(network_, loop_, plan_.known.listen, std::bind_front(&Survey::greet, this));
    begin();
    tick();
  });
}

void Survey::begin() {
  began_ = environment_.clock.now();
  deadline_ = began_ + patience_;
  found_ = {.list = plan_.known.list, .named = named_, .revoked = std::move(found_.revoked)};
  peers_.clear();
  believed_.clear();
  wanted_ = {named_.begin(), named_.end()};
  for (const std::string& address : named_) dial(address);
  for (const std::string& address : plan_.known.primaries) dial(address);
  dial_followers();
}

void Survey::dial(const std::string& address) {
  if (peers_.contains(address)) return;
  peers_[address].call =
      Call::dial(network_, loop_, environment_.clock, address, Approach::kPromoting, *this);
  deadline_ = environment_.clock.now() + patience_;
}

void Survey::dial_followers() {
  for (const auto& [id, follower] : found_.list.followers) {
    if (id == plan_.own_id || follower.address.empty()) continue;
    wanted_.insert(follower.address);
    dial(follower.address);
  }
}

void Survey::trust(const Identity& identity) {
  if (found_.revoked.covers(identity)) fail(Code::kNoAuth, "its token has been revoked");
  if (!identity.is_primary) believed_.emplace(identity.name, identity);
}

void Survey::opened(Call& call) {
  // A source takes the id 0 for an Inquiry, and tells that no more than its version.
  const uint64_t id = plan_.known.list.followers.contains(plan_.own_id) ? plan_.own_id : kSurveyorId;
  call.send(Hello{.run = environment_.random.next(),
                  .follower = {.row = {.name = "the next primary", .state = NodeState::kCatchingUp},
                               .progress = {.follower_id = id}},
                  .approach = Approach::kPromoting,
                  .list_held = plan_.known.list.mark});
}

void Survey::received(Call& call, Frame& frame, const Message& /*message*/) {
  const Identity& identity = call.link->peer();
  trust(identity);
  Peer& peer = peers_.at(call.address);
  if (const auto* refusal = std::get_if<Refusal>(&frame)) {
    if (identity.is_primary) {
      found_.other_primary = fmt::format("the primary at {} is still running, and must be stopped ({})",
                                         printable(call.address), plain_text(refusal->reason));
    }
    fail(refusal->code, "{}", plain_text(refusal->reason));
  }
  if (const auto* welcome = std::get_if<Welcome>(&frame)) {
    peer.node.name = welcome->name;
    peer.node.is_primary = identity.is_primary;
    peer.node.older_release = call.link->protocol() < 3;
  } else if (std::holds_alternative<Redirect>(frame) && identity.is_primary) {
    // Nobody else turns this approach away.
    found_.other_primary = fmt::format(
        "the standby at {} is still running, and may have commits that no follower has "
        "(see 'A majority is gone' in the manual)",
        printable(call.address));
  } else if (const auto* revoked = std::get_if<Revoked>(&frame)) {
    found_.revoked.merge(revoked->list, plan_.key);
  } else if (const auto* pulse = std::get_if<Pulse>(&frame)) {
    if (!pulse->path.empty()) peer.node.id = pulse->path.back();
    if (pulse->heartbeat) peer.heartbeat = environment_.clock.now();
    peer.cut_off = pulse->follow_state == FollowState::kCutOff && !pulse->heartbeat;
  } else if (auto* followers = std::get_if<ListChanges>(&frame)) {
    take(peer, followers->fleet);
  } else if (const auto* report = std::get_if<Report>(&frame)) {
    if (report->followers.size() != 1 || found_.answered.contains(call.address))
      fail(Code::kCorrupt, "its report is out of place");
    take(peer, *report);
  } else if (const auto* answer = std::get_if<Answer>(&frame)) {
    const auto& known = peer.node.position;
    if (answer->position && !(known && known->header == answer->position->header)) {
      if (!answer->position->authentic(plan_.key)) fail(Code::kCorrupt, "its version is not signed");
      peer.node.position = answer->position;
    }
    peer.settled = peer.cut_off;
    found_.answered[call.address] = peer.node;
  }
}

void Survey::take(Peer& peer, const Report& report) {
  const FollowerReport& follower = report.followers.front();
  if (follower.parent != follower.row.id) {
    peer.furthest = {follower.row.name, follower.progress.held};
    return;
  }
  peer.node.held = follower.progress.held;
  peer.node.in_doubt = follower.row.state == NodeState::kLoading;
}

void Survey::take(Peer& peer, KnownFleet& known) {
  peer.node.list = known.list.mark;
  peer.outlived_primary = known.outlived_primary;
  peer.callers = std::move(known.cut_off);
  if (known.list.newer_than(found_.list)) std::swap(known.list, found_.list);
  found_.lists_overflow |= !found_.list.carry_over(std::move(known.list));
  dial_followers();
}

Refusal Survey::greet(const Identity& caller, const Hello& hello) {
  trust(caller);
  const FollowerRow& row = hello.follower.row;
  if (caller.is_primary)
    found_.other_primary = fmt::format("a primary, {}, is running and has called", printable(row.name));
  for (const SignedHeader& header : hello.question.evidence) {
    const bool known =
        std::ranges::any_of(found_.hearsay, [&](const auto& each) { return each.held == header.point; });
    if (!known && found_.hearsay.size() < kMostKnownFollowers && header.signed_by(plan_.key))
      found_.hearsay.push_back({row.name, header.point});
  }
  // The answer tells it, and its next call says so.
  const bool unaware = plan_.jump && hello.follower.is_unaware_of(plan_.jump->version());
  const bool room = found_.callers.size() < kMostKnownFollowers && !unaware;
  if (room && row.id != 0 && hello.approach != Approach::kPromoting && !is_fed(row.state)) {
    found_.called_here.insert(row.id);
    if (plan_.expects_strangers && !row.relay.empty() && peers_.size() < kMostKnownFollowers) dial(row.relay);
    found_.callers[row.id] = {.name = row.name,
                              .id = row.id,
                              .held = hello.follower.furthest(),
                              .list = hello.follower.list_held,
                              .in_doubt = hello.follower.doubtful(),
                              .older_release = !hello.follower.heard_jump};
  }
  return {Code::kLoading, "that node is being promoted or restored", plan_.jump};
}

void Survey::closed(Call& call, const Error& error) {
  spdlog::debug("cannot ask {}: {}", call.address, error.what());
  if (!found_.answered.contains(call.address)) found_.silent[call.address] = error.what();
  peers_.at(call.address).call.reset();
}

bool Survey::awaits(const std::string& address, const Peer& peer, Instant now) const {
  if (!peer.call) return false;
  // A dead primary's machine often answers nothing at all.
  const bool early = now - began_ < 3 * tuning_.silence_limit;
  if (!found_.answered.contains(address)) return early || wanted_.contains(address);
  const bool primary_runs =
      std::ranges::any_of(found_.answered, [](const auto& each) { return each.second.is_primary; });
  return !peer.settled && early && !primary_runs;
}

void Survey::tick() {
  // One node has told of another's revocation, so nothing that the other said may stand.
  if (std::ranges::any_of(believed_, [&](const auto& each) { return found_.revoked.covers(each.second); }))
    begin();
  const Instant now = environment_.clock.now();
  Findings so_far = findings();
  const bool awaited =
      std::ranges::any_of(peers_, [&](const auto& each) { return awaits(each.first, each.second, now); });
  // Followers that cannot be dialled call here, or a relay, soon after they lose the primary.
  const bool may_call =
      now - began_ < 3 * tuning_.silence_limit &&
      (doorway_->open() ||
       std::ranges::any_of(
           peers_, [](const auto& each) { return each.second.call && each.second.settled; })) &&
      std::ranges::any_of(
          so_far.unheard(plan_), [](const auto& each) { return each.second.address.empty(); });
  // A follower that has only just started cannot vouch for its data yet.
  const bool may_settle =
      now - began_ < 3 * tuning_.silence_limit &&
      std::ranges::any_of(found_.callers, [](const auto& each) { return each.second.in_doubt; });
  const bool strangers =
      plan_.expects_strangers && doorway_->open() && now - began_ < 2 * tuning_.silence_limit;
  if (now > deadline_ || (!awaited && !may_call && !may_settle && !strangers)) {
    peers_.clear();
    doorway_.reset();
    return done_(std::move(so_far));
  }
  for (const auto& [address, peer] : peers_) {
    if (peer.call && found_.answered.contains(address)) peer.call->send(Ask{});
  }
  loop_.post_after(tuning_.tick, [this] { tick(); });
}

Findings Survey::findings() const {
  Findings found = found_;
  const Instant now = environment_.clock.now();
  found.list_is_last = found.list.closed || (found.list.mark == plan_.known.list.mark &&
                                             (plan_.known.outlived_primary || plan_.made_list));
  for (const auto& [address, peer] : peers_) {
    const auto answered = found.answered.find(address);
    if (answered == found.answered.end()) {
      found.silent.emplace(address, "it did not answer in time");
      continue;
    }
    answered->second.hears_primary =
        !peer.cut_off && peer.heartbeat && now - *peer.heartbeat < tuning_.silence_limit;
    // The last change of the list may have been on its way still.
    const bool fed_until_then = peer.node.position && peer.node.position->version() >= found.list.as_of;
    found.list_is_last |= peer.outlived_primary && (peer.node.list == found.list.mark || fed_until_then);
    found.hearsay.push_back(peer.furthest);
    // A stopped primary's last version is known, so a late report hides nothing, unless its sender must be
    // told.
    const bool any_report_serves = found.list.closed && !found.list.synchronous;
    for (const auto& [id, caller] : peer.callers) {
      if (peer.node.older_release && !any_report_serves) {
        found.hearsay.push_back({found.list.name_of(id), caller.held});
        found.below_older_relay.insert(id);
        continue;
      }
      SurveyedNode& known = found.callers[id];
      if (known.id == 0) known = {.name = found.list.name_of(id), .id = id};
      known.in_doubt = false;  // a relay leaves out those in doubt
      if (caller.held.version >= known.held.version) known.held = caller.held;
      known.list = std::max(known.list, caller.list);
    }
  }
  return found;
}

}  // namespace tidemark
