// Long transfers that are held up, cut short or outlived, and pages that go bad.
#include "sim/scenario.h"
#include "store/spoil.h"

namespace tidemark::sim {
namespace {

class Transfers : public Scenario {
 protected:
  Transfers() {
    settings.keys = 3000;
    settings.store.checkpoint_interval = 500ms;
    settings.fleet.chunk_bytes = settings.replica.step_bytes = settings.replica.save_bytes = 8000;
    settings.fleet.step_bytes = 8000;
    settings.fleet.piece_bytes = 2000;
    settings.fleet.window_bytes = 16'000;
    settings.fleet.spool_keep = settings.fleet.spool_linger = settings.fleet.ring_reach = 1s;
  }

  // Returns when an emptied follower has about half of a snapshot that takes 10 s.
  void get_half_way(Cluster& cluster) {
    Machine& follower = cluster.follower();
    const uint64_t size = take_backup(cluster, cluster.primary())->size();
    cluster.stop(follower, Stop::kClean);
    wipe_data(cluster, follower);
    cluster.network.set_conditions(follower.name, {.bytes_per_second = size / 10});
    cluster.start(follower);
    ASSERT_TRUE(cluster.run_until([&] { return follower.status().fleet_bytes_received > size / 2; }));
    ASSERT_EQ(cluster.version(follower), 0);
  }
};

TEST_F(Transfers, OneThatStallsWhileItsPagesAreReusedEndsExact) {
  Cluster& cluster = begin();
  get_half_way(cluster);
  cluster.follower().pause_for(30s);
  for (int round = 0; round < 5; ++round) {
    cluster.writer.load(1);
    cluster.run_for(6s);
  }
  converge();
  expect_sound(cluster.follower());
}

TEST_F(Scenario, AFollowerThatIsTooSlowForEachStepStaysInStep) {
  settings.commit_gap = 10ms;
  Cluster& cluster = begin();
  // Each version costs it more than twice the time between two.
  cluster.follower().disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("log"))
      cluster.scheduler.sleep(100ms);
    return DiskFault::kNone;
  });
  cluster.writer.resume();
  cluster.run_for(10s);
  for (int check = 0; check < 15; ++check) {
    const Version committed = cluster.version(cluster.primary());
    cluster.run_for(1900ms);
    ASSERT_GE(cluster.version(cluster.follower()), committed) << "check " << check;
  }
  converge();
}

TEST_F(Transfers, OneWhoseTargetIsGoneGoesOnUnaided) {
  Cluster& cluster = begin();
  get_half_way(cluster);
  cluster.stop(cluster.follower(), Stop::kPowerLoss);
  commit_for(1s);
  cluster.restart(cluster.primary(), Stop::kPowerLoss, 10ms);
  cluster.run_for(10s);
  cluster.start(cluster.follower());
  // Beginning again would take 10 s.
  converge(9s);
  expect_sound(cluster.follower());
}

TEST_F(Transfers, ASnapshotThatOutlastsEveryRetentionStillEndsUnderSteadyWrites) {
  Cluster& cluster = begin();
  get_half_way(cluster);
  cluster.writer.resume();
  Version seen = 0;
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.version(cluster.follower()) > seen; }));
    seen = cluster.version(cluster.follower());
  }
  EXPECT_EQ(cluster.follower().status().snapshots_applied, 1);
}

TEST_F(Transfers, AFollowerAwayPastEveryRetentionSaysHowStaleItIsAndReturnsByDelta) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  cluster.network.isolate(follower.name);
  commit_for(5s);
  cluster.run_for(10min);
  EXPECT_TRUE(follower.status().ready);
  EXPECT_EQ(follower.status().state, NodeState::kOffline);
  EXPECT_GE(follower.status().lag_ms, 600'000);
  cluster.network.heal();
  converge(15s);
  EXPECT_EQ(follower.extra_snapshots(), 0);
}

TEST_F(Transfers, APageWithItsOldBytesUnderANewHeaderIsAnErrorAndThenRepaired) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  const Path data = kDataDirectory / "data";
  restart_cleanly(follower);
  const std::string old_bytes = read_file(follower.disk, data);
  // Twice, so that the first tree's places are in use again.
  for (int round = 0; round < 2; ++round) {
    cluster.writer.load(1);
    converge();
    restart_cleanly(follower);
  }
  converge();
  // A leaf that lies where the first tree did.
  size_t offset = old_bytes.size();
  for (char first = '0'; offset + 4 * 512 > old_bytes.size(); ++first) {
    ASSERT_LT(first, 'z');
    offset = byte_of(page_of(*cluster.view(follower), {&first, 1})) / 512 * 512;
  }
  cluster.stop(follower, Stop::kClean);
  follower.disk.open(data, Open::kExisting)->write(offset, Bytes(old_bytes).substr(offset, 4 * 512));
  follower.damaged = true;

  cluster.network.isolate(follower.name);
  cluster.start(follower);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.version(follower) != 0; }));
  EXPECT_FALSE(cluster.audit(follower, *cluster.view(follower), true));
  cluster.network.heal();
  converge();
  EXPECT_EQ(follower.status().snapshots_applied, 0);
  EXPECT_GE(follower.status().repairs_applied, 1);
  EXPECT_LT(follower.status().fleet_bytes_received, old_bytes.size() / 10);
  expect_sound(follower);
}

}  // namespace
}  // namespace tidemark::sim
