// A primary that is about to stop gives its followers what it has acknowledged.
#include "fleet/context.h"
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StoppingPrimary : public Fleet {
 protected:
  // Commits, and stops the primary as a server does. Returns the followers that it says lack the commit.
  std::vector<std::string> commit_and_stop() {
    last = write(20);
    const Instant start = world.clock.now();
    auto lacking = world.await<std::vector<std::string>>([&](auto done) { first.node->hand_over(done); });
    waited = world.clock.now() - start;
    stop(first);
    return lacking;
  }

  Version last = 0;
  Duration waited{};
};

TEST_F(StoppingPrimary, ReachesFollowersBelowRelaysWithoutWaitingForTheirReports) {
  join(add_relay("upper"));
  add_relay("lower").options.source = "upper:7";
  join(hosts.back());
  add("ship").options.source = "lower:7";
  network.set_conditions("ship", kSlowLink);
  join(hosts.back());
  run_for(2s);
  EXPECT_THAT(commit_and_stop(), IsEmpty());
  for (const Host& host : hosts) EXPECT_EQ(host.version(), last) << host.name;
  EXPECT_LT(waited, 400ms);
}

TEST_F(StoppingPrimary, DoesNotWaitOutAPace) {
  for (const Duration pace : {Duration(8s), Duration(1h)}) {
    add(fmt::format("every-{}ms", to_millis(pace))).options.pace = pace;
    join(hosts.back());
  }
  EXPECT_THAT(commit_and_stop(), IsEmpty());
  for (const Host& host : hosts) EXPECT_EQ(host.version(), last) << host.name;
  EXPECT_LT(waited, 400ms);
}

TEST_F(StoppingPrimary, GivesUpOnASilentFollowerAndNamesIt) {
  Host& depot = join(add("depot"));
  join(add("ship"));
  network.isolate("ship");
  EXPECT_THAT(commit_and_stop(), ElementsAre("ship"));
  EXPECT_EQ(depot.version(), last);
  EXPECT_LT(waited, first.options.fleet.hand_over_limit + 100ms);
}

TEST_F(StoppingPrimary, IsNotDelayedByFollowersThatHaveLeft) {
  stop(join(add("ship")));
  run_for(100ms);
  EXPECT_THAT(commit_and_stop(), IsEmpty());
  EXPECT_LT(waited, 10ms);
}

TEST_F(Fleet, AStoppingFollowerAppliesWhatHasArrivedOfABody) {
  stop(first);
  // So that the link hands a whole window over in one turn.
  first.options.fleet.piece_bytes = 16 << 10;
  start_primary(first);
  load(4000);
  Host& ship = add("ship");
  start(ship);
  uint64_t sent = 0;
  tamper<Piece>([&](const auto&, const auto&, Piece& piece) { sent += piece.bytes.size(); });
  ASSERT_TRUE(world.scheduler.run_until([&] { return sent > 0; }));
  // A window piles up, as it does before a slow disk.
  ship.process->pause_for(1s);
  run_for(500ms);
  const uint64_t arrived = sent;
  ASSERT_GT(arrived, 40'000);
  world.await<std::vector<std::string>>([&](auto done) { ship.node->hand_over(done); });
  stop(ship);

  uint64_t kept = 0;
  tamper<BodyStart>(
      [&](const auto&, const auto&, BodyStart& body) { kept = std::max(kept, body.bytes_before); });
  join(ship);
  EXPECT_GT(kept + 10'000, arrived);
}

}  // namespace
}  // namespace tidemark::fleet_test
