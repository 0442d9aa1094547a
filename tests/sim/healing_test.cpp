// Large trees lose relays. The gap must be short, and the tree must get shallow again and then keep still.
#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

struct Case {
  size_t relays = 0;
  size_t ships = 0;
  Duration spread{};  // over which the relays fail
  uint64_t seed = 1;
  unsigned faults = 1;
  uint32_t least_depth = 0;  // that holds this many followers
};

class Healing : public Scenario, public testing::WithParamInterface<Case> {
 protected:
  struct Seen {
    std::string source;
    Duration late{};
  };

  void watch(Cluster& cluster, Duration duration) {
    constexpr Duration kLook = 100ms;
    for (; duration > Duration(); duration -= kLook) {
      cluster.run_for(kLook);
      depth = 0;
      for (Machine& machine : cluster.machines) {
        if (machine.is_primary || machine.node() == nullptr) continue;
        const NodeStatus status = machine.status();
        Seen& seen = seen_[&machine];
        seen.late = status.lag_ms >= 2000 ? seen.late + kLook : Duration();
        longest_late = std::max(longest_late, seen.late);
        depth = std::max(depth, status.depth);
        if (!status.source.empty() && std::exchange(seen.source, status.source) != status.source) ++moves;
      }
    }
  }

  uint32_t depth = 0;
  size_t moves = 0;
  Duration longest_late{};

 private:
  std::map<const Machine*, Seen> seen_;
};

TEST_P(Healing, AfterATenthOfTheRelaysLosePower) {
  const Case& fleet = GetParam();
  settings.keys = 100;
  settings.relays = fleet.relays;
  settings.followers = fleet.relays + fleet.ships;
  settings.commit_gap = 2s;
  settings.readers_keep_versions = false;
  Cluster& cluster = begin(fleet.seed);
  for (size_t i = fleet.relays; i < settings.followers; ++i) {
    cluster.network.set_conditions(cluster.follower(i).name, {.bytes_per_second = 6'250'000, .delay = 50ms});
    cluster.restart(cluster.follower(i), Stop::kKill, 100ms);
  }
  cluster.writer.resume();
  watch(cluster, 10s);
  RecordProperty("depth_before", static_cast<int>(depth));
  moves = 0;
  longest_late = {};

  for (unsigned fault = 0; fault < fleet.faults; ++fault) {
    std::set<Machine*> victims;
    // One is at the top, where its loss matters most.
    while (victims.size() < fleet.relays / 10) {
      Machine& relay = cluster.follower(cluster.random.below(fleet.relays));
      if (relay.node() == nullptr || (victims.empty() && relay.status().depth > 1)) continue;
      if (!victims.insert(&relay).second) continue;
      cluster.scheduler.after(cluster.random.between(Duration(1ms), 1ms + fleet.spread),
                              [&] { cluster.stop(relay, Stop::kPowerLoss); });
    }
    watch(cluster, 15s);
  }
  RecordProperty("depth_at_15_s", static_cast<int>(depth));
  watch(cluster, 35s);
  RecordProperty("moves", static_cast<int>(std::exchange(moves, 0)));
  watch(cluster, 10s);
  RecordProperty("depth_at_60_s", static_cast<int>(depth));
  RecordProperty("longest_out_of_step_ms", static_cast<int>(longest_late / 1ms));
  EXPECT_LE(longest_late, 3s);
  EXPECT_LE(depth, fleet.least_depth);
  EXPECT_EQ(moves, 0);
  for (Machine& machine : cluster.machines) {
    if (machine.node() == nullptr) continue;
    EXPECT_LE(machine.status().direct_followers, settings.fleet.max_children) << machine.name;
    EXPECT_EQ(machine.extra_snapshots(), 0) << machine.name;
  }
}

INSTANTIATE_TEST_SUITE_P(Of110, Healing,
                         testing::Values(Case{80, 30, 0s, 1, 1, 3}, Case{80, 30, 6s, 2, 1, 3},
                                         Case{80, 30, 6s, 3, 5, 3}));
// Minutes each. Run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Of999, Healing,
                         testing::Values(Case{699, 300, 6s, 1, 1, 4}, Case{699, 300, 0s, 2, 1, 4},
                                         Case{699, 300, 6s, 3, 5, 4}));

using Lateness = Scenario;

TEST_F(Lateness, AFollowerThatIsLateByItsOwnDiskKeepsItsLateRelay) {
  settings.relays = 1;
  settings.followers = 3;
  settings.fleet.max_children = 2;
  Cluster& cluster = begin();
  cluster.run_for(5s);
  Machine& relay = cluster.follower(0);
  const size_t below = cluster.follower(1).status().source == relay.address() ? 1 : 2;
  Machine& slow = cluster.follower(below);
  ASSERT_EQ(slow.status().source, relay.address());

  for (Machine* machine : {&relay, &slow}) {
    machine->disk.set_wait([&](DiskOperation::Kind kind) {
      if (kind == DiskOperation::Kind::kSync) cluster.scheduler.sleep(2500ms);
    });
  }
  cluster.writer.resume();
  ASSERT_TRUE(cluster.run_until([&] {
    return relay.status().state == NodeState::kCatchingUp && slow.status().state == NodeState::kCatchingUp;
  }));
  cluster.stop(cluster.follower(3 - below), Stop::kClean);  // so that the primary has room
  EXPECT_FALSE(cluster.run_until([&] { return slow.status().source != relay.address(); }, 30s));
  EXPECT_TRUE(cluster.run_until([&] { return slow.status().limit == Limit::kFollower; }, 10s));
}

}  // namespace
}  // namespace tidemark::sim
