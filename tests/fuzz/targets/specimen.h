#pragma once

#include "fuzz/targets/target.h"
#include "sim/cluster/machine.h"

namespace tidemark::fuzz {

// What a short simulated run leaves behind.
struct Specimen {
  static const Specimen& get();

  Geometry geometry;
  Samples frames;  // a few of each kind
  // The first frames of a link from an empty follower to the primary and back, each after its size.
  std::string upward;
  std::string downward;
  // The same for the follower of a slice, as that changes.
  std::optional<Token> slice_token;
  std::string slice_upward;
  std::string slice_downward;
  std::string backup;
  std::string ticket;
  std::string delta_file;
  SimDisk primary;   // killed with commits in its log
  SimDisk follower;  // killed with steps in its log
  SimDisk staging;   // a follower killed half way through a delta
};

}  // namespace tidemark::fuzz
