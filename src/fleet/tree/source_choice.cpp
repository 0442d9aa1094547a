#include "fleet/tree/source_choice.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr unsigned kRedirectsBeforeInsisting = 3;
constexpr unsigned kMostWaitDoublings = 5;
constexpr size_t kRoundsBetweenRelayDials = 4;

Duration doubled(Duration duration, unsigned times) {
  return duration * (1 << std::min(times, kMostWaitDoublings));
}

// Only the primary can spread a crowd over the tree. So it is dialled just before each of the others, and the
// old relay, which wins if the link comes back between the two, only now and then.
NextDial dial_primary_first(const SearchFacts& facts) {
  const size_t primary = facts.primary.value_or(0);
  const size_t others = facts.addresses - 1;
  std::vector<NextDial> cycle;
  for (size_t round = 0; round < std::max(others, kRoundsBetweenRelayDials); ++round) {
    cycle.push_back({.address = primary, .head_start = others > 0});
    if (others > 0) cycle.push_back({(primary + 1 + round % others) % facts.addresses});
  }
  if (facts.had_relay) cycle.insert(cycle.end(), {{.address = primary, .head_start = true}, {}});
  return cycle[facts.turn % cycle.size()];
}

}  // namespace

SourceVerdict judge_source(const SourceFacts& facts, const FleetTuning& tuning) {
  if (facts.silence > tuning.stall_limit) return {.course = Course::kDrop, .reason = "it has gone silent"};
  if (facts.silence > tuning.silence_limit + 4 * facts.round_trip + facts.at_stake) return {Course::kSearch};
  // It takes no data now, but a later version may fit.
  if (facts.state == NodeState::kNoSpace || facts.state == NodeState::kFailed) {
    if (facts.depth == 0 || facts.follow_state != FollowState::kCutOff) return {};
    return {Course::kLookForAny, tuning.silence_limit};
  }
  const Duration allowed = tuning.in_step_lag + facts.pace;
  // The two ends disagree about what has been sent.
  if (facts.withheld > 2 * allowed && facts.state != NodeState::kDiverged)
    return {.course = Course::kDrop, .reason = "it has newer versions and sends none"};

  if (facts.state == NodeState::kInStep || facts.depth == 0) return {};
  // It is late by its own work, or its link's, and would be as late anywhere.
  if (facts.backlog > tuning.in_step_lag / 2) return {};
  // Any other relay may have to wait for the same body.
  const Duration wait = facts.making_a_body ? doubled(tuning.drop_limit / 2, facts.futile_moves) : Duration();
  const bool fed = facts.without_data <= allowed + wait;
  if (fed && (facts.follow_state == FollowState::kInStep || facts.in_transfer)) return {};

  if (facts.follow_state == FollowState::kInStep) return {Course::kLookForAny, tuning.redial};
  // A relay that has lost its own source gets time to find one, so that its branch stays whole.
  if (facts.follow_state == FollowState::kCutOff || facts.without_data >= tuning.spool_keep)
    return {Course::kLookForAny, tuning.silence_limit};
  // The highest of a late branch goes first, which cures the rest.
  return {Course::kLookForBetter, doubled(tuning.silence_limit * (1 + facts.depth) / 2, facts.futile_moves)};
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
