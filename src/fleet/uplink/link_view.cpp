#include "fleet/uplink/link_view.h"

#include "replica/annex.h"

namespace tidemark {
namespace {

// A version is shown a moment before the uplink hears of it, and what it knew does not hold across a jump.
std::optional<Instant> current_at(const LinkView& link, const Label& shown) {
  const auto annex = shown.version > link.held ? Annex::of(shown) : std::nullopt;
  return annex && annex->lineage->latest_jump() > link.held ? std::nullopt : link.current_at;
}

uint64_t lag_ms(std::optional<Instant> current, const ReplicaHealth& health, const FleetContext& context) {
  if (current) return to_millis(context.now() - *current);
  if (health.label.version == 0) return 0;
  // With no word from the primary since the start or a jump, only the wall clock can say.
  const uint64_t now_ms = context.environment.clock.unix_micros() / 1000;
  return now_ms - std::min(now_ms, health.label.commit_time_ms);
}

}  // namespace

FollowerCondition condition_of(const LinkView& link, const ReplicaHealth& health,
                               const FleetContext& context) {
  const std::optional<Instant> current = current_at(link, health.label);
  const uint64_t lag = lag_ms(current, health, context);
  if (health.condition == ReplicaHealth::Condition::kFailed) return {NodeState::kFailed, health.reason, lag};
  if (health.condition == ReplicaHealth::Condition::kNoSpace)
    return {NodeState::kNoSpace, health.reason, lag};
  if (!link.divergence.empty()) return {NodeState::kDiverged, link.divergence, lag};
  if (!health.ready) {
    const bool explained = link.source.empty() && !link.trouble.empty();
    return {NodeState::kLoading, explained ? health.reason + "; " + link.trouble : health.reason, lag};
  }
  if (link.source.empty()) return {NodeState::kOffline, link.trouble, lag};
  if (context.now() > link.hears_primary_until && link.transfer.kind == TransferKind::kNone) {
    return {NodeState::kOffline, fmt::format("its source, {}, has no word from the primary", link.source),
            lag};
  }
  const bool in_step = current && from_millis(lag) < context.tuning.in_step_lag + link.pace;
  return {in_step ? NodeState::kInStep : NodeState::kCatchingUp, health.reason, lag};
}

}  // namespace tidemark
