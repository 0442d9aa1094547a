// What is kept for a transfer gives way to commits, and no follower waits for another's link.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

constexpr unsigned kSpooledKeys = 10'000;
constexpr LinkConditions kCrawl{.bytes_per_second = 5000, .delay = 50ms};

class Spooling : public Fleet {
 protected:
  void begin_with(uint64_t spool_budget_bytes) {
    stop(first);
    first.options.fleet.spool_budget_bytes = spool_budget_bytes;
    first.options.fleet.max_children = 100;
    first.options.store.checkpoint_interval = 1s;
    start_primary(first);
    load(kSpooledKeys);
    run_for(5s);
  }
  Host& start_ship(const LinkConditions& link) {
    Host& ship = add(fmt::format("ship{}", hosts.size()));
    network.set_conditions(ship.name, link);
    start(ship);
    return ship;
  }
  Duration time_to_load() {
    const Instant began = world.clock.now();
    const Host& depot = start_ship({.bytes_per_second = 1'000'000});
    EXPECT_TRUE(in_step(depot, 10min));
    return world.clock.now() - began;
  }
  // Each commit must be taken.
  void rewrite_every_page() {
    for (int round = 0; round < 60; ++round) {
      write(100, kSpooledKeys);
      run_for(500ms);
    }
  }
};

TEST_F(Spooling, ADepotPassesAShipThatSharesItsBodyAndTheShipKeepsWhatWasSpooled) {
  begin_with(300'000);
  const Duration alone = time_to_load();
  run_for(2min);
  const Host& ship = start_ship(kCrawl);
  run_for(1s);
  const uint64_t bodies = first.status().bodies_encoded;
  EXPECT_LT(time_to_load(), alone * 5 / 4);
  run_for(40s);
  EXPECT_EQ(first.status().bodies_encoded, bodies);
  EXPECT_EQ(first.status().store.held_disk_bytes, 0);
  expect_all_exact(5min);
  EXPECT_LT(received(ship), 1.2 * received(hosts.front()));
}

TEST_F(Spooling, ASourceThatReadsItsDiskGainsOnALinkSlowlyButKeepsUpWithAnother) {
  first.options.store.cache_bytes = 256 << 10;
  first.options.fleet.chunk_bytes = 2 << 10;
  begin_with(0);
  start_ship(kCrawl);
  run_for(3s);
  const uint64_t early = first.status().spool_bytes;
  run_for(1min);
  EXPECT_GT(early, 0);
  EXPECT_LT(early, first.status().spool_bytes / 2);
  EXPECT_EQ(first.status().store.held_disk_bytes, 0);
  load(kSpooledKeys);
  EXPECT_LT(time_to_load(), 10s);
}

TEST_F(Spooling, NoNumberOfSlowOrDeadShipsHoldsUpADepot) {
  begin_with(300'000);
  const Duration alone = time_to_load();
  for (int i = 0; i < 24; ++i) {
    load(1000);  // so that few share a snapshot
    Host& ship = start_ship({.bytes_per_second = 500});
    run_for(10s);
    if (i % 3 == 0) lose_power(ship);
  }
  EXPECT_LT(time_to_load(), alone * 5 / 4);
}

TEST_F(Spooling, AVersionThatIsHeldForAShipGivesWayToCommits) {
  begin_with(100'000);
  first.disk.set_capacity(first.disk.bytes_in_use() * 8 / 5);
  const Host& ship = start_ship(kCrawl);
  rewrite_every_page();
  expect_all_exact(10min);
  EXPECT_EQ(ship.status().snapshots_applied, 1);
}

TEST_F(Spooling, VersionsThatAreHeldForShipsLeaveTheMemoryAndThenAFullDisk) {
  first.options.store.cache_bytes = 1 << 20;
  begin_with(50'000);
  for (int i = 0; i < 4; ++i) {
    load(1500);
    start_ship(kCrawl);
    run_for(4s);
  }
  rewrite_every_page();
  run_for(3s);
  ASSERT_GE(first.status().bodies_encoded, 4);
  EXPECT_LT(first.status().store.held_memory_bytes, first.options.store.cache_bytes / 8);
  first.disk.set_capacity(first.disk.bytes_in_use());
  rewrite_every_page();
  first.disk.set_capacity(UINT64_MAX);
  expect_all_exact(20min);
}

TEST_F(Spooling, PagesThatLeaveTheMemoryShareTheBudgetWithChunks) {
  constexpr uint64_t kBudget = 800'000;
  first.options.store.cache_bytes = 1 << 20;
  begin_with(kBudget);
  uint64_t most = 0;
  const auto watch = [&](Duration time) {
    for (const Instant end = world.clock.now() + time; world.clock.now() < end; run_for(50ms))
      most = std::max(most, first.status().spool_bytes);
  };
  for (int i = 0; i < 6; ++i) {
    load(1500);
    start_ship(kCrawl);
    watch(300ms);
    load(1500);
    watch(5s);
    if (i == 0) {
      EXPECT_LT(first.status().store.held_memory_bytes, first.options.store.cache_bytes / 8);
    }
  }
  EXPECT_GT(most, kBudget / 2);
  EXPECT_LE(most, kBudget + 6 * 4 * first.options.fleet.chunk_bytes) << "with the chunks that wait in memory";
  expect_all_exact(30min);
}

TEST_F(Spooling, ASpoolGivesWayWhenTheDiskFillsLater) {
  begin_with(0);
  start_ship(kCrawl);
  run_for(2s);
  const uint64_t spooled = first.disk.bytes_in_use("/db/spool");
  ASSERT_GT(spooled, 900'000);
  first.disk.set_capacity(first.disk.bytes_in_use());
  run_for(1s);
  EXPECT_LT(first.disk.bytes_in_use("/db/spool"), spooled * 2 / 3);
  rewrite_every_page();
  expect_all_exact(10min);
}

class SpoolHoles : public Spooling, public testing::WithParamInterface<bool> {
 protected:
  SpoolHoles() { first.disk.set_makes_holes(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(FileSystem, SpoolHoles, testing::Bool());

TEST_P(SpoolHoles, TheFilesKeepWithinTheBudget) {
  constexpr uint64_t kBudget = 100'000;
  begin_with(kBudget);
  start_ship({.bytes_per_second = 50'000});
  uint64_t most = 0;
  for (int look = 0; look < 1000; ++look, run_for(50ms))
    most = std::max(most, first.disk.bytes_in_use("/db/spool"));
  EXPECT_GT(most, kBudget / 2);
  EXPECT_LE(most, kBudget + 2 * first.options.fleet.chunk_bytes);
  expect_all_exact(1min);
}

TEST_P(SpoolHoles, TheFilesGiveWayWhenTheDiskFills) {
  begin_with(0);
  start_ship(kCrawl);
  run_for(2s);
  const uint64_t spooled = first.disk.bytes_in_use("/db/spool");
  first.disk.set_capacity(first.disk.bytes_in_use());
  run_for(1s);
  EXPECT_LT(first.disk.bytes_in_use("/db/spool"), spooled * 2 / 3);
  expect_all_exact(10min);
}

TEST_F(Spooling, APinAndABackupGiveWayToCommitsAndSaySo) {
  begin_with(0);
  first.disk.set_capacity(first.disk.bytes_in_use() * 8 / 5);
  const Version pinned = first.node->replica().pin(24h)->version();
  rewrite_every_page();
  EXPECT_EQ(code_thrown_by([&] { first.node->replica().pinned(pinned); }), Code::kExpired);

  auto backup = world.await<std::expected<std::unique_ptr<Download>, Error>>(
      [&](auto done) { first.node->backup(done); });
  ASSERT_TRUE(backup);
  rewrite_every_page();
  const auto piece =
      world.await<std::expected<Download::Piece, Error>>([&](auto done) { (*backup)->next(done); });
  ASSERT_FALSE(piece);
  EXPECT_EQ(piece.error().code(), Code::kExpired);
}

TEST_F(Spooling, ACrowdThatResumesKeepsWithinOneLimitAndLetsADepotPass) {
  constexpr uint64_t kBudget = 100'000;
  constexpr uint64_t kMemory = 256 << 10;
  first.options.fleet.memory_bytes = 2 * kMemory;
  begin_with(kBudget);
  const Duration alone = time_to_load();
  for (int i = 0; i < 40; ++i) {
    Host& ship = add(fmt::format("slow{}", i));
    ship.options.max_bytes_per_second = 5000;
    start(ship);
  }
  run_for(20s);
  stop(first);
  start_primary(first);
  churn(1);
  uint64_t most = 0;
  for (int look = 0; look < 1000; ++look, run_for(20ms)) most = std::max(most, first.status().spool_bytes);
  EXPECT_GE(first.status().bodies_encoded, 40);
  EXPECT_LE(most, kBudget + kMemory);
  EXPECT_LT(time_to_load(), 4 * alone);
  churn(0);
  for (size_t i = 5; i < hosts.size(); ++i) stop(hosts[i]);
  expect_all_exact(20min);
}

// Their caps do not give these links away.
TEST_F(Spooling, ADepotThatResumesPassesSlowLinksThatResume) {
  constexpr uint64_t kBudget = 20'000;
  constexpr uint64_t kMemory = 128 << 10;
  first.options.fleet.memory_bytes = 2 * kMemory;
  begin_with(kBudget);
  const Duration alone = time_to_load();
  for (int i = 0; i < 24; ++i) start_ship({.bytes_per_second = 1500});
  Host& depot = start_ship({.bytes_per_second = 1500});
  run_for(40s);
  stop(depot);
  stop(first);
  start_primary(first);
  uint64_t most = 0;
  for (int look = 0; look < 1500; ++look, run_for(20ms)) most = std::max(most, first.status().spool_bytes);
  EXPECT_LE(most, kBudget + 2 * kMemory);
  network.set_conditions(depot.name, {.bytes_per_second = 1'000'000});
  const Instant began = world.clock.now();
  start(depot);
  EXPECT_TRUE(in_step(depot, 10min));
  EXPECT_LT(world.clock.now() - began, 4 * alone + 24 * first.options.fleet.in_step_lag)
      << "at most one trial for each slow link";
  for (size_t i = 4; i < hosts.size(); ++i) stop(hosts[i]);
  expect_all_exact(1h);
  for (size_t i = 1; i < 4; ++i) EXPECT_EQ(hosts[i].status().snapshots_applied, 1);
}

}  // namespace
}  // namespace tidemark::fleet_test
