// What people do to a fleet, on purpose or not. Each tells the auditor what that allows.
// Calls that change a disk need the machine to be stopped.
#pragma once

#include "sim/cluster/cluster.h"

namespace tidemark::sim {

// These run the cluster until they end, and give nothing if a fault got in the way.
std::optional<std::string> take_backup(Cluster& cluster, Machine& from);
std::optional<std::string> make_delta_file(Cluster& cluster, Machine& from, const std::string& ticket,
                                           const TicketTerms& terms = {});
std::optional<Version> carry_delta(Cluster& cluster, Machine& from, Machine& to);

// Without a backup, accepts what is in the directory. Returns whether it got through.
bool restore(Cluster& cluster, Machine& machine, const std::optional<std::string>& backup);
// The primary's, without --force. Returns the version that it keeps, unless it is refused.
std::optional<Version> vouch_for_primary(Cluster& cluster);
// Returns false if a fault got in the way.
bool confirm_tokens(Cluster& cluster);
// The old primary must be stopped. The successor first catches up from the peers, if any are given.
// Without `peers`, not even an empty list, nobody is asked and nothing is refused for what others hold.
bool promote(Cluster& cluster, Machine& successor, const std::optional<std::vector<std::string>>& peers);

// Unless a fault gets in the way before the last step.
void rotate_key(Cluster& cluster, bool abandon = false);

bool define_slice(Cluster& cluster, const std::string& name, const SliceRanges& ranges);
Token issue_token(Cluster& cluster, const std::string& slice);
// Whether the primary has heard of the slice of that ship's token.
bool knows_slice_of(Cluster& cluster, const Machine& ship);
// A new machine with a token for that slice, not started yet.
Machine& add_ship(Cluster& cluster, const std::string& slice);

// The data directory alone: its witness stays.
void replace_data(Cluster& cluster, Machine& machine, const SimDisk& copy);
void wipe_data(Cluster& cluster, Machine& machine);
// It comes back as an empty follower.
void wipe_machine(Cluster& cluster, Machine& machine);

}  // namespace tidemark::sim
