#include "fleet/source/sharing.h"

#include <algorithm>

namespace tidemark {
namespace {

// Commits that a body misses come in a short delta, where fewer of them overwrite one another.
constexpr double kStalenessWeight = 3;
// With what a nearby floor adds, this stays below kMostExtraCostInACrowd.
constexpr double kMostSpreadOfACrowd = 0.25;
constexpr size_t kLeastCrowd = 4;
// About two seconds of a ship's link, which is less than a second body would cost the whole crowd.
constexpr uint64_t kMostChunksRepeated = 64;
// A ship rebuilds about this much in memory. To go on toward another target it must stage it all afresh,
// which takes a slow one longer than its link takes to bring it again: journal/one-body-for-a-crowd.md.
constexpr uint64_t kMostChunksStartedOver = 192;
// About a quarter of a second of encoding.
constexpr uint64_t kMostRecentCommits = 250'000;

double cost_of(const Position& newest, Version floor, Version base, Version target) {
  const auto commits = [&](Version from, Version to) {
    return static_cast<double>(commits_between(*newest.lineage, from, to));
  };
  return (commits(floor, base) + kStalenessWeight * commits(target, newest.version())) /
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

bool is_recent(const FleetTuning& tuning, const Position& base, const Position& target) {
  const std::chrono::milliseconds span(target.header.commit_time_ms -
                                       std::min(target.header.commit_time_ms, base.header.commit_time_ms));
  return span <= std::chrono::ceil<std::chrono::milliseconds>(tuning.spool_linger) &&
         commits_between(*target.lineage, base.version(), target.version()) <= kMostRecentCommits;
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

std::optional<double> extra_cost(const Need& need, Version floor, const Position& target, double churn) {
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
  if (floor != 0) return cost_of(newest, floor, need.base->version(), target.version());
  // Only a version past the jump, and past any skip beyond its own, shows a follower that this was abandoned.
  if (target.version() < std::max(newest.lineage->latest_jump(), newest.lineage->latest_skip()))
    return std::nullopt;
  return behind ? churn : 0;
}

bool may_end_at(const Need& need, const Position& target) {
  if (!has_the_keys(need, target)) return false;
  // It is no staler than the body that was broken off.
  if (need.built) return target.includes(need.built->point()) && need.head->position.includes(target.point());
  const auto cost = need.base ? extra_cost(need, need.base->version(), target, 0) : std::nullopt;
  return cost && *cost <= kMostExtraCost - kMostFloorCost;
}

Partial widened(Partial part, Version floor, bool may_start_over) {
  const Version base = part.offer.base.version;
  part.floors.set_all(part.floors.ranges_at(base), std::min(base, floor));
  if (may_start_over && part.chunks <= kMostChunksStartedOver) {
    part.chunks = 0;
    part.floors = Floors(std::min(floor, part.floors.lowest()));
  }
  return part;
}

bool serves_the_rest(const Need& need, const Partial& builds_on, const Position& target) {
  if (!need.rest || target.version() <= need.held || !has_the_keys(need, target)) return false;
  const Partial& held = *need.rest;
  if (builds_on.offer.body_id != held.offer.body_id || !builds_on.floors.serve(held.floors) ||
      !target.includes(held.offer.target.point()) || !leads_to_head(need, target))
    return false;
  const uint64_t repeated = held.chunks - std::min(held.chunks, builds_on.chunks);
  const Version floor = builds_on.floors.lowest();
  const Version base = held.floors.lowest();
  const uint64_t most =
      builds_on.chunks == 0 ? kMostChunksStartedOver : std::max(kMostChunksRepeated, held.chunks / 5);
  return repeated <= most && (floor != 0 || base == 0) &&
         cost_of(target, floor, base, target.version()) <= kMostExtraCostInACrowd;
}

std::optional<Version> crowds_base(Version base, const Position& target, std::span<const Version> callers) {
  Version earliest = base;
  size_t alike = 0;
  for (const Version other : callers) {
    const auto [low, high] = std::minmax(other, base);
    if (cost_of(target, low, high, target.version()) > kMostSpreadOfACrowd) continue;
    earliest = std::min(earliest, other);
    ++alike;
  }
  return alike >= kLeastCrowd ? std::optional(earliest) : std::nullopt;
}

std::vector<Version> nearby_floors(Version base, const Position& target, std::vector<Version> others) {
  std::erase_if(others, [&](Version other) {
    return other == 0 || other >= base || cost_of(target, other, base, target.version()) > kMostFloorCost;
  });
  std::ranges::sort(others);
  others.erase(std::ranges::unique(others).begin(), others.end());
  return others;
}

}  // namespace tidemark
