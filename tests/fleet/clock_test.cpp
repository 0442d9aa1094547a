// Whatever the clocks do, a follower looks no fresher than it is, and is soon in step again.
#include "fleet/context.h"
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Clocks : public Fleet {
 protected:
  Clocks() {
    ship.options.source = relay.address();
    load(500);
    churn(1);
    join(relay);
    join(ship);
    watch(2s);
  }

  // Checks the ship's lag against the truth every 10 ms.
  void watch(Duration span, bool check = true) {
    for (const Instant end = world.clock.now() + span; world.clock.now() < end; run_for(10ms)) {
      committed_.emplace(first.version(), world.clock.now());
      const NodeStatus status = ship.status();
      const auto next = committed_.upper_bound(status.label.version);
      if (!check || next == committed_.end()) continue;
      const uint64_t stale_ms = to_millis(world.clock.now() - next->second);
      ASSERT_GE(status.lag_ms + slack_ms, stale_ms) << state_name(status.state);
    }
  }

  void freeze(Host& host, Duration span, bool wall_too) {
    host.process->pause_for(span);
    host.clock.stop_for(span);
    watch(span, &host != &ship);
    if (wall_too) host.clock.wall_error -= span;
  }

  void expect_in_step_soon() {
    network.set_conditions("relay", {});
    network.heal();
    watch(5s);
    EXPECT_EQ(ship.state(), NodeState::kInStep);
    EXPECT_LT(ship.status().lag_ms, 300);
  }

  Host& relay = add_relay("relay");
  Host& ship = add("ship");
  uint64_t slack_ms = 300;

 private:
  std::map<Version, Instant> committed_;
};

TEST_F(Clocks, AFollowerThatWakesWithNoLinkKnowsHowLongItSlept) {
  network.isolate("ship");
  freeze(ship, 15s, false);
  EXPECT_NE(ship.state(), NodeState::kInStep);
  watch(3s);
  expect_in_step_soon();
}

TEST_F(Clocks, AFollowerWhoseClocksAllStoodStillLearnsItFromTheFirstHeartbeats) {
  freeze(ship, 15s, true);
  watch(50ms, false);
  expect_in_step_soon();
}

TEST_F(Clocks, AFollowerWhoseClockMissedSomeTimeTakesOneNewRestoreId) {
  for (Host* host : {&ship, &relay}) {
    for (const bool wall_too : {false, true}) {
      const uint64_t before = host->status().label.restore_id;
      network.isolate(host->name);
      freeze(*host, 5s, wall_too);
      watch(3s, false);
      network.heal();
      ASSERT_TRUE(within(10s, [&] { return host->status().label.restore_id != before; }));
      const uint64_t after = host->status().label.restore_id;
      expect_in_step_soon();
      EXPECT_EQ(host->status().label.restore_id, after);
    }
  }
}

TEST_F(Clocks, NoOtherTroubleWithTimeCostsARestoreId) {
  churn(0);
  const uint64_t before = ship.status().label.restore_id;
  const auto expect_same_id = [&](const char* after) {
    network.heal();
    run_for(30s);
    EXPECT_EQ(ship.state(), NodeState::kInStep) << after;
    EXPECT_EQ(ship.status().label.restore_id, before) << after;
  };
  ship.process->pause_for(15s);
  expect_same_id("a pause with the clocks running");
  freeze(ship, 1s, true);
  expect_same_id("a short freeze");
  freeze(first, 15s, true);
  freeze(relay, 15s, true);
  expect_same_id("freezes of the others");
  first.clock.wall_error += 1h;
  ship.clock.wall_error += 2h;
  expect_same_id("steps of wall clocks");
  network.block("relay", "ship");
  run_for(15s);
  expect_same_id("a stall");
  ship.clock.drift(-80);
  run_for(60s);
  expect_same_id("a slewing clock");
  ship.clock.drift(0);
  network.isolate("ship");
  for (int minute = 0; minute < 10; ++minute) {
    ship.clock.stop_for(50ms);
    run_for(60s);
  }
  expect_same_id("drift while away");
  network.isolate("ship");
  first.clock.drift(84);
  ship.clock.drift(-84);
  run_for(600s);
  expect_same_id("opposite slews while away");
}

class AskedForStatus : public Clocks {
 protected:
  // As a client gets it.
  NodeState state_told(Duration limit = 2200ms) {
    const auto told = std::make_shared<std::optional<NodeState>>();
    if (!ship.node->doubts_step()) return ship.state();
    ship.node->confirm_step([=, this] { *told = ship.state(); });
    EXPECT_TRUE(within(limit, [&] { return told->has_value(); }));
    return told->value_or(NodeState::kFailed);
  }
};

TEST_F(AskedForStatus, AFollowerWhoseClocksAllStoodStillIsNotInStep) {
  EXPECT_EQ(state_told(), NodeState::kInStep);
  network.isolate("ship");
  freeze(ship, 15s, true);
  EXPECT_EQ(state_told(), NodeState::kOffline);
}

TEST_F(AskedForStatus, AFollowerIsInStepOverALongRoundTrip) {
  churn(0);
  network.set_conditions("ship", {.delay = 700ms});
  watch(10s);
  ASSERT_EQ(ship.state(), NodeState::kInStep) << ship.status().lag_ms;
  for (int i = 0; i < 10; ++i) EXPECT_EQ(state_told(), NodeState::kInStep);
}

TEST_F(AskedForStatus, AShortPaceAllowsALongerRoundTripButHidesNoFreeze) {
  churn(0);
  ship.node->set_limits({.pace = 1500ms});
  network.set_conditions("ship", {.delay = 1100ms});
  run_for(20s);
  ASSERT_EQ(ship.state(), NodeState::kInStep) << ship.status().lag_ms;
  for (int i = 0; i < 10; ++i) EXPECT_EQ(state_told(3700ms), NodeState::kInStep);
  network.isolate("ship");
  freeze(ship, 15s, true);
  EXPECT_NE(state_told(3700ms), NodeState::kInStep);
}

TEST_F(AskedForStatus, AFollowerWhoseVouchersAreWithheldIsCatchingUpUntilOneComes) {
  tamper<Voucher>([](const auto&, const auto& to, Voucher& voucher) { voucher.nonce += to == "ship"; });
  EXPECT_EQ(state_told(), NodeState::kCatchingUp);
  tamper<Voucher>([](const auto&, const auto&, Voucher&) {});
  expect_in_step_soon();
}

TEST_F(AskedForStatus, AFollowerWithARateABudgetOrAShortPaceAsksToo) {
  churn(0);
  for (const LinkLimits& limits : {LinkLimits{.max_bytes_per_second = 100'000},
                                   LinkLimits{.monthly_bytes = 1'000'000'000'000}, LinkLimits{.pace = 1s}}) {
    for (Host* limited : {&ship, &relay}) {
      limited->node->set_limits(limits);
      expect_in_step_soon();
      EXPECT_EQ(state_told(), NodeState::kInStep);
      network.isolate("ship");
      freeze(ship, 15s, true);
      EXPECT_NE(state_told(), NodeState::kInStep);
      limited->node->set_limits({});
      expect_in_step_soon();
    }
  }
}

TEST_F(AskedForStatus, PollsCostALowRateOneChallengeASecond) {
  churn(0);
  relay.node->set_limits({.max_bytes_per_second = 3000});
  run_for(5s);
  auto challenges = std::make_shared<int>();
  tamper<Question>([=](const auto& from, const auto&, Question&) { *challenges += from == "ship"; });
  for (const Instant end = world.clock.now() + 20s; world.clock.now() < end;)
    ASSERT_EQ(state_told(), NodeState::kInStep);
  EXPECT_GE(*challenges, 15);
  EXPECT_LE(*challenges, 22);
}

TEST_F(AskedForStatus, AVoucherWithoutAnUptimeDoesNotCount) {
  churn(0);
  run_for(2s);
  EXPECT_EQ(state_told(), NodeState::kInStep);
  tamper<Voucher>([this](const auto&, const auto& to, Voucher& voucher) {
    if (to != "ship") return;
    voucher = {.nonce = voucher.nonce, .current = voucher.current};
    voucher.sign(*key);
  });
  EXPECT_NE(state_told(), NodeState::kInStep);
}

TEST_F(Clocks, ARelayWhoseClocksAllStoodStillMisleadsNobody) {
  network.block("primary", "relay");
  freeze(relay, 15s, true);
  watch(3s);
  network.heal();
  expect_in_step_soon();
}

TEST_F(Clocks, ARelayThatLiesInItsProofsHidesNoLag) {
  tamper<Proof>([](const auto& from, const auto&, Proof& proof) {
    if (from == "relay") proof.waited_ms = 3'600'000;
  });
  network.set_conditions("primary", {.delay = 600ms});
  slack_ms = 0;
  watch(10s);
  stop(ship);
  start(ship);
  watch(10s);
  network.set_conditions("primary", {});
  expect_in_step_soon();
}

TEST_F(Clocks, AFollowerBelowARelayAsksThePrimaryOnlyNowAndThen) {
  churn(0);
  auto challenges = std::make_shared<int>();
  tamper<Question>([=](const auto& from, const auto&, Question&) { *challenges += from == "ship"; });
  for (const Instant end = world.clock.now() + 700s; world.clock.now() < end; run_for(100ms))
    ASSERT_EQ(ship.state(), NodeState::kInStep);
  EXPECT_LE(*challenges, 20);
}

TEST_F(Clocks, FollowersAreInStepSoonAfterThePrimarySlept) {
  for (const bool wall_too : {false, true}) {
    freeze(first, 15s, wall_too);
    expect_in_step_soon();
  }
}

TEST_F(Clocks, APrimarysWallClockThatIsSetBackHidesNoLag) {
  network.set_conditions("relay", {.bytes_per_second = 2000, .delay = 20ms});
  watch(10s);
  ASSERT_GT(ship.status().lag_ms, 2000);
  for (const Duration error : {-5s, -20s, 3600s}) {
    first.clock.wall_error = error;
    watch(10s);
  }
  expect_in_step_soon();
}

TEST_F(Clocks, DriftDoesNotAddUp) {
  for (const int permille : {-80, 80}) {
    first.clock.drift(permille);
    ship.clock.drift(-permille);
    watch(60s);
    EXPECT_EQ(ship.state(), NodeState::kInStep);
  }
}

TEST_F(Clocks, AFollowerThatStartsAloneWithASlowClockCountsItsOwnTime) {
  network.isolate("ship");
  stop(ship);
  ship.clock.wall_error = -24h;
  start(ship);
  run_for(30s);
  EXPECT_GE(ship.status().lag_ms, 29'000);
}

TEST_F(Clocks, SmallStepsOfThePrimarysWallClockHideNoLag) {
  slack_ms = 0;
  // The proofs are from the quick link, so no round trip makes up for a date that is too late.
  network.block("ship", "relay");
  network.set_conditions("primary", {.delay = 300ms});
  for (int step = 0; step < 50; ++step) {
    first.clock.wall_error += 150ms;
    watch(170ms);
  }
}

}  // namespace
}  // namespace tidemark::fleet_test
