// Brings the field case to where it is measured, by the short cuts that the options allow, and names each.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

void describe_computers(Rig& rig);
// Prints each node's peak of memory since the last call, and notes it under that name.
void end_memory_phase(Rig& rig, const std::string& phase);
// Each node's peak, beside its cache, and the phase in which it came.
void report_memory(Rig& rig);

void start_primary_again(Rig& rig);
void age_nodes(Rig& rig);
// With the load stopped. It leaves the follower switched off, with none of its old files.
void replace_by_a_backup(Rig& rig, NodeUnderTest& ship);
// With the load stopped, and before they start. It restarts the primary.
void copy_the_primary(Rig& rig, const std::vector<NodeUnderTest*>& followers);

// Loads, ages and seeds, and returns the follower, caught up on a fast disk and link.
NodeUnderTest& set_up_field(Rig& rig);
// Once the follower has missed all but the lead-in. Keeps both disks for later runs, if it is asked to.
void end_absence_set_up(Rig& rig, NodeUnderTest& ship);
// Starts from what was kept, and returns the follower, which is still away.
NodeUnderTest& recall_field(Rig& rig);

}  // namespace tidemark::bench
