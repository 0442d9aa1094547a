// What a follower knows of its link at one moment, and the state that it reports as a result.
#pragma once

#include <optional>
#include <string>

#include "fleet/context.h"
#include "fleet/follower_row.h"
#include "fleet/moment.h"

namespace tidemark {

struct LinkView {
  std::string source;  // empty without one, or while it is silent
  uint32_t depth = 0;
  Duration pace{};  // and the time that it may be quiet
  Instant started;
  Instant last_contact;
  Instant hears_primary_until;
  std::optional<Moment> current_at;  // these two as in Freshness
  std::optional<Moment> committed_at;
  Version held = 0;  // the version that they are about
  TransferProgress transfer;
  LinkFigures figures;        // as the source last gave them
  std::string trouble;        // why it has no source
  std::string trouble_above;  // as in the last Pulse
  std::string divergence;     // set if its history is not the primary's
  uint64_t refusals = 0;      // besides the engine's
};

struct FollowerCondition {
  NodeState state = NodeState::kLoading;
  std::string reason;
  uint64_t lag_ms = 0;
};

FollowerCondition condition_of(const LinkView& link, const ReplicaHealth& health,
                               const FleetContext& context);

}  // namespace tidemark
