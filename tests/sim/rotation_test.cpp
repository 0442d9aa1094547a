// Rotations of the primary's key, with faults at each of their steps.
#include "node/rotation.h"

#include <ranges>

#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

using StepKind = RotationStep::Kind;

// As `key rotate` does it, on a Cluster or a Region.
template <class World>
class Rotator {
 public:
  explicit Rotator(World& world) : world_(world), root_(Founding::of(world.settings.geometry).key) {}

  // The primary comes first. `before_step` is given the number of each call. Returns whether all succeeded.
  bool rotate(const std::vector<Machine*>& members, const std::function<void(size_t)>& before_step = {}) {
    size_t calls = 0;
    const auto call = [&](Machine& member, const RotationStep& step) {
      if (before_step) before_step(calls++);
      return ask(member, step);
    };
    std::vector<RotationOffer> offers;
    for (Machine* member : members) {
      const auto offer = call(*member, {StepKind::kPrepare});
      if (!offer) return false;
      offers.push_back(RotationOffer::decode(*offer));
      if (rank_of(offers.back().list) != rank_of(offers.front().list)) return false;
    }
    const PrimaryKey next = offers.front().next_key(root_, members.front()->environment());
    for (size_t i = 0; i < members.size(); ++i) {
      if (!call(*members[i], {StepKind::kStage, offers.front().sealed_for(offers[i], next)})) return false;
    }
    return std::ranges::all_of(members, [&](Machine* member) {
      return call(*member, {StepKind::kSwitch, next.list()->encode()}).has_value();
    });
  }

 private:
  std::optional<std::string> ask(Machine& member, const RotationStep& step) {
    if (member.node() == nullptr) return std::nullopt;
    const auto answer = std::make_shared<std::optional<std::expected<std::string, Error>>>();
    const uint64_t life = member.life();
    member.node()->rotate_key(
        step, [answer](std::expected<std::string, Error> given) { *answer = std::move(given); });
    world_.run_until([&] { return *answer || member.life() != life; }, 20s);
    return *answer && **answer ? std::optional(***answer) : std::nullopt;
  }

  World& world_;
  const RootKey root_;
};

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
      if (rotated) EXPECT_NE(rank_on(cluster.primary()), KeyList::Rank());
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
    if (rotates) EXPECT_TRUE(Rotator(cluster).rotate({&cluster.primary()}));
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
  region.most_empty_versions = 3;
  for (int round = 0; round < 3; ++round) {
    const Instant began = region.clock.now();
    ASSERT_TRUE(rotator.rotate(primary_first(region)));
    ASSERT_TRUE(region.commits_within(1s));
    EXPECT_LT(region.clock.now() - began, 1s);
    region.run_for(2s);
  }
  goes_on();
}

TEST_P(GroupRotations, LoseNothingIfAnyMemberDiesAtAnyStep) {
  for (size_t step = 0; step < 3 * GetParam(); ++step) {
    for (size_t victim = 0; victim < GetParam(); ++victim) {
      SCOPED_TRACE(fmt::format("member {} before step {}", victim, step));
      Region& region = begin(step);
      region.most_empty_versions = 3;  // two rotations and a takeover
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
