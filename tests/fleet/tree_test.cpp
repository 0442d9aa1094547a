// Relays: how the tree forms, and how it mends.
#include <ranges>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Tree : public Fleet {
 protected:
  // They all start at the same moment.
  void grow(int relays) {
    load(500);
    for (int i = 0; i < relays; ++i) start(add_relay(fmt::format("relay{}", i)));
    ASSERT_TRUE(all_in_step());
    churn(1);
    run_for(5s);
  }
  Host& at_depth(unsigned depth, uint64_t least_children) {
    const auto found = std::ranges::find_if(hosts, [&](const Host& host) {
      return host.node && host.status().depth == depth && host.status().direct_followers >= least_children;
    });
    TIDEMARK_CHECK(found != hosts.end());
    return *found;
  }
  void expect_bounded(unsigned deepest) {
    EXPECT_LE(primary->status().direct_followers, 3);
    for (const Host& host : hosts) {
      if (!host.node) continue;
      EXPECT_LE(host.status().direct_followers, 3) << host.name;
      EXPECT_LE(host.status().depth, deepest) << host.name;
      EXPECT_LE(host.status().snapshots_applied, 1) << host.name;
    }
  }
  // Whether every running follower but one shows a version committed after `delay` from now, a moment later.
  bool recovered_after(Duration delay, const Host* except = nullptr) {
    run_for(delay);
    const Version version = write();
    return within(200ms, [&] {
      return std::ranges::all_of(hosts, [&](const Host& host) {
        return !host.node || &host == except || host.version() >= version;
      });
    });
  }
};

TEST_F(Tree, FormsByItselfAndReportsEveryFollower) {
  grow(30);
  expect_bounded(4);
  EXPECT_LE(primary->status().bodies_encoded, 2);
  ASSERT_EQ(primary->status().fleet.size(), 30);
  for (const Host& host : hosts) {
    const FollowerRow row = row_of(host);
    EXPECT_EQ(row.state, NodeState::kInStep);
    EXPECT_EQ(row.source + ":7", host.status().source);
    EXPECT_EQ(row.depth, host.status().depth);
    EXPECT_EQ(row.token, host.name);
    EXPECT_GT(row.bytes_received, 50'000);
    EXPECT_LT(row.last_contact_ms, 1500);
  }
  EXPECT_TRUE(recovered_after(0s));
  expect_all_exact();
}

TEST_F(Tree, MendsWhenRelaysLosePower) {
  grow(20);
  Host& upper = at_depth(1, 1);
  lose_power(at_depth(2, 1));
  lose_power(upper);
  EXPECT_TRUE(recovered_after(3s));
  run_for(25s);
  expect_bounded(6);
  EXPECT_EQ(row_of(upper).state, NodeState::kAbsent);
  expect_all_exact();
}

TEST_F(Tree, ADeepOneIsLiftedWithoutLosingStep) {
  grow(24);
  for (int i = 0; i < 3; ++i) {
    lose_power(at_depth(1, 1));
    run_for(4s);
  }
  EXPECT_FALSE(within(30s, [&] {
    return std::ranges::any_of(
        hosts, [](const Host& host) { return host.node && host.state() != NodeState::kInStep; });
  }));
  expect_bounded(3);
  expect_all_exact();
}

TEST_F(Tree, FollowersThatWereGivenOnlyARelayStayBelowIt) {
  Host& hub = join(add_relay("hub"));
  Host& inner = add_relay("inner");
  inner.options.primaries = {hub.address()};
  join(inner);
  run_for(30s);
  EXPECT_EQ(inner.status().source, hub.address());
}

TEST_F(Tree, AShipOnALossyLinkGivesUpItsFollowersAndGetsNoMore) {
  join(add("plain0"));
  join(add("plain1"));
  const auto add_ship = [&](Host& ship, uint32_t loss_permille) -> Host& {
    network.set_conditions(ship.name, {.delay = 50ms, .loss_permille = loss_permille});
    return join(ship);
  };
  Host& lossy = add_ship(add_relay("lossy"), 5);
  ASSERT_EQ(add_ship(add("early"), 0).status().source, lossy.address());
  run_for(25s);
  EXPECT_EQ(add_ship(add("late"), 0).status().source, first.address());
  join(add_relay("depot"));
  run_for(5s);
  EXPECT_EQ(lossy.status().direct_followers, 0);
  expect_all_exact();
}

TEST_F(Tree, MendsWhenARelayHangs) {
  grow(12);
  Host& hung = at_depth(1, 1);
  hung.process->pause_for(30s);
  EXPECT_TRUE(recovered_after(3s, &hung));
  expect_all_exact();
}

TEST_F(Tree, FollowersLeaveARelayThatIsCutOffFromThePrimaryAlone) {
  grow(12);
  Host& relay = at_depth(1, 2);
  network.block("primary", relay.name);
  EXPECT_TRUE(recovered_after(5s, &relay));
  network.heal();
  expect_all_exact();
}

TEST_F(Tree, FollowersLeaveARelayThatSendsBadBytesAndNeedNoSnapshot) {
  expects_refusals = true;
  grow(12);
  Host& liar = at_depth(1, 2);
  tamper<Step>([&](const std::string& from, const std::string&, Step& step) {
    if (from == liar.name) step.chunks[0].back() ^= 1;
  });
  EXPECT_TRUE(recovered_after(3s));
  expect_all_exact();
  for (const Host& host : hosts) EXPECT_EQ(host.status().snapshots_applied, 1) << host.name;
}

TEST_F(Tree, KeepsItsShapeAndServesWhileThePrimaryIsDown) {
  grow(12);
  lose_power(first);
  run_for(30s);
  Host& leaf = at_depth(2, 0);
  EXPECT_EQ(leaf.state(), NodeState::kOffline);
  EXPECT_TRUE(leaf.status().ready);
  EXPECT_FALSE(leaf.status().source.empty());
  start_primary(first);
  EXPECT_TRUE(recovered_after(1500ms));
  run_for(25s);
  expect_bounded(4);
  expect_all_exact();
}

TEST_F(Tree, TheDeltaAfterAPrimaryCrashIsForwardedAndNoRelayEncodesAnother) {
  grow(12);
  const auto bodies_of_relays = [&] {
    uint64_t bodies = 0;
    for (const Host& host : hosts) bodies += host.status().bodies_encoded;
    return bodies;
  };
  const uint64_t before = bodies_of_relays();
  churn(0);
  run_for(1s);
  write();
  write();  // too soon after the first to be sealed
  lose_power(first);
  start_primary(first);
  EXPECT_TRUE(recovered_after(1s));
  EXPECT_GT(primary->status().bodies_encoded, 0);
  EXPECT_EQ(bodies_of_relays(), before);
  expect_all_exact();
}

TEST_F(Tree, ARelayBringsAFollowerUpToDateWithoutThePrimary) {
  Host& relay = join(add_relay("relay"));
  add("ship").options.source = relay.address();
  Host& ship = join(hosts.back());
  EXPECT_EQ(primary->status().direct_followers, 1);
  stop(ship);
  const Version version = write(500);
  run_for(10s);
  stop(first);
  start(ship);
  EXPECT_TRUE(within(3s, [&] { return ship.status().ready && ship.version() == version; }));
}

TEST_F(Tree, TwoRelaysThatNameEachOtherFormNoCycle) {
  add_relay("a").options.primaries = {"b:7", "primary:7"};
  add_relay("b").options.primaries = {"a:7", "primary:7"};
  for (Host& host : hosts) start(host);
  churn(1);
  EXPECT_TRUE(all_in_step(15s));
  expect_all_exact();
}

class RelaysAlone : public Tree {
 protected:
  RelaysAlone() {
    for (Host& host : hosts) host.options.primaries = {"primary:7", "behind:7", "ahead:7"};
    for (Host& host : hosts) join(host);
  }

  Host& behind = add_relay("behind");
  Host& ahead = add_relay("ahead");
  Host& leaf = add("leaf");
};

TEST_F(RelaysAlone, TheOneBehindFollowsTheOneAheadAndNobodyHops) {
  stop(behind);
  const Version version = write(50);
  ASSERT_TRUE(all_in_step());
  stop(first);
  run_for(1s);
  // It can be dialled for a while before it can dial.
  behind.options.primaries = {"primary:7", "primary:7", "primary:7", "primary:7", "primary:7", "ahead:7"};
  start(behind);
  EXPECT_TRUE(within(5s, [&] { return behind.version() == version; }));
  run_for(5s);
  const std::string source = leaf.status().source;
  EXPECT_FALSE(source.empty());
  EXPECT_FALSE(within(60s, [&] { return leaf.status().source != source; }));
}

TEST_F(RelaysAlone, ARelayLetsGoOfAFollowerThatIsAheadOfIt) {
  stop(behind);
  const Version version = write(50);
  ASSERT_TRUE(all_in_step());
  // The pulses get through and the data does not, so it is catching up when the primary stops.
  network.set_tamper([](const std::string& from, const std::string& to, const Message& message) {
    const Frame frame = decode_frame(*message);
    const bool data = std::holds_alternative<Step>(frame) || std::holds_alternative<BodyStart>(frame) ||
                      std::holds_alternative<Piece>(frame);
    return from == "primary" && to == "behind" && data ? std::vector<Message>() : std::vector{message};
  });
  stop(ahead);
  ahead.options.primaries = {"behind:7"};
  start(behind);
  run_for(500ms);
  start(ahead);
  ASSERT_TRUE(within(2s, [&] { return ahead.status().source == behind.address(); }));
  stop(leaf);
  stop(first);
  EXPECT_TRUE(within(20s, [&] { return behind.version() == version; }));
}

TEST_F(Tree, PlainFollowersGiveUpTheirPlacesToRelays) {
  for (int i = 0; i < 6; ++i) join(add(fmt::format("plain{}", i)));
  EXPECT_EQ(primary->status().direct_followers, 6);
  churn(1);
  for (int i = 0; i < 3; ++i) join(add_relay(fmt::format("relay{}", i)));
  run_for(10s);
  expect_bounded(3);
  expect_all_exact();
}

TEST_F(Tree, AShipDoesNotFeedDepots) {
  for (int i = 0; i < 3; ++i) {
    network.set_conditions(add_relay(fmt::format("ship{}", i)).name, {.delay = 150ms});
    join(hosts.back());
  }
  for (int i = 0; i < 4; ++i) join(add(fmt::format("depot{}", i)));
  run_for(10s);
  for (const Host& host : hosts) {
    if (host.name.starts_with("depot")) {
      EXPECT_EQ(host.status().source, "primary:7");
    }
  }
}

TEST_F(Tree, AFollowerThatCanReachNoRelayIsFedByThePrimary) {
  grow(20);
  for (const Host& relay : hosts) network.block("walled", relay.name);
  Host& walled = join(add("walled"));
  EXPECT_EQ(walled.status().source, "primary:7");
  run_for(30s);
  EXPECT_EQ(walled.state(), NodeState::kInStep);
}

// Three ships have long been cut off from the relay that they shared. Two more relays have come since.
class Returning : public Tree {
 protected:
  void SetUp() override {
    grow(1);
    Host& one = join(add("one"));
    Host& other = join(add("other"));
    for (int i = 0; i < 3; ++i) ships.push_back(&join(add(fmt::format("ship{}", i))));
    for (const Host* ship : ships) {
      ASSERT_EQ(ship->status().source, hosts.front().address());
      network.set_conditions(ship->name, kSlowLink);
      network.isolate(ship->name);
    }
    stop(one);
    stop(other);
    run_for(45s);
    join(add_relay("relay1"));
    join(add_relay("relay2"));
    run_for(5s);
  }

  std::vector<Host*> ships;
};

TEST_F(Returning, ShipsGoStraightBackToTheirRelay) {
  network.heal();
  for (const Host* ship : ships) network.block(ship->name, first.name);
  ASSERT_TRUE(within(1500ms, [&] {
    return std::ranges::all_of(
        ships, [&](const Host* ship) { return ship->status().source == hosts.front().address(); });
  }));
  ASSERT_TRUE(all_in_step(10s));
  expect_all_exact();
}

TEST_F(Returning, AShipThatCannotReachThePrimaryGoesBackToItsRelay) {
  network.heal();
  for (const Host* ship : ships) network.block(ship->name, first.name);
  EXPECT_TRUE(all_in_step(10s));
  expect_all_exact();
}

TEST_F(Tree, AReturningCrowdIsFedByRelays) {
  grow(12);
  for (int i = 0; i < 12; ++i) {
    network.set_conditions(add(fmt::format("ship{}", i)).name, kSlowLink);
    start(hosts.back());
  }
  ASSERT_TRUE(all_in_step(20s));
  for (Host& host : hosts | std::views::drop(12)) {
    stop(host);
    run_for(100ms);
  }
  run_for(20s);
  const uint64_t bodies = primary->status().bodies_encoded;
  const uint64_t direct = primary->status().direct_followers;
  for (Host& host : hosts | std::views::drop(12)) start(host);
  EXPECT_TRUE(all_in_step(4s));
  EXPECT_EQ(primary->status().bodies_encoded, bodies);
  EXPECT_EQ(primary->status().direct_followers, direct);
  for (Host& host : hosts | std::views::drop(12)) EXPECT_EQ(host.status().snapshots_applied, 0);
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
