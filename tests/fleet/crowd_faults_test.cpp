// Seeded faults while a crowd shares large bodies, and while snapshots come as stored leaves. Some nodes are
// of the release before. All must get in step, and no fault may cost a follower much of its body.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class CrowdFaults : public Fleet, public testing::WithParamInterface<int> {
 protected:
  static constexpr unsigned kKeys = 6000;

  bool one_in(uint64_t chances) { return dice_.below(chances) == 0; }
  Host& any(const std::vector<Host*>& among) { return *among[dice_.below(among.size())]; }
  uint64_t below(uint64_t limit) { return dice_.below(limit); }

  Host& maybe_old(Host& host) {
    if (!one_in(5)) return host;
    network.set_release(host.name, PeerRelease::k0_5);
    story += host.name + " is old; ";
    return host;
  }

  void strike(Host& host) {
    const Duration away = one_in(6) ? 25s : Duration(below(3000) * 1ms);
    const Bytes kind = std::array{"cut", "isolated", "paused", "killed", "unpowered"}[below(5)];
    story += fmt::format("{} {} for {} ms; ", host.name, kind, away / 1ms);
    if (kind == "cut") return network.cut(host.name);
    if (kind == "isolated") network.isolate(host.name);
    if (kind == "paused") host.process->pause_for(away);
    if (kind == "killed") stop(host);
    if (kind == "unpowered") lose_power(host);
    run_for(away);
    if (kind == "isolated") network.rejoin(host.name);
    if (!host.node) &host == &first ? start_primary(host) : start(host);
  }

  std::string story;

 private:
  SeededRandom dice_{static_cast<uint64_t>(GetParam())};
};

TEST_P(CrowdFaults, ShipsThatShareDeltas) {
  stop(first);
  first.options.fleet.costs.least_gathered_pages = 1;
  if (!one_in(4)) first.options.fleet.patch_keep = 10s;
  if (one_in(2)) first.options.fleet.costs.spared_pages_per_second = 0.1;
  start_primary(maybe_old(first));
  load(kKeys);
  std::vector<Host*> relays;
  for (int i = 0; i < 4; ++i) {
    Host& relay = maybe_old(add_relay(fmt::format("relay{}", i)));
    relay.options.fleet.costs = first.options.fleet.costs;
    if (!one_in(4)) relay.options.store.cache_bytes = 128 << 10;
    relays.push_back(&join(relay));
  }
  std::vector<Host*> ships;
  for (int i = 0; i < 6; ++i) {
    Host& ship = maybe_old(add(fmt::format("ship{}", i)));
    if (one_in(2)) ship.options.store.cache_bytes = 128 << 10;
    if (one_in(3)) ship.options.source = any(relays).address();
    ships.push_back(&join(ship));
  }
  const Model before = contents(*first.node->replica().view());
  for (Host* ship : ships) {
    for (uint64_t left = below(4); left > 0; --left) write(100, kKeys);
    run_for(1200ms);
    stop(*ship);
  }
  for (int i = 0; i < 30; ++i) write(100, kKeys);
  run_for(45s);
  write();
  std::map<std::string, uint64_t> in_bodies;
  tamper<Piece>(
      [&](const auto&, const std::string& to, Piece& piece) { in_bodies[to] += piece.bytes.size(); });
  for (Host* relay : relays)
    network.set_conditions(relay->name, {.bytes_per_second = one_in(2) ? 100'000U : 10'000'000U});
  for (Host* ship : ships) {
    network.set_conditions(ship->name, {.bytes_per_second = 15'000 + below(50'000), .delay = 50ms});
    start(*ship);
    run_for(below(400) * 1ms);
  }
  for (uint64_t left = below(5); left > 0; --left) {
    run_for(below(2500) * 1ms);
    write(4, kKeys);
    strike(one_in(3) ? first : one_in(2) ? any(relays) : any(ships));
  }
  SCOPED_TRACE(story);
  write();
  expect_all_exact(60s);
  network.set_tamper({});
  uint64_t missed = 0;
  for (const auto& [name, value] : contents(*first.node->replica().view()))
    missed += before.at(name) == value ? 0 : value.size();
  for (const Host* ship : ships) EXPECT_LT(in_bodies[ship->name], 1.3 * missed) << ship->name;
}

TEST_P(CrowdFaults, DepotsThatAreSentStoredLeaves) {
  stop(first);
  CostModel& costs = first.options.fleet.costs;
  costs.link_sample = {};
  costs.least_tried_link = costs.fast_link = 0;
  if (one_in(3)) first.options.fleet.spool_budget_bytes = 1 + below(400'000);
  if (one_in(3)) first.options.fleet.memory_bytes = 100'000 + below(400'000);
  start_primary(first);
  load(4 * kKeys);
  // Some are larger than the inbox's ring.
  for (uint64_t left = one_in(2) ? 3 : 0; left > 0; --left) {
    Commit commit;
    commit.put(TestStore::key(static_cast<int>(below(4 * kKeys))), world.random.bytes(below(700'000)));
    first.node->commit({std::move(commit)}, [](const auto&) {});
  }
  write();
  Host& whole = join(add("whole"));
  const uint64_t store_bytes = whole.disk.bytes_in_use();
  stop(whole);
  run_for(45s);
  std::vector<Host*> depots;
  for (uint64_t i = below(3); i < 3; ++i) {
    Host& depot = maybe_old(add(fmt::format("depot{}", i)));
    network.set_conditions(depot.name, {.bytes_per_second = 300'000 + below(700'000), .delay = 1ms});
    if (one_in(4)) depot.disk.set_capacity(store_bytes * 3 / 2);
    depots.push_back(&depot);
    start(depot);
    run_for(below(700) * 1ms);
  }
  for (uint64_t left = below(5); left > 0; --left) {
    run_for(below(1200) * 1ms);
    write(20, 4 * kKeys);
    strike(one_in(4) ? first : any(depots));
  }
  SCOPED_TRACE(story);
  write();
  expect_all_exact(60s);
  for (const Host* depot : depots) EXPECT_LT(received(*depot), 1.2 * received(whole)) << depot->name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrowdFaults, testing::Range(0, 6));

class LongReturn : public Fleet {
 protected:
  // It is not started again yet.
  Host& send_a_ship_away() {
    load(4000);
    Host& ship = join(add("ship"));
    stop(ship);
    for (int i = 0; i < 40; ++i) write(100, 4000);
    run_for(1min);
    write();
    return ship;
  }
};

TEST_F(LongReturn, APrimaryThatKeepsStallingStillEndsItsWaitForOtherShips) {
  stop(first);
  first.options.fleet.costs.least_gathered_pages = 1;
  start_primary(first);
  Host& ship = send_a_ship_away();
  start(ship);
  for (int stalls = 0; stalls < 20; ++stalls) {
    first.process->pause_for(350ms);
    run_for(500ms);
  }
  EXPECT_EQ(ship.version(), first.version());
}

TEST_F(LongReturn, APrimaryThatKeepsShipsInStepSendsNoneToARelayThatIsFarBehind) {
  Host& relay = join(add_relay("relay"));
  stop(relay);
  Host& ship = send_a_ship_away();
  for (int i = 0; i < 3; ++i) join(add(fmt::format("other{}", i)));
  churn(1);
  network.set_conditions(ship.name, {.bytes_per_second = 15'000, .delay = 50ms});
  start(ship);
  ASSERT_TRUE(within(5s, [&] { return ship.status().transfer.bytes_done > 0; }));
  network.set_conditions(relay.name, {.bytes_per_second = 3000});
  start(relay);
  bool moved = false;
  EXPECT_TRUE(within(1min, [&] {
    moved |= ship.status().source == relay.address();
    return ship.state() == NodeState::kInStep;
  }));
  EXPECT_FALSE(moved);
  network.set_conditions(relay.name, {});
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
