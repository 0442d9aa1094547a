#include "fleet/uplink/link_view.h"

#include "replica/stored_history.h"

namespace tidemark {
namespace {

// A version is shown a moment before the uplink hears of it, and what it knew does not hold across a jump.
bool knows_of(const LinkView& link, const Label& shown) {
  const auto history = shown.version > link.held ? StoredHistory::of(shown) : std::nullopt;
  return !history || history->lineage->latest_jump() <= link.held;
}

uint64_t lag_ms(const LinkView& link, bool known, const Label& shown, Clock& clock) {
  const Moment now = Moment::now(clock);
  if (known && link.current_at) return to_millis(link.current_at->age_at(now));
  if (shown.version == 0) return to_millis(now.steady - link.started);
  // With no proof since the start or a jump, only wall clocks can say. This node's may be slow, and the word
  // of the primary's may have been long on the way.
  const uint64_t now_ms = clock.unix_micros() / 1000;
  const uint64_t age_ms = now_ms - std::min(now_ms, shown.commit_time_ms);
  if (known && link.committed_at) return std::max(age_ms, to_millis(link.committed_at->age_at(now)));
  const bool heard = link.hears_primary_until != Instant();
  return heard ? age_ms : std::max(age_ms, to_millis(now.steady - link.started));
}

// For a replica whose disk is in order.
std::pair<NodeState, std::string> state_and_reason(const NodeStatus& status, const LinkView& link, bool known,
                                                   const FleetContext& context) {
  const std::string& own = status.state_reason;
  if (!link.divergence.empty()) return {NodeState::kDiverged, link.divergence};
  const auto held_up = [&](std::string reason) {
    for (const std::string& more : {link.trouble_above, link.ration.reason()})
      reason.append(reason.empty() || more.empty() ? "" : "; ").append(more);
    return reason;
  };
  if (!status.ready) {
    const bool explained = link.source.empty() && !link.trouble.empty();
    return {NodeState::kLoading, held_up(explained ? own + "; " + link.trouble : own)};
  }
  if (link.source.empty()) return {NodeState::kOffline, held_up(link.trouble)};
  if (context.now() > link.hears_primary_until && link.transfer.kind == TransferKind::kNone) {
    // Bytes without pulses are data, and the next heartbeat is queued behind them.
    if (!link.cut_off_above && link.last_contact - link.last_pulse > context.tuning.silence_limit / 2)
      return {NodeState::kCatchingUp, held_up(own)};
    const Bytes lack =
        link.depth == 1 && link.cut_off_above
            ? "gives no proof that it is still the primary, as when a pair waits for its standby"
        : link.depth == 1 ? "has sent no heartbeat lately"
                          : "has no word from the primary";
    return {NodeState::kOffline, fmt::format("its source, {}, {}", link.source, lack)};
  }
  if (known && link.current_at && !link.unconfirmed &&
      from_millis(status.lag_ms) < context.tuning.in_step_lag + link.pace)
    return {NodeState::kInStep, own.empty() ? link.ration.reason() : own};
  return {NodeState::kCatchingUp, held_up(own)};
}

}  // namespace

void add_link_status(NodeStatus& status, const LinkView& link, const FleetContext& context) {
  const bool known = knows_of(link, status.label);
  status.role = Role::kFollower;
  status.lag_ms = lag_ms(link, known, status.label, context.environment.clock);
  if (status.state != NodeState::kFailed && status.state != NodeState::kNoSpace)
    std::tie(status.state, status.state_reason) = state_and_reason(status, link, known, context);
  status.last_contact_ms = to_millis(context.now() - link.last_contact);
  status.source = link.source;
  status.month = link.month;
  status.month_bytes = link.month_bytes;
  status.monthly_budget = link.monthly_budget;
  status.budget_spent = link.ration.spent();
  status.pace_ms = to_millis(link.ration.pace);
  status.max_bytes_per_second = link.ration.max_bytes_per_second;
  status.depth = link.depth;
  status.transfer = link.transfer;
  if (!link.source.empty()) status.link = link.figures;
  if (!link.source.empty() && status.state != NodeState::kInStep) status.limit = link.limit;
  if (status.state != NodeState::kInStep) status.outlook = link.outlook;
  if (link.ration.spent()) status.outlook = {.permille = status.outlook.permille};
  if (link.ration.spent() ||
      (link.ration.spending == Spending::kAhead && status.state != NodeState::kInStep)) {
    status.outlook.cause = Cause::kBudget;
    status.outlook.monthly_budget = link.monthly_budget;
  }
  status.transfers_refused += link.refusals;
}

}  // namespace tidemark
