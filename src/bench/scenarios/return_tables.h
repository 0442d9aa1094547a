// Where the time of a convoy's return went, as Markdown tables and figures.
#pragma once

#include "bench/scenarios/convoy_report.h"

namespace tidemark::bench {

// The ships are all of one group. Returns when the last was in step.
double print_return(Rig& rig, const ConvoyFleet& fleet, double from, const std::vector<Returner>& ships,
                    const NodeStates& states);

}  // namespace tidemark::bench
