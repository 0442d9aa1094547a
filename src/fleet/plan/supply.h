// The part of the planner that says where a body comes from: the cache, the source above, or an encoder here.
#pragma once

#include "fleet/plan/plan.h"

namespace tidemark {

// The stored body that serves the need at the least cost, though perhaps with another target.
std::optional<size_t> find_stored(const Need& need, const Catalog& catalog);
// Whether it is a stored delta toward that head, which can lead over a gap in a chain of steps.
bool leads_toward(const StoredBody& body, const Position& head);
// One of those from just that version.
std::optional<size_t> find_bridge(const std::vector<StoredBody>& bodies, Version base, const Position& head);

// These add to a plan that has its need. The first returns whether the cost of sharing has yet to be found.
bool weigh_sharing(Plan& plan, const Catalog& catalog);
void choose_supply(Plan& plan, const Catalog& catalog);
// Likewise, for a need with a base in the head's history. Returns false if no blind delta can be had.
bool choose_blind_delta(Plan& plan, CopyWait& wait, const Catalog& catalog);

// Whether a relay should wait for that copy. Encoding a `long_body` would make it late, so for that it also
// waits while the tree above it heals.
bool awaits_copy(const CopyRequest& request, CopyWait& wait, bool long_body, const CopyRoute& route,
                 const FleetTuning& tuning, Instant now);
Duration patience_for_copy(bool long_body, const CopyRoute& route, const FleetTuning& tuning);

// For a relay's request, on behalf of its followers.
Plan plan_copy(const CopyRequest& request, const CopyWait& wait, const Catalog& catalog);

}  // namespace tidemark
