// Followers and relays that apply steps more slowly than they are made.
#include <map>

#include "fleet/frames.h"
#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

class Late : public Scenario {
 protected:
  Late() { settings.readers_keep_versions = false; }

  // Each record of its log then takes that long.
  static void slow_down(Cluster& cluster, Machine& machine, Duration each) {
    machine.disk.set_fault_hook([&cluster, each](const DiskOperation& operation) {
      if (operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("/log."))
        cluster.scheduler.sleep(each);
      return DiskFault::kNone;
    });
  }

  // Two relays and a follower, one below the other, under steady commits.
  Cluster& begin_chain() {
    settings.followers = 3;
    settings.relays = 2;
    settings.fleet.window_bytes = 32 << 10;
    Cluster& cluster = begin();
    for (size_t index = 0; index < 3; ++index) {
      cluster.follower(index).options.source = cluster.machines[index].address();
      restart_cleanly(cluster.follower(index));
    }
    cluster.writer.resume();
    cluster.run_for(5s);
    return cluster;
  }

  // Returns the longest lag of the machine meanwhile.
  static Duration run(Cluster& cluster, const Machine& machine, Duration time) {
    Duration longest{};
    for (const Instant end = cluster.clock.now() + time; cluster.clock.now() < end; cluster.run_for(50ms))
      longest = std::max<Duration>(longest, 1ms * machine.status().lag_ms);
    return longest;
  }
};

TEST_F(Late, AFollowerComposesStepsAndCostsItsSourceNothing) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  cluster.writer.resume();
  cluster.run_for(3s);
  const uint64_t bodies = cluster.primary().status().bodies_encoded;
  // Its lag follows the cost of one record, whatever the number of steps in it.
  for (const Duration each : {100ms, 400ms, 1500ms}) {
    slow_down(cluster, follower, each);
    EXPECT_LT(run(cluster, follower, 10s), 4 * each + 500ms);
  }
  EXPECT_GT(run(cluster, follower, 3s), settings.fleet.in_step_lag);
  follower.disk.set_fault_hook({});
  cluster.run_for(2s);
  EXPECT_LT(run(cluster, follower, 2s), 500ms);
  EXPECT_EQ(cluster.primary().status().bodies_encoded, bodies);
  converge();
}

TEST_F(Late, ARelayThatAppliesNothingHoldsUpNobodyBelowIt) {
  Cluster& cluster = begin_chain();
  Machine& relay = cluster.follower();
  const uint64_t bodies = cluster.primary().status().bodies_encoded;
  slow_down(cluster, relay, 15s);
  // The relay's lag is a sawtooth, so no one moment shows it.
  uint64_t relays_lag_ms = 0;
  for (int second = 0; second < 40; ++second) {
    EXPECT_LT(run(cluster, cluster.follower(2), 1s), 500ms);
    relays_lag_ms = std::max(relays_lag_ms, relay.status().lag_ms);
  }
  EXPECT_GT(relays_lag_ms, 10'000);
  relay.disk.set_fault_hook({});
  EXPECT_LT(run(cluster, cluster.follower(2), 20s), 500ms);
  EXPECT_GT(cluster.primary().status().bodies_encoded, bodies) << "it was never so late as to need a body";
  EXPECT_EQ(relay.status().state, NodeState::kInStep);
  EXPECT_EQ(relay.status().bodies_encoded, 0);
  converge();
}

TEST_F(Late, ARelayThatAppliesNothingNeverUnderstatesItsLag) {
  Cluster& cluster = begin_chain();
  slow_down(cluster, cluster.follower(), 15s);
  std::map<Version, Instant> first_seen;
  for (const Instant end = cluster.clock.now() + 40s; cluster.clock.now() < end; cluster.run_for(50ms)) {
    first_seen.emplace(cluster.version(cluster.primary()), cluster.clock.now());
    const auto status = cluster.follower().status();
    const auto newer = first_seen.upper_bound(status.label.version);
    if (newer == first_seen.end()) continue;
    ASSERT_GE(Duration(1ms * (status.lag_ms + 1)), cluster.clock.now() - newer->second);
  }
  cluster.follower().disk.set_fault_hook({});
}

class LateSender : public Late {
 protected:
  // Against the time that it took while the relay was in step.
  double time_to_seed_from_a_relay_that_is(Duration late) {
    settings.keys = 2000;
    settings.fleet.chunk_bytes = 1000;
    Cluster& cluster = begin_chain();
    const auto time_to_seed = [&](Duration relay_takes, Duration slow_for) {
      Machine& ship = cluster.follower(1);
      slow_down(cluster, cluster.follower(), relay_takes);
      const Machine& relay = cluster.follower();
      const Duration least_lag = std::min(relay_takes, slow_for) - 500ms;
      Instant began;
      // A delta may move a stalled relay on just as the ship calls, and then it is not late.
      const auto calls_a_late_relay = [&] {
        cluster.stop(ship, Stop::kKill);
        wipe_data(cluster, ship);
        cluster.run_for(slow_for);
        began = cluster.clock.now();
        cluster.start(ship);
        while (ship.status().snapshots_applied == 0 && cluster.clock.now() < began + 500ms)
          cluster.run_for(1ms);
        return Duration(1ms * relay.status().lag_ms) >= least_lag;
      };
      EXPECT_TRUE(calls_a_late_relay() || calls_a_late_relay());
      EXPECT_TRUE(cluster.run_until([&] { return ship.status().snapshots_applied > 0; }, 2min));
      return std::chrono::duration<double>(cluster.clock.now() - began);
    };
    const auto prompt = time_to_seed(0ms, 6s);
    // Within one long write, it is late by just the time that has passed, until a delta comes.
    const auto taken = time_to_seed(30s, late);
    cluster.follower().disk.set_fault_hook({});
    return taken / prompt;
  }
};

TEST_F(LateSender, SendsBodiesSlowlyWhileThatMayKeepItInStep) {
  EXPECT_GT(time_to_seed_from_a_relay_that_is(2s), 4);
}

TEST_F(LateSender, SendsThemAtFullSpeedOnceItIsTooLateForThat) {
  EXPECT_LT(time_to_seed_from_a_relay_that_is(6s), 2);
}

TEST_F(Late, NorDoesOneWhoseDiskIsFull) {
  Cluster& cluster = begin_chain();
  Machine& relay = cluster.follower();
  relay.full = true;
  relay.disk.set_capacity(relay.disk.bytes_in_use());
  EXPECT_LT(run(cluster, cluster.follower(2), 40s), 500ms);
  EXPECT_EQ(relay.status().state, NodeState::kNoSpace);
  relay.disk.set_capacity(UINT64_MAX);
  EXPECT_LT(run(cluster, cluster.follower(2), 10s), 500ms);
  converge();
}

TEST_F(Late, OneThatFeedsNobodyIsSentNoStepToPassOn) {
  Cluster& cluster = begin_chain();
  unsigned passed = 0;
  cluster.network.set_tamper([&](const std::string&, const std::string&, Message message) {
    passed += std::holds_alternative<StepToPass>(decode_frame(*message)) ? 1 : 0;
    return std::vector{message};
  });
  slow_down(cluster, cluster.follower(2), 15s);
  EXPECT_GT(run(cluster, cluster.follower(2), 20s), 10s);
  cluster.follower(2).disk.set_fault_hook({});
  converge();
  cluster.network.set_tamper({});
  EXPECT_EQ(passed, 0U);
}

}  // namespace
}  // namespace tidemark::sim
