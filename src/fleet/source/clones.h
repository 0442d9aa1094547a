// Finds followers that share an id because they were cloned from one image, witness included. A follower
// has one run at a time, so if an earlier run keeps reporting after a later one began, there are two.
#pragma once

#include <map>

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

class Clones {
 public:
  explicit Clones(const FleetContext& context) : context_(context) {}

  void see(const FollowerReport& follower);
  // Adds the runs that must take a new id to a pulse's, and forgets those that have gone quiet.
  void name_in(Pulse& pulse);

 private:
  struct Run {
    Instant first;
    Instant last;
    Duration quiet{};  // as in FollowerReport
    bool clone = false;
  };

  const FleetContext& context_;
  std::map<std::pair<uint64_t, uint64_t>, Run> runs_;  // by follower id and run id
};

}  // namespace tidemark
