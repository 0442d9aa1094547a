// How a Source shapes the tree below it: whom it feeds itself, and whom it sends further down.
#include <spdlog/spdlog.h>

#include "base/printable.h"

#include <algorithm>

#include "fleet/source/source.h"

namespace tidemark {
namespace {

// A lane holds its head for a whole pace, and encodes for its own followers alone.
constexpr size_t kMaxPacedLanes = 4;
constexpr Duration kLongestLanePace = std::chrono::seconds(10);

}  // namespace

bool Source::counts_toward_load(const Child& child) const {
  const FleetTuning& tuning = context_.tuning;
  return child.feed && context_.now() - child.heard <=
                           tuning.report_interval + tuning.silence_limit + from_millis(child.member.quiet_ms);
}

unsigned Source::load() const {
  return std::ranges::count_if(children_, [&](const auto& each) { return counts_toward_load(each.second); });
}

bool Source::makes_good_relay(const Member& member) const {
  return member.capacity > 0 && !much_slower(member.round_trip_ms, pulse_.round_trip_ms);
}

Version Source::version() const {
  const SealedPtr newest = context_.replica.newest();
  return newest ? newest->position.version() : 0;
}

std::optional<Redirect> Source::turn_away(const Hello& hello) {
  if (hello.approach == Approach::kPromoting) return std::nullopt;
  if (std::ranges::find(pulse_.path, hello.member.row.id) != pulse_.path.end()) return Redirect{};
  const std::optional<Want>& want = hello.ask.want;
  const bool resumes = want && want->partial;
  if (hello.approach >= Approach::kInsisting || (resumes && spools_.resumable(*want->partial)))
    return std::nullopt;

  const bool needs_in_step = hello.patient || hello.approach == Approach::kRemembered;
  if ((needs_in_step && pulse_.footing != Footing::kInStep) ||
      (hello.approach == Approach::kRedirected && pulse_.footing == Footing::kCutOff)) {
    return Redirect{};
  }
  if (pulse_.footing == Footing::kCutOff) {
    // It is no use to one that is ahead, and no better than the source that a level one has already.
    const FollowerRow& row = hello.member.row;
    if (row.version > version() || (row.version == version() && !row.source.empty())) return Redirect{};
  }
  const bool has_room = load() < context_.tuning.max_children;
  const bool needs_delta =
      want && want->base && from_millis(hello.member.row.lag_ms) > context_.tuning.ring_reach;
  // Part of a returning crowd comes straight back to its old relays, which may have one core each.
  const bool busy = needs_delta && hello.approach != Approach::kRedirected && bodies() > 0;
  if (has_room && !busy) return std::nullopt;

  Member member = hello.member;
  member.round_trip_ms = to_millis(from_millis(member.round_trip_ms)) + pulse_.round_trip_ms;
  const auto good_relays = std::ranges::count_if(children_, [&](const auto& each) {
    return counts_toward_load(each.second) && makes_good_relay(each.second.member);
  });
  // The places near the top belong to relays. Once this one is in step, another follower is shed for it.
  if (!busy && makes_good_relay(member) && good_relays < (context_.tuning.max_children + 1) / 2)
    return std::nullopt;

  Redirect redirect{roster_.choose_relays({
      .id = member.row.id,
      .round_trip_ms = member.round_trip_ms,
      .avoid = hello.avoid,
      .needs_delta = needs_delta,
      .resumes = resumes,
      .only_better = hello.patient || has_room,
  })};
  if (redirect.addresses.empty() && (has_room || !hello.patient)) return std::nullopt;
  return redirect;
}

void Source::admit(Child& child, Hello& hello) {
  spdlog::info("follower {} joined from {} at version {}", printable(hello.member.row.name),
               child.link->peer_address(), hello.member.row.version);
  child.run = hello.run;
  child.tied = hello.approach >= Approach::kTied;
  child.avoid = std::move(hello.avoid);
  child.promoting = hello.approach == Approach::kPromoting;
  child.members_held = hello.members_held;
  if (child.promoting) {
    child.member = hello.member;
  } else {
    note(child, hello.member);
  }

  child.link->send(encode_frame(Welcome{.name = context_.name}));
  Pulse pulse = pulse_;
  if (context_.now() - pulsed_ > 2 * context_.tuning.heartbeat) pulse.heartbeat.reset();
  child.link->send(encode_frame(pulse));
  revocations_.send_to(*child.link);
  send_members(child);
  if (child.promoting) {
    if (auto furthest = roster_.furthest(hello.member.row.id))
      child.link->send(encode_frame(Report{{*furthest}}));
  }

  const Duration pace = from_millis(hello.pace_ms);
  const auto lane = lane_for(pace);
  child.feed =
      std::make_unique<Feed>(context_, *child.link, spools_, lane, lane == live_ ? pace : Duration::zero(),
                             hello, [this, serial = child.serial](Instant when) {
                               context_.loop.post_after(when - context_.now(), [this, serial] {
                                 if (Child* woken = find(serial)) woken->feed->pump();
                               });
                             });
  child.copies = std::make_unique<CopyFeed>(context_, *child.link, spools_, *live_, hello.member.row.id);
  ++counts_.followers;
  sealed();
  handle(child, hello.ask);
}

void Source::send_members(Child& child) {
  // Changes add up while the link is stalled, and go as one frame afterwards.
  if (child.link->unsent_bytes() > context_.tuning.window_bytes) return;
  if (child.promoting) {
    if (std::exchange(child.revision_sent, membership_.revision()) == membership_.revision()) return;
    Members all{.fleet = membership_.known()};
    MemberList& list = all.fleet.list;
    if (std::exchange(child.members_held, list.mark) == list.mark) list.members.clear();
    child.link->send(encode_frame(std::move(all)));
  } else if (auto changes =
                 membership_.changes_since(child.members_held, pulse_.footing == Footing::kCutOff)) {
    child.members_held = changes->fleet.list.mark;
    child.link->send(encode_frame(std::move(*changes)));
  }
}

void Source::spread_members() {
  for (auto& [serial, child] : children_) {
    if (child.feed) send_members(child);
  }
}

std::shared_ptr<Lane> Source::lane_for(Duration pace) {
  if (pace == Duration::zero() || pace > kLongestLanePace) return live_;
  if (!paced_.contains(pace) && paced_.size() == kMaxPacedLanes) return live_;
  auto& lane = paced_[pace];
  if (!lane) lane = std::make_shared<Lane>(context_, pace, false, [this] { pump_all(); });
  return lane;
}

// A source takes too many followers while it knows of no relay with room, and gives them up afterwards.
void Source::shed_one_child() {
  if (children_.size() <= context_.tuning.max_children) return;
  const Instant now = context_.now();
  const auto told_within = [&](const Child& child, Duration time) {
    return child.told_to_move && now - *child.told_to_move < time;
  };
  const auto rank = [&](const Child& child) {
    return std::tuple(child.told_to_move, makes_good_relay(child.member), child.member.children);
  };
  unsigned staying = 0;
  Child* chosen = nullptr;
  for (auto& [serial, child] : children_) {
    if (!counts_toward_load(child) || told_within(child, 2 * context_.tuning.silence_limit)) continue;
    ++staying;
    if (child.tied || !child.feed->live() || told_within(child, context_.tuning.drop_limit)) continue;
    if (chosen == nullptr || rank(child) < rank(*chosen)) chosen = &child;
  }
  if (staying <= context_.tuning.max_children || chosen == nullptr) return;

  const Redirect redirect{roster_.choose_relays({.id = chosen->member.row.id,
                                                 .round_trip_ms = chosen->member.round_trip_ms,
                                                 .avoid = chosen->avoid,
                                                 .only_better = true})};
  if (redirect.addresses.empty()) return;
  chosen->told_to_move = now;
  chosen->link->send(encode_frame(redirect));
}

// A relay may not follow its own follower, so one that is cut off lets go of those that it could learn from.
void Source::shed_children_ahead() {
  if (pulse_.footing != Footing::kCutOff || context_.now() - last_fed_ < context_.tuning.drop_limit / 2)
    return;
  const Version held = version();
  for (auto& [serial, child] : children_) {
    if (child.feed && !child.tied && child.member.row.version > held) close(child);
  }
}

}  // namespace tidemark
