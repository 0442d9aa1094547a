#include "fleet/uplink/survey.h"

#include <spdlog/spdlog.h>

namespace tidemark {

Survey::Survey(Environment environment, const FleetTuning& tuning, Network& network, Executor& loop,
               SurveyPlan plan, std::move_only_function<void(Findings)> done)
    : environment_(environment),
      tuning_(tuning),
      network_(network),
      loop_(loop),
      plan_(std::move(plan)),
      done_(std::move(done)),
      began_(environment.clock.now()),
      found_{.own_id = plan_.own_id, .list = plan_.known.list, .named = plan_.named},
      wanted_(plan_.named.begin(), plan_.named.end()) {
  loop.post([this] {
    for (const std::string& address : plan_.named) dial(address);
    for (const std::string& address : plan_.known.primaries) dial(address);
    dial_followers();
    tick();
  });
}

void Survey::dial(const std::string& address) {
  if (peers_.contains(address)) return;
  peers_[address].call =
      Call::dial(network_, loop_, environment_.clock, address, Approach::kPromoting, *this);
  deadline_ = environment_.clock.now() + plan_.patience;
}

void Survey::dial_followers() {
  for (const auto& [id, follower] : found_.list.followers) {
    if (id == plan_.own_id || follower.address.empty()) continue;
    wanted_.insert(follower.address);
    dial(follower.address);
  }
}

void Survey::opened(Call& call) {
  call.send(Hello{.run = environment_.random.next(),
                  .follower = {.row = {.name = plan_.own_name, .state = NodeState::kCatchingUp},
                               .progress = {.follower_id = plan_.own_id}},
                  .approach = Approach::kPromoting,
                  .list_held = found_.list.mark});
}

void Survey::received(Call& call, Frame& frame, const Message& /*message*/) {
  Peer& peer = peers_.at(call.address);
  if (const auto* refusal = std::get_if<Refusal>(&frame))
    fail(refusal->code, "{}", plain_text(refusal->reason));
  if (const auto* welcome = std::get_if<Welcome>(&frame)) {
    peer.node.name = welcome->name;
    peer.node.is_primary = call.link->peer().is_primary;
  } else if (std::holds_alternative<Redirect>(frame) && call.link->peer().is_primary) {
    // Nobody else turns this approach away.
    found_.standby = call.address;
  } else if (const auto* pulse = std::get_if<Pulse>(&frame)) {
    if (!pulse->path.empty()) peer.node.id = pulse->path.back();
    if (pulse->heartbeat) peer.heartbeat = environment_.clock.now();
    peer.cut_off = pulse->follow_state == FollowState::kCutOff && !pulse->heartbeat;
  } else if (auto* followers = std::get_if<ListChanges>(&frame)) {
    take(peer, followers->fleet);
  } else if (const auto* report = std::get_if<Report>(&frame)) {
    if (report->followers.size() != 1 || found_.answered.contains(call.address))
      fail(Code::kCorrupt, "its report is out of place");
    const FollowerReport& furthest = report->followers.front();
    peer.node.furthest = {furthest.row.name, furthest.progress.held};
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

void Survey::take(Peer& peer, KnownFleet& known) {
  peer.list = known.list.mark;
  peer.outlived_primary = known.outlived_primary;
  peer.callers = std::move(known.cut_off);
  if (!known.list.newer_than(found_.list)) return;
  found_.list = std::move(known.list);
  dial_followers();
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
  const Instant now = environment_.clock.now();
  Findings so_far = findings();
  const bool awaited =
      std::ranges::any_of(peers_, [&](const auto& each) { return awaits(each.first, each.second, now); });
  // Followers that cannot be dialled call a relay soon after they lose the primary.
  const bool may_call =
      now - began_ < 3 * tuning_.silence_limit &&
      std::ranges::any_of(
          peers_, [](const auto& each) { return each.second.call && each.second.settled; }) &&
      std::ranges::any_of(
          so_far.unheard(), [](const KnownFollower& follower) { return follower.address.empty(); });
  if (now > deadline_ || (!awaited && !may_call)) {
    peers_.clear();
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
  if (found.list.mark == plan_.known.list.mark) {
    found.list_is_last = plan_.known.outlived_primary;
    found.cut_off = plan_.known.cut_off;
  }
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
    found.list_is_last |= peer.outlived_primary && (peer.list == found.list.mark || fed_until_then);
    for (const auto& [id, caller] : peer.callers) {
      CutOffCaller& known = found.cut_off[id];
      if (caller.held.version >= known.held.version) known.held = caller.held;
      known.list = std::max(known.list, caller.list);
    }
  }
  return found;
}

}  // namespace tidemark
