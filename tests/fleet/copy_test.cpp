// Who encodes. Each source makes its own followers' deltas, unless it would read its disk for them. Those,
// and snapshots, are made once, and reach many followers through relays as the same bytes.
#include <ranges>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

constexpr unsigned kCopiedKeys = 8000;

class Copies : public Fleet {
 protected:
  Host& add_below(const std::string& name, const Host& source) {
    Host& host = add_relay(name);
    host.options.source = source.address();
    return host;
  }
  // The primary feeds `upper`, which feeds `left` and `right`.
  void grow() {
    load(kCopiedKeys);
    upper = &join(add_relay("upper"));
    left = &join(add_below("left", *upper));
    right = &join(add_below("right", *upper));
  }
  // Its data then outgrows its cache.
  void shrink_cache(Host& relay) {
    stop(relay);
    relay.options.store.cache_bytes = 128 << 10;
    join(relay);
  }
  Host& add_ship(const Host& source) {
    ships.push_back(&join(add_below(fmt::format("ship{}", ships.size()), source)));
    return *ships.back();
  }
  // Not started yet.
  Host& add_empty_ship(const Host& source) {
    ships.push_back(&add_below(fmt::format("ship{}", ships.size()), source));
    network.set_conditions(ships.back()->name, kSlowLink);
    rest();
    return *ships.back();
  }
  void commit(int count) {
    for (int i = 0; i < count; ++i) write(4, kCopiedKeys);
    run_for(1200ms);
  }
  // Ships that call the primary, which has no room for them.
  void add_free_ships(int count) {
    load(kCopiedKeys);
    for (int i = 0; i < 3; ++i) join(add_relay(fmt::format("relay{}", i)));
    for (int i = 0; i < count; ++i) ships.push_back(&join(add(fmt::format("ship{}", i))));
  }
  // One by one over that many commits, and then for a thousand.
  void send_ships_away(int leaving = 100) {
    for (Host* ship : ships) {
      commit(leaving / static_cast<int>(ships.size()));
      stop(*ship);
      network.set_conditions(ship->name, kSlowLink);
    }
    commit(1000);
    rest();
  }
  // Until no body is left.
  void rest() {
    run_for(2min);
    write();
    run_for(1s);
    encoded_before = {first.status().bodies_encoded, encoded_by_followers()};
  }
  void start_ships() {
    for (Host* ship : ships) start(*ship);
  }
  uint64_t encoded_by_followers() {
    uint64_t bodies = 0;
    for (const Host& host : hosts) bodies += host.node ? host.status().bodies_encoded : 0;
    return bodies;
  }
  // Since the ships left: by the primary, and by all others.
  std::pair<uint64_t, uint64_t> encoded() {
    return {first.status().bodies_encoded - encoded_before.first,
            encoded_by_followers() - encoded_before.second};
  }

  Host* upper = nullptr;
  Host* left = nullptr;
  Host* right = nullptr;
  std::vector<Host*> ships;
  std::pair<uint64_t, uint64_t> encoded_before;
};

using Encoded = std::pair<uint64_t, uint64_t>;

TEST_F(Copies, ACrowdSharesOneSnapshotThatCrossesEachLinkOnce) {
  grow();
  for (int i = 0; i < 6; ++i) add_empty_ship(i % 2 == 0 ? *left : *right);
  const uint64_t to_upper = received(*upper);
  start_ships();
  ASSERT_TRUE(all_in_step(20s));
  EXPECT_EQ(encoded(), Encoded(1, 0));
  EXPECT_LT(received(*upper) - to_upper, 1.1 * received(*ships.back()));
  expect_all_exact();
}

TEST_F(Copies, ShipsThatReturnToRelaysCostTheNodesAboveNothing) {
  grow();
  for (int i = 0; i < 6; ++i) add_ship(i % 2 == 0 ? *left : *right);
  send_ships_away();
  const uint64_t to_upper = received(*upper);
  const uint64_t to_ship = received(*ships.front());
  // The first to leave asks first, so the others' bases are all a little later.
  for (Host* ship : ships) {
    start(*ship);
    run_for(200ms);
  }
  ASSERT_TRUE(all_in_step());
  EXPECT_EQ(encoded(), Encoded(0, 2)) << "each relay makes one for all its ships";
  EXPECT_LT(received(*upper) - to_upper, 0.2 * (received(*ships.front()) - to_ship));
  expect_all_exact();
}

TEST_F(Copies, RelaysThatReadTheirDisksShareOneDeltaThatCrossesEachLinkOnce) {
  grow();
  for (Host* relay : {left, right}) shrink_cache(*relay);
  for (int i = 0; i < 6; ++i) add_ship(i % 2 == 0 ? *left : *right);
  send_ships_away();
  const uint64_t to_upper = received(*upper);
  const uint64_t to_ship = received(*ships.front());
  for (Host* ship : ships) {
    start(*ship);
    run_for(200ms);
  }
  ASSERT_TRUE(all_in_step());
  EXPECT_EQ(encoded(), Encoded(1, 0));
  EXPECT_LT(received(*upper) - to_upper, 1.1 * (received(*ships.front()) - to_ship));
  expect_all_exact();
}

TEST_F(Copies, ARelayThatReadsItsDiskGetsTheRestOfADeltaThatWentWithThePrimary) {
  grow();
  shrink_cache(*left);
  Host& ship = add_ship(*left);
  send_ships_away();
  network.set_conditions("upper", {.bytes_per_second = 60'000});
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.permille > 500; }));
  const uint64_t whole = first.status().spool_bytes;
  write(4, kCopiedKeys);
  lose_power(first);
  run_for(1s);
  start_primary(first);
  write(4, kCopiedKeys);
  ASSERT_TRUE(all_in_step(20s));
  EXPECT_EQ(encoded().second, 0);
  EXPECT_LT(ship.status().fleet_bytes_received, 1.2 * whole);
  expect_all_exact();
}

TEST_F(Copies, ShipsThatCallTogetherShareTheBodyOfTheOneThatLeftFirst) {
  stop(first);
  first.options.fleet.costs.least_gathered_pages = 1;
  start_primary(first);
  grow();
  for (Host* relay : {left, right}) shrink_cache(*relay);
  for (int i = 0; i < 6; ++i) add_ship(i % 2 == 0 ? *left : *right);
  send_ships_away(600);
  for (Host* ship : std::views::reverse(ships)) {
    start(*ship);
    run_for(50ms);
  }
  ASSERT_TRUE(all_in_step(20s));
  EXPECT_EQ(encoded(), Encoded(1, 0));
  expect_all_exact();
}

TEST_F(Copies, ShipsThatSharedADeltaShareItsRest) {
  grow();
  for (Host* relay : {left, right}) shrink_cache(*relay);
  for (int i = 0; i < 6; ++i) add_ship(i % 2 == 0 ? *left : *right);
  send_ships_away();
  network.set_conditions("upper", {.bytes_per_second = 60'000});
  for (Host* ship : ships) {
    start(*ship);
    run_for(100ms);
  }
  ASSERT_TRUE(within(10s, [&] { return ships[0]->status().transfer.permille > 500; }));
  const uint64_t whole = first.status().spool_bytes;
  write(4, kCopiedKeys);
  lose_power(first);
  run_for(1s);
  start_primary(first);
  ASSERT_TRUE(all_in_step(20s));
  EXPECT_LE(first.status().bodies_encoded, 2) << "one is for the relays, if they missed the last step";
  EXPECT_EQ(encoded().second, 0);
  for (const Host* ship : ships) EXPECT_LT(ship->status().fleet_bytes_received, 1.2 * whole);
  expect_all_exact();
}

TEST_F(Copies, ThePrimarysWorkDoesNotGrowWithTheShipsThatReturnOneByOne) {
  stop(first);
  CostModel& costs = first.options.fleet.costs;
  costs = {.least_gathered_pages = 1, .spared_pages_per_second = 0.1, .most_spared_part = 1};
  start_primary(first);
  grow();
  for (Host* relay : {left, right}) shrink_cache(*relay);
  for (int i = 0; i < 8; ++i) add_ship(i % 2 == 0 ? *left : *right);
  send_ships_away();
  for (Host* ship : ships) {
    start(*ship);
    ASSERT_TRUE(in_step(*ship, 20s));
    run_for(1min);
  }
  const auto [by_primary, by_relays] = encoded();
  EXPECT_GE(by_primary, 1);
  EXPECT_LE(by_primary, 2);
  EXPECT_EQ(by_primary + by_relays, 8);
  expect_all_exact();
}

TEST_F(Copies, AShipThatReturnsAloneDoesNotPayForTheOthers) {
  add_free_ships(8);
  send_ships_away(320);
  const auto bytes_to_return = [&](Host& ship) {
    start(ship);
    EXPECT_TRUE(in_step(ship));
    const uint64_t bytes = ship.status().fleet_bytes_received;
    run_for(5s);
    return bytes;
  };
  const uint64_t latest = bytes_to_return(*ships.back());
  EXPECT_LT(latest, 0.95 * bytes_to_return(*ships.front()));
  EXPECT_EQ(encoded().first + encoded().second, 2);
}

TEST_F(Copies, AShipsDataComesBeforeTheChangesToTheList) {
  add_free_ships(1);
  send_ships_away();
  Host& ship = *ships.back();
  std::optional<Version> at_first_list;
  tamper<ListChanges>([&](const auto&, const std::string& to, ListChanges&) {
    if (to == ship.name && !at_first_list) at_first_list = ship.version();
  });
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return at_first_list.has_value(); }));
  EXPECT_EQ(at_first_list, first.version());
}

TEST_F(Copies, ASnapshotFlowsThroughEveryLevelAtOnce) {
  load(kCopiedKeys);
  churn(1);
  const auto time_to_seed = [&](const std::string& name, int levels) {
    const Instant began = world.clock.now();
    for (int level = 0; level < levels; ++level) {
      const Host& above = level == 0 ? first : hosts.back();
      network.set_conditions(add_below(fmt::format("{}{}", name, level), above).name,
                             {.bytes_per_second = 100'000});
      start(hosts.back());
    }
    EXPECT_TRUE(all_in_step(5min));
    return world.clock.now() - began;
  };
  const Duration alone = time_to_seed("lone", 1);
  EXPECT_LT(time_to_seed("level", 5), alone * 5 / 4);
  expect_all_exact();
}

TEST_F(Copies, AShipWhoseRelayDiesGoesOnInTheSameSnapshotAtAnother) {
  grow();
  Host& ship = add_empty_ship(*left);
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.permille > 500; }));
  lose_power(*left);
  stop(ship);
  ship.options.source = right->address();
  start(ship);
  ASSERT_TRUE(in_step(ship));
  EXPECT_EQ(encoded(), Encoded(1, 0));
  EXPECT_LT(ship.status().fleet_bytes_received, 0.6 * first.status().spool_bytes);
  expect_all_exact();
}

TEST_F(Copies, AShipWhoseRelayDiesGetsOnlyTheRestOfItsDeltaFromAnother) {
  grow();
  Host& ship = add_ship(*left);
  send_ships_away();
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.permille > 500; }));
  const uint64_t whole = left->status().spool_bytes;
  lose_power(*left);
  stop(ship);
  ship.options.source = right->address();
  start(ship);
  ASSERT_TRUE(in_step(ship));
  EXPECT_EQ(encoded().first, 0);
  EXPECT_LT(ship.status().fleet_bytes_received, 0.6 * whole);
  expect_all_exact();
}

TEST_F(Copies, ACopyThatBreaksOffIsTakenUpWhereItStopped) {
  grow();
  Host& ship = add_empty_ship(*left);
  network.set_conditions("left", {.bytes_per_second = 60'000});
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.permille > 400; }));
  network.cut("upper");
  ASSERT_TRUE(in_step(ship, 20s));
  EXPECT_LT(ship.status().fleet_bytes_received, 1.15 * first.status().spool_bytes);
  expect_all_exact();
}

TEST_F(Copies, NobodyBelowARelayNoticesThatItsCopyBrokeOff) {
  grow();
  Host& ship = add_empty_ship(*left);
  network.set_conditions("upper", {.bytes_per_second = 60'000});
  int lost = 0;
  tamper<BodyLost>([&](const auto&, const auto&, BodyLost&) { ++lost; });
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.permille > 400; }));
  network.cut("upper");
  ASSERT_TRUE(in_step(ship, 20s));
  EXPECT_EQ(lost, 0);
  EXPECT_EQ(left->status().bodies_copied, 1);
  EXPECT_EQ(encoded(), Encoded(1, 0));
  expect_all_exact();
}

TEST_F(Copies, ARelayThatHasJustBeenCutOffWaitsForACopyButNotForEver) {
  grow();
  add_empty_ship(*left);
  add_empty_ship(*right);
  network.isolate("primary");
  run_for(2s);
  start(*ships[0]);
  run_for(1s);
  network.rejoin("primary");
  ASSERT_TRUE(in_step(*ships[0], 20s));
  EXPECT_EQ(encoded(), Encoded(1, 0));

  run_for(2min);
  network.isolate("primary");
  start(*ships[1]);
  EXPECT_TRUE(within(25s, [&] { return ships[1]->version() == first.version(); }));
}

TEST_F(Copies, TheLossOfThePrimaryBreaksNoShipsDelta) {
  grow();
  for (int i = 0; i < 4; ++i) add_ship(i % 2 == 0 ? *left : *right);
  send_ships_away();
  int broken = 0;
  tamper<BodyLost>([&](const auto&, const auto&, BodyLost&) { ++broken; });
  start_ships();
  ASSERT_TRUE(within(10s, [&] { return ships[0]->status().transfer.permille > 100; }));
  const uint64_t whole = left->status().spool_bytes;
  const Version version = first.version();
  lose_power(first);
  for (const Host* ship : ships) {
    EXPECT_TRUE(within(10s, [&] { return ship->version() == version; }));
    EXPECT_LT(ship->status().fleet_bytes_received, 1.2 * whole);
  }
  EXPECT_EQ(broken, 0);
  start_primary(first);
  expect_all_exact();
}

TEST_F(Copies, ShipsKeepWhatTheyHaveOfASnapshotThatWentWithThePrimary) {
  grow();
  for (int i = 0; i < 4; ++i) add_empty_ship(i % 2 == 0 ? *left : *right);
  network.set_conditions("upper", {.bytes_per_second = 60'000});
  start_ships();
  ASSERT_TRUE(within(10s, [&] { return ships[0]->status().transfer.permille > 500; }));
  const uint64_t whole = first.status().spool_bytes;
  write(4, kCopiedKeys);
  lose_power(first);
  run_for(1s);
  start_primary(first);
  write(4, kCopiedKeys);
  ASSERT_TRUE(all_in_step(20s));
  EXPECT_LE(first.status().bodies_encoded, 2) << "one is for the relays";
  EXPECT_LE(encoded().second, ships.size()) << "each ship gets the rest for its own part";
  for (const Host* ship : ships) EXPECT_LT(ship->status().fleet_bytes_received, 1.2 * whole);
  expect_all_exact();
}

TEST_F(Copies, AShipKeepsARelayFromItsListUntilItHasCaughtUp) {
  load(kCopiedKeys);
  const Host& relay = join(add_relay("relay"));
  Host& ship = *ships.emplace_back(&join(add("ship")));
  run_for(30s);
  send_ships_away();
  network.set_conditions(ship.name, {.bytes_per_second = 4000});
  ship.options.fleet.costs.usual_link = 4000;  // or it would see whether another source is faster
  stop(first);
  start(ship);
  ASSERT_TRUE(within(1min, [&] { return ship.status().transfer.bytes_done > 0; }));
  start_primary(first);
  ASSERT_TRUE(within(10min, [&] { return ship.status().source != relay.address(); }));
  EXPECT_EQ(ship.version(), first.version());
  expect_all_exact();
}

// Its floors are the same for every key, like those of a body that starts over.
TEST_F(Copies, TheRestForAPartThatHasEveryKeyBuildsOnThatPart) {
  load(kCopiedKeys);
  Host& ship = add_ship(first);
  send_ships_away();
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.permille > 500; }));
  lose_power(first);
  std::optional<Offer> offered;
  network.set_tamper([&](const auto&, const auto&, const Message& message) {
    Frame frame = decode_frame(*message);
    Hello* hello = std::get_if<Hello>(&frame);
    Ask* ask = hello != nullptr ? &hello->ask : std::get_if<Ask>(&frame);
    if (ask != nullptr && ask->want && ask->want->partial)
      ask->want->partial->floors = Floors(ask->want->partial->offer.target.version());
    if (const auto* body = std::get_if<BodyStart>(&frame)) offered = body->offer;
    return offered ? std::vector<Message>() : std::vector{encode_frame(frame)};
  });
  start_primary(first);
  const bool answered = within(20s, [&] { return offered.has_value(); });
  stop(ship);
  network.set_tamper({});
  ASSERT_TRUE(answered);
  EXPECT_TRUE(offered->builds_on_partial);
}

TEST_F(Copies, ARelaysStepsLeadAcrossARestartOfThePrimary) {
  grow();
  Host& ship = add_ship(*left);
  send_ships_away();
  network.set_conditions(ship.name, {.bytes_per_second = 50'000, .delay = 50ms});
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.bytes_total > 0; }));
  write();
  write();  // too soon after the first to be sealed
  lose_power(first);
  start_primary(first);
  ASSERT_TRUE(in_step(*left));
  ASSERT_EQ(first.status().bodies_encoded, 1);
  commit(10);
  ASSERT_LT(ship.status().transfer.permille, 500);
  ASSERT_TRUE(in_step(ship, 20s));
  EXPECT_EQ(encoded().second, 1) << "that is the ship's first";
  EXPECT_EQ(first.status().bodies_encoded, 1);
  expect_all_exact();
}

TEST_F(Copies, ARelaysStepsDoNotWaitBehindACopy) {
  grow();
  Host& ship = add_empty_ship(*left);
  network.set_conditions("left", {.bytes_per_second = 100'000});
  start(ship);
  ASSERT_TRUE(within(5s, [&] { return ship.status().transfer.permille > 100; }));
  const Version version = write();
  EXPECT_TRUE(within(1s, [&] { return left->version() == version; }));
  EXPECT_LT(ship.status().transfer.permille, 900);
  expect_all_exact();
}

TEST_F(Copies, ARelayWithoutRoomPassesACopyOnThroughMemory) {
  load(kCopiedKeys);
  add_relay("relay").options.fleet.spool_budget_bytes = 1;
  Host& relay = join(hosts.back());
  Host& ship = add_empty_ship(relay);
  start(ship);
  uint64_t most = 0;
  ASSERT_TRUE(within(20s, [&] {
    most = std::max(most, relay.status().spool_bytes);
    return ship.state() == NodeState::kInStep;
  }));
  EXPECT_EQ(encoded(), Encoded(1, 0));
  EXPECT_LT(most, first.status().spool_bytes / 2);
  expect_all_exact();
}

TEST_F(Copies, ARelayOnAShipEncodesForThoseOnBoard) {
  load(kCopiedKeys);
  network.set_conditions("primary", kSlowLink);
  Host& relay = join(add_relay("relay"));
  ASSERT_TRUE(in_step(relay, 20s));
  Host& cabin = add_empty_ship(relay);
  network.set_conditions(cabin.name, {});
  start(cabin);
  EXPECT_TRUE(in_step(cabin, 1s));
  EXPECT_EQ(encoded(), Encoded(0, 1));
}

TEST_F(Copies, ARequestThatIsNeverAnsweredCostsOnlyTime) {
  grow();
  add_empty_ship(*left);
  network.set_tamper([](const auto&, const auto&, const Message& message) {
    return is_one_of<ColumnCopyRequest>(message) ? std::vector<Message>() : std::vector{message};
  });
  start_ships();
  ASSERT_TRUE(all_in_step(20s));
  EXPECT_EQ(encoded(), Encoded(0, 1));
}

TEST_F(Copies, ASpoiltCopyCostsOnlyTime) {
  expects_refusals = true;
  grow();
  Host& ship = add_empty_ship(*left);
  tamper<CopyPiece>([](const auto&, const std::string& to, CopyPiece& copy) {
    if (to == "left") copy.piece.bytes.back() ^= 1;
  });
  start_ships();
  expect_all_exact();
  EXPECT_GT(ship.status().transfers_refused, 0);
}

TEST_F(Copies, ASpoiltCopyOfADeltaCostsNoSnapshot) {
  expects_refusals = true;
  grow();
  shrink_cache(*left);
  Host& ship = add_ship(*left);
  send_ships_away();
  tamper<CopyPiece>([](const auto&, const std::string& to, CopyPiece& copy) {
    if (to == "left") copy.piece.bytes.back() ^= 1;
  });
  start_ships();
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 0);
  EXPECT_GT(ship.status().transfers_refused, 0);
}

TEST(Floors, ServeOnlyWhereNoneIsHigher) {
  const auto built_up_to = [](const char* key, Version base) {
    Floors floors(base);
    floors.set({"", key}, 9);
    return floors;
  };
  EXPECT_TRUE(built_up_to("c", 3).serve(built_up_to("c", 3)));
  EXPECT_TRUE(built_up_to("c", 3).serve(built_up_to("d", 4)));
  EXPECT_FALSE(built_up_to("d", 3).serve(built_up_to("c", 4)));
  EXPECT_FALSE(built_up_to("c", 4).serve(built_up_to("d", 3)));
  Floors damaged(3);
  damaged.set({"e", "f"}, 0);
  EXPECT_FALSE(Floors(3).serve(damaged));
}

}  // namespace
}  // namespace tidemark::fleet_test
