// Links that are thin, metered, or often cut.
#include "fleet/fleet_rig.h"
#include "fleet/uplink/ration.h"
#include "replica/node_files.h"
#include "replica/saved_revocations.h"

namespace tidemark::fleet_test {
namespace {

constexpr Duration kDay = 24h;

class ThinLink : public Fleet {
 protected:
  uint64_t bytes_of(const Host& host) { return received(host) + network.wire_bytes(host.name).sent; }
  static bool has_inbox(Host& host) { return host.disk.exists(host.options.directory / kInboxFile); }
  void use_chunks_of(size_t bytes) {
    stop(first);
    first.options.fleet.chunk_bytes = bytes;
    start_primary(first);
  }
  void use_real_sizes(Host& host) {
    host.options.fleet.window_bytes = FleetTuning().window_bytes;
    host.options.fleet.piece_bytes = FleetTuning().piece_bytes;
    if (&host == &first) use_chunks_of(256 << 10);
  }
  // Returns the bytes that it takes to get in step, if every contact ends so after 40 kB.
  uint64_t catch_up(Host& ship, const std::function<void()>& end_contact) {
    network.set_conditions(ship.name, {.bytes_per_second = 1000, .delay = 10ms});
    const uint64_t before = received(ship);
    start(ship);
    for (int contacts = 0; contacts < 20 && ship.version() != first.version(); ++contacts) {
      const uint64_t limit = received(ship) + 40'000;
      EXPECT_TRUE(within(2min, [&] { return received(ship) > limit || ship.version() == first.version(); }));
      if (ship.version() != first.version()) end_contact();
    }
    EXPECT_EQ(ship.version(), first.version());
    const uint64_t bytes = received(ship) - before;
    network.set_conditions(ship.name, {});
    expect_all_exact();
    EXPECT_TRUE(within(1s, [&] { return !has_inbox(ship); }));
    return bytes;
  }
  Host& add_ship(Duration pace) {
    add("ship").options.pace = pace;
    return hosts.back();
  }
};

TEST_F(ThinLink, ContactsShorterThanAChunkAddUp) {
  use_chunks_of(1 << 20);
  load(2000);
  Host& ship = add_ship(1min);
  EXPECT_LT(catch_up(ship, [&] { network.cut(ship.name); }), 1.2 * 200'000);
}

TEST_F(ThinLink, PartOfAChunkOutlastsAPowerLoss) {
  use_chunks_of(1 << 20);
  load(2000);
  Host& ship = add_ship(1min);
  EXPECT_LT(catch_up(ship, [&] { lose_power(ship), start(ship); }), 1.3 * 200'000);
}

TEST_F(ThinLink, ADeltaInMemoryOutlastsStopsAndPowerLosses) {
  load(2000);
  Host& ship = add_ship(1min);
  ship.options.replica.deltas_in_memory = true;
  ship.options.replica.step_bytes = 4096;
  ship.options.store.cache_bytes = 16 << 20;
  stop(join(ship));
  run_for(1min);
  load(2000);
  bool gently = false;
  const auto restart = [&] {
    (gently = !gently) ? stop_gracefully(ship) : lose_power(ship);
    start(ship);
  };
  EXPECT_LT(catch_up(ship, restart), 1.3 * 200'000);
}

TEST_F(ThinLink, ADamagedInboxCostsOnlyWhatFollowsTheDamage) {
  use_chunks_of(1 << 20);
  load(2000);
  Host& ship = add_ship(1min);
  const auto damage = [&] {
    stop_gracefully(ship);
    const auto file = ship.disk.open(ship.options.directory / kInboxFile, Open::kExisting);
    file->write(file->size() - 100, "rot");
    start(ship);
  };
  EXPECT_LT(catch_up(ship, damage), 1.3 * 200'000);
  EXPECT_EQ(ship.status().transfers_refused, 0);
}

TEST_F(ThinLink, AStallOf70SecondsEndsNoLink) {
  Host& ship = join(add("ship"));
  unsigned hellos = 0;
  tamper<Hello>([&](const auto& /*from*/, const auto& /*to*/, Hello& /*hello*/) { ++hellos; });
  network.isolate("ship");
  run_for(70s);
  network.rejoin("ship");
  write();
  EXPECT_TRUE(in_step(ship));
  EXPECT_EQ(hellos, 0);
}

TEST_F(ThinLink, APacedFollowersLagIsNeitherUnderstatedNorMuchOverItsPace) {
  load(2000);
  Host& ship = join(add_ship(10s));
  run_for(1s);
  std::map<Version, Instant> committed;
  for (int tick = 0; tick < 300; ++tick) {
    const Version version = write();
    committed[version] = first.clock.now();
    run_for(200ms);
    if (tick < 100) continue;
    const NodeStatus status = ship.status();
    ASSERT_EQ(status.state, NodeState::kInStep);
    ASSERT_LT(status.lag_ms, 11'000);
    if (const auto missed = committed.upper_bound(status.label.version); missed != committed.end()) {
      ASSERT_GE(status.lag_ms, (first.clock.now() - missed->second) / 1ms);
    }
  }
}

TEST_F(ThinLink, AShipStaysInStepAsItsPaceGrows) {
  Host& ship = join(add("ship"));
  for (const Duration pace : {Duration(10s), Duration(2min)}) {
    run_for(3s);
    ship.node->set_limits({.pace = pace});
    for (Duration passed{}; passed < 2 * pace; passed += 1s) {
      write();
      run_for(1s);
      ASSERT_EQ(ship.status().state, NodeState::kInStep) << passed / 1s << " s into " << pace / 1s;
    }
  }
}

TEST_F(ThinLink, AShipLeavesARelayWithoutPowerWithinAPace) {
  Host& relay = join(add_relay("relay"));
  Host& ship = add_ship(10s);
  ship.options.primaries = {relay.address(), first.address()};
  join(ship);
  run_for(21s);
  ASSERT_EQ(ship.status().source, relay.address());
  lose_power(relay);
  EXPECT_TRUE(within(8s, [&] { return ship.status().source == first.address(); }));
}

TEST_F(ThinLink, ADeadRelayInTheListLeavesTheShipsOwnAddressesTheirTurn) {
  Host& relay = join(add_relay("relay"));
  Host& ship = add_ship(10s);
  network.set_conditions(ship.name, {.delay = 1s});
  start(ship);
  run_for(2min);
  ASSERT_EQ(ship.state(), NodeState::kInStep);
  network.isolate(ship.name);
  lose_power(relay);
  run_for(5min);
  network.cut(ship.name);
  run_for(1min);
  network.rejoin(ship.name);
  EXPECT_TRUE(within(20s, [&] { return ship.status().source == first.address(); }));
}

TEST_F(ThinLink, NoSingleClockBeginsAMonth) {
  load(2000);
  Host& ship = add("ship");
  ship.options.monthly_bytes = 1'000'000'000;
  join(ship);
  run_for(1s);
  const uint64_t used = ship.status().month_bytes;
  ASSERT_GT(used, 200'000);
  for (Host* host : {&ship, &first}) {
    for (const Duration error : {400 * kDay, -400 * kDay, Duration()}) {
      lose_power(ship);
      host->clock.wall_error = error;
      start(ship);
      run_for(3s);
      EXPECT_GT(ship.status().month_bytes, used);
    }
  }
  ship.clock.wall_error = first.clock.wall_error = 32 * kDay;
  run_for(3s);
  EXPECT_LT(ship.status().month_bytes, 10'000);
}

TEST_F(ThinLink, AMonthBeginsThoughTheShipsClockIsFarOff) {
  Host& ship = add("ship");
  join(ship);
  run_for(3s);
  for (const Duration error : {400 * kDay, -400 * kDay}) {
    const uint64_t month = ship.status().month;
    stop_gracefully(ship);
    first.clock.wall_error += 32 * kDay;
    ship.clock.wall_error = error;
    start(ship);
    run_for(3s);
    EXPECT_GT(ship.status().month, month);
    EXPECT_LE(ship.status().month, month + 2);
  }
}

TEST_F(ThinLink, ABudgetStopsATransferAndMoreLetsItGoOn) {
  load(6000);
  Host& ship = add("ship");
  ship.options.monthly_bytes = 400'000;
  start(ship);
  run_for(1h);
  EXPECT_EQ(ship.version(), 0);
  EXPECT_GT(bytes_of(ship), 350'000);
  EXPECT_LE(bytes_of(ship), 400'000);
  ship.node->set_limits({});
  EXPECT_TRUE(in_step(ship));
  EXPECT_LT(bytes_of(ship), 800'000);
}

TEST_F(ThinLink, APowerLossAtAnyMomentOfABurstForgetsNoBytes) {
  use_real_sizes(first);
  Host& ship = add("ship");
  use_real_sizes(ship);
  ship.options.monthly_bytes = 50'000'000'000;
  join(ship);
  for (const uint64_t arrived : {100'000, 300'000, 600'000}) {
    run_for(10s);
    const uint64_t counted = ship.status().month_bytes;
    const uint64_t before = received(ship);
    write(12'000, 12'000);
    ASSERT_TRUE(within(10s, [&] { return received(ship) > before + arrived; }));
    const uint64_t carried = received(ship) - before;
    lose_power(ship);
    start(ship);
    EXPECT_GE(ship.status().month_bytes, counted + carried);
    EXPECT_LE(ship.status().month_bytes, counted + 6 * carried + 300'000);
    ASSERT_TRUE(in_step(ship));
  }
}

TEST_F(ThinLink, ABudgetLeavesALongLinkMostOfItsSpeed) {
  use_real_sizes(first);
  load(60'000);
  std::vector<Duration> took;
  for (const uint64_t budget : {0, 1'000'000'000}) {
    Host& ship = add(fmt::format("ship{}", budget));
    use_real_sizes(ship);
    ship.options.monthly_bytes = budget;
    network.set_conditions(ship.name, {.bytes_per_second = 1'000'000, .delay = 300ms});
    const Instant began = world.clock.now();
    start(ship);
    ASSERT_TRUE(in_step(ship, 10min));
    took.push_back(world.clock.now() - began);
  }
  EXPECT_LT(took[1], took[0] * 3 / 2);
}

TEST_F(ThinLink, ARevokedFollowerWithoutAPaceCallsLessAndLess) {
  Host& ship = join(add("ship"));
  world.await<std::expected<void, Error>>([&](auto done) { first.node->revoke_token("ship", done); }).value();
  run_for(20min);
  unsigned hellos = 0;
  tamper<Hello>([&](const auto& /*from*/, const auto& /*to*/, Hello& /*hello*/) { ++hellos; });
  run_for(20min);
  EXPECT_EQ(ship.state(), NodeState::kOffline);
  EXPECT_GE(hellos, 2);
  EXPECT_LE(hellos, 5);
}

TEST_F(ThinLink, ATinyRateKeepsItsLink) {
  Host& ship = add("ship");
  ship.options.max_bytes_per_second = 100;
  join(ship);
  unsigned hellos = 0;
  tamper<Hello>([&](const auto& /*from*/, const auto& /*to*/, Hello& /*hello*/) { ++hellos; });
  write(100);
  EXPECT_TRUE(within(10min, [&] { return ship.version() == first.version(); }));
  EXPECT_EQ(hellos, 0);
}

TEST_F(ThinLink, AStepThatOutlastsEveryContactArrives) {
  stop(first);
  first.options.fleet.step_bytes = 4 << 20;
  first.options.fleet.ring_reach = 10min;
  start_primary(first);
  Host& relay = join(add_relay("relay"));
  add("ship").options.source = relay.address();
  join(hosts.back());
  network.set_conditions(relay.name, {.bytes_per_second = 8000, .delay = 10ms});
  write(1000);
  for (int contacts = 0; contacts < 8 && relay.version() != first.version(); ++contacts) {
    run_for(4s);
    network.cut(relay.name);
  }
  EXPECT_EQ(relay.version(), first.version());
  network.set_conditions(relay.name, {});
  expect_all_exact();
}

TEST_F(ThinLink, ShortContactsAddUpThoughEachFindsItsBodyGone) {
  load(8000);
  use_chunks_of(1 << 20);
  Host& ship = add("ship");
  network.set_conditions(ship.name, {.bytes_per_second = 1'000'000, .delay = 10ms});
  start(ship);
  for (int contacts = 0; contacts < 20 && ship.version() != first.version(); ++contacts) {
    const uint64_t limit = received(ship) + 200'000;
    ASSERT_TRUE(within(1min, [&] { return received(ship) > limit || ship.version() == first.version(); }));
    network.cut(ship.name);
    stop(first);
    start_primary(first);
  }
  EXPECT_EQ(ship.version(), first.version());
}

class LongRevocations : public ThinLink {
 protected:
  void revoke(int count) {
    for (; count > 0; --count) {
      const std::string name = fmt::format("voyage-{}", revoked_++);
      world.await<std::expected<void, Error>>([&](auto done) { first.node->revoke_token(name, done); })
          .value();
    }
  }
  size_t known_to(Host& host) {
    run_for(100ms);
    const Replica& replica = host.node->replica();
    return SavedRevocations(host.disk, replica.options(), replica.keys()).read().list.names().size();
  }

 private:
  int revoked_ = 0;
};

TEST_F(LongRevocations, OnlyWhatHasChangedTravels) {
  Host& ship = join(add_ship(10s));
  revoke(500);
  run_for(1s);
  EXPECT_EQ(known_to(ship), 500);
  EXPECT_LT(bytes_of(ship), 500 * 120);

  stop_gracefully(ship);
  revoke(1);
  const uint64_t before = bytes_of(ship);
  join(ship);
  EXPECT_EQ(known_to(ship), 501);
  EXPECT_LT(bytes_of(ship) - before, 8000);
}

TEST_F(LongRevocations, ShortContactsAddUp) {
  revoke(300);
  Host& ship = join(add("ship"));
  stop_gracefully(ship);
  revoke(700);
  write();
  network.set_conditions(ship.name, {.bytes_per_second = 4000, .delay = 10ms});
  start(ship);
  for (int contacts = 0; contacts < 15 && ship.version() != first.version(); ++contacts) {
    run_for(4s);
    network.cut(ship.name);
  }
  EXPECT_EQ(ship.version(), first.version());
  EXPECT_EQ(known_to(ship), 1000);
}

TEST_F(LongRevocations, TheyKeepToTheRate) {
  revoke(1000);
  write();
  Host& ship = add("ship");
  ship.options.max_bytes_per_second = 4000;
  start(ship);
  run_for(10s);
  EXPECT_LT(received(ship), 45'000);
  EXPECT_TRUE(in_step(ship, 1min));
  EXPECT_EQ(known_to(ship), 1000);
}

TEST_F(ThinLink, ASpentBudgetShowsAtThePrimaryAndExcusesNoLag) {
  Host& ship = add_ship(10s);
  ship.options.monthly_bytes = 600'000;
  join(ship);
  EXPECT_FALSE(row_of(ship).budget_spent);
  load(6000);
  ASSERT_TRUE(within(10min, [&] { return row_of(ship).budget_spent; }));
  EXPECT_EQ(row_of(ship).pace_ms, 10'000);
  ship.node->set_limits({});
  EXPECT_TRUE(within(1min, [&] { return !row_of(ship).budget_spent; }));
}

TEST_F(ThinLink, PowerLossesAddLittleToTheMonthsCount) {
  load(2000);
  Host& ship = add("ship");
  ship.options.monthly_bytes = 50'000'000'000;
  join(ship);
  for (int crashes = 0; crashes < 5; ++crashes) {
    run_for(5s);
    const uint64_t before = ship.status().month_bytes;
    lose_power(ship);
    join(ship);
    EXPECT_GE(ship.status().month_bytes, before);
    EXPECT_LT(ship.status().month_bytes, before + 1'000'000);
  }
}

TEST_F(ThinLink, APromotionOrARestoreLeavesNoInbox) {
  use_chunks_of(1 << 20);
  Host& ship = join(add("ship"));
  network.set_conditions(ship.name, {.bytes_per_second = 1000, .delay = 10ms});
  stop(ship);
  run_for(1min);
  load(2000);
  start(ship);
  ASSERT_TRUE(within(1min, [&] { return has_inbox(ship); }));
  stop_gracefully(ship);
  stop(first);
  ASSERT_TRUE(has_inbox(ship));
  ASSERT_EQ(attempt(promote, ship, {.abandon = true}).refusal, "");
  EXPECT_FALSE(has_inbox(ship));
}

TEST(Ration, ThePaceSettlesWhereTheBudgetLastsTheMonth) {
  const LinkLimits limits{.pace = 1s, .monthly_bytes = 3'000'000'000};
  Rationer rationer;
  double used = 0;
  for (Duration left = 31 * kDay; left > 1h; left -= 1min) {
    const Ration ration =
        rationer.decide(limits, static_cast<uint64_t>(used), left, Instant(32 * kDay - left));
    ASSERT_TRUE(ration.takes_data());
    ASSERT_LT(ration.pace, 5min);
    used += 60 * (700 + 4000 / std::sqrt(static_cast<double>(ration.pace / 1s)));
  }
  EXPECT_GT(used, 2.9e9);
}

}  // namespace
}  // namespace tidemark::fleet_test
