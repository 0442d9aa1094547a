// What a follower knows of its link at one moment, and the state that it reports as a result.
#pragma once

#include <optional>
#include <string>

#include "fleet/context.h"
#include "fleet/moment.h"
#include "fleet/uplink/ration.h"
#include "status/follower_row.h"
#include "status/limit.h"

namespace tidemark {

struct LinkView {
  std::string source;  // empty without one, or while it is silent
  uint32_t depth = 0;
  Duration pace{};  // as it was asked for
  uint64_t month = 0;
  uint64_t month_bytes = 0;
  uint64_t monthly_budget = 0;
  Ration ration;
  bool checks_step = true;   // neither it nor a relay above it is quiet
  bool unconfirmed = false;  // as StepCheck::overdue
  Instant started;
  Instant last_contact;
  Instant hears_primary_until;
  Instant last_pulse;
  bool cut_off_above = false;        // by that pulse
  std::optional<Moment> current_at;  // these two as in Freshness
  std::optional<Moment> committed_at;
  Version held = 0;  // the version that they are about
  TransferProgress transfer;
  Limit limit = Limit::kNone;
  Outlook outlook;
  LinkFigures figures;        // as the source last gave them
  std::string trouble;        // why it has no source
  std::string trouble_above;  // as in the last Pulse
  std::string divergence;     // set if its history is not the primary's
  uint64_t refusals = 0;      // besides the engine's
};

// Turns a replica's status into its follower's.
void add_link_status(NodeStatus& status, const LinkView& link, const FleetContext& context);

}  // namespace tidemark
