#include "fleet/uplink/survey.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "fleet/uplink/inquiry.h"
#include "io/address.h"

namespace tidemark {
namespace {

constexpr auto kName = "the next primary";

}  // namespace

Survey::Survey(Environment environment, Network& network, Executor& loop, Errand errand,
               std::move_only_function<void(Findings)> done)
    : environment_(environment),
      network_(network),
      loop_(loop),
      errand_(std::move(errand)),
      done_(std::move(done)) {
  loop.post([this] {
    doorway_.emplace(network_, loop_, errand_.plan.known.listen, std::bind_front(&Survey::greet, this));
    for (const std::string& address : errand_.plan.known.primaries) peers_[address];
    // The original of a copy may be running there.
    if (!doorway_->open() && !errand_.plan.known.listen.empty()) peers_[errand_.plan.known.listen];
    seek(list_);
    tick();
  });
}

void Survey::seek(const FollowerList& list) {
  const JumpPlan& plan = errand_.plan;
  for (const auto& [id, follower] : list.followers) {
    // Under another name, it is a clone.
    const bool own = id == plan.own_id && (plan.known.name.empty() || follower.name == plan.known.name);
    if (errand_.seeks_listed && !own) errand_.sought.insert({id, follower.name, follower.address});
  }
  std::erase_if(errand_.sought, [&](const Sought& each) {
    return list.forgotten.contains(each.id) && !list.followers.contains(each.id);
  });
  for (const Sought& each : errand_.sought) {
    if (!each.address.empty()) peers_[each.address];
  }
}

void Survey::opened(Call& call) {
  if (errand_.jump) return call.send(inquiry_hello(kName, errand_.jump, *call.link));
  call.send(Hello{.run = run_,
                  .follower = {.row = {.name = kName, .state = NodeState::kCatchingUp},
                               .progress = {.follower_id = run_}},
                  .approach = Approach::kPromoting,
                  .list_held = list_.revision});
}

void Survey::received(Call& call, Frame& frame, const Message& /*message*/) {
  if (const auto* revoked = std::get_if<Revoked>(&frame)) {
    revoked_.merge(revoked->list, errand_.plan.keys);
  } else if (auto* news = std::get_if<SliceNews>(&frame)) {
    take(call, std::move(*news));
  } else if (call.address.empty()) {
    if (exchanges_.contains(&call)) return;
    Doorway::turn_away(call);
    closed(call, Error(Code::kLoading, "it has said all"));
  } else {
    Peer& peer = peers_.at(call.address);
    peer.node.address = call.address;
    peer.node.identity = call.link->peer();
    take(peer, frame);
  }
}

void Survey::take(Peer& peer, Frame& frame) {
  SurveyedNode& node = peer.node;
  if (node.identity.is_primary) {
    // A standby sends every caller on to its primary.
    node.primary =
        fmt::format("the {} at {} is still running",
                    std::holds_alternative<Redirect>(frame) ? "standby" : "primary", printable(node.address));
    peer.answered = peer.cut_off = true;
  }
  if (const auto* refusal = std::get_if<Refusal>(&frame)) {
    if (refusal->position && refusal->position->authentic(errand_.plan.keys))
      node.highest_signed = refusal->position->version();
    fail(refusal->code, "{}", plain_text(refusal->reason));
  } else if (const auto* welcome = std::get_if<Welcome>(&frame)) {
    node.name = welcome->name;
    node.other_shown.clear();
  } else if (const auto* pulse = std::get_if<Pulse>(&frame)) {
    if (!pulse->path.empty()) node.id = pulse->path.back();
    if (pulse->heartbeat && pulse->heartbeat->signed_by(errand_.plan.keys))
      peer.heartbeat = environment_.clock.now();
    peer.cut_off = pulse->follow_state == FollowState::kCutOff && !pulse->heartbeat;
  } else if (auto* changes = std::get_if<ListChanges>(&frame)) {
    FollowerList& list = changes->fleet.list;
    // The later list need not be the fuller: a primary that starts on an old disk begins a new edition too.
    if (list.revision < list_.revision) std::swap(list, list_);
    for (auto& [id, follower] : list_.followers) {
      if (!list.forgotten.contains(id) && list.followers.size() < kMostKnownFollowers)
        list.followers.try_emplace(id, std::move(follower));
    }
    if (changes->since != 0) list.forgotten.merge(list_.forgotten);
    seek(list_ = std::move(list));
  } else if (const auto* report = std::get_if<Report>(&frame)) {
    // Of itself, and of the furthest that it feeds.
    if (report->followers.size() != 1 || node.other_shown.size() == 2) return;
    node.other_shown.emplace_back(report->followers[0].row.name, report->followers[0].progress.held);
  } else if (const auto* answer = std::get_if<Answer>(&frame)) {
    if (answer->position) take(node, *answer->position);
    peer.answered = true;
    peer.settled = peer.cut_off;
  }
}

void Survey::take(SurveyedNode& node, const Position& position) const {
  if (node.position && node.position->header == position.header) return;
  // The primary may have died before it signed anything with its new key. Such a version cannot be fetched,
  // but it must not be abandoned without a word.
  if (!position.authentic(errand_.plan.keys.with_retired()))
    fail(Code::kCorrupt, "its version is not signed");
  node.position = position;
  if (!is_overruled(position.header, errand_.plan.keys))
    node.highest_signed = std::max(node.highest_signed, position.version());
}

void Survey::take(const Call& call, SliceNews news) {
  // A question names every slice.
  if (call.link->peer().slice != kWholeDatabase || revoked_.covers(call.link->peer())) return;
  for (const std::string& each : news.definitions) errand_.slices.take(each, errand_.plan.keys);
  SliceExchange& exchange = exchanges_.try_emplace(&call, errand_.slices, /*pushes=*/false).first->second;
  news.asks.reset();
  exchange.take(std::move(news));
  if (const auto question = exchange.next(environment_.clock.now(), /*saved=*/false);
      question && question->asks)
    return call.send(*question);
  exchanges_.erase(&call);
}

void Survey::greet(const CallPtr& call, const Hello& hello) {
  const Identity& identity = call->link->peer();
  // One of the addresses may lead back here.
  if (hello.run == run_ || revoked_.covers(identity) || callers_.size() >= kMostKnownFollowers) return;
  const FollowerRow& row = hello.follower.row;
  SurveyedNode node{{row.id, row.name}, identity};
  if (identity.is_primary) node.primary = fmt::format("a primary, {}, has called", printable(row.name));
  if (hello.ask.want && hello.ask.want->base) take(node, *hello.ask.want->base);
  node.other_shown.emplace_back(row.name, hello.follower.progress.held);
  for (const SignedHeader& header : hello.question.evidence) {
    if (!header.signed_by(errand_.plan.keys))
      continue;  // a former member may keep one that was only attested
    node.other_shown.emplace_back(row.name, header.point);
    node.highest_signed = std::max(node.highest_signed, header.point.version);
  }
  // An Inquiry has no run, and stays for no transfer.
  if (row.id == 0) node.position.reset();
  const Caller caller{hello.run, row.name};
  callers_.insert_or_assign(caller, std::move(node));
  if (!row.relay.empty() && peers_.size() < kMostKnownFollowers)
    peers_[dialable(row.relay, call->link->peer_address())];

  const bool settles = row.id != 0 && (errand_.jump || !is_fed(row.state));
  if (!settles || !settled_callers_.insert(caller).second || errand_.jump)
    return Doorway::turn_away(*call, errand_.jump);
  // Its first answer to a welcome is the revocations that it knows of.
  call->owner = this;
  call->send(Welcome{.name = kName});
  welcomed_.push_back(call);
}

void Survey::closed(Call& call, const Error& error) {
  exchanges_.erase(&call);
  if (std::erase_if(welcomed_, [&](const CallPtr& each) { return each.get() == &call; }) > 0) return;
  spdlog::debug("cannot ask {}: {}", call.address, error.what());
  Peer& peer = peers_.at(call.address);
  if (error.code() == Code::kInvalid && call.link->peer().is_primary && !peer.answered) {
    // It is too old to talk to, but has proved what it is.
    peer.node.identity = call.link->peer();
    peer.node.primary = fmt::format("the primary at {} is still running", printable(call.address));
    peer.answered = true;
  }
  peer.call.reset();
  peer.redial = environment_.clock.now() + tuning_.report_interval / 2;
  peer.settled = peer.answered;
}

void Survey::tick() {
  const Instant now = environment_.clock.now();
  for (auto& [address, peer] : peers_) {
    if (peer.call && peer.answered && (!peer.settled || now - peer.asked >= tuning_.report_interval)) {
      peer.call->send(Ask{});
      peer.asked = now;
    }
    if (!peer.call && !peer.answered && now >= peer.redial.value_or(now))
      peer.call = Call::dial(network_, loop_, environment_.clock, address, Approach::kPromoting, *this);
  }
  if (now - began_ < errand_.patience && may_learn_more(now))
    return loop_.post_after(tuning_.tick, [this] { tick(); });
  Findings found = findings(now);
  peers_.clear();
  welcomed_.clear();
  doorway_.reset();
  done_(std::move(found));
}

bool Survey::may_learn_more(Instant now) const {
  const bool early = now - began_ < kTimeToCall;
  // The best node to fetch from may be in no list.
  if (early && errand_.seeks_listed && errand_.plan.fetching != Fetching::kNone && doorway_->open())
    return true;
  const auto busy = [&](const auto& each) {
    const Peer& peer = each.second;
    return peer.answered ? early && !peer.settled : !peer.redial;
  };
  return !exchanges_.empty() || std::ranges::any_of(peers_, busy) || !findings(now).awaited.empty();
}

Findings Survey::findings(Instant now) const {
  Findings found{.list = list_, .revoked = revoked_, .slices = errand_.slices};
  std::set<std::string> addresses;
  std::set<std::pair<uint64_t, std::string>> names;
  for (const auto& [address, peer] : peers_) {
    if (!peer.answered || revoked_.covers(peer.node.identity)) continue;
    SurveyedNode& node = found.nodes.emplace_back(peer.node);
    if (node.primary.empty() && !peer.cut_off && peer.heartbeat &&
        now - *peer.heartbeat < tuning_.silence_limit)
      node.primary = fmt::format("follower {} still hears from a primary", printable(node.name));
    addresses.insert(address);
    names.emplace(node.id, node.name);
  }
  for (const auto& [caller, node] : callers_) {
    if (revoked_.covers(node.identity)) continue;
    found.nodes.push_back(node);
    if (settled_callers_.contains(caller)) names.emplace(node.id, node.name);
  }
  std::ranges::copy_if(errand_.sought, std::back_inserter(found.awaited), [&](const Sought& each) {
    return !addresses.contains(each.address) && !names.contains({each.id, each.name});
  });
  return found;
}

}  // namespace tidemark
