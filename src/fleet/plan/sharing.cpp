#include "fleet/plan/sharing.h"

#include <algorithm>

namespace tidemark {
namespace {

double cost_of(const CostModel& costs, const Position& newest, Version floor, Version base, Version target) {
  const auto commits = [&](Version from, Version to) {
    return static_cast<double>(commits_between(*newest.lineage, from, to));
  };
  return (commits(floor, base) + costs.staleness_weight * commits(target, newest.version())) /
         std::max(1.0, commits(base, newest.version()));
}

bool has_the_keys(const Need& need, const Position& target) {
  return slice_id_of(target.slice) == need.slice &&
         (!need.head || need.head->position.header.slice_hash == target.header.slice_hash);
}

// Whether a follower that gets there is still in the history of this node.
bool leads_to_head(const Need& need, const Position& target) {
  const Relation to_head = need.head ? relate(target, need.head->position) : Relation::kAhead;
  return to_head == Relation::kAncestor || to_head == Relation::kSame || to_head == Relation::kAhead ||
         to_head == Relation::kSuperseding;
}

}  // namespace

std::chrono::milliseconds time_between(const Position& base, const Position& target) {
  const uint64_t end_ms = target.header.commit_time_ms;
  return std::chrono::milliseconds(end_ms - std::min(end_ms, base.header.commit_time_ms));
}

bool is_recent(const FleetTuning& tuning, const Position& base, const Position& target) {
  return time_between(base, target) <= std::chrono::ceil<std::chrono::milliseconds>(tuning.spool_linger) &&
         commits_between(*target.lineage, base.version(), target.version()) <=
             tuning.costs.most_recent_commits;
}

Duration handicap(const CostModel& costs, const Need& need) {
  // It has had its turn, and is near its end or has lost time already.
  if (need.built) return {};
  if (!need.base || !need.head) return costs.longest_handicap;
  return std::min<Duration>(time_between(*need.base, need.head->position) / costs.absence_per_handicap,
                            costs.longest_handicap);
}

Need need_of(const FleetTuning& tuning, SealedPtr head, std::optional<Position> base, Version held) {
  Need need{.head = std::move(head), .base = std::move(base), .held = held};
  if (need.base) need.held = std::max(held, need.base->version());
  if (!need.head) return need;
  const Position& target = need.head->position;
  const Relation relation = need.base ? relate(*need.base, target) : Relation::kAbandoned;
  if (need.base && relation == Relation::kAncestor) {
    need.floors = Floors(need.base->version());
    need.recent = is_recent(tuning, *need.base, target);
  } else if ((relation == Relation::kAbandoned || relation == Relation::kOtherSlice) &&
             target.version() >= need.held) {
    need.floors = Floors();
  }
  return need;
}

std::optional<double> extra_cost(const CostModel& costs, const Need& need, Version floor,
                                 const Position& target, double churn) {
  if (!need.shareable || target.version() <= need.held || !has_the_keys(need, target)) return std::nullopt;
  if (need.only_head && target.point() != need.head->position.point()) return std::nullopt;
  const Relation from_base = need.base ? relate(*need.base, target) : Relation::kAbandoned;
  if (floor == 0 ? from_base != Relation::kAbandoned
                 : from_base != Relation::kAncestor || floor > need.base->version()) {
    return std::nullopt;
  }
  if (!leads_to_head(need, target)) return std::nullopt;
  const bool behind = need.head && relate(target, need.head->position) == Relation::kAncestor;
  const Position& newest = behind ? need.head->position : target;
  if (floor != 0) return cost_of(costs, newest, floor, need.base->version(), target.version());
  // Only a version past the jump, and past any skip beyond its own, shows a follower that this was abandoned.
  if (target.version() < std::max(newest.lineage->latest_jump(), newest.lineage->latest_skip()))
    return std::nullopt;
  return behind ? churn : 0;
}

bool is_fresh_enough_blind(const CostModel& costs, const Need& need, Version floor, const Position& target) {
  if (floor == 0 || !extra_cost(costs, need, floor, target, 0)) return false;
  if (!need.head || need.head->position.version() <= target.version()) return true;
  const auto commits_since = [&head = need.head->position](Version from) {
    return static_cast<double>(commits_between(*head.lineage, from, head.version()));
  };
  return commits_since(target.version()) <=
         costs.most_missed_by_a_blind_delta * commits_since(need.base->version());
}

bool serves_the_rest(const Need& need, const Floors& floors, const Position& target) {
  return floors.serve(need.rest->floors) && target.includes(need.rest->offer.target.point()) &&
         has_the_keys(need, target) && leads_to_head(need, target);
}

bool may_end_at(const CostModel& costs, const Need& need, const Position& target) {
  if (!has_the_keys(need, target)) return false;
  // It is no staler than the body that was broken off.
  if (need.built) return target.includes(need.built->point()) && need.head->position.includes(target.point());
  const auto cost = need.base ? extra_cost(costs, need, need.base->version(), target, 0) : std::nullopt;
  return cost && *cost <= costs.kept_for_staleness;
}

}  // namespace tidemark
