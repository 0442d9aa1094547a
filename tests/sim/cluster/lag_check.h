// Holds each follower's reported lag against the truth, ten times a second.
#pragma once

#include <set>

#include "sim/cluster/cluster.h"

namespace tidemark::sim {

class LagCheck {
 public:
  explicit LagCheck(Cluster& cluster) : cluster_(cluster) { look(); }

  // For when a peer lies about times.
  void give_up() { given_up_ = true; }
  // Time passed that none of its clocks counted, which it cannot know until it hears from the primary.
  void excuse(const Machine& machine) { excused_.insert(&machine); }
  // Once the fleet is calm and level.
  void expect_all_in_step();

 private:
  void look();

  Cluster& cluster_;
  std::map<Version, Instant> committed_by_;
  std::set<const Machine*> excused_;
  bool given_up_ = false;
};

}  // namespace tidemark::sim
