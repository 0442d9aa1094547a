// The bytes of the delta that each ship would have got alone. One that it shares can have far more.
#pragma once

#include "bench/scenarios/convoy_report.h"

namespace tidemark::bench {

// Sets `own_bytes` of those that have a ticket. The primary makes the deltas, so call it after all timing.
void measure_own_deltas(Rig& rig, std::vector<Returner>& ships);

}  // namespace tidemark::bench
