// Followers that are set up as in the manual, with only the primary's address, get what any node has.
#include "fleet/fleet_rig.h"
#include "group/leave.h"

namespace tidemark::fleet_test {
namespace {

class Converging : public Fleet, public testing::WithParamInterface<unsigned> {};

TEST_P(Converging, WithoutThePrimaryAllReachTheNewestVersionOfAnyRelay) {
  SeededRandom random(GetParam());
  load(300);
  for (int i = 0; i < 12; ++i)
    join(i % 2 == 0 ? add_relay(fmt::format("relay{}", i)) : add(fmt::format("ship{}", i)));
  run_for(3s);
  for (Host& host : hosts) {
    write(20);
    run_for(300ms);
    if (&host != &hosts.front() && random.chance(0.6)) random.chance(0.5) ? stop(host) : lose_power(host);
  }
  write(20);
  ASSERT_TRUE(in_step(hosts.front(), 60s));
  lose_power(first);
  for (Host& host : hosts) {
    if (!host.node) start(host);
  }
  const Version goal = hosts.front().version();
  EXPECT_TRUE(within(3min, [&] {
    return std::ranges::all_of(hosts, [&](const Host& host) { return host.version() >= goal; });
  }));
  start_primary(first);
  run_for(5s);
  write();
  expect_all_exact();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Converging, testing::Range(0U, 12U));

TEST_F(Fleet, AFollowerThatCannotReachThePrimaryBorrowsARelayAndThenGoesBack) {
  const Host& relay = join(add_relay("relay"));
  const Host& ship = join(add("ship"));
  run_for(2s);
  network.block("ship", "primary");
  network.block("primary", "ship");
  write();
  EXPECT_TRUE(in_step(ship, 30s));
  EXPECT_EQ(ship.status().source, relay.address());
  network.heal();
  EXPECT_TRUE(within(60s, [&] { return ship.status().source == first.address(); }));
}

TEST_F(Fleet, AFollowerThatWasGivenOnlyARelayTriesNoOther) {
  join(add_relay("shore"));
  Host& bridge = join(add_relay("bridge"));
  Host& cabin = add("cabin");
  cabin.options.primaries = {bridge.address()};
  join(cabin);
  run_for(2s);
  stop(bridge);
  EXPECT_FALSE(within(2min, [&] { return cabin.status().source == "shore:7"; }));
}

TEST_F(Fleet, AStallDoesNotCostASlowLinkItsChunk) {
  stop(first);
  first.options.fleet.chunk_bytes = 64 << 10;
  start_primary(first);
  load(1000);
  // So that a new link can be had while the old one stalls.
  Host& relay = add_relay("relay");
  relay.options.fleet.chunk_bytes = first.options.fleet.chunk_bytes;
  join(relay);
  Host& ship = add("ship");
  ship.options.primaries = {first.address(), relay.address()};
  network.set_conditions("ship", {.bytes_per_second = 1200, .delay = 50ms});
  start(ship);
  for (int stall = 0; stall < 15 && ship.state() == NodeState::kLoading; ++stall) {
    run_for(20s);
    network.block(ship.status().source == first.address() ? "primary" : "relay", "ship");
    run_for(4s);
    network.heal();
  }
  EXPECT_EQ(ship.version(), first.version());
}

TEST_F(Fleet, ALinkThatClosesLateDoesNotMakeItsFollowerAbsent) {
  Host& ship = add("ship");
  ship.options.pace = 120s;
  join(ship);
  run_for(2s);
  // The process is kept but never runs again, so its link stays open and silent.
  ship.process->pause_for(24h);
  Host& again = add("again");
  again.options = ship.options;
  again.disk.copy_tree(ship.disk, "/", "/");
  join(again);
  EXPECT_FALSE(within(2min, [&] { return first.status().fleet.at(0).state == NodeState::kAbsent; }));
  EXPECT_EQ(first.status().fleet.size(), 1);
}

TEST_F(Fleet, ALongSealIntervalCostsNobodyItsLink) {
  stop(first);
  first.options.replica.seal_interval = 20s;
  start_primary(first);
  join(add_relay("relay"));
  Host& ship = add("ship");
  ship.options.source = "relay:7";
  join(ship);
  unsigned calls = 0;
  tamper<Hello>([&](const auto&, const auto& to, Hello& hello) {
    calls += to == "primary" && hello.follower.row.id != 0 ? 1 : 0;
  });
  churn(1);
  run_for(70s);
  EXPECT_EQ(calls, 0);
  EXPECT_GE(ship.status().deltas_applied, 3);
}

TEST_F(Fleet, AShortPaceDoesNotKeepANewcomerLoading) {
  load(300);
  churn(1);
  for (const char* name : {"early", "late"}) {
    Host& ship = add(name);
    ship.options.pace = 10s;
    start(ship);
    EXPECT_TRUE(within(2s, [&] { return ship.status().ready; })) << name;
    run_for(2s);
  }
}

class PacedRelay : public Fleet, public testing::WithParamInterface<int> {
 protected:
  PacedRelay() {
    load(300);
    churn(1);
    bridge.options.pace = std::chrono::seconds(GetParam());
    cabin.options.source = bridge.address();
    join(bridge);
  }

  Host& bridge = add_relay("bridge");
  Host& cabin = add("cabin");
};

TEST_P(PacedRelay, KeepsNoNewcomerLoadingAndThenKeepsItsPace) {
  run_for(500ms);
  start(cabin);
  EXPECT_TRUE(within(4s, [&] { return cabin.status().ready; }));
  run_for(5s);
  const uint64_t steps = bridge.status().deltas_applied;
  run_for(60s);
  EXPECT_LE(bridge.status().deltas_applied - steps, 60 / GetParam() + 1);
}

TEST_P(PacedRelay, LeavesNobodyOnAbandonedVersionsAfterARestore) {
  expects_refusals = true;
  start(cabin);
  churn(0);
  SimDisk copy;
  run_for(1s);
  stop(first);
  copy.copy_tree(first.disk, "/", "/");
  start_primary(first);
  write(20);
  stop(bridge);
  ASSERT_TRUE(in_step(join(bridge)));
  ASSERT_TRUE(within(30s, [&] { return cabin.version() == first.version(); }));
  stop(first);
  first.disk.remove_tree("/db");
  first.disk.copy_tree(copy, "/db", "/db");
  restore_directory(first.environment, {"/db", "/state"}, std::nullopt, {}, {});
  start_primary(first);
  run_for(3s);
  const Version restored = first.version();
  churn(1);
  EXPECT_TRUE(within(6s, [&] { return cabin.version() >= restored && cabin.status().ready; }));
}

INSTANTIATE_TEST_SUITE_P(Seconds, PacedRelay, testing::Values(10, 3600));

TEST_F(Fleet, BelowACutOffRelayTheListedOnesAreTriedAboutOneEachSecond) {
  for (int i = 0; i < 30; ++i) join(add_relay(fmt::format("relay{}", i)));
  Host& ship = add("ship");
  ship.options.primaries = {hosts.front().address(), first.address()};
  join(ship);
  run_for(3s);
  lose_power(first);
  run_for(3min);
  ASSERT_NE(ship.status().source, "");
  unsigned calls = 0;
  tamper<Hello>([&](const std::string& from, const auto&, Hello&) { calls += from == "ship" ? 1 : 0; });
  run_for(200s);
  EXPECT_GT(calls, 150);
  EXPECT_LT(calls, 250);
}

TEST_F(Fleet, APacedRelayFetchesWhatANewcomerBelowItNeedsAndNoMore) {
  load(300);
  churn(1);
  Host& bridge = add_relay("bridge");
  bridge.options.pace = 1h;
  join(bridge);
  run_for(30s);
  Host& cabin = add("cabin");
  cabin.options.source = bridge.address();
  start(cabin);
  EXPECT_TRUE(within(10s, [&] { return cabin.status().ready; }));
  run_for(10s);
  const Version held = bridge.version();
  stop(cabin);
  start(cabin);
  run_for(30s);
  EXPECT_TRUE(cabin.status().ready);
  EXPECT_EQ(bridge.version(), held);
}

}  // namespace
}  // namespace tidemark::fleet_test
