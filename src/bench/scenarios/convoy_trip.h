// A convoy's ships leave, and return. Every machine goes through it, and acts on its own nodes.
#pragma once

#include "bench/scenarios/convoy_report.h"

namespace tidemark::bench {

// It begins and ends with all followers in step. The faults are the relays that are lost or slowed, and the
// lost primary. On the driver it prints the figures, and returns each ship's.
std::vector<Returner> leave_and_return(Rig& rig, ConvoyFleet& fleet, ConvoyReport& figures, bool with_faults);

}  // namespace tidemark::bench
