// However late a report or a list arrives, the primary shows no follower as fresher than it is.
#include "fleet/context.h"
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class LateReports : public Fleet {
 protected:
  LateReports() {
    ship.options.source = relay.address();
    churn(1);
    join(relay);
    join(ship);
    run_for(3s);
  }

  void expect_in_step_throughout(Duration span) {
    EXPECT_FALSE(
        within(span, [&] { return row_of(ship).silent || row_of(ship).state != NodeState::kInStep; }));
  }

  // The ship's last reports wait on that link for 8 s.
  void stall_and_freeze(const std::string& from, const std::string& to) {
    network.block(from, to);
    run_for(2500ms);
    ship.process->pause_for(12s);
    const Instant frozen = world.clock.now();
    run_for(8s);
    network.heal();
    for (int look = 0; look < 300; ++look, run_for(10ms)) {
      const FollowerRow row = row_of(ship);
      ASSERT_NE(row.state, NodeState::kInStep);
      ASSERT_GE(std::min(row.last_contact_ms, row.lag_ms) + 50, to_millis(world.clock.now() - frozen));
    }
    run_for(6s);
    expect_in_step_throughout(3s);
  }

  // What the relay would show of the ship if it were promoted.
  FollowerRow second_hand_row() {
    lose_power(first);
    stop(relay);
    first.disk.remove_tree(first.options.directory / "fleet");
    write_known_fleet(first.disk, first.options.directory,
                      read_known_fleet(relay.disk, relay.options.directory));
    first.disk.remove_tree(first.options.directory / "followers");
    start_primary(first);
    return row_of(ship);
  }

  Host& relay = add_relay("relay");
  Host& ship = add("ship");
};

TEST_F(LateReports, AreDatedAfterAStallBelowARelay) { stall_and_freeze("ship", "relay"); }

TEST_F(LateReports, AreDatedAfterAStallAboveARelay) { stall_and_freeze("relay", "primary"); }

TEST_F(LateReports, AreDatedAfterAnyClockStoodStill) {
  for (Host* host : {&first, &relay, &ship}) {
    SCOPED_TRACE(host->name);
    host->process->pause_for(15s);
    host->clock.stop_for(15s);
    run_for(21s);
    expect_in_step_throughout(3s);
    stall_and_freeze("ship", "relay");
  }
}

TEST_F(LateReports, DriftMakesNobodySilent) {
  for (const int permille : {-80, 80}) {
    ship.clock.drift(permille);
    expect_in_step_throughout(60s);
  }
}

TEST_F(LateReports, AStallTowardTheFollowerMakesNoReportLate) {
  network.block("relay", "ship");
  EXPECT_FALSE(within(8s, [&] { return row_of(ship).silent; }));
}

TEST_F(LateReports, AnHeirKnowsHowRecentTheLastReportWas) {
  run_for(5min);
  churn(0);
  const FollowerRow row = second_hand_row();
  EXPECT_TRUE(row.second_hand);
  EXPECT_LT(row.lag_ms, 6000);
}

}  // namespace
}  // namespace tidemark::fleet_test
