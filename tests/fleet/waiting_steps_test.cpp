// Steps that arrive while a follower's engine is busy.
#include "fleet/applier_brake.h"

namespace tidemark::fleet_test {
namespace {

class WaitingSteps : public Fleet {
 protected:
  ~WaitingSteps() override { stop(ship); }

  void start_ship() { start_braked(ship, world.scheduler, network, brake); }

  // Returns the body's size.
  uint64_t receive_a_body_and_apply_none() {
    load(12'000);
    network.set_conditions(ship.name, {.bytes_per_second = 1'000'000, .delay = 10ms});
    start_ship();
    EXPECT_TRUE(within(10s, [&] { return received(ship) > 100'000; }));
    brake->hold();
    run_for(3s);
    churn(10);
    return received(ship);
  }

  uint64_t filed_bytes() {
    uint64_t bytes = 0;
    if (!ship.disk.exists(spool)) return 0;
    for (const std::string& name : ship.disk.list(spool))
      bytes += ship.disk.open(spool / name, Open::kRead)->size();
    return bytes;
  }

  void expect_recovery() {
    tamper<Ask>([this](const auto&, const auto&, Ask&) { ++asks; });
    brake->release();
    expect_all_exact();
    run_for(1s);
    EXPECT_EQ(filed_bytes(), 0);
    EXPECT_EQ(ship.status().snapshots_applied, 1);
    EXPECT_EQ(ship.status().transfers_refused, 0);
  }

  Host& ship = add("ship");
  const Path spool = "/db/spool";
  const uint64_t window = ship.options.fleet.window_bytes;
  std::unique_ptr<ApplierBrake> brake;
  unsigned asks = 0;  // since the brake was released
};

TEST_F(WaitingSteps, BehindALongBodyStayWithinTheWindow) {
  const uint64_t body = receive_a_body_and_apply_none();
  run_for(18s);
  EXPECT_LT(received(ship), body + 4 * window);
  expect_recovery();
  EXPECT_EQ(asks, 0);
}

class WaitingBodies : public WaitingSteps {
 protected:
  // A long delta has arrived, and the blind one after it. Returns the version of that.
  Version receive_two_bodies_and_apply_none() {
    stop(first);
    first.options.fleet.ring_reach = first.options.fleet.costs.longest_blind_steps = 2s;
    start_primary(first);
    load(12'000);
    ship.options.store.cache_bytes = 256 << 10;
    stop(join(ship));
    run_for(100ms);
    load(12'000);
    churn(10);
    network.set_conditions(ship.name, {.bytes_per_second = 400'000, .delay = 10ms});
    tamper<BodyStart>([this](const auto&, const auto&, BodyStart& start) {
      targets.push_back(start.offer.target.version());
    });
    start_ship();
    EXPECT_TRUE(within(10s, [&] { return ship.status().transfer.bytes_done > 100'000; }));
    brake->hold();
    run_for(8s);
    churn(0);
    EXPECT_EQ(targets.size(), 2);
    EXPECT_GT(filed_bytes(), 2 * window);
    return targets.back();
  }

  std::vector<Version> targets;
};

TEST_F(WaitingBodies, GoToAFileOfTheirOwnAndTravelOnce) {
  receive_two_bodies_and_apply_none();
  tamper<Ask>([this](const auto&, const auto&, Ask&) { ++asks; });
  brake->release();
  expect_all_exact();
  EXPECT_EQ(asks, 0);
  run_for(1s);
  EXPECT_EQ(filed_bytes(), 0);
  EXPECT_FALSE(ship.disk.exists("/db/inbox"));
}

TEST_F(WaitingBodies, OutlastAPowerLossAtAnyTimeOrTravelAgain) {
  const Version second = receive_two_bodies_and_apply_none();
  brake->release();
  for (uint64_t operations = 1; !ship.node || ship.version() < second; operations += 7) {
    ship.disk.fault_after(operations, DiskFault::kHalt);
    static_cast<void>(within(5s, [&] { return ship.disk.halted(); }));
    lose_power(ship);
    ship.disk.fault_after(0, DiskFault::kNone);
    start(ship);
  }
  expect_all_exact();
  run_for(1s);
  EXPECT_EQ(filed_bytes(), 0);
}

TEST_F(WaitingBodies, TravelAgainIfTheirFileIsDamaged) {
  receive_two_bodies_and_apply_none();
  ship.disk.ruin(spool / ship.disk.list(spool).front(), filed_bytes() - window);
  brake->release();
  expect_all_exact();
  EXPECT_GT(targets.size(), 2);
}

TEST_F(WaitingSteps, AreFewForAFollowerThatReadsItsDiskThoughTheyComeWithPatches) {
  stop(first);
  first.options.fleet.window_bytes = ship.options.fleet.window_bytes = 1 << 30;
  first.options.fleet.step_bytes = 1 << 20;
  start_primary(first);
  load(12'000);
  run_for(30s);
  ship.options.store.cache_bytes = 256 << 10;
  start_ship();
  ASSERT_TRUE(in_step(ship));
  churn(2);
  run_for(3s);
  brake->hold();
  Version sent = 0;
  tamper<Step>([&](const auto&, const auto&, Step& step) { sent = step.target.point.version; });
  churn(200);
  run_for(5s);
  const Version soon = first.version();
  run_for(5s);
  EXPECT_GT(sent, ship.version());
  EXPECT_LT(sent, soon);
  expect_recovery();
}

TEST_F(WaitingSteps, GiveWayToADeltaThoughTheWindowHasRoomForThemAll) {
  stop(first);
  first.options.fleet.window_bytes = ship.options.fleet.window_bytes = FleetTuning().window_bytes;
  start_primary(first);
  load(2000);
  start_ship();
  ASSERT_TRUE(in_step(ship));
  brake->hold();
  churn(2);
  run_for(60s);
  expect_recovery();
  EXPECT_EQ(primary->status().bodies_encoded, 2);
  EXPECT_LT(ship.status().deltas_applied, 12s / first.options.replica.seal_interval);
}

}  // namespace
}  // namespace tidemark::fleet_test
