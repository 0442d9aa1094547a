// A follower whose disk is too small for a body is told so early, and erases an old version that it cannot
// serve.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class SmallDisk : public Fleet {
 protected:
  static constexpr unsigned kAllKeys = 20'000;
  static constexpr uint64_t kDataBytes = uint64_t{100} * kAllKeys;  // and they do not compress

  SmallDisk() {
    load(kAllKeys);
    ship.options.replica.deltas_in_memory = false;
    ship.options.replica.retry_interval = 100ms;
    network.set_conditions(ship.name, {.bytes_per_second = 500'000, .delay = 10ms});
  }

  // It is stopped, the first values change, and its disk then has that much free.
  void leave(uint64_t free_bytes, unsigned changed = kAllKeys) {
    stop(join(ship));
    run_for(30s);
    load(changed);
    run_for(30s);
    restart_primary();
    ship.disk.set_capacity(ship.disk.bytes_in_use() + free_bytes);
  }
  // With a checkpoint, as a primary has had many of by the time that a body is long.
  void restart_primary() {
    stop(first);
    start_primary(first);
  }
  // Its data is then older than what it has shown, so it does not serve.
  void leave_with_old_data(uint64_t free_bytes, unsigned changed = kAllKeys) {
    stop(join(ship));
    SimDisk old;
    old.copy_tree(ship.disk, "/db", "/db");
    load(changed);
    stop(join(ship));
    for (const Path& file : ship.disk.files("/db")) ship.disk.remove(file);
    ship.disk.copy_tree(old, "/db", "/db");
    run_for(30s);
    restart_primary();
    ship.disk.set_capacity(ship.disk.bytes_in_use() + free_bytes);
  }
  // With the primary's, that is enough copies to do without the ship's.
  void join_depot() { join(add("depot")); }
  // Returns the bytes that it had received by then.
  uint64_t start_until_told() {
    const uint64_t before = received(ship);
    start(ship);
    EXPECT_TRUE(within(10s, [&] { return ship.state() == NodeState::kNoSpace; }));
    return received(ship) - before;
  }

  Host& ship = add("ship");
};

TEST_F(SmallDisk, IsToldBeforeATenthOfTheDeltaHasComeAndGoesOnWithTheRoomThatItNamed) {
  leave(kDataBytes * 3 / 4);
  const uint64_t capacity = ship.disk.bytes_in_use() + kDataBytes * 3 / 4;
  EXPECT_LT(start_until_told(), kDataBytes / 10);
  const NodeStatus told = ship.status();
  EXPECT_TRUE(told.ready);
  EXPECT_TRUE(told.state_reason.contains("too small")) << told.state_reason;
  EXPECT_LT(told.needed_disk_bytes, kDataBytes * 3 / 2);
  EXPECT_FALSE(within(60s, [&] { return ship.state() != NodeState::kNoSpace; }));
  EXPECT_LT(ship.disk.bytes_in_use(), capacity - kDataBytes / 2);

  ship.disk.set_capacity(capacity + told.needed_disk_bytes);
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

TEST_F(SmallDisk, IsToldOfASnapshotToo) {
  restart_primary();
  ship.disk.set_capacity(kDataBytes * 3 / 4);
  EXPECT_LT(start_until_told(), kDataBytes / 10);
  ship.disk.set_capacity(2 * kDataBytes);
  expect_all_exact();
}

TEST_F(SmallDisk, IsNeverStoppedIfTheDeltaBarelyFitsOrIsStoredAsPatches) {
  leave(kDataBytes * 4 / 5, kAllKeys / 2);
  start(ship);
  EXPECT_FALSE(within(20s, [&] { return ship.state() == NodeState::kNoSpace; }));
  ASSERT_TRUE(in_step(ship));

  stop(ship);
  run_for(30s);
  for (unsigned key = 0; key < kAllKeys; key += 800) {
    Commit commit;
    for (unsigned each = key; each < key + 800; each += 8) commit.put(TestStore::key(each) + "+", "x");
    world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({commit}, done); });
  }
  restart_primary();
  ship.disk.set_capacity(ship.disk.bytes_in_use() + kDataBytes / 4);
  start(ship);
  EXPECT_FALSE(within(20s, [&] { return ship.state() == NodeState::kNoSpace; }));
  expect_all_exact();
}

TEST_F(SmallDisk, TakesANewerVersionThatIsSmaller) {
  leave(kDataBytes / 2);
  start_until_told();
  Commit commit;
  commit.erase_range(TestStore::key(1000), "");
  world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({commit}, done); });
  expect_all_exact(20s);
}

TEST_F(SmallDisk, TriesABodyAllTheSameOnceAnEstimateHasHeldItUpForLong) {
  ship.options.replica.size_trusted = 30s;
  leave(kDataBytes * 4 / 5, kAllKeys / 2);
  tamper<SizeReply>([](const auto&, const auto&, SizeReply& reply) { reply.stored_bytes = UINT64_MAX; });
  start_until_told();
  EXPECT_FALSE(in_step(ship, 25s));
  expect_all_exact();
}

TEST_F(SmallDisk, AsksNothingOfASourceOfTheReleaseBefore) {
  network.set_release(first.name, PeerRelease::k0_5);
  tamper<SizeRequest>([](const auto&, const auto&, SizeRequest&) { ADD_FAILURE(); });
  leave(kDataBytes / 2);
  EXPECT_GT(start_until_told(), kDataBytes / 4);
}

TEST_F(SmallDisk, ThatServesNothingNeedsNoRoomForTwoVersions) {
  leave_with_old_data(kDataBytes / 2);
  join_depot();
  start_until_told();
  EXPECT_FALSE(within(10s, [&] { return ship.status().ready || ship.version() == 0; }));
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 1);
}

TEST_F(SmallDisk, LikewiseOnARelayThatIsFeedingTheOldVersionToAnother) {
  ship.options.fleet_listen = ship.address();
  ship.options.fleet.spool_budget_bytes = 64 << 10;
  leave_with_old_data(kDataBytes / 2);
  join_depot();
  start_until_told();
  Host& below = add("below");
  below.options.source = ship.address();
  network.set_conditions(below.name, {.bytes_per_second = 80'000});
  start(below);
  expect_all_exact(180s);
}

TEST_F(SmallDisk, OutlastsAPowerLossAtAnyPointOfErasing) {
  ship.options.replica.room_patience = 1s;
  leave_with_old_data(kDataBytes / 2);
  join_depot();
  start_until_told();
  for (uint64_t operations = 1; ship.version() != 0; operations += 2) {
    run_for(900ms);
    ship.disk.fault_after(operations, DiskFault::kHalt);
    static_cast<void>(within(1s, [&] { return ship.disk.halted(); }));
    EXPECT_FALSE(ship.status().ready);
    lose_power(ship);
    ship.disk.fault_after(0, DiskFault::kNone);
    start(ship);
    static_cast<void>(within(2s, [&] { return ship.state() == NodeState::kNoSpace; }));
  }
  expect_all_exact();
}

TEST_F(SmallDisk, LikewiseBelowARelayThatIsInStep) {
  leave_with_old_data(kDataBytes / 2);
  ship.options.source = join(add_relay("relay")).address();
  start_until_told();
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 1);
}

TEST_F(SmallDisk, KeepsItsVersionBelowARelayThatHasLostThePrimary) {
  leave_with_old_data(kDataBytes / 2);
  ship.options.source = join(add_relay("relay")).address();
  ship.options.replica.room_patience = 30s;
  start_until_told();
  const Version old = ship.version();
  run_for(5s);
  lose_power(first);
  run_for(120s);
  EXPECT_EQ(ship.version(), old);
}

TEST_F(SmallDisk, KeepsTheLastCopyOnceThePrimaryIsLost) {
  leave_with_old_data(kDataBytes / 2);
  start_until_told();
  const Version old = ship.version();
  run_for(10s);
  lose_power(first);
  run_for(60s);
  EXPECT_NE(old, 0);
  EXPECT_EQ(ship.version(), old);
}

TEST_F(SmallDisk, KeepsTheOnlySoundCopyOfAPageThatThePrimaryHasYetToFindDamaged) {
  first.options.replica.scrub_bytes_per_second = 0;
  leave_with_old_data(kDataBytes / 2, kAllKeys - 1000);
  run_for(2s);
  const std::string unchanged = TestStore::key(kAllKeys - 500);
  const std::string value = *first.node->replica().view()->get(unchanged);
  stop(first);
  const std::string data = read_file(first.disk, "/db/data");
  for (size_t at = data.find(value); at != std::string::npos; at = data.find(value, at + 1))
    first.disk.ruin("/db/data", at);
  first.disk.evict_cache();
  start_primary(first);
  start_until_told();
  run_for(60s);
  const auto is_lost = [&] {
    return code_thrown_by([&] { EXPECT_EQ(first.node->replica().view()->get(unchanged), value); })
        .has_value();
  };
  EXPECT_TRUE(within(30s, [&] { return !is_lost(); }));
}

TEST_F(SmallDisk, KeepsItsOldVersionIfTheNewOneWouldNotFitEither) {
  leave_with_old_data(kDataBytes / 2);
  load(3 * kAllKeys);
  restart_primary();
  join_depot();
  start_until_told();
  const Version old = ship.version();
  run_for(60s);
  EXPECT_NE(old, 0);
  EXPECT_EQ(ship.version(), old);
}

}  // namespace
}  // namespace tidemark::fleet_test
