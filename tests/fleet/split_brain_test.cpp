// A primary that was replaced, and comes back or never went.
#include "fleet/fleet_rig.h"
#include "replica/offline/offline.h"

namespace tidemark::fleet_test {
namespace {

class SplitBrain : public Fleet {
 protected:
  SplitBrain() { load(200); }

  Host& add_with_both_addresses(const std::string& name) {
    Host& host = add(name);
    host.options.primaries = {"primary:7", "heir:7"};
    return host;
  }
  void promote(Host& heir) {
    stop(heir);
    promote_directory(heir.environment, {heir.options.directory, heir.options.state_directory}, *key);
    start_primary(heir);
    write();
  }
  // As the command does, whatever the fleet says. It is not started.
  void promote_by_force(Host& heir) {
    ASSERT_EQ(attempt(tidemark::promote, heir, {.abandon = true}).refusal, "");
  }
  // Starts it with a client that commits at once. Returns that commit's error.
  std::optional<Code> restart_old_primary() {
    Host* const current = primary;
    start_primary(first);
    primary = current;
    const auto results =
        world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({scatter(1, 9)}, done); });
    return results[0].error ? std::optional(results[0].error->code()) : std::nullopt;
  }
  Duration time_to_restart() {
    lose_power(first);
    const Instant began = world.clock.now();
    EXPECT_EQ(restart_old_primary(), std::nullopt);
    return world.clock.now() - began;
  }
};

TEST_F(SplitBrain, AStartingPrimaryAsksARelayThatItKnew) {
  Host& heir = join(add("heir"));
  Host& relay = join(add_relay("relay"));
  lose_power(first);
  promote(heir);
  stop(relay);
  relay.options.primaries = {"heir:7"};
  join(relay);
  stop(heir);
  EXPECT_EQ(restart_old_primary(), Code::kFenced);
}

TEST_F(SplitBrain, TheNewPrimaryFencesAnOldOneThatKnowsNoAddressWheneverItStarts) {
  Host& heir = join(add("heir"));
  lose_power(first);
  SimDisk before;
  before.copy_tree(first.disk, "/", "/");
  promote(heir);
  for (Duration away = 30s; away < 31s; away += 70ms) {
    run_for(away);
    EXPECT_EQ(restart_old_primary(), Code::kFenced);
    lose_power(first);
    first.disk.copy_tree(before, "/", "/");
  }
  EXPECT_EQ(heir.state(), NodeState::kServing);
}

TEST_F(SplitBrain, TheNewPrimaryLooksForTheOldOneUntilToldToStop) {
  Host& heir = join(add("heir"));
  lose_power(first);
  SimDisk before;
  before.copy_tree(first.disk, "/", "/");
  promote(heir);
  run_for(2h);
  restart_old_primary();
  EXPECT_TRUE(within(6s, [&] { return first.state() == NodeState::kFenced; }));
  lose_power(first);
  first.disk.copy_tree(before, "/", "/");
  EXPECT_TRUE(
      (world.await<std::expected<void, Error>>([&](auto done) { heir.node->forget_old_primary(done); })));
  restart_old_primary();
  EXPECT_FALSE(within(1min, [&] { return first.state() == NodeState::kFenced; }));
  EXPECT_TRUE(read_known_fleet(heir.disk, heir.options.directory).primaries.empty());
}

TEST_F(SplitBrain, TheNewPrimaryFencesAnOldOneThatNeverStopped) {
  promote(join(add("heir")));
  EXPECT_TRUE(within(300ms, [&] { return first.state() == NodeState::kFenced; }));
}

TEST_F(SplitBrain, AFollowerOfTheNewPrimaryFencesAnOldOneThatOnlyItCanReach) {
  Host& heir = join(add("heir"));
  Host& ship = join(add_with_both_addresses("ship"));
  lose_power(first);
  network.block("heir", "primary");
  promote(heir);
  ASSERT_TRUE(in_step(ship));
  run_for(2min);
  restart_old_primary();
  EXPECT_TRUE(within(30s, [&] { return first.state() == NodeState::kFenced; }));
  EXPECT_EQ(ship.status().source, heir.address());
}

TEST_F(SplitBrain, AReturningShipThatMeetsTheOldPrimaryFirstEndsOnTheNew) {
  Host& heir = join(add("heir"));
  Host& ship = join(add_with_both_addresses("ship"));
  stop(ship);
  network.block("heir", "primary");
  promote(heir);
  start(ship);
  expect_all_exact(3s);
  EXPECT_EQ(first.state(), NodeState::kFenced);
  EXPECT_EQ(ship.status().label.restore_id, ship.first_restore_id);
}

TEST_F(SplitBrain, AFollowerLeavesARelayOfTheOldHistory) {
  Host& heir = join(add("heir"));
  Host& relay = join(add_relay("relay"));
  Host& ship = add("ship");
  ship.options.primaries = {relay.address(), heir.address()};
  join(ship);
  run_for(1min);
  network.block("heir", "primary");
  promote(heir);
  EXPECT_TRUE(in_step(ship, 30s));
  EXPECT_EQ(first.state(), NodeState::kFenced) << "the evidence goes up through the relay";
}

TEST_F(SplitBrain, AStrayCopyThatNobodyFollowedLeavesNoProofAgainstThePrimary) {
  Host& relay = add_relay("relay");
  relay.options.primaries = {"primary:7", "heir:7"};
  join(relay);
  Host& depot = add_relay("depot");
  depot.options.source = relay.address();
  join(depot);
  Host& heir = add("heir");
  heir.options.primaries = {"primary:7", depot.address()};  // which it dials once it is promoted
  join(heir);
  run_for(5s);
  lose_power(first);
  promote(heir);
  ASSERT_TRUE(in_step(depot, 30s));
  stop(heir);
  SimDisk original;
  original.copy_tree(heir.disk, "/", "/");

  network.block("relay", "heir");
  network.block("heir", "relay");
  run_for(30s);
  start_primary(heir);
  write();
  run_for(30s);
  lose_power(heir);
  for (const char* tree : {"/db", "/state"}) heir.disk.copy_tree(original, tree, tree);
  network.heal();
  start_primary(heir);
  run_for(30s);
  EXPECT_EQ(heir.state(), NodeState::kServing);
}

TEST_F(SplitBrain, TheNewPrimaryIsAsPromptAfterHours) {
  Host& heir = join(add("heir"));
  lose_power(first);
  promote(heir);
  run_for(2h);
  EXPECT_EQ(restart_old_primary(), Code::kFenced);
}

TEST_F(SplitBrain, AShipThatOnlyCalledThePromotionFencesTheOldPrimaryAfterAPowerLoss) {
  Host& heir = join(add_relay("heir"));
  Host& ship = join(add_with_both_addresses("ship"));
  lose_power(first);
  run_for(3s);
  promote_by_force(heir);
  lose_power(ship);
  start(ship);
  EXPECT_EQ(restart_old_primary(), Code::kFenced);
}

TEST_F(SplitBrain, AFollowerThatHasHeardOfAJumpIsNeverLedIntoAbandonedVersions) {
  expects_refusals = true;
  Host& heir = join(add_relay("heir"));
  Host& depot = join(add_relay("depot"));
  Host& unaware = join(add_relay("unaware"));
  Host& ship = join(add("ship"));
  for (Host* host : {&heir, &depot, &ship}) stop(*host);
  const Version common = primary->version();
  write(100);
  ASSERT_TRUE(in_step(unaware));
  lose_power(first);
  stop(unaware);
  start(depot);
  promote_by_force(heir);

  lose_power(depot);
  start(unaware);
  for (Host* host : {&depot, &ship}) {
    host->options.source = unaware.address();
    start(*host);
    run_for(10s);
    EXPECT_EQ(host->version(), common) << host->name;
  }
}

TEST_F(SplitBrain, ARelayKeepsTheProofOfAFollowerThatHasLeft) {
  Host& relay = join(add_relay("relay"));
  Host& ship = join(add("ship"));
  stop(relay);
  lose_power(first);
  SimDisk before;
  before.copy_tree(first.disk, "/", "/");
  start_primary(first);
  write();
  ASSERT_TRUE(in_step(ship));
  lose_power(first);
  stop(ship);
  start(relay);
  ship.options.source = relay.address();
  start(ship);
  run_for(5s);
  stop(ship);
  lose_power(relay);
  first.disk.copy_tree(before, "/", "/");
  start(relay);
  start_primary(first);
  EXPECT_TRUE(within(5s, [&] { return first.state() == NodeState::kFenced; }));
}

TEST_F(SplitBrain, AKilledPrimaryThatComesBackAsAFollowerFencesOneThatLacksItsCommits) {
  lose_power(first);
  Host& twin = add("twin");
  twin.disk.copy_tree(first.disk, "/", "/");
  start_primary(first);
  write();
  lose_power(first);
  start_primary(twin);
  write();
  first.disk.remove(first.options.directory / kKeyFile);
  first.options.token = twin.options.token;
  first.options.primaries = {twin.address()};
  start(first);
  EXPECT_TRUE(within(5s, [&] { return twin.state() == NodeState::kFenced; }));
}

// The heir skips past it only once it has called, so the first snapshot is too low.
TEST_F(SplitBrain, AKilledPrimaryThatHadSkippedAheadAsksAgainAfterABodyOfAnotherLineageThanTheAnswer) {
  expects_refusals = true;
  Host& old = join(add("old"));
  stop(first);
  promote(old);
  Host& heir = add("heir");
  heir.options.primaries = {old.address()};
  join(heir);
  stop(old);
  promote(heir);
  const Position answered = heir.node->replica().newest()->position;
  stop(heir);
  old.clock.wall_error = 24h * 60;
  start_primary(old);
  for (int i = 0; i < 20; ++i) write();
  lose_power(old);
  old.disk.remove(old.options.directory / kKeyFile);
  old.options.primaries = {heir.address()};
  start_primary(heir);
  run_for(5s);
  tamper<Answer>([&](const auto&, const auto&, Answer& answer) { answer.position = answered; });
  start(old);
  ASSERT_EQ(old.node->replica().newest(), nullptr) << "its version should be unsigned";
  EXPECT_TRUE(within(20s, [&] { return old.status().snapshots_applied > 0; }));
  EXPECT_GT(old.status().transfers_refused, 0);
  network.set_tamper({});
}

TEST_F(SplitBrain, AnOrdinaryRestartWaitsOnlyForThoseWhoAreMissing) {
  EXPECT_LT(time_to_restart(), 50ms);
  join(add_relay("relay"));
  run_for(1s);
  EXPECT_LT(time_to_restart(), 50ms);
  Host& ship = join(add("ship"));
  run_for(3s);
  stop(ship);
  EXPECT_LT(time_to_restart(), 1200ms);
  expect_all_exact();
  EXPECT_EQ(first.status().fleet.size(), 2) << "whoever only asks is no follower";
}

TEST_F(SplitBrain, AFollowerThatCallsDuringTheRollCallHasItsVoucherAtItsEnd) {
  stop(join(add("absent")));
  run_for(1s);
  lose_power(first);
  start_primary(first);
  run_for(900ms);
  Host& newcomer = add("newcomer");
  start(newcomer);
  EXPECT_TRUE(within(600ms, [&] { return newcomer.status().ready; }));
}

}  // namespace
}  // namespace tidemark::fleet_test
