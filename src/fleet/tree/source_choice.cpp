#include "fleet/tree/source_choice.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr unsigned kRedirectsBeforeInsisting = 3;
constexpr unsigned kMostWaitDoublings = 5;
constexpr size_t kRoundsBetweenRelayDials = 4;
constexpr Duration kSatellitesRoundTrip = std::chrono::milliseconds(400);

Duration doubled(Duration duration, unsigned times) {
  return duration * (1 << std::min(times, kMostWaitDoublings));
}

// Only the primary can spread a crowd over the tree. So it is dialled twice as often as any other, and the
// old relay only now and then.
NextDial dial_primary_first(const SearchFacts& facts) {
  const size_t primary = facts.primary.value_or(0);
  const size_t others = facts.addresses - 1;
  std::vector<NextDial> cycle;
  const auto add = [&](std::optional<size_t> other) {
    cycle.insert(cycle.end(), {{primary}, {.address = primary, .with_the_next = true}, {other}});
  };
  for (size_t round = 0; round < std::max(others, kRoundsBetweenRelayDials); ++round) {
    if (others > 0) {
      add((primary + 1 + round % others) % facts.addresses);
    } else {
      cycle.insert(cycle.end(), 2, {primary});
    }
  }
  if (facts.had_relay) add(std::nullopt);
  return cycle[facts.turn % cycle.size()];
}

// A move is worth its cost if it may double the follower's speed. See journal/judging-a-source.md.
SourceVerdict judge_delivery(const SourceFacts& facts, const FleetTuning& tuning) {
  const SourceDelivery& got = facts.delivery;
  const Duration window = judging_window(facts, tuning);
  if (got.late_for < window || got.nearly_through) return {};
  if (got.busy > 0.5) return {.limit = Limit::kFollower};

  // A pace is a sign of a thin link. So is a satellite's round trip, at which a move also takes seconds.
  const bool thin = facts.pace != Duration() || facts.round_trip >= kSatellitesRoundTrip;
  double enough = std::max(got.rate_in_step, thin ? 0 : tuning.costs.usual_link / 2);
  if (facts.max_rate != 0) enough = std::min(enough, static_cast<double>(facts.max_rate) / 2);
  const bool fast = got.rate > enough;
  const bool stays = fast || facts.tied || facts.depth == 0;
  const bool source_is_late = facts.follow_state != FollowState::kInStep;
  // Only other sources can show which end of a link is the slow one.
  const bool same_elsewhere = std::ranges::all_of(
      got.rates_elsewhere, [&](double rate) { return got.rate > rate / 2 && got.rate < 2 * rate; });
  const bool known_late = source_is_late && !got.no_recent_pulse;
  const bool by_link =
      !got.source_waits && (fast || (!known_late && (stays || same_elsewhere || got.looked)));
  const Limit limit = by_link ? Limit::kLink : Limit::kSource;

  // A source that is making a body gets longer, as any other may have to make it too.
  constexpr std::array kWindowsBeforeAMove{1, 2, 16, 128, 1024, 8192};
  const size_t step = std::max(got.moves + (got.source_waits ? 1 : 0), same_elsewhere ? 3U : 0U);
  Duration patience = window * kWindowsBeforeAMove[std::min(step, kWindowsBeforeAMove.size() - 1)];
  // The highest of a late branch goes first, which cures the rest.
  if (source_is_late) patience += tuning.silence_limit * facts.depth / 2;
  if (stays || got.late_for < patience) return {.limit = limit};
  const bool choosy = facts.follow_state == FollowState::kCatchingUp && got.late_for < tuning.spool_keep;
  return {.course = choosy ? Course::kLookForBetter : Course::kLookForAny,
          .patience = tuning.redial,
          .limit = limit};
}

}  // namespace

Duration judging_window(const SourceFacts& facts, const FleetTuning& tuning) {
  return tuning.in_step_lag * 3 / 2 + 2 * facts.pace + 4 * facts.round_trip;
}

SourceVerdict judge_source(const SourceFacts& facts, const FleetTuning& tuning) {
  if (facts.silence > tuning.stall_limit) return {.course = Course::kDrop, .reason = "it has gone silent"};
  const Duration silence = facts.silence - 4 * facts.round_trip - facts.at_stake;
  if (silence > tuning.silence_limit) return {Course::kSearch};
  // It takes no data now, but a later version may fit.
  const bool takes_data = facts.state != NodeState::kNoSpace && facts.state != NodeState::kFailed;
  // The two ends disagree about what has been sent.
  if (takes_data && facts.withheld > 2 * (tuning.in_step_lag + facts.pace) &&
      facts.state != NodeState::kDiverged)
    return {.course = Course::kDrop, .reason = "it has newer versions and sends none"};
  // A handshake elsewhere shows that its own link works, so it need not wait out an outage of that.
  if (facts.has_fallbacks && facts.silence - facts.round_trip - facts.at_stake > tuning.silence_limit * 2 / 5)
    return {Course::kFallBack};
  // The handshakes are then over by the time that it must search.
  if (silence > tuning.silence_limit * 2 / 3 && facts.pace == Duration()) return {Course::kDialAhead};
  if (facts.state == NodeState::kInStep) return {};
  // A relay that has lost its own source gets time to find one, so that its branch stays whole.
  const bool working = takes_data && (facts.in_transfer || facts.delivery.busy > 0.5);
  if (facts.depth > 0 && facts.follow_state == FollowState::kCutOff && !working)
    return {.course = Course::kLookForAny, .patience = tuning.silence_limit, .limit = Limit::kSource};
  return takes_data ? judge_delivery(facts, tuning) : SourceVerdict{.limit = Limit::kFollower};
}

Duration pause_after_looks(unsigned looks, const FleetTuning& tuning) {
  return std::min(doubled(tuning.silence_limit, looks), tuning.drop_limit);
}

bool is_young_search(Duration searched, const FleetTuning& tuning) {
  return searched <= 2 * tuning.silence_limit;
}

NextDial choose_dial(const SearchFacts& facts, const FleetTuning& tuning) {
  if (facts.tied) return {0, Approach::kTied};
  if (is_young_search(facts.searched, tuning)) return {facts.turn % facts.addresses};
  // Its own link may have been down, or the primary may be. Either way its old relay will do.
  const bool or_relay = facts.had_relay && facts.redirects == 0;
  if (facts.primary) return dial_primary_first(facts);
  const size_t turn = facts.turn % (facts.addresses + (or_relay ? 1 : 0));
  if (turn == facts.addresses) return {};
  return {turn, facts.redirects >= kRedirectsBeforeInsisting ? Approach::kInsisting : Approach::kConfigured};
}

}  // namespace tidemark
