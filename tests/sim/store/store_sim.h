// One store on a faulty disk, checked against the model. Any broken promise throws Violation.
#pragma once

#include "sim/model/history.h"
#include "sim/store/sent_ids.h"
#include "support/sim_environment.h"

namespace tidemark::sim {

class StoreSim {
 public:
  explicit StoreSim(uint64_t seed);

  // Random work and faults.
  void run();

  // The parts of a run. While the disk has a fault, they swallow the Errors that it explains.
  void work(size_t steps);
  void commit();
  void sync();
  void checkpoint();
  void plan_fault(uint64_t changes_before, DiskFault fault);
  void stop(bool power_loss);
  // Returns whether it got through, which only a disk fault may prevent.
  bool recover();
  void verify();

  SimDisk& disk() { return world_.disk; }
  [[nodiscard]] const Tally& tally() const { return tally_; }

 private:
  struct Step {
    StateId state;
    std::optional<Digest> root;  // once it was shown
  };

  template <class Action>
  bool attempt(const Action& action);
  void accept(StateId id, const CommitResult& result);
  void resend();
  void relabel();
  void read();
  void maintain();
  void check(const Snapshot& snapshot, bool whole);
  void disturb();
  void reopen(bool power_loss);
  void damage_a_file();
  void compare_with_a_quiet_store();

  SimEnvironment world_;
  SeededRandom& random_ = world_.random;
  Geometry geometry_;
  History history_;
  SentIds ids_{random_};
  Tally tally_;
  std::map<Version, Step> line_;   // up to the tip
  Version durable_ = 1;            // shown or acknowledged
  std::vector<StateId> in_doubt_;  // in a call that failed with an I/O error
  bool faulty_ = false;            // a write or sync has failed, or is going to
  bool full_ = false;
  bool overwrites_fail_ = false;  // while it is full
  bool damaged_ = false;
  bool maintaining_ = false;
  std::optional<Store> store_;
  std::vector<SnapshotPtr> held_;
};

}  // namespace tidemark::sim
