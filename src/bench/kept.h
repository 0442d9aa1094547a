// A folder in which the field case keeps its set-up for later runs: an image of each node's disk from when
// the follower was away, and what the driver knew then. An image holds the node's witness too, so the node
// takes it for its own disk, where it would refuse a copy of its files.
#pragma once

#include "bench/options.h"

namespace tidemark::bench {

class Rig;

// Whether `options.kept` holds a set-up. Throws kInvalid if it holds another case's, or other files.
bool is_kept(const Options& options);
std::filesystem::path kept_image(const Options& options, const std::string& node_name);

// With all nodes stopped. The folder gets everything or stays empty.
void keep_set_up(Rig& rig);
// Instead of the load, once the nodes are on their kept images.
void recall_set_up(Rig& rig);

}  // namespace tidemark::bench
