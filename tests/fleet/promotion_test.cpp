// What a promotion and a restore take from the fleet, and what makes them refuse.
#include <gmock/gmock.h>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

using testing::HasSubstr;

class Succession : public Fleet {
 protected:
  Succession() {
    load(2000);
    join(heir);
    ship.options.primaries.push_back(heir.address());
  }

  // Returns a version that only `holder` has when the primary is lost.
  Version lose_primary_after_feeding(Host& holder) {
    join(holder);
    run_for(2s);
    stop(heir);
    const Version last = write(500);
    EXPECT_TRUE(in_step(holder));
    lose_power(first);
    return last;
  }

  Duration time_of(const std::function<void()>& work) {
    const Instant began = world.clock.now();
    work();
    return world.clock.now() - began;
  }

  Host& heir = add_relay("heir");
  Host& depot = add_relay("depot");
  Host& ship = add("ship");
};

TEST_F(Succession, AStaleHeirFetchesFromAFollowerThatNobodyNamed) {
  const Version last = lose_primary_after_feeding(depot);
  EXPECT_EQ(attempt(promote, heir).from, last);
}

TEST_F(Succession, AStartOnAnOldDiskHidesNoFollowerFromARestore) {
  run_for(2s);
  stop(first);
  SimDisk old;
  old.copy_tree(first.disk, "/db", "/db");
  start_primary(first);
  const Version last = lose_primary_after_feeding(depot);
  stop(depot);
  first.disk.copy_tree(old, "/db", "/db");
  start_primary(first);
  run_for(2s);
  stop(first);
  depot.options.source = "nowhere:7";
  start(depot);
  start(heir);
  EXPECT_THAT(attempt(restore_primary, first).refusal,
              HasSubstr(fmt::format("\"depot\" has version {}", last)));
}

TEST_F(Succession, ItFetchesFromAShipThatCanOnlyCall) {
  const Version last = lose_primary_after_feeding(ship);
  ASSERT_EQ(attempt(promote, heir).from, last);
  start_primary(heir);
  write();
  expect_all_exact();
  EXPECT_EQ(ship.status().label.restore_id, ship.first_restore_id);
}

TEST_F(Succession, EvenFromOneThatNoListHas) {
  stop(heir);
  const Version last = lose_primary_after_feeding(ship);
  EXPECT_EQ(attempt(promote, heir).from, last);
}

TEST_F(Succession, AShipThatSendsJunkForbidsUnlessItIsAbandoned) {
  const Version common = primary->version();
  const Version last = lose_primary_after_feeding(ship);
  tamper<MendReply>([](const auto&, const auto&, MendReply& reply) { reply.chunk = "junk"; });
  EXPECT_THAT(attempt(promote, heir).refusal, HasSubstr(fmt::format("\"ship\" has version {}", last)));
  const Tried forced = attempt(promote, heir, {.abandon = true});
  EXPECT_EQ(forced.from, common);
  EXPECT_THAT(forced.overruled, HasSubstr("\"ship\""));
}

TEST_F(Succession, ItLearnsOfALaterFollowerFromAnEarlierOne) {
  join(depot);
  stop(heir);
  Host& late = join(add_relay("late"));
  network.block("primary", "depot");
  const Version last = write(100);
  ASSERT_TRUE(in_step(late));
  lose_power(first);
  EXPECT_EQ(attempt(promote, heir).from, last);
  EXPECT_EQ(read_known_fleet(heir.disk, "/db").list.followers.size(), 2);
}

TEST_F(Succession, SilenceIsNamedAfterTheWholePatienceAndForbidsNothing) {
  lose_primary_after_feeding(depot);
  lose_power(depot);
  Tried tried;
  EXPECT_GE(time_of([&] { tried = attempt(promote, heir, {{"gone:7"}}, 1min); }), 1min);
  EXPECT_EQ(tried.refusal, "");
  EXPECT_EQ(tried.unheard, "\"depot\", \"gone:7\"");
}

TEST_F(Succession, FollowersThatComeLateInThePatienceAreHeardAndEndIt) {
  join(ship);
  run_for(2s);
  stop(ship);
  const Version last = lose_primary_after_feeding(depot);
  stop(depot);
  world.scheduler.after(40s, [&] { start(depot); });
  world.scheduler.after(50s, [&] { start(ship); });
  Tried tried;
  EXPECT_LT(time_of([&] { tried = attempt(promote, heir, {}, 10min); }), 90s);
  EXPECT_EQ(tried.from, last);
  EXPECT_EQ(tried.unheard, "");
}

TEST_F(Succession, APromotedNodeIsNotListedThoughItsOldRelayReportsIt) {
  depot.options.primaries.push_back(heir.address());
  join(depot);
  stop(heir);
  heir.options.source = depot.address();
  join(heir);
  lose_power(first);
  run_for(3s);
  ASSERT_EQ(attempt(promote, heir).refusal, "");
  start_primary(heir);
  run_for(5s);
  ASSERT_TRUE(in_step(depot));
  EXPECT_EQ(read_known_fleet(depot.disk, "/db").list.followers.size(), 1);
}

TEST_F(Succession, ARunningPrimaryForbidsAndIsFencedIfItIsAbandoned) {
  EXPECT_THAT(attempt(promote, heir).refusal, HasSubstr("is still running"));
  const Version last = write();
  churn(1);
  EXPECT_GE(attempt(promote, heir, {.abandon = true}).from, last);
  EXPECT_EQ(first.state(), NodeState::kFenced);
}

TEST_F(Succession, SoDoesOneThatOnlyAnotherFollowerHears) {
  join(depot);
  network.block("heir", "primary");
  EXPECT_THAT(attempt(promote, heir).refusal, HasSubstr("\"depot\" still hears from a primary"));
}

TEST_F(Succession, AndOneThatComesBackDuringTheFetch) {
  lose_primary_after_feeding(depot);
  tamper<BodyStart>([&](const auto&, const auto&, BodyStart&) {
    world.scheduler.after({}, [&] {
      if (!first.node) start_primary(first);
    });
  });
  EXPECT_THAT(attempt(promote, heir).refusal,
              testing::AnyOf(HasSubstr("is still running"), HasSubstr("a primary, \"primary\", has called")));
}

TEST_F(Succession, AnAddressThatLeadsBackIsNoPrimary) {
  stop(first);
  EXPECT_EQ(attempt(promote, heir, {{heir.address()}}).refusal, "");
}

TEST_F(Succession, AnHeirWithAnOldDiskSaysWhatItHadShown) {
  stop(heir);
  SimDisk old;
  old.copy_tree(heir.disk, "/db", "/db");
  const Version last = write();
  stop(join(heir));
  stop(first);
  heir.disk.copy_tree(old, "/db", "/db");
  EXPECT_THAT(attempt(promote, heir).refusal, HasSubstr(fmt::format("this node has had version {}", last)));
}

TEST_F(Succession, ACallerBringsItsRevocations) {
  join(ship);
  stop(heir);
  ASSERT_TRUE(
      (world.await<std::expected<void, Error>>([&](auto done) { first.node->revoke_token("depot", done); })));
  run_for(1s);
  lose_power(first);
  ASSERT_EQ(attempt(promote, heir).refusal, "");
  stop(ship);
  start_primary(heir);
  depot.options.primaries = {heir.address()};
  start(depot);
  run_for(5s);
  EXPECT_THAT(depot.status().state_reason, HasSubstr("revoked"));
}

// The primary's machine goes back to how it was after a crash.
class MachinePutBack : public Succession {
 protected:
  MachinePutBack() {
    join(ship);
    run_for(2s);
    stop(heir);
    lose_power(first);
    SimDisk old;
    old.copy_tree(first.disk, "/", "/");
    start_primary(first);
    last = write(20);
    EXPECT_TRUE(in_step(ship));
    lose_power(first);
    first.disk.copy_tree(old, "/", "/");
    // A copy of a seal is not the seal.
    for (const Path& file : first.disk.files("/state")) {
      if (file.extension() == ".seal") first.disk.remove(file);
    }
    first.disk.sync_directory("/state");
  }

  Version copied = primary->version();
  Version last = 0;
};

TEST_F(MachinePutBack, ARestoreTakesADeltaFromAShipThatCalls) {
  size_t bytes = 0;
  tamper<MendReply>([&](const auto&, const auto&, MendReply& reply) { bytes += reply.chunk.size(); });
  const Tried tried = attempt(restore_primary, first);
  ASSERT_EQ(tried.from, last) << tried.refusal;
  EXPECT_LT(bytes, 20'000);
  EXPECT_EQ(tried.unheard, "\"heir\"");
  start_unconfirmed(first);
  confirm_tokens();
  start(heir);
  write();
  expect_all_exact();
  EXPECT_EQ(ship.status().label.restore_id, ship.first_restore_id);
}

TEST_F(MachinePutBack, AShipThatTurnsUpWithMoreKeepsItAndFencesThePrimary) {
  expects_refusals = true;
  stop(ship);
  ASSERT_EQ(attempt(restore_primary, first).from, copied);
  start_primary(first);
  EXPECT_GT(write(), last);
  start(ship);
  EXPECT_TRUE(within(5s, [&] { return first.state() == NodeState::kFenced; }));
  EXPECT_EQ(ship.version(), last);
  EXPECT_THAT(attempt(restore_primary, first).refusal, HasSubstr(fmt::format("version {}", last)));

  ASSERT_EQ(attempt(restore_primary, first, {.abandon = true}).refusal, "");
  start_primary(first);
  write();
  expect_all_exact();
}

TEST_F(MachinePutBack, ARefusalChangesNoData) {
  tamper<MendReply>([](const auto&, const auto&, MendReply& reply) { reply.chunk.clear(); });
  EXPECT_THAT(attempt(restore_primary, first).refusal, HasSubstr(fmt::format("after version {}", copied)));
  stop(ship);
  start_primary(first);
  EXPECT_FALSE(within(10s, [&] { return first.status().ready; }));
}

TEST_F(MachinePutBack, WheneverThePowerFailsTheRestoreCanBeRunAgain) {
  SimDisk before;
  before.copy_tree(first.disk, "/", "/");
  for (uint64_t operations = 0;; ++operations) {
    first.disk.copy_tree(before, "/", "/");
    first.disk.fault_after(operations, DiskFault::kHalt);
    const bool done = attempt(restore_primary, first, {}, 4s).refusal.empty();
    lose_power(first);
    first.disk.set_fault_hook({});
    const Tried again = attempt(restore_primary, first, {}, 4s);
    ASSERT_EQ(again.from, last) << operations << again.refusal;
    start_unconfirmed(first);
    ASSERT_NE(first.node->token_hold(), 0) << operations;
    lose_power(first);
    if (done) break;
  }
}

}  // namespace
}  // namespace tidemark::fleet_test
