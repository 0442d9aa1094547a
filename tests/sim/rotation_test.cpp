// Rotations of the primary's key, with faults at each of their steps.
#include <ranges>

#include "replica/follower/abandoned_records.h"
#include "replica/logged_step.h"
#include "replica/saved_keys.h"
#include "replica/stored_history.h"
#include "sim/cluster/rotator.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

KeyList::Rank rank_on(const Machine& machine) { return rank_of(machine.node()->replica().keys().list()); }

class Rotations : public Scenario {
 protected:
  void expect_all_went_on_by_delta(Cluster& cluster) {
    commit_for(1s);
    converge();
    for (Machine& machine : cluster.machines) {
      EXPECT_EQ(rank_on(machine), rank_on(cluster.primary())) << machine.name;
      EXPECT_EQ(machine.extra_snapshots(), 0) << machine.name;
    }
    for (Machine& machine : cluster.machines | std::views::reverse) expect_sound(machine);
  }
};

TEST_F(Rotations, APowerLossAtAnyWriteLeavesOneKeyOrTheOther) {
  for (const bool on_primary : {true, false}) {
    for (uint64_t writes = 0; writes < 30; ++writes) {
      SCOPED_TRACE(fmt::format("after {} writes of the {}", writes, on_primary ? "primary" : "follower"));
      Cluster& cluster = begin(writes);
      Machine& victim = on_primary ? cluster.primary() : cluster.follower();
      victim.disk.fault_after(writes, DiskFault::kHalt);
      const bool rotated = Rotator(cluster).rotate({&cluster.primary()});
      cluster.run_for(3s);
      cluster.stop(victim, Stop::kPowerLoss);
      cluster.start(victim);
      if (rotated) {
        EXPECT_NE(rank_on(cluster.primary()), KeyList::Rank());
      }
      expect_all_went_on_by_delta(cluster);
    }
  }
}

TEST_F(Rotations, FollowersConvergeThroughRandomFaults) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom draw(seed);
    settings = Settings::draw(draw);
    Cluster& cluster = begin(seed);
    // What was on its way with the old key is refused.
    cluster.excuses_refusals = true;
    cluster.writer.resume();
    Rotator rotator(cluster);
    const auto strike = [&](size_t /*step*/) {
      Machine& machine = draw.pick(cluster.machines);
      const uint64_t fault = draw.below(8);
      if (fault == 0)
        cluster.restart(machine, draw.chance(0.5) ? Stop::kKill : Stop::kPowerLoss, draw.between(0s, 5s));
      if (fault == 1) cluster.network.cut(machine.name);
      if (fault == 2) cluster.network.isolate(machine.name);
      if (fault == 3) cluster.network.heal();
      if (fault == 4)
        cluster.network.set_conditions(machine.name, {.bytes_per_second = 20'000, .delay = 100ms});
    };
    for (int rotated = 0; rotated < 3; cluster.run_for(draw.between(0s, 2s)))
      rotated += rotator.rotate({&cluster.primary()}, strike) ? 1 : 0;
    cluster.network.heal();
    for (Machine& machine : cluster.machines) cluster.network.set_conditions(machine.name, {});
    cluster.run_for(6s);
    expect_all_went_on_by_delta(cluster);
  }
}

TEST_F(Rotations, ALongTransferKeepsWhatHasArrived) {
  settings.keys = 10'000;
  const auto bytes_to_join = [&](bool rotates, bool restarts) {
    Cluster& cluster = begin();
    Machine& ship = cluster.add_machine();
    cluster.network.set_conditions(ship.name, {.bytes_per_second = 2000});
    cluster.start(ship);
    EXPECT_TRUE(cluster.run_until([&] { return ship.status().transfer.permille > 700; }, 1h));
    if (rotates) {
      EXPECT_TRUE(Rotator(cluster).rotate({&cluster.primary()}));
    }
    if (restarts) {
      EXPECT_TRUE(cluster.run_until([&] { return rank_on(ship) != KeyList::Rank(); }));
      restart_cleanly(ship);
    }
    converge(1h);
    return cluster.network.wire_bytes(ship.name).received;
  };
  const uint64_t undisturbed = bytes_to_join(false, false);
  EXPECT_LT(bytes_to_join(true, false), undisturbed * 5 / 4);
  EXPECT_LT(bytes_to_join(true, true), undisturbed * 5 / 4);
}

// Stalls let a step of the retired key be under way when the ship asks for the rest.
TEST_F(Rotations, ALongTransferEndsThoughItsSourceWasSlowToTakeUpTheKey) {
  settings.keys = 3000;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Cluster& cluster = begin(seed);
    cluster.excuses_refusals = true;
    Machine& ship = cluster.add_machine();
    cluster.network.set_conditions(ship.name, {.bytes_per_second = 2000});
    cluster.start(ship);
    ASSERT_TRUE(cluster.run_until([&] { return ship.status().transfer.permille > 200; }, 1h));
    cluster.writer.resume();
    cluster.scheduler.set_timing({.stall_chance = 0.03, .longest_stall = 2s, .interleaves = true});
    cluster.run_for(1s);
    ASSERT_TRUE(Rotator(cluster).rotate({&cluster.primary()}));
    cluster.network.set_conditions(ship.name, {});
    cluster.run_for(4s);
    cluster.scheduler.end_stalls();
    cluster.writer.pause();
    cluster.run_until([&] { return cluster.writer.idle(); });
    EXPECT_TRUE(cluster.converge(30s)) << cluster.describe();
  }
}

// It gives a stopped follower false records, in a version of the primary's own epoch that is that far ahead.
void forge_a_version(Machine& follower, Version ahead, bool in_every_leaf) {
  const PrimaryKey& stolen = follower.primary_key();
  Store store(follower.environment(), kDataDirectory, with_step_replay(follower.replica_options().store));
  Commit commit;
  commit.put("false", "record");
  store.current()->scan({}, Direction::kForward, [&](Bytes key, Bytes /*value*/) {
    if (in_every_leaf) commit.put(key, "false");
    return in_every_leaf;
  });
  store.commit(std::span(&commit, 1));
  Label label = store.sync()->label();
  label.version += ahead - 1;
  store.relabel(label);
  Position position = position_of(*store.sync(), stolen.database_key(), *lineage_in(label));
  position.header.sign(stolen);
  store.relabel(label_for(stolen.database_key(), position, label.restore_id, label));
  store.sync();
}

class Forgeries : public Rotations, public testing::WithParamInterface<std::tuple<Version, bool>> {};

TEST_P(Forgeries, AreAbandonedThroughAPowerLossAtAnyWrite) {
  const auto [ahead, in_every_leaf] = GetParam();
  for (uint64_t writes = 0; writes < 60; ++writes) {
    SCOPED_TRACE(writes);
    settings.replica.step_pages = writes % 2 == 0 ? 1 : 4096;  // staged, or logged
    Cluster& cluster = begin(writes);
    cluster.excuses_refusals = true;
    Machine& fooled = cluster.follower();
    cluster.stop(fooled, Stop::kClean);
    fooled.audited = false;
    forge_a_version(fooled, ahead, in_every_leaf);
    cluster.network.isolate(fooled.name);
    cluster.start(fooled);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.version(fooled) != 0; }));
    const uint64_t false_id = fooled.status().label.restore_id;
    commit_for(50ms);

    Rotator rotator(cluster);
    rotator.abandons = true;
    ASSERT_TRUE(rotator.rotate({&cluster.primary()}));
    cluster.restart(fooled, Stop::kClean, 10ms);
    cluster.run_for(1s);
    fooled.disk.fault_after(writes, DiskFault::kHalt);
    cluster.network.heal();
    const auto is_rid_of_it = [&] {
      const SnapshotPtr shown = cluster.view(fooled);
      return shown && !shown->get("false");
    };
    ASSERT_TRUE(cluster.run_until(is_rid_of_it)) << cluster.describe();
    fooled.disk.fault_after(0, DiskFault::kNone);
    // A delta may happen to replace the one false leaf, which nothing can tell afterwards.
    const bool mended_by_chance =
        !in_every_leaf && ahead == 1 && fooled.status().label.restore_id == false_id;
    if (mended_by_chance) {
      EXPECT_EQ(fooled.extra_snapshots(), 0);
    } else {
      EXPECT_GT(fooled.status().label.restore_id, false_id);
      // They might have been the only copy of true commits.
      const Path saved = newest_abandoned_file(fooled.disk, kDataDirectory);
      ASSERT_FALSE(saved.empty());
      EXPECT_TRUE(read_file(fooled.disk, saved).contains(R"("record")"));
    }
    cluster.auditor.forget(fooled.name, 0);
    fooled.audited = true;
    commit_for(1s);
    converge();
    expect_sound(fooled, Stop::kPowerLoss);
  }
}

INSTANTIATE_TEST_SUITE_P(BehindOrBeyondThePrimary, Forgeries,
                         testing::Combine(testing::Values(1, kVersionLimit / 2), testing::Bool()));

TEST_F(Rotations, AFollowerKnowsTheKeyOfARotationThatThePrimaryForgot) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  cluster.stop(follower, Stop::kClean);
  const PrimaryKey first = follower.primary_key();
  const RootKey root(first);
  const SavedKeys saved(follower.disk, follower.replica_options(), first.public_key());
  const PrimaryKey forgotten = root.rotate(first.public_key(), nullptr, {}, follower.environment());
  saved.add(forgotten.list());
  cluster.run_for(2s);
  saved.add(root.rotate(first.public_key(), nullptr, {}, follower.environment()).list());
  const Signature signature = forgotten.sign("test", "message");
  EXPECT_FALSE(saved.ring().verify("test", "message", signature));
  EXPECT_TRUE(saved.ring().with_retired().verify("test", "message", signature));
}

class GroupRotations : public Group, public testing::WithParamInterface<size_t> {
 protected:
  GroupRotations() {
    settings.members = GetParam();
    settings.etcd = GetParam() > 2;
  }

  static std::vector<Machine*> primary_first(Region& region) {
    std::vector<Machine*> members = region.standbys();
    members.insert(members.begin(), region.primary());
    return members;
  }
};

TEST_P(GroupRotations, PauseCommitsForUnderASecond) {
  Region& region = begin();
  Rotator rotator(region);
  for (int round = 0; round < 3; ++round) {
    const size_t empty_before = region.empty_commits;
    // The region's own clients rest for up to 2 s, at times all at once.
    const auto made = std::make_shared<size_t>();
    size_t sent = 0;
    const auto send_one = [&, &primary = *region.primary()](size_t /*step*/) {
      ++sent;
      primary.node()->commit({Commit()}, [made](auto results) { *made += results.front().error ? 0 : 1; });
    };
    const Instant began = region.clock.now();
    ASSERT_TRUE(rotator.rotate(primary_first(region), send_one));
    // A pause might also begin only after the command has ended.
    for (Instant sent_at = began; sent_at < began + 2s; sent_at = region.clock.now()) {
      region.run_for(20ms);
      send_one(0);
      ASSERT_TRUE(region.run_until([&] { return *made == sent; }, 1s));
      EXPECT_LT(region.clock.now() - sent_at, 1s);
    }
    EXPECT_EQ(region.empty_commits - empty_before, 1);
    region.empty_commits += sent;
  }
  goes_on();
}

TEST_P(GroupRotations, LoseNothingIfAnyMemberDiesAtAnyStep) {
  for (size_t step = 0; step < 3 * GetParam(); ++step) {
    for (size_t victim = 0; victim < GetParam(); ++victim) {
      SCOPED_TRACE(fmt::format("member {} before step {}", victim, step));
      Region& region = begin(step);
      const std::vector<Machine*> members = primary_first(region);
      Rotator rotator(region);
      rotator.rotate(members, [&](size_t now) {
        if (now == step) region.restart(*members[victim], Stop::kPowerLoss, 8s);
      });
      region.run_for(10s);
      become_whole();
      for (const Machine* member : members) EXPECT_EQ(rank_on(*member), rank_on(*members.front()));
      EXPECT_TRUE(rotator.rotate(primary_first(region)));
      goes_on();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(PairAndGroup, GroupRotations, testing::Values(2, 3));

}  // namespace
}  // namespace tidemark::sim
