// A crash at every single write and sync of an operation, and at every one of the recovery that follows.
#include "sim/scenario.h"
#include "sim/store/store_sim.h"

namespace tidemark::sim {
namespace {

class StoreSweep : public Scenario {
 protected:
  // Returns how many places there were to crash at.
  static uint64_t sweep(uint64_t seed, const std::function<void(StoreSim&)>& operation) {
    for (uint64_t first = 0;; ++first) {
      bool recovered = false;
      for (uint64_t second = 0; !recovered; ++second) {
        SCOPED_TRACE(fmt::format("seed {}, crashes after {} and {} changes", seed, first, second));
        StoreSim sim(seed);
        sim.work(12);
        sim.commit();
        sim.plan_fault(first, DiskFault::kHalt);
        operation(sim);
        if (!sim.disk().halted()) return first;
        sim.stop((seed + second) % 3 != 0);
        sim.plan_fault(second, DiskFault::kHalt);
        recovered = sim.recover() && !sim.disk().halted();
        sim.stop(true);
        sim.recover();
        sim.verify();
      }
    }
  }
};

TEST_F(StoreSweep, OfACommit) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    EXPECT_GE(sweep(seed,
                    [](StoreSim& sim) {
                      sim.commit();
                      sim.sync();
                    }),
              2);
  }
}

TEST_F(StoreSweep, OfACheckpoint) {
  for (uint64_t seed = 0; seed < 3; ++seed)
    EXPECT_GE(sweep(seed, [](StoreSim& sim) { sim.checkpoint(); }), 6);
}

class NodeSweep : public Scenario {
 protected:
  NodeSweep() {
    settings.keys = 120;
    settings.store.checkpoint_interval = 300ms;
    settings.fleet.chunk_bytes = 3000;
    settings.replica.save_bytes = 6000;
  }

  // Crashes the machine at each change that `begin_work` leads to within a second, in a run of its own.
  uint64_t sweep(size_t victim, const std::function<void(Cluster&)>& begin_work) {
    for (uint64_t changes = 0;; ++changes) {
      SCOPED_TRACE(fmt::format("a crash after {} changes", changes));
      Cluster& cluster = begin();
      Machine& machine = cluster.machines[victim];
      begin_work(cluster);
      const uint64_t life = machine.life();
      machine.failing = true;
      machine.disk.fault_after(changes, DiskFault::kHalt);
      if (!cluster.run_until([&] { return machine.life() != life; }, 1s)) return changes;
      crash_through_recovery(cluster, machine);
      converge();
      EXPECT_EQ(cluster.follower().extra_snapshots(), 0);
      expect_sound(machine, Stop::kPowerLoss);
    }
  }

  static void crash_through_recovery(Cluster& cluster, Machine& machine) {
    for (uint64_t changes = 0; machine.node() == nullptr; ++changes) {
      machine.failing = true;
      machine.disk.fault_after(changes, DiskFault::kHalt);
      cluster.start(machine);
    }
    cluster.restart(machine, Stop::kPowerLoss, {});
  }

  static void fall_behind(Cluster& cluster) { miss(cluster, 0.7); }

  static void miss(Cluster& cluster, double share_of_keys) {
    cluster.stop(cluster.follower(), Stop::kClean);
    cluster.writer.load(share_of_keys);
    cluster.run_for(5s);
    cluster.start(cluster.follower());
  }
};

TEST_F(NodeSweep, OfAPrimarysCommitAndCheckpoint) {
  EXPECT_GE(sweep(0,
                  [](Cluster& cluster) {
                    cluster.writer.plan_load(0.5);
                    cluster.writer.resume();
                    cluster.scheduler.after(60ms, [&] { cluster.writer.pause(); });
                  }),
            10);
}

TEST_F(NodeSweep, OfADeltaThatGoesThroughTheLog) { EXPECT_GE(sweep(1, fall_behind), 10); }

TEST_F(NodeSweep, OfAStagedDelta) {
  settings.replica.step_bytes = 100;
  EXPECT_GE(sweep(1, fall_behind), 15);
}

TEST_F(NodeSweep, OfAStagedDeltaOfPatches) {
  settings.keys = 600;
  settings.replica.step_bytes = 100;
  settings.fleet.chunk_bytes = settings.replica.save_bytes = 1000;
  EXPECT_GE(sweep(1, [](Cluster& cluster) { miss(cluster, 0.04); }), 15);
}

TEST_F(NodeSweep, OfASnapshot) {
  settings.replica.step_bytes = 100;
  EXPECT_GE(sweep(1,
                  [](Cluster& cluster) {
                    cluster.stop(cluster.follower(), Stop::kClean);
                    wipe_data(cluster, cluster.follower());
                    cluster.start(cluster.follower());
                  }),
            15);
}

}  // namespace
}  // namespace tidemark::sim
