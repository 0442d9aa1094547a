// A primary on a slow machine hands over, and one that is only busy does not.
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

constexpr MachineSpeed kSound{.sync_micros = 500};
constexpr MachineSpeed kStarved{.thousandths = 100, .sync_micros = 20'000};
constexpr MachineSpeed kSlowDisk{.sync_micros = 30'000};

class SlowPrimary : public Group {
 protected:
  SlowPrimary() { settings.members = 3; }

  // For that long, each sync of its entries takes 100 ms.
  static void make_commits_late(Region& region, Machine& machine, Duration duration) {
    for (Duration at{}; at < duration; at += 100ms) {
      region.scheduler.after(at, [&] {
        region.hang_disk(machine, 100ms, [](const DiskOperation& operation) {
          return operation.kind == DiskOperation::Kind::kSync && operation.path.contains("entries");
        });
      });
    }
  }

  // In a minute of late commits.
  static int count_changes(Region& region, const std::function<void()>& each_time = [] {}) {
    for (Machine& machine : region.members) make_commits_late(region, machine, 1min);
    int changes = 0;
    const Machine* last = region.primary();
    for (const Instant end = region.clock.now() + 1min; region.clock.now() < end; region.run_for(20ms)) {
      if (region.primary() == nullptr) continue;
      changes += std::exchange(last, region.primary()) != region.primary() ? 1 : 0;
      each_time();
    }
    return changes;
  }
};

TEST_F(SlowPrimary, HandsOverToTheStandbyThatIsFast) {
  for (const MachineSpeed& speed : {kStarved, kSlowDisk}) {
    Region& region = begin();
    Machine& old = *region.primary();
    const std::vector<Machine*> standbys = region.standbys();
    old.speed = standbys.front()->speed = speed;
    make_commits_late(region, old, 20s);
    EXPECT_LT(time_to_resume(old), 15s);
    EXPECT_EQ(region.primary(), standbys.back());
    goes_on();
  }
}

TEST_F(SlowPrimary, StaysWhileCommitsAreInTime) {
  Region& region = begin();
  Machine& old = *region.primary();
  old.speed = kStarved;
  region.run_for(1min);
  EXPECT_EQ(region.primary(), &old);
}

TEST_F(SlowPrimary, StaysIfItIsOnlyBusyOrAllAreSlow) {
  for (const MachineSpeed& speed : {kSound, kStarved, kSlowDisk}) {
    Region& region = begin();
    for (Machine& machine : region.members) machine.speed = speed;
    EXPECT_EQ(count_changes(region), 0);
    goes_on();
  }
}

TEST_F(SlowPrimary, StaysInAPair) {
  settings.members = 2;
  Region& region = begin();
  region.primary()->speed = kStarved;
  EXPECT_EQ(count_changes(region), 0);
}

TEST_F(SlowPrimary, ALoadThatSlowsWhoeverLeadsGoesRoundOnce) {
  Region& region = begin();
  const auto follow_the_lead = [&] {
    for (Machine& machine : region.members) machine.speed = &machine == region.primary() ? kSlowDisk : kSound;
  };
  EXPECT_EQ(count_changes(region, follow_the_lead), 2);
  goes_on();
}

}  // namespace
}  // namespace tidemark::sim
