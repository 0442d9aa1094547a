// Which followers that have a source should take another, so that the tree stays shallow and no node feeds
// more than it should. A tree that is as good as it can be made gets no advice.
#pragma once

#include "fleet/tree/fleet_tree.h"

namespace tidemark {

struct Advice {
  uint64_t follower = 0;
  uint64_t to = 0;
  std::vector<std::string> addresses;  // that node's, and others in case it fails; none for the primary
};

// A relay only gives up the followers that it has too many of. The primary, at depth 0, sees to the rest.
std::vector<Advice> reshape(FleetTree tree);

// The fewest levels that could hold these followers, with the relays at the top.
unsigned least_depth(const FleetTree& tree);

}  // namespace tidemark
