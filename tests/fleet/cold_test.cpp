// Followers whose data outgrows their cache get leaf patches while they are cold, and apply those steps
// blind.
#include "fleet/fleet_rig.h"
#include "replica/logged_step.h"
#include "transfer/leaf_patches.h"

namespace tidemark::fleet_test {
namespace {

constexpr unsigned kKeys = 12'000;

class Cold : public Fleet {
 protected:
  Cold() { load(kKeys); }

  Host& add_small(const std::string& name, const Host& source) {
    Host& host = add(name);
    host.options.source = source.address();
    host.options.store.cache_bytes = 256 << 10;
    return host;
  }

  // Until every follower has stopped asking for patches.
  void warm_up() {
    churn(2);
    run_for(30s);
    ASSERT_TRUE(all_in_step());
    count_patches();
  }

  void count_patches() {
    patches.clear();
    network.set_tamper([this](const std::string& /*from*/, const std::string& to, const Message& message) {
      const Frame frame = decode_frame(*message);
      patches[to] +=
          std::holds_alternative<StepPatches>(frame) || std::holds_alternative<PatchesToPass>(frame);
      return std::vector{message};
    });
  }

  void crash_for(Host& host, Duration time) {
    lose_power(host);
    run_for(time);
    start(host);
  }

  std::map<std::string, unsigned> patches;
};

TEST_F(Cold, OnlyAFollowerThatHasRestartedGetsPatchesAndOnlyForAWhile) {
  Host& ship = join(add_small("ship", first));
  Host& steady = join(add_small("steady", first));
  Host& roomy = join(add("roomy"));
  warm_up();
  crash_for(roomy, 3s);
  crash_for(ship, 3s);
  ASSERT_TRUE(in_step(ship));
  const NodeStatus back = ship.status();
  EXPECT_GT(back.blind_steps, 50);
  EXPECT_EQ(back.blind_steps, back.deltas_applied);
  EXPECT_EQ(patches[steady.name] + patches[roomy.name], 0);

  warm_up();
  run_for(5s);
  EXPECT_EQ(patches[ship.name], 0);
  expect_all_exact();
}

TEST_F(Cold, TheOnlyFollowerGetsBlindStepsAfterASlowRestart) {
  stop(first);
  first.options.fleet.ring_bytes = 256 << 10;
  first.options.fleet.backlog_bytes = 8 << 20;
  start_primary(first);
  Host& ship = join(add_small("ship", first));
  // Once the ring overflows, the primary finds that old steps save no bytes over a delta.
  for (int i = 0; i < 500; ++i, run_for(50ms)) write(25, 25);
  churn(2);
  run_for(2s);
  stop(ship);
  run_for(8s);
  start(ship);
  ASSERT_TRUE(in_step(ship));
  const NodeStatus back = ship.status();
  EXPECT_GT(back.blind_steps, 130);
  EXPECT_EQ(back.blind_steps, back.deltas_applied);
  expect_all_exact();
}

TEST_F(Cold, AFollowerThatIsCutOffWhileBlindServesEveryKeyAlsoAfterAPowerLoss) {
  Host& ship = join(add_small("ship", first));
  warm_up();
  crash_for(ship, 3s);
  run_for(1s);
  expect_all_exact();
  ASSERT_GT(ship.status().blind_steps, 50);
  const Model data = contents(*first.node->replica().view());
  stop(first);
  EXPECT_EQ(contents(*ship.node->replica().view()), data);
  crash_for(ship, {});
  run_for(2s);
  EXPECT_EQ(contents(*ship.node->replica().view()), data);
}

TEST_F(Cold, AStepThatWouldHaveToBeStagedIsAppliedBlindIfItsPendingLeavesFit) {
  Host& ship = add_small("ship", first);
  ship.options.replica.step_pages = 50;
  join(ship);
  warm_up();
  churn(0);
  lose_power(ship);
  write(80, 1500);
  run_for(3s);
  start(ship);
  expect_all_exact();
  EXPECT_GT(ship.status().blind_steps, 0);
  EXPECT_EQ(ship.status().blind_steps, ship.status().deltas_applied);
}

TEST_F(Cold, TheLogOfOrdinaryStepsIsReplayedWithoutItsLeaves) {
  Host& ship = add_small("ship", first);
  ship.options.store.cache_bytes = 400 << 10;
  join(ship);
  warm_up();
  churn(0);
  run_for(30s);
  const uint64_t blind_steps = ship.status().blind_steps;
  for (int i = 0; i < 4; ++i, run_for(100ms)) write(25, 1000);
  expect_all_exact();
  ASSERT_EQ(ship.status().blind_steps, blind_steps);
  lose_power(ship);

  const auto pages_read = [&](bool blind) {
    const Store store(ship.environment, ship.options.directory, with_step_replay(ship.options.store, blind));
    const uint64_t pages = store.stats().pages_read;
    EXPECT_EQ(contents(*store.current()), contents(*first.node->replica().view()));
    return pages;
  };
  EXPECT_LT(3 * pages_read(true), pages_read(false));
}

TEST_F(Cold, RelaysFetchThePatchesThatAFollowerBelowHasMissedAndThenStop) {
  Host& upper = join(add_relay("upper"));
  Host& lower = add_relay("lower");
  lower.options.source = upper.address();
  join(lower);
  Host& ship = join(add_small("ship", lower));
  warm_up();
  run_for(5s);
  EXPECT_EQ(patches[upper.name] + patches[lower.name], 0);

  crash_for(ship, 3s);
  ASSERT_TRUE(in_step(ship));
  EXPECT_GT(ship.status().blind_steps, 50);
  EXPECT_EQ(ship.status().blind_steps, ship.status().deltas_applied);
  EXPECT_EQ(upper.status().blind_steps + lower.status().blind_steps, 0);

  warm_up();
  run_for(5s);
  EXPECT_EQ(patches[upper.name] + patches[lower.name] + patches[ship.name], 0);
  expect_all_exact();
}

TEST_F(Cold, TheCommitsMadeDuringABodyAreAppliedBlind) {
  Host& ship = join(add_small("ship", first));
  warm_up();
  network.set_conditions(ship.name, {.bytes_per_second = 400'000, .delay = 20ms});
  network.isolate(ship.name);
  network.cut(ship.name);
  run_for(25s);
  load(kKeys);
  const NodeStatus before = ship.status();
  network.rejoin(ship.name);
  ASSERT_TRUE(within(60s, [&] { return ship.version() > before.label.version; }));
  ASSERT_TRUE(in_step(ship));
  const NodeStatus after = ship.status();
  EXPECT_GT(after.blind_steps - before.blind_steps, 40);
  EXPECT_LE(after.deltas_applied - before.deltas_applied, after.blind_steps - before.blind_steps + 3);
  expect_all_exact();
}

TEST_F(Cold, PatchesThatThePrimaryDidNotSignAreNotUsed) {
  Host& ship = join(add_small("ship", first));
  warm_up();
  unsigned changed = 0;
  // With no patch in them, these would do no harm. Only the signature can tell.
  tamper<StepPatches>([&](const std::string& /*from*/, const std::string& /*to*/, StepPatches& frame) {
    frame.patches.packed.at(0) = pack_leaf_patches({});
    ++changed;
  });
  crash_for(ship, 3s);
  run_for(3s);
  EXPECT_GT(changed, 50);
  EXPECT_EQ(ship.status().blind_steps, 0);
  expect_all_exact();
}

TEST_F(Cold, SignedPatchesDoNotCoverForAStepThatWasChanged) {
  expects_refusals = true;
  Host& ship = join(add_small("ship", first));
  warm_up();
  std::optional<Step> earlier;
  tamper<Step>([&](const std::string& /*from*/, const std::string& /*to*/, Step& step) {
    if (const auto other = std::exchange(earlier, step)) step.chunks = other->chunks;
  });
  crash_for(ship, 3s);
  run_for(3s);
  EXPECT_LE(ship.status().blind_steps, 1);
  EXPECT_GT(ship.status().transfers_refused, 0);
  network.set_tamper({});
  expect_all_exact();
}

TEST_F(Cold, ALinkWithNoRoomForPatchesGoesOnWithOrdinarySteps) {
  Host& ship = join(add_small("ship", first));
  warm_up();
  churn(20);
  const uint64_t before = received(ship);
  run_for(10s);
  network.set_conditions(ship.name, {.bytes_per_second = (received(ship) - before) / 10 * 3 / 2});
  crash_for(ship, 3s);
  run_for(40s);
  EXPECT_GT(patches[ship.name], 0);
  count_patches();
  run_for(5s);
  EXPECT_EQ(patches[ship.name], 0);
  EXPECT_EQ(ship.state(), NodeState::kInStep);
  expect_all_exact();
}

TEST_F(Cold, AFollowerThatSparesItsLinkGetsNoPatches) {
  Host& paced = add_small("paced", first);
  paced.options.pace = 100ms;
  join(paced);
  warm_up();
  crash_for(paced, 3s);
  run_for(5s);
  EXPECT_EQ(patches[paced.name], 0);
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
