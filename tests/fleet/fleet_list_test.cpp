#include <gmock/gmock.h>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class ListOfMembers : public Fleet {
 protected:
  ListOfMembers() {
    join(relay);
    ship.options.source = relay.address();
    join(ship);
  }

  static KnownFleet stored(Host& host) { return read_known_fleet(host.disk, host.options.directory); }
  static std::vector<std::string> listed(Host& host) {
    std::vector<std::string> lines;
    for (const auto& [id, follower] : stored(host).list.followers)
      lines.push_back(follower.name + " " + follower.address + (follower.away ? " away" : ""));
    return lines;
  }

  Host& relay = add_relay("relay");
  Host& ship = add("ship");
};

TEST_F(ListOfMembers, ReachesEveryDiskAndSurvivesAPowerLoss) {
  join(add_relay("depot"));
  run_for(2s);
  for (Host* host : {&first, &relay, &ship}) {
    lose_power(*host);
    EXPECT_THAT(listed(*host), UnorderedElementsAre("relay relay:7", "ship ", "depot depot:7")) << host->name;
  }
  EXPECT_THAT(stored(relay).primaries, ElementsAre("primary:7"));
}

TEST_F(ListOfMembers, AFollowerThatComesBackIsSentOnlyWhatChanged) {
  run_for(2s);
  stop(ship);
  join(add("depot"));
  run_for(1s);
  size_t sent = 0;
  tamper<ListChanges>([&](const auto&, const std::string& to, ListChanges& changes) {
    if (to == "ship") sent += changes.fleet.list.followers.size();
  });
  join(ship);
  run_for(30s);
  EXPECT_EQ(sent, 1);
  EXPECT_THAT(listed(ship), UnorderedElementsAre("relay relay:7", "ship ", "depot "));
}

TEST_F(ListOfMembers, ALongOneIsSavedAtOnceForAnAddressAndLaterForAnAbsence) {
  for (int i = 0; i < 64; ++i) start(add_relay(fmt::format("depot{}", i)));
  ASSERT_TRUE(all_in_step());
  run_for(3s);
  stop(ship);
  ASSERT_TRUE(within(20s, [&] { return std::ranges::count(listed(first), "ship  away") == 1; }));
  run_for(3s);
  EXPECT_THAT(listed(relay), testing::Contains("ship "));
  join(add_relay("late"));
  run_for(3s);
  EXPECT_THAT(listed(relay), testing::IsSupersetOf({"ship  away", "late late:7"}));
  join(ship);
  run_for(20s);
  EXPECT_THAT(listed(relay), testing::Contains("ship "));
}

TEST_F(ListOfMembers, KeepsOneThatIsAwayAcrossARestartAndBesideANamesake) {
  stop(ship);
  run_for(200ms);
  stop(first);
  start_primary(first);
  run_for(13s);
  EXPECT_THAT(listed(relay), UnorderedElementsAre("relay relay:7", "ship  away"));
  ship.disk.remove_tree("/");
  join(ship);
  run_for(3s);
  EXPECT_THAT(listed(relay), UnorderedElementsAre("relay relay:7", "ship  away", "ship "));
}

TEST_F(ListOfMembers, ARestartDoesNotShrinkALag) {
  network.block("primary", "relay");
  write();
  run_for(5min);
  const uint64_t lag_ms = row_of(ship).lag_ms;
  ASSERT_GT(lag_ms, 290'000);
  lose_power(first);
  start_primary(first);
  EXPECT_GE(row_of(ship).lag_ms, lag_ms);
}

TEST_F(ListOfMembers, AnAbsentOneIsShownUntilItIsForgotten) {
  run_for(2s);
  stop(ship);
  run_for(5min);
  ASSERT_EQ(relay.status().fleet.size(), 1) << "a relay shows its dead followers";
  EXPECT_GT(relay.status().fleet[0].lag_ms, 295'000);
  lose_power(first);
  stop(relay);
  first.disk.remove_tree(first.options.directory / "fleet");
  write_known_fleet(first.disk, first.options.directory, stored(relay));
  first.disk.remove_tree(first.options.directory / "followers");
  start_primary(first);
  EXPECT_GT(row_of(ship).lag_ms, 295'000) << "a follower's list is all that a promoted node has";
  EXPECT_LT(row_of(relay).lag_ms, 15'000);
  join(relay);

  const auto forget = [&](const char* name) {
    return world.await<std::expected<void, Error>>(
        [&](auto done) { first.node->forget_follower(name, done); });
  };
  run_for(1s);
  EXPECT_FALSE(forget("relay"));
  EXPECT_FALSE(forget("0000000000000000"));
  EXPECT_TRUE(forget("ship"));
  lose_power(first);
  start_primary(first);
  run_for(3s);
  EXPECT_EQ(first.status().fleet.size(), 1);
  EXPECT_THAT(listed(relay), ElementsAre("relay relay:7"));
  join(ship);
  run_for(3s);
  EXPECT_THAT(listed(relay), UnorderedElementsAre("relay relay:7", "ship "));
}

}  // namespace
}  // namespace tidemark::fleet_test
