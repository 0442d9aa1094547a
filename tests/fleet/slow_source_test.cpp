// Ships leave a relay that gives them too little, and stay where no other would give more.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

// The primary feeds three relays, and each of those a ship.
class SlowSource : public Fleet {
 protected:
  SlowSource() {
    load(2000);
    for (int i = 0; i < 3; ++i) relays.push_back(&join(add_relay(fmt::format("relay{}", i))));
    for (int i = 0; i < 3; ++i) {
      network.set_conditions(add(fmt::format("ship{}", i)).name, kShipLink);
      ships.push_back(&join(hosts.back()));
      run_for(1s);
    }
    churn(4);
    run_for(5s);
    const uint64_t before = received(ship());
    run_for(2s);
    rate_of_change = (received(ship()) - before) / 2;
  }

  Host& ship() { return *ships.front(); }
  Host& source_of(const Host& follower) {
    return *std::ranges::find(hosts, follower.status().source, &Host::address);
  }
  void throttle(const Host& relay, uint64_t rate) {
    network.set_conditions(relay.name, {.bytes_sent_per_second = rate});
  }
  // How often the ship changes its source meanwhile.
  unsigned moves_within(Duration time) {
    unsigned moves = 0;
    std::string source = ship().status().source;
    std::ignore = within(time, [&] {
      const NodeStatus status = ship().node->status(false);
      if (!status.source.empty() && std::exchange(source, status.source) != status.source) ++moves;
      ++limits[status.limit];
      return false;
    });
    return moves;
  }
  Limit commonest_limit() {
    limits.erase(Limit::kNone);
    return limits.empty()
               ? Limit::kNone
               : std::ranges::max_element(limits, {}, [](auto& each) { return each.second; })->first;
  }
  void expect_in_step_elsewhere(const Host& slow, Duration limit) {
    const Instant began = world.clock.now();
    EXPECT_TRUE(within(limit, [&] {
      return ship().state() == NodeState::kInStep && ship().status().source != slow.address();
    }));
    RecordProperty("in_step_ms", static_cast<int>((world.clock.now() - began) / 1ms));
  }

  static constexpr LinkConditions kShipLink{.bytes_per_second = 6'000'000, .delay = 50ms};
  std::vector<Host*> relays;
  std::vector<Host*> ships;
  uint64_t rate_of_change = 0;
  std::map<Limit, unsigned> limits;
};

TEST_F(SlowSource, ARelayThatIsCurrentButSendsATenthLosesItsShipAndGetsNoOther) {
  Host& slow = source_of(ship());
  throttle(slow, rate_of_change / 10);
  expect_in_step_elsewhere(slow, 15s);
  EXPECT_EQ(slow.state(), NodeState::kInStep);
  EXPECT_EQ(moves_within(30s), 0);
  EXPECT_NE(join(add("newcomer")).status().source, slow.address());
  throttle(slow, UINT64_MAX);
  expect_all_exact();
}

TEST_F(SlowSource, SoDoesASecondThatTheShipIsSentTo) {
  Host& slow = source_of(ship());
  throttle(slow, rate_of_change / 10);
  ASSERT_TRUE(within(10s, [&] { return ship().status().source != slow.address(); }));
  Host& second = source_of(ship());
  throttle(second, rate_of_change / 10);
  expect_in_step_elsewhere(second, 10s);
}

TEST_F(SlowSource, ARelayThatStuttersLosesItsShip) {
  Host& slow = source_of(ship());
  // It is never silent for long, and what it sends in a moment is too little.
  network.set_conditions(slow.name, {.bytes_sent_per_second = 2 * rate_of_change});
  const Instant began = world.clock.now();
  while (ship().status().source == slow.address() && world.clock.now() < began + 15s) {
    network.set_conditions(slow.name, {.bytes_sent_per_second = rate_of_change / 20});
    run_for(900ms);
    network.set_conditions(slow.name, {.bytes_sent_per_second = 2 * rate_of_change});
    run_for(100ms);
  }
  expect_in_step_elsewhere(slow, began + 15s - world.clock.now());
}

// The ship is half way through its body.
class WayBack : public SlowSource {
 protected:
  void SetUp() override {
    churn(0);
    stop(ship());
    for (int i = 0; i < 20; ++i) write(400, 8000);
    run_for(30s);
    write();
    network.set_conditions(ship().name, {.bytes_per_second = 300'000, .delay = 50ms});
    before = received(ship());
    start(ship());
    ASSERT_TRUE(within(10s, [&] { return ship().status().transfer.permille > 400; }));
    body_bytes = ship().status().transfer.bytes_total;
    ASSERT_GT(body_bytes, 400'000);
  }

  uint64_t before = 0;
  uint64_t body_bytes = 0;
};

TEST_F(WayBack, AShipKeepsThePartOfItsBodyWhenItMoves) {
  Host& slow = source_of(ship());
  throttle(slow, 5000);
  expect_in_step_elsewhere(slow, 15s);
  EXPECT_LT(received(ship()) - before, body_bytes * 5 / 4);
  expect_all_exact();
}

TEST_F(WayBack, AShipWhoseRelayIsLostWithThePrimaryGoesOnAtAnotherThatItWasOffered) {
  const Host& lost = source_of(ship());
  const Version version = first.version();
  network.isolate(lost.name);
  network.isolate(first.name);
  EXPECT_TRUE(within(1500ms, [&] {
    const std::string source = ship().status().source;
    return !source.empty() && source != lost.address();
  }));
  EXPECT_TRUE(within(5s, [&] { return ship().version() == version; }));
  EXPECT_LT(received(ship()) - before, body_bytes * 5 / 4);
  network.rejoin(lost.name);
  network.rejoin(first.name);
  expect_all_exact();
}

TEST_F(WayBack, AShipWhoseOwnLinkWasDownKeepsItsRelay) {
  const std::string relay = ship().status().source;
  network.isolate(ship().name);
  run_for(1200ms);
  network.rejoin(ship().name);
  ASSERT_TRUE(in_step(ship()));
  EXPECT_EQ(ship().status().source, relay);
}

TEST_F(SlowSource, ARelayThatWasSlowIsTriedAgainWhenNoOtherIsLeft) {
  for (int i = 0; i < 3; ++i) {
    add(fmt::format("tied{}", i)).options.source = first.address();
    join(hosts.back());
  }
  for (int turn = 0; turn < 3; ++turn) {
    Host& slow = source_of(ship());
    throttle(slow, rate_of_change / 10);
    expect_in_step_elsewhere(slow, 15s);
    throttle(slow, UINT64_MAX);
    run_for(30s);
  }
}

TEST_F(SlowSource, APrimaryThatHasTakenMoreThanItCanFeedGivesThemBack) {
  throttle(first, 4 * rate_of_change);
  for (const Host* relay : relays) throttle(*relay, rate_of_change / 10);
  const auto at_the_primary = [&](const Host* each) { return each->status().source == first.address(); };
  ASSERT_TRUE(within(30s, [&] { return std::ranges::all_of(ships, at_the_primary); }));
  for (const Host* relay : relays) throttle(*relay, UINT64_MAX);
  EXPECT_TRUE(all_in_step(1min));
  expect_all_exact();
}

TEST_F(SlowSource, AShipWhoseOwnLinkIsSlowTriesTwoOthersAndSaysSo) {
  network.set_conditions(ship().name, {.bytes_per_second = rate_of_change / 10, .delay = 50ms});
  EXPECT_LE(moves_within(30s), 2);
  limits.clear();
  EXPECT_EQ(moves_within(2min), 0);
  EXPECT_EQ(commonest_limit(), Limit::kLink);
  network.set_conditions(ship().name, kShipLink);
  expect_all_exact();
}

TEST_F(SlowSource, NobodyMovesInCirclesWhenEverySourceIsSlow) {
  for (const Host* relay : relays) throttle(*relay, rate_of_change / 10);
  throttle(first, 2 * rate_of_change);
  EXPECT_LE(moves_within(2min), 3);
  for (const Host* relay : relays) throttle(*relay, UINT64_MAX);
  throttle(first, UINT64_MAX);
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
