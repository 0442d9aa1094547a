// One source and its followers: steps, bodies, resumes, and slow links.
#include "fleet/fleet_rig.h"
#include "fleet/source/spools.h"

namespace tidemark::fleet_test {
namespace {

TEST_F(Fleet, SeedsThenFollowsStepsWithinAHundredMilliseconds) {
  load(2000);
  Host& ship = join(add("ship"));
  for (int i = 0; i < 20; ++i) {
    const Version version = write(5);
    ASSERT_TRUE(within(100ms, [&] { return ship.version() == version; }));
  }
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 1);
  EXPECT_EQ(ship.status().transfers_refused, 0);
  EXPECT_EQ(primary->status().bodies_encoded, 1);
}

TEST_F(Fleet, EachSourceSaysWhyItSendsWhatItDoes) {
  load(4000);
  Host& relay = join(add_relay("relay"));
  Host& ship = add("ship");
  ship.options.source = relay.address();
  network.set_conditions("ship", kSlowLink);
  start(ship);
  const auto reason = [&] {
    const std::vector<FollowerRow> rows = relay.status().fleet;
    return rows.empty() ? "" : rows.front().feed_reason;
  };
  EXPECT_TRUE(within(2s, [&] { return reason() == "no_common_version"; }));
  EXPECT_TRUE(within(30s, [&] { return reason() == "up_to_date"; }));
  EXPECT_EQ(row_of(relay).feed_reason, "up_to_date");
  EXPECT_EQ(row_of(ship).feed_reason, "");
  stop(ship);
  EXPECT_TRUE(within(2s, [&] { return reason().empty(); }));
}

TEST_F(Fleet, ReturnsByDeltaPromptlyAfterALongSilence) {
  load(4000);
  Host& ship = join(add("ship"));
  network.isolate("ship");
  write(200);
  run_for(10min);
  EXPECT_EQ(ship.state(), NodeState::kOffline);
  EXPECT_GT(ship.status().lag_ms, 590'000);
  EXPECT_EQ(row_of(ship).state, NodeState::kAbsent);
  network.rejoin("ship");
  EXPECT_TRUE(in_step(ship, 1s));
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 1);
}

TEST_F(Fleet, AFollowerJustOutOfStepDoesNotWaitForALongBackup) {
  const auto stall_a_backup = [&] {
    load(2000);
    run_for(30s);
    auto backup = world.await<std::expected<std::unique_ptr<Download>, Error>>(
        [&](auto done) { first.node->backup(done); });
    load(2000);
    run_for(30s);
    return backup;
  };
  auto backup = stall_a_backup();
  first.options.replica.hold_budget_bytes = first.status().store.held_disk_bytes * 8 / 7;
  backup->reset();
  stop(first);
  start_primary(first);
  Host& ship = join(add("ship"));
  backup = stall_a_backup();
  ASSERT_EQ(code_thrown_by([&] { first.node->replica().pin(1s); }), Code::kNoSpace);
  stop(ship);
  write();
  run_for(6s);
  start(ship);
  EXPECT_TRUE(in_step(ship, 2s));
}

TEST_F(Fleet, APrimaryCrashCostsNoSnapshotAndRemembersAbsentFollowers) {
  Host& ship = join(add("ship"));
  Host& gone = join(add("gone"));
  churn(3);
  run_for(5s);
  stop(gone);
  run_for(3s);
  lose_power(first);
  run_for(5s);
  start_primary(first);
  EXPECT_TRUE(in_step(ship, 2s));
  EXPECT_EQ(row_of(gone).state, NodeState::kAbsent);
  EXPECT_GT(row_of(gone).version, 100);
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 1);
}

TEST_F(Fleet, ASeedFillsALongLink) {
  load(10'000);
  network.set_conditions("ship", kSlowLink);
  Host& ship = add("ship");
  start(ship);
  const Instant start = world.clock.now();
  ASSERT_TRUE(in_step(ship, 60s));
  EXPECT_GT(received(ship) / to_seconds(world.clock.now() - start), 0.9 * kSlowLink.bytes_per_second);
}

class AfterALongBody : public Fleet {
 protected:
  uint64_t bodies_with_churn(unsigned keys, size_t cache_bytes = 4 << 20) {
    stop(first);
    start_primary(first);
    load(6000);
    churn(keys);
    network.set_conditions("ship", kSlowLink);
    Host& ship = add("ship");
    ship.options.store.cache_bytes = cache_bytes;
    start(ship);
    EXPECT_FALSE(in_step(ship, 6s));
    EXPECT_TRUE(in_step(ship, 60s));
    expect_all_exact();
    return primary->status().bodies_encoded;
  }
};

TEST_F(AfterALongBody, StepsFollowIfTheLinkHasRoomForThem) { EXPECT_EQ(bodies_with_churn(1), 1); }

TEST_F(AfterALongBody, AnotherBodyFollowsIfItHasNot) { EXPECT_GT(bodies_with_churn(10), 1); }

TEST_F(AfterALongBody, TheStepsThatItNeedsOutstayTheRing) {
  first.options.fleet.ring_keep = first.options.fleet.ring_reach;
  first.options.fleet.ring_bytes = 10'000;
  EXPECT_EQ(bodies_with_churn(1), 1);
}

TEST_F(AfterALongBody, ButOnlyAsFarAsMemoryAllows) {
  first.options.fleet.ring_bytes = first.options.fleet.backlog_bytes = 10'000;
  EXPECT_GT(bodies_with_churn(1), 1);
}

TEST_F(AfterALongBody, ADeltaFollowsIfTheStepsMakeFarMorePages) {
  first.options.fleet.costs.step_pages_per_delta_page = 2;
  EXPECT_EQ(bodies_with_churn(1), 2);
}

TEST_F(AfterALongBody, ASmallerGainWillDoIfTheFollowerReadsItsDisk) {
  first.options.store.checkpoint_log_bytes = 64 << 10;
  EXPECT_GT(bodies_with_churn(1, 128 << 10), 1);
}

class Resume : public Fleet {
 protected:
  // The bytes that a seed takes when `interrupt` strikes every three seconds, over those of the data.
  double cost_with(const std::function<void(Host&)>& interrupt) {
    load(10'000);
    churn(1);
    network.set_conditions("ship", kSlowLink);
    Host& ship = add("ship");
    start(ship);
    for (int round = 0; round < 20 && !within(3s, [&] { return ship.version() > 0; }); ++round)
      interrupt(ship);
    EXPECT_GT(ship.version(), 0);
    const double cost = received(ship) / (10'000 * 110.0);
    expect_all_exact();
    EXPECT_EQ(ship.status().transfers_refused, 0);
    return cost;
  }
};

TEST_F(Resume, GoesOnInTheSameBodyAfterCuts) {
  EXPECT_LT(cost_with([&](Host& ship) { network.cut(ship.name); }), 1.15);
  EXPECT_LE(primary->status().bodies_encoded, 3);
}

TEST_F(Resume, GoesOnAfterPowerLoss) {
  EXPECT_LT(cost_with([&](Host& ship) {
              lose_power(ship);
              start(ship);
            }),
            1.25);
}

TEST_F(Resume, GoesOnTowardANewerTargetWhenTheSourceRestarts) {
  EXPECT_LT(cost_with([&](Host&) {
              stop(first);
              start_primary(first);
            }),
            1.4);
}

TEST_F(Resume, FinishesWithinAWindowOfSpoolWhenTheBudgetIsSpent) {
  stop(first);
  first.options.fleet.spool_budget_bytes = 1;
  start_primary(first);
  uint64_t most = 0;
  EXPECT_LT(cost_with([&](Host& ship) {
              most = std::max(most, first.status().spool_bytes + first.disk.bytes_in_use("/db/spool"));
              network.cut(ship.name);
            }),
            1.15);
  EXPECT_GT(most, 0);
  EXPECT_LT(most, 3 * first.options.fleet.window_bytes);
}

TEST_F(Fleet, ASpoolLetsGoOfItsVersionAtOnceAndGoesWhenItsFollowerStaysAway) {
  load(10'000);
  network.set_conditions("ship", kSlowLink);
  Host& ship = add("ship");
  start(ship);
  run_for(2s);
  EXPECT_EQ(ship.status().transfer.kind, TransferKind::kSnapshot);
  EXPECT_GT(row_of(ship).transfer.bytes_total, row_of(ship).transfer.bytes_done);
  lose_power(ship);
  load(10'000);
  run_for(9min);
  EXPECT_EQ(primary->status().store.held_disk_bytes, 0);
  EXPECT_GT(primary->status().spool_bytes, 1'000'000);
  run_for(2min);
  EXPECT_EQ(primary->status().spool_bytes, 0);
  EXPECT_THAT(first.disk.files("/db/spool"), testing::IsEmpty());
}

TEST_F(Fleet, FollowersWithNearbyBasesShareABodyAndOthersDoNot) {
  load(8000);
  for (const char* name : {"a", "b", "c", "d", "late"}) join(add(name));
  const auto commit = [&](int count) {
    for (int i = 0; i < count; ++i) write(2, 8000);
    run_for(200ms);
  };
  for (Host& host : hosts) {
    if (host.name == "late") commit(500);
    stop(host);
    commit(10);
  }
  commit(500);
  run_for(1min);
  const uint64_t before = primary->status().bodies_encoded;
  std::map<std::string, uint64_t> bytes;
  for (Host& host : hosts) {
    bytes[host.name] = received(host);
    join(host);
    bytes[host.name] = received(host) - bytes[host.name];
  }
  EXPECT_EQ(primary->status().bodies_encoded - before, 2);
  EXPECT_LT(bytes["late"], 0.6 * bytes["d"]);
  expect_all_exact();
}

TEST_F(Fleet, NoFollowerSharesALoadThatItHasWhoeverReturnsFirst) {
  for (const char* name : {"a", "b", "c", "d", "e", "far"}) join(add(name));
  for (const bool together : {false, true}) {
    stop(hosts.back());
    write(8000, 100'000);
    ASSERT_TRUE(all_in_step());
    for (Host& host : hosts) stop(host);
    for (int i = 0; i < 100; ++i) write();
    run_for(1min);
    stop(first);
    start_primary(first);
    write();
    std::map<std::string, uint64_t> before;
    start(hosts.back());
    ASSERT_TRUE(together || in_step(hosts.back()));
    for (Host& host : hosts) {
      if (host.node) continue;
      before[host.name] = received(host);
      start(host);
    }
    expect_all_exact();
    for (const auto& [name, bytes] : before)
      EXPECT_LT(network.wire_bytes(name).received - bytes, 60'000) << name;
  }
}

TEST_F(Fleet, AStoreKnowsTheVersionsThatItsPrimarySkipped) {
  const Host& ship = join(add("ship"));
  const Version before = write();
  stop(first);
  run_for(1min);
  start_primary(first);
  ASSERT_TRUE(in_step(ship));
  const Version after = write();
  expect_all_exact();
  const std::vector<VersionGap> gaps = gaps_in(ship.status().label);
  ASSERT_FALSE(gaps.empty());
  EXPECT_GE(gaps.back().after, before);
  EXPECT_LT(gaps.back().last, after);
  EXPECT_LE(after - before - (gaps.back().last - gaps.back().after), 4);
}

TEST(CommitsBetween, LeavesOutASkip) {
  const Lineage lineage = Lineage().with({1, 0, 1}).with_run(2, 100, 1'000'000);
  EXPECT_EQ(commits_between(lineage, 90, 100), 10);
  EXPECT_EQ(commits_between(lineage, 90, 1'000'004), 14);
  EXPECT_EQ(commits_between(lineage, 101, 1'000'004), 4);
}

TEST(CommitsBetween, LeavesOutAJump) {
  const Lineage lineage = Lineage().with({1, 0, 1}).with({2, 100, 101}).with({3, 150, 1'000'000});
  EXPECT_EQ(commits_between(lineage, 90, 120), 30);
  EXPECT_EQ(commits_between(lineage, 140, 1'000'004), 15);
  EXPECT_EQ(commits_between(lineage, 1'000'001, 1'000'004), 3);
}

TEST_F(Fleet, APaceGivesFewerStepsFromOneSharedLane) {
  load(2000);
  for (const char* name : {"a", "b"}) {
    add(name).options.pace = 1s;
    join(hosts.back());
  }
  churn(2);
  run_for(3s);
  const NodeStatus before = hosts[0].status();
  const uint64_t bodies = primary->status().bodies_encoded;
  run_for(20s);
  EXPECT_THAT(hosts[0].status().deltas_applied - before.deltas_applied,
              testing::AllOf(testing::Ge(18), testing::Le(20)));
  EXPECT_EQ(hosts[0].state(), NodeState::kInStep);
  EXPECT_EQ(primary->status().bodies_encoded, bodies);
  expect_all_exact();
}

TEST_F(Fleet, APaceTooLongForALaneIsKeptWithBodies) {
  add("ship").options.pace = 30s;
  Host& ship = join(hosts.back());
  churn(1);
  run_for(95s);
  EXPECT_EQ(ship.status().deltas_applied, 3);
  expect_all_exact();
}

TEST_F(Fleet, AFreeEncoderGoesToTheFollowerThatHasWaitedLongest) {
  stop(first);
  first.options.fleet.max_encoders = 1;
  first.options.fleet.spool_budget_bytes = 8000;
  start_primary(first);
  load(4000);
  add("oldest").options.pace = 100s;
  Host& oldest = join(hosts.back());
  Host& busy = join(add("busy"));
  stop(busy);
  const Version before = oldest.version();
  run_for(75s);
  load(4000);

  Host& waiting = add("waiting");
  for (const Host& host : hosts) network.set_conditions(host.name, {.bytes_per_second = 10'000});
  start(busy);
  run_for(15s);
  start(waiting);
  ASSERT_TRUE(within(2min, [&] { return waiting.version() != 0 || oldest.version() != before; }));
  EXPECT_EQ(oldest.version(), before);
  expect_all_exact(3min);
}

TEST_F(Fleet, AFollowerCappedBelowTheChurnKeepsToItsCapAndAdvances) {
  load(2000);
  add("ship").options.max_bytes_per_second = 20'000;
  Host& ship = join(hosts.back());
  churn(10);
  for (int round = 0; round < 3; ++round) {
    const uint64_t bytes = received(ship);
    const Version version = ship.version();
    run_for(20s);
    EXPECT_LE(received(ship) - bytes, 20 * 20'000);
    EXPECT_GT(ship.version(), version);
  }
  EXPECT_LT(ship.status().lag_ms, 30'000);
  expect_all_exact();
}

TEST_F(Fleet, AnIdleFollowerWithALongPaceIsNearlySilentAndStillKnown) {
  load(100);
  join(add_relay("relay"));
  Host& ship = add("ship");
  ship.options.pace = 10min;
  ship.options.source = "relay:7";
  join(ship);
  run_for(5s);
  const auto bytes = [&] { return received(ship) + network.wire_bytes("ship").sent; };
  const auto amiss = [&] {
    return ship.state() != NodeState::kInStep || row_of(ship).state != NodeState::kInStep;
  };
  const uint64_t before = bytes();
  EXPECT_FALSE(within(2min, amiss));
  EXPECT_LT(bytes() - before, 120 * 30);
  write();
  ASSERT_TRUE(in_step(ship, 10min));
  write();
  EXPECT_FALSE(within(11min, amiss));
  EXPECT_EQ(row_of(ship).version, first.version());

  network.isolate("ship");
  run_for(1min);
  EXPECT_EQ(ship.state(), NodeState::kOffline);
  EXPECT_EQ(row_of(ship).state, NodeState::kAbsent);
}

TEST_F(Fleet, OneLargeStepDoesNotBreakACap) {
  add("ship").options.max_bytes_per_second = 2000;
  Host& ship = join(hosts.back());
  run_for(5s);
  const uint64_t bytes = received(ship);
  write(100);
  run_for(1s);
  EXPECT_LT(received(ship) - bytes, 2 * 2000);
  expect_all_exact();
}

TEST_F(Fleet, AChangeTooLargeForAStepTravelsAsADelta) {
  Host& ship = join(add("ship"));
  load(3000);
  write();
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 1);
}

TEST_F(Fleet, AFollowerWithoutRoomSaysSoAndGoesOnByItself) {
  Host& ship = join(add("ship"));
  ship.disk.set_capacity(ship.disk.bytes_in_use() + 100'000);
  load(5000);
  EXPECT_TRUE(within(5s, [&] { return row_of(ship).state == NodeState::kNoSpace; }));
  const uint64_t bytes = received(ship);
  run_for(30s);
  EXPECT_LT(received(ship) - bytes, 200'000);
  EXPECT_TRUE(ship.status().ready);
  ship.disk.set_capacity(1 << 30);
  expect_all_exact();
}

TEST_F(Fleet, APrimaryWithAFullDiskStillFeeds) {
  load(5000);
  run_for(30s);
  first.disk.set_capacity(first.disk.bytes_in_use());
  join(add("ship"));
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
