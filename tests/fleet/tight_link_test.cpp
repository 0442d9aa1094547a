// A follower whose data outgrows its cache returns on a link that is about as fast as its blind steps come.
#include "fleet/applier_brake.h"

namespace tidemark::fleet_test {
namespace {

class TightLink : public Fleet {
 protected:
  static constexpr unsigned kAllKeys = 40'000;
  static constexpr unsigned kSmallValues = kAllKeys / 4;

  TightLink() {
    stop(first);
    first.options.fleet.costs.narrow_link = 0;
    first.options.fleet.window_bytes = ship.options.fleet.window_bytes = 256 << 10;
    start_primary(first);
    load(kAllKeys);
    // So that the first changes cost what later ones do.
    for (unsigned from = 0; from < kSmallValues; from += 100) {
      Commit commit;
      for (unsigned i = 0; i < 100; ++i) put_small(commit, from + i);
      first.node->commit({commit}, [](const auto&) {});
    }
    run_for(1s);
    ship.options.store.cache_bytes = 1 << 20;
    ship.options.replica.step_bytes = 256 << 10;
    ship.options.replica.step_pages = 1000;
    ship.disk.set_wait([this](DiskOperation::Kind kind) {
      if (kind == DiskOperation::Kind::kRead && read_time != Duration() && brake->in_a_task())
        delay_applier();
    });
    start_braked(ship, world.scheduler, network, brake);
    EXPECT_TRUE(in_step(ship, 60s));
  }
  ~TightLink() override { stop(ship); }

  void delay_applier() {
    idle_at = std::max(idle_at, world.clock.now()) + read_time;
    brake->hold();
    world.scheduler.after(idle_at - world.clock.now(), [this] {
      if (world.clock.now() >= idle_at) brake->release();
    });
  }

  void put_small(Commit& commit, uint64_t number) {
    commit.put(TestStore::key(static_cast<int>(4 * number)) + "+", world.random.bytes(1));
  }

  // Changes a byte in 300 scattered leaves a second. Returns for how long the follower was not in step.
  Duration load_for(Duration time) {
    Duration late{};
    for (; time > Duration(); time -= 200ms, run_for(200ms)) {
      Commit commit;
      for (int i = 0; i < 60; ++i) put_small(commit, world.random.below(kSmallValues));
      first.node->commit({commit}, [](const auto&) {});
      if (ship.state() != NodeState::kInStep) late += 200ms;
    }
    return late;
  }

  // Blind steps take that part of the link.
  void return_after_a_minute(double part) {
    load_for(2s);
    const uint64_t before = received(ship);
    load_for(5s);
    const double rate = static_cast<double>(received(ship) - before) / 5;
    network.set_conditions(ship.name,
                           {.bytes_per_second = static_cast<uint64_t>(rate / part), .delay = 50ms});
    network.isolate(ship.name);
    network.cut(ship.name);
    load_for(60s);
    network.rejoin(ship.name);
  }

  Host& ship = add("ship");
  std::unique_ptr<ApplierBrake> brake;
  Duration read_time{};
  Instant idle_at;
};

TEST_F(TightLink, KeepsItsPatchesForAsLongAsTheyGain) {
  return_after_a_minute(0.85);
  read_time = 10ms;
  load_for(100s);
  EXPECT_EQ(load_for(30s), Duration());
  read_time = {};
  expect_all_exact();
}

TEST_F(TightLink, LosesThemOnceOnlyBlindDeltasGain) {
  return_after_a_minute(1.5);
  load_for(80s);
  EXPECT_EQ(load_for(10s), Duration());
  expect_all_exact();
}

TEST_F(TightLink, SaysSoIfNeitherWayWillDo) {
  return_after_a_minute(1.5);
  read_time = 10ms;
  load_for(150s);
  unsigned told = 0;
  for (int look = 0; look < 60; ++look) {
    ASSERT_EQ(load_for(1s), 1s);
    told += ship.status().outlook.forecast == Forecast::kNever ? 1 : 0;
  }
  EXPECT_GT(told, 30);
  read_time = {};
  expect_all_exact(120s);
}

}  // namespace
}  // namespace tidemark::fleet_test
