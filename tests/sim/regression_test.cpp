// Failures that seeded runs found, set up directly, since what a seed does changes with the code.
#include "fleet/frames.h"
#include "sim/model/data_file.h"
#include "sim/scenario.h"
#include "support/page_offset.h"

namespace tidemark::sim {
namespace {

using Regression = Scenario;

const Path kData = kDataDirectory / "data";

// The error once left the scrub's task, which ended the process.
TEST_F(Regression, ATwinPageThatCannotBeMendedCostsNoReads) {
  settings.keys = 3000;
  for (const DiskFault fault : {DiskFault::kError, DiskFault::kFull}) {
    Cluster& cluster = begin();
    Machine& follower = cluster.follower();
    restart_cleanly(follower);
    converge();
    const Ref root = cluster.view(follower)->root();
    ASSERT_EQ(root.copies(), 2);
    follower.failing = follower.full = true;
    follower.disk.rot(kData, byte_of(root, settings.geometry, 1));
    int attempts = 0;
    follower.disk.set_fault_hook([&](const DiskOperation& operation) {
      if (operation.kind != DiskOperation::Kind::kWrite || operation.path != kData.native())
        return DiskFault::kNone;
      ++attempts;
      return fault;
    });
    cluster.run_for(1min);
    follower.disk.set_fault_hook({});
    EXPECT_GT(attempts, 0);
    EXPECT_TRUE(cluster.audit(follower, *cluster.view(follower), true));
  }
}

// Damage at one key, in both trees, was taken to be the base's alone, so every resumed body met it again.
TEST_F(Regression, DamageInBothTheBaseAndTheStagedPagesIsMended) {
  settings.keys = 2000;
  settings.fleet.chunk_bytes = settings.fleet.step_bytes = settings.fleet.piece_bytes = 2000;
  settings.replica.step_bytes = settings.replica.save_bytes = 2000;
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  cluster.stop(follower, Stop::kClean);
  const uint64_t base = directory_bytes(follower);
  cluster.writer.load(0.8);
  cluster.network.set_conditions(follower.name, {.bytes_per_second = 10'000});
  cluster.start(follower);
  ASSERT_TRUE(cluster.run_until([&] { return directory_bytes(follower) > 1.5 * base; }));

  cluster.stop(follower, Stop::kClean);
  cluster.restart(cluster.primary(), Stop::kKill, {});
  cluster.writer.load(0.3);
  follower.damaged = true;
  const uint64_t page = settings.geometry.page_size;
  const uint64_t size = follower.disk.open(kData, Open::kRead)->size();
  for (uint64_t offset = page; offset < size; offset += page) {
    if (cluster.random.chance(0.3)) follower.disk.rot(kData, offset + 20);
  }
  cluster.network.set_conditions(follower.name, {});
  cluster.start(follower);
  converge(10min);
  EXPECT_EQ(cluster.version(follower), cluster.version(cluster.primary()));
}

// After exactly one failed transfer, a follower asked again at once for each body that its source gave up.
TEST_F(Regression, AFollowerPausesBetweenBodiesThatItsSourceCannotEncode) {
  settings.keys = 2000;
  settings.replica.step_bytes = settings.replica.save_bytes = 2000;
  settings.fleet.chunk_bytes = settings.fleet.step_bytes = settings.fleet.piece_bytes = 2000;
  Cluster& cluster = begin();
  Machine& primary = cluster.primary();
  Machine& follower = cluster.follower();
  cluster.stop(follower, Stop::kClean);
  cluster.writer.load(0.8);

  const uint64_t page = settings.geometry.page_size;
  const auto size_of = [](Machine& machine) { return machine.disk.open(kData, Open::kRead)->size(); };
  primary.damaged = follower.full = true;
  cluster.network.set_conditions(follower.name, {.bytes_per_second = 10'000});
  cluster.start(follower);
  ASSERT_TRUE(cluster.run_until([&] { return follower.status().transfer.bytes_done > 0; }));
  bool refused = false;
  follower.disk.set_fault_hook([&](const DiskOperation& operation) {
    const bool to_pages = operation.kind == DiskOperation::Kind::kWrite && operation.path == kData.native();
    return to_pages && !std::exchange(refused, true) ? DiskFault::kFull : DiskFault::kNone;
  });
  ASSERT_TRUE(cluster.run_until([&] { return refused; }));
  follower.disk.set_fault_hook({});

  cluster.stop(primary, Stop::kClean);
  for (uint64_t offset = size_of(primary) / 2; offset < size_of(primary); offset += 5 * page)
    primary.disk.rot(kData, offset + 20);
  cluster.network.set_conditions(follower.name, {});
  // Or the primary would rebuild the pages from this follower's older copy.
  cluster.network.set_tamper([](const auto& /*from*/, const auto& /*to*/, const Message& message) {
    Frame frame = decode_frame(*message);
    if (auto* request = std::get_if<RepairRequest>(&frame)) request->older_will_do = false;
    return std::vector{encode_frame(frame)};
  });
  cluster.start(primary);
  constexpr Duration kWatched = 30s;
  cluster.run_for(kWatched);
  ASSERT_LT(cluster.version(follower), cluster.version(primary));
  EXPECT_THAT(primary.status().bodies_encoded,
              testing::AllOf(testing::Gt(10), testing::Le(kWatched / settings.fleet.redial)));
}

// The log between the two checkpoints has gone, and a follower has its versions without their ids.
TEST_F(Regression, NoResendAppliesTwiceAfterAStartFromAnOlderSpareHeader) {
  settings.store.log_segment_bytes = 1000;
  Cluster& cluster = begin();
  Machine& primary = cluster.primary();
  const auto send = [&](const Commit& commit) {
    std::optional<CommitResult> result;
    primary.node()->commit({commit}, [&](auto results) { result = results.front(); });
    cluster.run_until([&] { return result.has_value(); });
    return result.value();
  };
  restart_cleanly(primary);
  cluster.run_for(5s);
  const Path spare = spare_header_in(primary.disk, kStateDirectory);
  const std::string older = read_file(primary.disk, spare);

  Commit dated;
  dated.set_id("dated");
  dated.set_since(cluster.version(primary));
  ASSERT_FALSE(send(dated).error);
  for (int each = 0; each < 3; ++each) {
    cluster.writer.load(0.8);
    converge();
    restart_cleanly(primary);
    converge();
  }
  cluster.stop(primary, Stop::kClean);
  replace_file(primary.disk, spare, older);
  for (const char* header : {"header.0", "header.1"}) primary.disk.ruin(kDataDirectory / header, 20);
  primary.damaged = true;
  cluster.start(primary);
  converge();

  const Version version = cluster.version(primary);
  EXPECT_EQ(send(dated).error.value().code(), Code::kUnknown);
  EXPECT_EQ(cluster.version(primary), version);
}

// The seeded runs excuse a spare of any age, and so cannot tell that it has stopped following.
TEST_F(Regression, TheSpareHeaderFollowsEachCheckpoint) {
  Cluster& cluster = begin();
  Machine& primary = cluster.primary();
  LogOffset earlier = 0;
  for (int each = 0; each < 3; ++each) {
    cluster.writer.load(0.8);
    converge();
    const uint64_t checkpoints = primary.status().store.checkpoints;
    ASSERT_TRUE(cluster.run_until([&] { return primary.status().store.checkpoints > checkpoints; }, 1min));
    cluster.run_for(settings.replica.note_interval + 500ms);

    SimDisk copy;
    copy.copy_tree(primary.disk, "/", "/");
    const LogOffset start = replay_start(copy, kDataDirectory, kStateDirectory).value().offset;
    EXPECT_GT(start, std::exchange(earlier, start));
    for (const char* header : {"header.0", "header.1"}) copy.ruin(kDataDirectory / header, 20);
    const ReplayStart spare = replay_start(copy, kDataDirectory, kStateDirectory).value();
    EXPECT_TRUE(spare.by_spare);
    EXPECT_EQ(spare.offset, start);
  }
}

class LongStalls : public Scenario {
 protected:
  // Starts followers that lack a megabyte, which must come in 512-byte chunks.
  Cluster& fall_behind() {
    settings.keys = 8000;
    settings.fleet.chunk_bytes = settings.fleet.piece_bytes = settings.fleet.step_bytes = 512;
    Cluster& cluster = begin();
    for (size_t i = 0; i < settings.followers; ++i) cluster.stop(cluster.follower(i), Stop::kClean);
    cluster.writer.load(1);
    cluster.scheduler.set_timing({3ms, 0.15, 400ms, true});
    for (size_t i = 0; i < settings.followers; ++i) cluster.start(cluster.follower(i));
    return cluster;
  }
  static constexpr auto kEnded = "transfers that outlasted the stalls";
};

TEST_F(LongStalls, ATransferGainsGroundUnderThemAndEndsWithThem) {
  Cluster& cluster = fall_behind();
  EXPECT_TRUE(cluster.converge_under_stalls(2min));
  EXPECT_EQ(cluster.tally[kEnded], 1);
}

TEST_F(LongStalls, AreNoExcuseForAFollowerThatStandsStillWhileAnotherGains) {
  settings.followers = 2;
  Cluster& cluster = fall_behind();
  cluster.scheduler.after(15s, [&] { cluster.follower().pause_for(30s); });
  EXPECT_FALSE(cluster.converge_under_stalls(2min));
  EXPECT_EQ(cluster.tally[kEnded], 0);
}

TEST_F(LongStalls, AreNoExcuseForAFollowerThatHangsWhileItWaitsForATurn) {
  settings.followers = 2;
  settings.fleet.max_encoders = 1;
  Cluster& cluster = fall_behind();
  const auto is_queued = [&](size_t i) {
    const NodeStatus status = cluster.follower(i).status();
    return !status.source.empty() && status.transfer.kind == TransferKind::kNone;
  };
  ASSERT_TRUE(cluster.run_until([&] { return is_queued(0) || is_queued(1); }));
  cluster.follower(is_queued(0) ? 0 : 1).pause_for(70s);
  cluster.converge_under_stalls(2min);
  EXPECT_EQ(cluster.tally[kEnded], 0);
}

TEST_F(LongStalls, DoNotEndForAWaitInWhichNoFollowerIsBehind) {
  Cluster& cluster = begin();
  cluster.scheduler.set_timing({3ms, 0.15, 400ms, true});
  EXPECT_FALSE(cluster.run_under_stalls_until([&] { return cluster.scheduler.timing().stall_chance == 0; }));
}

TEST_F(LongStalls, BeginAgainAfterAWaitThatEndedThem) {
  Cluster& cluster = fall_behind();
  const Version newest = cluster.version(cluster.primary());
  EXPECT_TRUE(cluster.run_under_stalls_until([&] { return cluster.version(cluster.follower()) == newest; }));
  EXPECT_EQ(cluster.tally[kEnded], 1);
  EXPECT_GT(cluster.scheduler.timing().stall_chance, 0);
}

}  // namespace
}  // namespace tidemark::sim
