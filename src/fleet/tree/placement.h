// Where a follower that calls a source should be fed from.
#pragma once

#include "fleet/tree/fleet_tree.h"

namespace tidemark {

struct Applicant {
  uint64_t id = 0;
  Approach approach = Approach::kConfigured;
  bool patient = false;  // it has a source, and moves only to one that is in step and has room
  bool relays = false;
  bool has_slice = false;
  bool empty = false;
  bool needs_a_body = false;   // it is empty, or far behind
  uint64_t round_trip_ms = 0;  // from the primary, by way of this source
  std::span<const std::string> avoid;
  std::optional<uint64_t> resumes_at;  // the node that has the rest of a body of which it holds a part
  bool feeds_the_source = false;
  // It is ahead of this source, or level with it and has one already.
  bool gains_nothing_now = false;
};

struct Placement {
  bool taken = false;
  std::vector<const PlacedNode*> relays;  // to try instead, best first; there may be none
};

Placement place(const FleetTree& tree, const Applicant& applicant);

// A few nodes that could feed it, best first. The source itself is among them only if it has room.
std::vector<const PlacedNode*> choose_sources(const FleetTree& tree, const Applicant& applicant,
                                              bool lossy_if_need_be = true);

// The same for the follower of a slice, without the source itself.
std::vector<const PlacedNode*> choose_slice_sources(const FleetTree& tree, const Applicant& applicant);

// Whether it can feed others about as well as its source does.
bool extends(const TreeNode& source, const TreeNode& follower);
// Half of a source's places belong to such relays. For one of them, it gives up another follower.
bool owes_a_place(const FleetTree& tree, const PlacedNode& source);

}  // namespace tidemark
