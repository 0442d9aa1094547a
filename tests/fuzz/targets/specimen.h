#pragma once

#include "fuzz/targets/target.h"
#include "sim/cluster/machine.h"

namespace tidemark::fuzz {

inline const Path kArchiveDirectory = "/archive";
inline const sim::Settings kColdSettings{.keys = 3000,
                                         .store = {.cache_bytes = 32 << 10, .log_segment_bytes = 16 << 10},
                                         .fleet = {.caches_for_patches = 0, .workers = 2}};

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
  std::string slice_backup;
  std::string slice_ticket;
  std::string slice_delta_file;  // that changes its ranges
  SimDisk ship;                  // at that ticket
  // A follower whose data outgrows its cache, with leaf patches in its log, and its next frames.
  SimDisk cold;
  std::string cold_downward;
  std::string backup_with_slices;
  SimDisk archive;  // a base and two deltas
  std::string backup;
  std::string ticket;
  std::string delta_file;
  SimDisk primary;   // killed with commits in its log
  SimDisk follower;  // killed with steps in its log
  SimDisk staging;   // a follower killed half way through a delta
};

}  // namespace tidemark::fuzz
