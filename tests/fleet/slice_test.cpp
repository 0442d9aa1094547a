// Followers of slices, on the primary, on relays and behind one another.
#include "fleet/slices_rig.h"
#include "replica/stored_history.h"

namespace tidemark::fleet_test {
namespace {

KeyRange keys(int from, int to) { return {TestStore::key(from), TestStore::key(to)}; }

TEST_F(Slices, ANewOneIsServedAtOnceAndShowsEachCommitSoon) {
  load(2000);
  define("a", {keys(100, 200), keys(900, 950)});
  Host& ship = add_ship("ship", "a");
  start(ship);
  EXPECT_TRUE(in_step(ship, 500ms));
  EXPECT_LT(received(ship), 30'000);
  for (int i = 0; i < 20; ++i) {
    const Version version = write(20);
    ASSERT_TRUE(within(500ms, [&] { return ship.version() == version; }));
  }
  expect_exact(ship);
  EXPECT_EQ(primary->status().bodies_encoded, 1);
}

TEST_F(Slices, OneWithoutAPaceIsSignedBetweenThePartsOfALongRound) {
  load(2000);
  const Host& relay = join(add_relay("relay"));
  std::vector<KeyRange> scattered;
  for (int i = 0; i < 256; ++i) scattered.push_back(keys(4 * i, 4 * i + 1));
  for (int i = 0; i < 70; ++i) {
    define(fmt::format("wide{}", i), scattered);
    start(tie(add_ship(fmt::format("ship{}", i), fmt::format("wide{}", i), 10s), relay));
  }
  define("a", {keys(100, 200)});
  Host& ship = join(tie(add_ship("ship", "a"), relay));
  run_for(5s);
  std::vector<size_t> parts;
  tamper<SliceSignatures>([&](const auto& /*from*/, const auto& /*to*/, SliceSignatures& each) {
    if (each.signatures.size() > 1) parts.push_back(each.signatures.size());
  });
  for (int i = 0; i < 12; ++i) {
    const Version version = write();
    EXPECT_TRUE(within(500ms, [&] { return ship.version() == version; }));
    run_for(800ms);
  }
  network.set_tamper({});
  ASSERT_GE(parts.size(), 3);
  EXPECT_LE(std::ranges::max(parts), 33);
  expect_exact(*std::next(hosts.begin(), 70));
  expect_exact(ship);
}

TEST_F(Slices, NeitherALongerPaceNorAnAbsenceCostsMoreBytes) {
  Commit commit;
  std::vector<std::string> values(4000);
  for (int i = 0; i < 4000; ++i) commit.put(TestStore::key(i), values[i] = world.random.bytes(400));
  const auto apply = [&] {
    world.await<std::vector<CommitResult>>(
        [&](auto done) { primary->node->commit({std::exchange(commit, {})}, done); });
    run_for(2s);
  };
  apply();
  const Host& relay = join(add_relay("relay"));
  define("a", {keys(0, 2000)});
  define("b", {keys(0, 2000)});
  const Host& soon = join(tie(add_ship("soon", "a", 10s), relay));
  const Host& late = join(tie(add_ship("late", "a", 2min), relay));
  const Host& away = join(tie(add_ship("away", "b", 10s), relay));
  run_for(2s);
  network.isolate("away");
  const std::array before{received(soon), received(late), received(away)};
  for (int i = 0; i < 4000; ++i) {
    const int key = i * 37 % 4000;
    commit.put(TestStore::key(key), values[key].replace(100, 8, world.random.bytes(8)));
    if (i % 40 == 39) apply();
  }
  network.rejoin("away");
  for (const Host* ship : {&soon, &late, &away}) expect_exact(*ship, 2min);
  EXPECT_LE(received(late) - before[1], received(soon) - before[0]);
  EXPECT_LE(received(away) - before[2], (received(soon) - before[0]) * 11 / 10);
}

TEST_F(Slices, SignaturesGoOnlyToTheRelaysThatNeedThem) {
  load(2000);
  define("a", {keys(100, 200)});
  define("unused", {keys(300, 400)});
  Host& upper = join(add_relay("upper"));
  Host& lower = join(tie(add_relay("lower"), upper));
  join(tie(add_relay("other"), upper));
  std::set<std::string> reached;
  tamper<SliceSignatures>([&](const auto&, const std::string& to, const SliceSignatures& frame) {
    reached.insert(to);
    EXPECT_EQ(frame.signatures.size(), 1);
  });
  churn(5);
  Host& ship = join(tie(add_ship("ship", "a"), lower));
  EXPECT_FALSE(within(20s, [&] { return ship.status().lag_ms > 1000; }));
  expect_exact(ship);
  EXPECT_EQ(reached, (std::set<std::string>{"upper", "lower"}));
  EXPECT_EQ(lower.status().bodies_encoded, 1);
}

TEST_F(Slices, ACrowdSpreadsOverTheRelaysAndEachGetsItsOwn) {
  load(2000);
  const std::array relays{&join(add_relay("relay0")), &join(add_relay("relay1"))};
  std::vector<Host*> ships;
  for (int i = 0; i < 16; ++i) {
    const std::string slice = fmt::format("v{}", i / 2);
    if (i % 2 == 0) define(slice, {keys(0, 10), keys(50 * i, 50 * i + 150)});
    ships.push_back(&add_ship(fmt::format("ship{}", i), slice, std::array{0s, 1s, 10s}[i % 3]));
  }
  churn(5);
  run_for(2s);
  for (Host* ship : ships) start(*ship);
  ASSERT_TRUE(all_in_step(300s));
  for (const Host* ship : ships) network.isolate(ship->name);
  run_for(25s);
  for (const Host* ship : ships) network.rejoin(ship->name);
  for (const Host* ship : ships) expect_exact(*ship);
  EXPECT_EQ(primary->status().direct_followers, 2);
  for (const Host* relay : relays) EXPECT_GT(relay->status().direct_followers, 1);
}

TEST_F(Slices, AShipLeavesThePrimaryForARelayAndNobodyIsSentToIt) {
  define("a", {keys(100, 200)});
  Host& ship = add_ship("ship", "a");
  ship.options.fleet_listen = ship.address();
  join(ship);
  for (int i = 0; i < 5; ++i) join(add(fmt::format("depot{}", i)));
  EXPECT_EQ(primary->status().direct_followers, 6);
  const Host& relay = join(add_relay("relay"));
  EXPECT_TRUE(within(10s, [&] { return ship.status().source == relay.address(); }));
}

TEST_F(Slices, AReturningShipGetsOneDeltaAndThenSteps) {
  load(4000);
  define("a", {keys(1900, 4000)});
  Host& relay = join(add_relay("relay"));
  Host& ship = join(tie(add_ship("ship", "a", 10s), relay));
  stop(ship);
  load(4000);
  churn(1);
  run_for(1min);
  const uint64_t bodies = relay.status().bodies_encoded;
  network.set_conditions("ship", {.bytes_per_second = 16'000, .delay = 350ms});
  start(ship);
  EXPECT_FALSE(in_step(ship, 13s));
  EXPECT_TRUE(in_step(ship, 15s));
  expect_exact(ship);
  EXPECT_EQ(relay.status().bodies_encoded, bodies + 1);
}

TEST_F(Slices, ARelayFeedsAReturningShipWhileThePrimaryIsDown) {
  load(2000);
  define("a", {keys(100, 900)});
  join(add_relay("relay"));
  run_for(2s);
  Host& ship = join(add_ship("ship", "a", 10s));
  run_for(2s);
  stop(ship);
  churn(1);
  run_for(1min);
  const Version version = primary->version();
  run_for(11s);
  lose_power(first);
  run_for(1min);
  start(ship);
  EXPECT_TRUE(within(1min, [&] { return ship.version() >= version; }));
}

TEST_F(Slices, AChangeBringsOnlyWhatWasAddedAndShowsTheOldSliceUntilThen) {
  load(6000);
  define("a", {keys(0, 1000), keys(2000, 4000)});
  Host& ship = join(add_ship("ship", "a"));
  stop(ship);
  define("a", {keys(5000, 6000)});
  write(20);
  define("a", {keys(500, 1000), keys(2000, 4500)});
  network.set_conditions("ship", {.bytes_per_second = 16'000, .delay = 50ms});
  const uint64_t before = received(ship);
  start(ship);
  run_for(2s);
  EXPECT_EQ(contents(*ship.node->replica().view()).size(), 3000);
  ASSERT_TRUE(within(10s, [&] { return has_its_ranges(ship); }));
  EXPECT_LT(received(ship) - before, 75'000);
  expect_exact(ship);
  define("a", {});
  expect_exact(ship, 2s);
  define("a", {{"", ""}});
  expect_exact(ship, 2min);
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

TEST_F(Slices, AChangeGoesOnAfterBothEndsHaveLostPower) {
  load(6000);
  define("a", {keys(3000, 6000)});
  Host& ship = join(add_ship("ship", "a"));
  run_for(1s);
  network.set_conditions("ship", kSlowLink);
  define("a", {keys(0, 5000)});
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.bytes_done > 200'000; }));
  lose_power(ship);
  lose_power(first);
  start_primary(first);
  write(20);
  const uint64_t before = received(ship);
  start(ship);
  expect_exact(ship);
  EXPECT_LT(received(ship) - before, 170'000);
}

TEST_F(Slices, AShipFeedsASecondComputerAndNobodyElse) {
  load(2000);
  define("a", {keys(100, 900)});
  define("b", {keys(100, 200)});
  Host& ship = add_ship("ship", "a", 1s);
  ship.options.fleet_listen = ship.address();
  join(ship);
  churn(3);
  Host& second = join(tie(add_ship("second", "a"), ship));
  Host& third = tie(add_ship("third", "a"), ship);
  const std::array strangers{&tie(add_ship("other", "b"), ship), &tie(add("depot"), ship)};
  for (Host* stranger : strangers) start(*stranger);
  run_for(5s);
  define("a", {keys(500, 1200)});
  run_for(5s);
  expect_exact(second);
  network.isolate("primary");
  stop(ship);
  start(ship);
  start(third);
  EXPECT_TRUE(within(30s, [&] { return third.status().root_hash == second.status().root_hash; }));
  for (const Host* stranger : strangers) {
    EXPECT_EQ(stranger->version(), 0);
    EXPECT_TRUE(stranger->status().state_reason.contains("only a slice")) << stranger->status().state_reason;
  }
}

TEST_F(Slices, AShipCannotResumeAnotherFollowersBody) {
  load(2000);
  define("a", {keys(100, 110)});
  define("b", {keys(500, 1500)});
  Host& ship = join(add_ship("ship", "a"));
  const SlicePtr own = slice_in(ship.status().label);
  std::vector<Offer> offers;
  tamper<BodyStart>([&](const auto&, const auto&, const BodyStart& start) {
    offers.insert(offers.end(), 2, start.offer);
    if (start.offer.target.slice) offers.back().target.slice = own;
  });
  join(add("depot"));
  join(add_ship("other", "b"));
  ASSERT_EQ(offers.size(), 4);
  for (const Offer& offer : offers) {
    stop(ship);
    tamper<Hello>([&](const auto&, const auto&, Hello& hello) {
      hello.ask.want->partial = Partial{.offer = offer, .floors = Floors()};
    });
    const uint64_t before = received(ship);
    start(ship);
    run_for(1s);
    EXPECT_LT(received(ship) - before, 10'000);
  }
}

// With and without a relay that is in step above the late one.
class LateRelay : public Slices, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Depth, LateRelay, testing::Bool());

TEST_P(LateRelay, FeedsAShipWithMostOfItsOwnDeltas) {
  load(2000);
  define("a", {keys(100, 200)});
  const Host& source = GetParam() ? join(add_relay("upper")) : first;
  Host& relay = tie(add_relay("relay"), source);
  relay.options.max_bytes_per_second = 40'000;
  join(relay);
  Host& ship = join(tie(add_ship("ship", "a"), relay));
  churn(30);
  run_for(20s);
  std::set<Version> of_relay;
  std::set<Version> of_ship;
  for (int look = 0; look < 900; ++look, run_for(100ms)) {
    of_relay.insert(relay.version());
    of_ship.insert(ship.version());
  }
  EXPECT_LT(of_relay.size(), 40) << "it should go from delta to delta";
  EXPECT_GE(of_ship.size(), of_relay.size() * 3 / 4);
  expect_exact(ship);
}

TEST_P(LateRelay, FeedsEverySliceBelowItWithMostOfItsOwnDeltas) {
  load(2000);
  define("a", {keys(100, 200)});
  define("b", {keys(300, 400)});
  define("c", {keys(500, 600)});
  const Host& source = GetParam() ? join(add_relay("upper")) : first;
  Host& relay = tie(add_relay("relay"), source);
  relay.options.max_bytes_per_second = 40'000;
  join(relay);
  Host& lower = join(tie(add_relay("lower"), relay));
  std::map<Host*, std::set<Version>> seen{{&relay, {}}};
  seen[&join(tie(add_ship("near", "a"), relay))];
  seen[&join(tie(add_ship("far", "b"), lower))];
  seen[&join(tie(add_ship("paced", "c", 2s), relay))];
  churn(30);
  run_for(20s);
  for (int look = 0; look < 900; ++look, run_for(100ms)) {
    for (auto& [host, versions] : seen) versions.insert(host->version());
  }
  EXPECT_LT(seen[&relay].size(), 40) << "it should go from delta to delta";
  for (const auto& [host, versions] : seen)
    EXPECT_GE(versions.size(), seen[&relay].size() * 3 / 4) << host->name;
}

TEST_P(LateRelay, FeedsAShipWithDeltasThatFollowAFewSteps) {
  load(2000);
  define("a", {keys(100, 200)});
  const Host& source = GetParam() ? join(add_relay("upper")) : first;
  Host& relay = tie(add_relay("relay"), source);
  relay.options.max_bytes_per_second = 60'000;
  join(relay);
  Host& ship = join(tie(add_ship("ship", "a"), relay));
  churn(30);
  run_for(20s);
  std::set<Version> deltas;
  tamper<BodyStart>([&](const auto&, const std::string& to, const BodyStart& start) {
    if (to == "relay") deltas.insert(start.offer.target.version());
  });
  std::set<Version> of_relay;
  std::set<Version> of_ship;
  for (int look = 0; look < 10'000; ++look, run_for(10ms)) {
    if (look == 9000) network.set_tamper({});
    of_relay.insert(relay.version());
    of_ship.insert(ship.version());
  }
  ASSERT_GE(deltas.size(), 10);
  ASSERT_GE(of_relay.size(), 2 * deltas.size()) << "it should take steps between its deltas";
  const size_t reached = std::ranges::count_if(deltas, [&](Version each) { return of_ship.contains(each); });
  EXPECT_GE(reached, deltas.size() * 9 / 10);
  expect_exact(ship);
}

TEST_F(Slices, ARelayPassesOnNoForgedSignature) {
  define("a", {keys(100, 900)});
  Host& relay = join(add_relay("relay"));
  Host& ship = join(tie(add_ship("ship", "a"), relay));
  tamper<SliceSignatures>(
      [](const auto&, const auto&, SliceSignatures& frame) { frame.signatures.at(0).signature[0] ^= 1U; });
  const Version version = write(50);
  run_for(3s);
  EXPECT_LT(ship.version(), version);
  network.set_tamper({});
  expect_exact(ship);
}

TEST_F(Slices, AChangeDoesNotWaitForALongPace) {
  define("a", {keys(100, 900)});
  Host& ship = join(add_ship("ship", "a", 1h));
  churn(1);
  run_for(30s);
  define("a", {keys(500, 1200)});
  EXPECT_TRUE(within(2s, [&] { return has_its_ranges(ship); }));
}

TEST_F(Slices, AShipIsNotToldTheKeysOfThePrimarysDamagedPage) {
  define("a", {keys(100, 900)});
  Host& relay = join(add_relay("relay"));
  Host& ship = tie(add_ship("ship", "a"), relay);
  std::string told;
  tamper<Pulse>([&](const std::string& from, const auto&, Pulse& pulse) {
    if (from == "primary") pulse.trouble = "its keys from SECRET on answer CORRUPT";
    if (from == "relay") told += pulse.trouble;
  });
  run_for(1s);
  start(ship);
  run_for(5s);
  EXPECT_FALSE(told.empty() || told.contains("SECRET")) << told;
}

TEST_F(Slices, ADefinitionThatOutlastsEveryContactArrivesAndIsNotSentAgain) {
  load(2000);
  std::vector<KeyRange> ranges{keys(0, 50)};
  while (ranges.size() < 200) {
    std::string low = "z";
    while (low.size() < 200) put_fixed(low, first.environment.random.next());
    ranges.push_back({low, low + "z"});
  }
  define("long", ranges);
  for (const uint64_t rate : {0, 10'000}) {
    Host& ship = add_ship(fmt::format("ship{}", rate), "long");
    ship.options.max_bytes_per_second = rate;
    network.set_conditions(ship.name, {.bytes_per_second = 20'000, .delay = 50ms});
    const auto carried = [&] { return received(ship) + network.wire_bytes(ship.name).sent; };
    const auto contacts_needed = [&] {
      int contacts = 0;
      for (; contacts < 30 && ship.version() != first.version(); ++contacts) {
        const uint64_t limit = carried() + 16'000;
        EXPECT_TRUE(within(1min, [&] { return carried() > limit || ship.version() == first.version(); }));
        network.cut(ship.name);
      }
      return contacts;
    };
    start(ship);
    EXPECT_LE(contacts_needed(), 12);
    for (const int most : {12, 5}) {
      network.isolate(ship.name);
      network.cut(ship.name);
      write(50, 50);
      network.heal();
      EXPECT_LE(contacts_needed(), most);
    }
    network.set_conditions(ship.name, {});
    expect_exact(ship);
  }
}

TEST_F(Slices, ARelayWithAPaceBacksOneUpAndThenKeepsItsPace) {
  load(2000);
  define("a", {keys(0, 500)});
  Host& depot = add("depot");
  depot.options.pace = 1min;
  join(depot);
  churn(5);
  for (int round = 0; round < 2; ++round) {
    run_for(10s);
    const auto backup = world.await<bool>([&](auto done) {
      depot.node->back_up_slice("a", [done](const auto& download) { done(download.has_value()); });
    });
    EXPECT_TRUE(backup);
    run_for(3s);
    EXPECT_EQ(depot.status().pace_ms, 60'000);
  }
  const auto requests = std::make_shared<int>();
  tamper<SignRequest>([=](const auto&, const auto&, SignRequest&) { ++*requests; });
  run_for(1min);
  EXPECT_EQ(*requests, 0);
}

TEST_F(Slices, ARelayWithAPaceSaysThatItFeedsNone) {
  define("a", {keys(100, 900)});
  Host& relay = add_relay("relay");
  relay.options.pace = 5s;
  join(relay);
  Host& ship = tie(add_ship("ship", "a"), relay);
  start(ship);
  EXPECT_TRUE(within(5s, [&] { return ship.status().state_reason.contains("has a pace"); }));
}

}  // namespace
}  // namespace tidemark::fleet_test
