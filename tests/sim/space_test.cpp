// Disk use, counted in the bytes that files have allocated.
#include "sim/fresh_copy.h"
#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

class Space : public Scenario {
 protected:
  Space() {
    settings.keys = 4000;
    settings.readers_keep_versions = false;
    settings.store.checkpoint_interval = 1s;
    settings.store.log_segment_bytes = 4096;
    settings.fleet.chunk_bytes = settings.replica.step_bytes = settings.replica.save_bytes = 16'000;
  }

  // Sets `peak_` to the most that the directory holds from now on.
  void watch(Machine& machine) {
    peak_ = directory_bytes(machine);
    machine.disk.set_fault_hook([this, &machine](const DiskOperation& operation) {
      if (operation.kind != DiskOperation::Kind::kRead) peak_ = std::max(peak_, directory_bytes(machine));
      return DiskFault::kNone;
    });
  }

  // Rewrites about a fifth of the keys in each round.
  static void churn(Cluster& cluster, int rounds) {
    for (int round = 0; round < rounds; ++round) {
      cluster.writer.load(0.2);
      cluster.run_for(1500ms);
    }
  }

  // The follower stops at rest, and the primary moves on. Returns the follower's size.
  uint64_t leave_behind(Cluster& cluster, double share) {
    cluster.run_for(5s);
    cluster.stop(cluster.follower(), Stop::kClean);
    cluster.writer.load(share);
    cluster.run_for(10s);
    return directory_bytes(cluster.follower());
  }

  uint64_t peak_ = 0;
};

TEST_F(Space, FollowersThatAreAwayOrGoneCostThePrimaryNothing) {
  settings.keys = 1500;
  const auto peak_with = [&](size_t followers) {
    settings.followers = followers;
    Cluster& cluster = begin();
    for (size_t i = 0; i < followers; ++i) cluster.stop(cluster.follower(i), Stop::kPowerLoss);
    cluster.run_for(1min);
    // The highest of all depends on when the cleaner happens to run, so each round's is counted.
    uint64_t peaks = 0;
    // The lists of followers are a tenth of a database this small.
    uint64_t lists = 0;
    for (const Path& file : cluster.primary().disk.files(kDataDirectory)) {
      if (file.filename() == "fleet" || file.filename() == "followers")
        lists += read_file(cluster.primary().disk, file).size();
    }
    EXPECT_LT(lists, 100 * (followers + 1));
    for (int round = 0; round < 50; ++round) {
      watch(cluster.primary());
      churn(cluster, 1);
      peaks += peak_ - lists;
    }
    // A tenth never return.
    for (size_t i = followers / 10; i < followers; ++i) cluster.start(cluster.follower(i));
    converge();
    for (size_t i = 0; i < followers; ++i) EXPECT_EQ(cluster.follower(i).extra_snapshots(), 0);
    return peaks;
  };
  const uint64_t alone = peak_with(0);
  const uint64_t with_followers = peak_with(300);
  RecordProperty("ratio", std::to_string(1.0 * with_followers / alone));
  EXPECT_LE(with_followers, 1.05 * alone);
}

TEST_F(Space, ThePrimaryLevelsOffBesideAFollowerThatFrozeInMidTransfer) {
  Cluster& cluster = begin();
  leave_behind(cluster, 1);
  cluster.network.set_conditions(cluster.follower().name, {.bytes_per_second = 20'000});
  cluster.start(cluster.follower());
  cluster.run_for(1s);
  cluster.follower().pause_for(1000h);
  watch(cluster.primary());
  churn(cluster, 15);
  const uint64_t early_peak = peak_;
  churn(cluster, 50);  // ten times the database
  EXPECT_LE(peak_, 1.1 * early_peak);
}

TEST_F(Space, ALongReaderCostsOneCopyAndItComesBack) {
  settings.followers = 0;
  Cluster& cluster = begin();
  Machine& primary = cluster.primary();
  watch(primary);
  churn(cluster, 10);
  const uint64_t early_peak = peak_;
  churn(cluster, 20);  // as long in all as with the reader, since a longer run meets a higher peak
  const uint64_t usual_peak = peak_;
  // A hold keeps whole segments, with their waste.
  const uint64_t one_copy = primary.disk.bytes_in_use(Path(kDataDirectory) / "data");
  SnapshotPtr reader = cluster.view(primary);
  churn(cluster, 30);
  EXPECT_TRUE(cluster.audit(primary, *reader, true));
  EXPECT_LE(peak_, usual_peak + one_copy);
  reader.reset();
  churn(cluster, 3);
  cluster.run_for(5s);
  EXPECT_LE(directory_bytes(primary), early_peak) << one_copy << ' ' << peak_;
}

TEST_F(Space, AFollowersPeakIsItsBasePlusTheChangedPages) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  const auto primary_wrote = [&] {
    return cluster.primary().status().store.pages_written * settings.geometry.page_size;
  };
  cluster.run_for(5s);
  const uint64_t before = primary_wrote();
  const uint64_t base = leave_behind(cluster, 0.1);
  const uint64_t changed = primary_wrote() - before;  // in its one checkpoint
  cluster.start(follower);
  watch(follower);
  converge();
  cluster.run_for(5s);
  RecordProperty("ratio", std::to_string(1.0 * peak_ / (base + changed)));
  EXPECT_GT(peak_, base);
  EXPECT_LE(peak_, 1.05 * (base + changed));
}

TEST_F(Space, ACrashInMidApplyLeavesTheOldVersionAndLeaksNothing) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  const Version old_version = cluster.version(follower);
  const uint64_t base = leave_behind(cluster, 1);
  cluster.network.set_conditions(follower.name, {.bytes_per_second = 20'000});
  for (const double grown : {1.2, 1.4, 1.6}) {
    cluster.start(follower);
    ASSERT_TRUE(cluster.run_until([&] { return directory_bytes(follower) > grown * base; }));
    EXPECT_EQ(cluster.version(follower), old_version);
    expect_sound(follower, Stop::kPowerLoss);
  }
  cluster.start(follower);
  converge();
  cluster.run_for(10s);
  EXPECT_LE(directory_bytes(follower), 1.1 * fresh_copy_bytes(cluster.view(cluster.primary())));
  expect_sound(follower);
}

TEST_F(Space, AFollowerWithoutRoomSaysSoKeepsServingAndGoesOnOnceThereIs) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  const Version old_version = cluster.version(follower);
  const uint64_t base = leave_behind(cluster, 1);
  follower.full = true;
  follower.disk.set_capacity(follower.disk.bytes_in_use() + base / 4);
  cluster.start(follower);
  cluster.run_for(30s);
  EXPECT_EQ(follower.status().state, NodeState::kNoSpace);
  EXPECT_GT(follower.status().needed_disk_bytes, 0);
  EXPECT_EQ(cluster.version(follower), old_version);
  EXPECT_TRUE(cluster.audit(follower, *cluster.view(follower), true));
  follower.disk.set_capacity(UINT64_MAX);
  converge(10s);
  EXPECT_EQ(follower.extra_snapshots(), 0);
}

}  // namespace
}  // namespace tidemark::sim
