// A follower that has a long log to replay receives meanwhile what follows it.
#include "base/attempt.h"
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class HeadStart : public Fleet {
 protected:
  static constexpr unsigned kAllKeys = 20'000;

  HeadStart() {
    load(kAllKeys);
    ship.options.store.cache_bytes = 512 << 10;
    ship.options.replica.long_replay_bytes = 1;
    join(ship);
    run_for(5s);
    load_for(1s);
    run_for(100ms);
    network.set_conditions(ship.name, {.bytes_per_second = 300'000, .delay = 20ms});
  }

  void load_for(Duration time) {
    for (const Instant end = world.clock.now() + time; world.clock.now() < end; run_for(200ms))
      write(5, kAllKeys);
  }

  // The world goes on at the replay's first read of a page, which then has the fault that `meanwhile`
  // returns.
  void start_slowly(const std::function<DiskFault()>& meanwhile) {
    ship.disk.set_fault_hook([&, read_log = false, waited = false](const DiskOperation& operation) mutable {
      if (operation.kind != DiskOperation::Kind::kRead) return DiskFault::kNone;
      read_log |= operation.path.contains("/log.");
      const bool waits = read_log && operation.path.ends_with("/data") && !std::exchange(waited, true);
      return waits ? meanwhile() : DiskFault::kNone;
    });
    const auto started = tidemark::attempt([&] { start(ship); });
    ship.disk.set_fault_hook({});
    if (!started) ship.process->kill();
  }
  // Returns the bytes that it received during the replay.
  uint64_t start_slowly(Duration replay) {
    const uint64_t before = received(ship);
    uint64_t bytes = 0;
    start_slowly([&] {
      load_for(replay);
      bytes = received(ship) - before;
      return DiskFault::kNone;
    });
    return bytes;
  }

  Host& ship = add("ship");
};

TEST_F(HeadStart, ABlindDeltaArrivesDuringTheReplayAndOnlyOnce) {
  lose_power(ship);
  load_for(60s);
  const uint64_t early = start_slowly(3s);
  EXPECT_GT(early, 2 * ship.options.fleet.window_bytes);
  const uint64_t before = received(ship);
  ASSERT_TRUE(in_step(ship));
  EXPECT_LT(received(ship) - before, early / 10);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  expect_all_exact();
}

TEST_F(HeadStart, TheVoucherComesMeanwhileSoThatItServesAtOnce) {
  lose_power(ship);
  start_slowly(3s);
  run_for(10ms);
  EXPECT_TRUE(ship.status().ready);
  EXPECT_FALSE(ship.status().unvouched);
  EXPECT_EQ(ship.version(), first.version());
  expect_all_exact();
}

TEST_F(HeadStart, StillAwaitsAVoucherIfNoSourceCouldBeReachedDuringTheReplay) {
  lose_power(ship);
  stop(first);
  start_slowly([&] {
    run_for(3s);
    start_primary(first);
    return DiskFault::kNone;
  });
  run_for(10ms);
  EXPECT_FALSE(ship.status().ready);
  expect_all_exact();
}

TEST_F(HeadStart, NoVersionCountsAsHeldBeforeItHasBeenReplayed) {
  const Version saved = ship.status().store.saved_version;
  ASSERT_LT(saved, ship.version());
  lose_power(ship);
  start_slowly([&] {
    load_for(3s);
    EXPECT_EQ(row_of(ship).state, NodeState::kLoading);
    EXPECT_EQ(row_of(ship).version, saved);
    return DiskFault::kNone;
  });
  expect_all_exact();
}

TEST_F(HeadStart, OutlastsALinkThatIsCutDuringTheReplay) {
  lose_power(ship);
  load_for(60s);
  start_slowly([&] {
    for (int cuts = 0; cuts < 3; ++cuts, network.cut(ship.name)) load_for(400ms);
    load_for(3s);
    return DiskFault::kNone;
  });
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

TEST_F(HeadStart, OutlastsAPowerLossDuringTheReplay) {
  lose_power(ship);
  load_for(60s);
  start_slowly([&] {
    load_for(3s);
    return DiskFault::kHalt;
  });
  ASSERT_EQ(ship.node, nullptr);
  lose_power(ship);
  start_slowly(1s);
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

TEST_F(HeadStart, WhatArrivedIsRefusedIfTheReplayEndsElsewhere) {
  expects_refusals = true;
  const Version last = ship.version();
  lose_power(ship);
  load_for(20s);
  start_slowly([&] {
    load_for(3s);
    // Just after the preview has read it.
    const uint64_t size = ship.disk.open("/db/data", Open::kRead)->size();
    for (uint64_t offset = 8192; offset < size; offset += 512) ship.disk.rot("/db/data", offset);
    return DiskFault::kNone;
  });
  EXPECT_LT(ship.version(), last);
  expect_all_exact();
  EXPECT_GT(ship.status().transfers_refused, 0);
}

TEST_F(HeadStart, IsNotForARelayOrAShortLog) {
  lose_power(ship);
  ship.options.replica.long_replay_bytes = 1 << 20;
  EXPECT_EQ(start_slowly(1s), 0);
  ASSERT_TRUE(in_step(ship));
  run_for(5s);
  load_for(1s);
  lose_power(ship);
  ship.options.replica.long_replay_bytes = 1;
  ship.options.fleet_listen = ship.address();
  EXPECT_EQ(start_slowly(1s), 0);
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
