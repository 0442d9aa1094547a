// Followers' clients that send bytes to the primary, which sends them back. Whatever befalls the nodes and
// the links, each end must get a start of what the other sent, once, and nothing that counts as unsent.
#pragma once

#include <deque>

#include "sim/cluster/machine.h"
#include "sim/model/expect.h"

namespace tidemark::sim {

class TunnelCheck {
 public:
  using Machines = std::function<std::vector<Machine*>()>;

  // It draws its own numbers, so that the run's faults do not depend on it.
  TunnelCheck(SimScheduler& scheduler, uint64_t seed, Tally& tally, Machines machines);

  // Once the faults have ended: whether every running follower has had an answer since the first call.
  bool all_are_answered();

 private:
  struct Exchange {
    const Machine* follower = nullptr;
    uint64_t life = 0;
    size_t bytes = 0;
    bool after_faults = false;
    std::unique_ptr<TunnelChannel> near;
    std::unique_ptr<TunnelChannel> far;
    bool arrived = false;
    size_t read_far = 0;
    size_t read_near = 0;
  };

  void tick();
  void open(Machine& follower, size_t bytes);
  void take(ChannelCall call);
  void advance(uint64_t id, Exchange& exchange);

  SimScheduler& scheduler_;
  SeededRandom random_;
  Tally& tally_;
  const Machines machines_;
  std::map<const Machine*, uint64_t> served_in_;  // the life in which each was given a server
  std::vector<ChannelCall> calls_;
  std::deque<Exchange> exchanges_;  // by id
  std::set<uint64_t> open_;
  bool after_faults_ = false;
  std::set<const Machine*> answered_;
};

}  // namespace tidemark::sim
