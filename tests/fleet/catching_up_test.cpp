// A follower whose link and disk can carry the live steps gets in step again, whatever lies in its way.
#include "fleet/fleet_rig.h"
#include "store/spoil.h"

namespace tidemark::fleet_test {
namespace {

// Counters change in long records, so a delta has many times the bytes of its steps.
class Counters : public Fleet {
 protected:
  Counters() {
    first.options.store.checkpoint_interval = 1s;
    for (int i = 0; i < 4000; ++i) records_.push_back(world.random.bytes(400));
  }

  void fill() {
    stop(first);
    start_primary(first);
    for (size_t from = 0; from < records_.size(); from += 100) {
      Commit commit;
      for (size_t i = from; i < from + 100; ++i) commit.put(TestStore::key(static_cast<int>(i)), records_[i]);
      apply(commit);
    }
    run_for(5s);
  }

  // Returns as soon as that holds.
  bool count_until(Duration limit, const std::function<bool()>& holds) {
    for (const Instant end = world.clock.now() + limit; world.clock.now() < end; run_for(100ms)) {
      if (holds()) return true;
      Commit commit;
      for (int i = 0; i < 16; ++i) {
        const size_t index = world.random.below(records_.size());
        commit.put(TestStore::key(static_cast<int>(index)),
                   records_[index].replace(0, 2, world.random.bytes(2)));
      }
      apply(commit);
      if (++ticks_ % 100 < wide_commits) rewrite_a_table(ticks_ % 100);
    }
    return false;
  }
  void count_for(Duration time) {
    count_until(time, [] { return false; });
  }

  unsigned wide_commits = 0;  // in a row, every 10 s

 private:
  // It is too wide for a step, and does not pack.
  void rewrite_a_table(unsigned table) {
    Commit commit;
    for (int row = 0; row < 100; ++row)
      commit.put(fmt::format("table/{}/{}", table, row), world.random.bytes(400));
    apply(commit);
  }

  void apply(const Commit& commit) {
    const auto results =
        world.await<std::vector<CommitResult>>([&](auto done) { primary->node->commit({commit}, done); });
    EXPECT_FALSE(results[0].error);
  }

  std::vector<std::string> records_;
  unsigned ticks_ = 0;
};

// How many wide commits come in a row, and whether a relay lies between.
class Gaps : public Counters, public testing::WithParamInterface<std::tuple<unsigned, bool>> {};
INSTANTIATE_TEST_SUITE_P(Load, Gaps, testing::Combine(testing::Values(1, 3), testing::Bool()));

TEST_P(Gaps, InTheStepsLeaveNoFollowerBehindAfterAnOutage) {
  fill();
  const bool relayed = std::get<bool>(GetParam());
  const Host& source = relayed ? join(add_relay("relay")) : first;
  Host& ship = add("ship");
  ship.options.source = source.address();
  join(ship);
  network.set_conditions(ship.name, {.bytes_per_second = 40'000, .delay = 10ms});
  wide_commits = std::get<unsigned>(GetParam());
  const auto caught_up = [&] { return ship.state() == NodeState::kInStep; };
  count_for(15s);
  ASSERT_TRUE(count_until(10s, caught_up));
  network.isolate(ship.name);
  count_for(30s);
  network.rejoin(ship.name);
  EXPECT_TRUE(count_until(2min, caught_up)) << ship.status().lag_ms;
  count_for(30s);
  EXPECT_TRUE(count_until(10s, caught_up));
  expect_all_exact();
  run_for(1min);
  EXPECT_EQ(source.status().spool_bytes, 0);
}

TEST_F(Counters, ASnapshotIsCutOnlyOnceThoughTheRoomForItsSpoolKeepsShrinking) {
  fill();
  const uint64_t used = first.disk.bytes_in_use();
  first.disk.set_capacity(used + 3'000'000);
  Host& ship = add("ship");
  network.set_conditions(ship.name, {.bytes_per_second = 40'000, .delay = 10ms});
  start(ship);
  for (int round = 0; round < 12; ++round) {
    run_for(4500ms);
    first.disk.set_capacity(used + 300'000);
    run_for(500ms);
    first.disk.set_capacity(used + 3'000'000);
  }
  EXPECT_NE(ship.version(), 0);
  EXPECT_EQ(first.status().bodies_encoded, 2);
  expect_all_exact();
}

// Counters change faster than the link carries their records, and no version may be held for long.
class ShortHolds : public Counters, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Relayed, ShortHolds, testing::Bool());

TEST_P(ShortHolds, LeaveEachBodyOfASnapshotFurtherThanTheLast) {
  first.options.fleet.spool_budget_bytes = 64 << 10;
  first.options.replica.hold_budget_bytes = 1;
  fill();
  Host& source = GetParam() ? add_relay("relay") : first;
  if (GetParam()) {
    source.options.fleet.spool_budget_bytes = 64 << 10;
    source.options.replica.hold_budget_bytes = 1;
    join(source);
  }
  Host& ship = add("ship");
  ship.options.source = source.address();
  network.set_conditions(ship.name, {.bytes_per_second = 25'000, .delay = 10ms});
  start(ship);
  EXPECT_TRUE(count_until(5min, [&] { return ship.version() != 0; })) << ship.status().transfer.permille;
  EXPECT_GT(source.status().bodies_encoded, 5);
  expect_all_exact();
}

// The link's buffers hold seconds, so each delta is applied before the next begins, a round trip later.
TEST_F(Fleet, AFollowerThatGoesFromDeltaToDeltaAsksForItsRepairAfterTheNext) {
  load(3000);
  Host& ship = join(add("ship"));
  stop(ship);
  start(ship);
  network.set_conditions(ship.name, {.bytes_per_second = 15'000, .delay = 1ms});
  churn(30);
  run_for(60s);
  for (const int number : {2300, 2500, 2700, 2900}) {
    const NodeStatus before = ship.status();
    ASSERT_EQ(before.state, NodeState::kCatchingUp);
    spoil_page(ship.disk, "/db", *ship.node->replica().view(), TestStore::key(number));
    ship.node->replica().suspect(TestStore::key(number));
    ASSERT_TRUE(within(5min, [&] { return ship.status().repairs_applied > before.repairs_applied; }));
    EXPECT_LE(ship.status().deltas_applied - before.deltas_applied, 3);
  }
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
