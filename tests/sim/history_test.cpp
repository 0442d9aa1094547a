// Stale bases, restores and forks.
#include "fleet/frames.h"
#include "replica/offline/offline.h"
#include "sim/scenario.h"
#include "transfer/encoder.h"

namespace tidemark::sim {
namespace {

class Histories : public Scenario {
 protected:
  // Mostly by commits that change nothing, since the model keeps the content after each of its own.
  void advance_to(Cluster& cluster, Version version) {
    commit_for(200ms);
    for (Version now = 0; (now = cluster.version(cluster.primary())) < version;) {
      const Version next = std::min<Version>(version, now + 50'000);
      cluster.primary().node()->commit(std::vector<Commit>(next - now), [](auto) {});
      ASSERT_TRUE(cluster.run_until([&] { return cluster.version(cluster.primary()) == next; }));
      if (version - next > 10'000) commit_for(50ms);
    }
  }

  // The follower is at version 8,000. The primary's whole machine goes back to before that, unseen by anyone.
  void fork_behind_the_followers_back(Cluster& cluster) {
    SimDisk image;
    const Version common = cluster.version(cluster.primary());
    image.copy_tree(cluster.primary().disk, "/", "/");
    advance_to(cluster, 8000);
    converge();
    cluster.stop(cluster.follower(), Stop::kClean);
    cluster.follower().audited = false;
    cluster.stop(cluster.primary(), Stop::kKill);
    cluster.primary().disk.copy_tree(image, "/", "/");
    cluster.auditor.history_rolled_back(common);
    cluster.auditor.forget(cluster.primary().name, 0);
    cluster.start(cluster.primary());
    ASSERT_TRUE(cluster.run_until([&] { return cluster.version(cluster.primary()) != 0; }));
  }

  // The follower must keep what it has, until an operator accepts the primary's history as a restore.
  void expect_refusal_and_then_a_snapshot(Cluster& cluster) {
    Machine& follower = cluster.follower();
    cluster.start(follower);
    const uint64_t restore_id = follower.status().label.restore_id;
    cluster.run_for(30s);
    EXPECT_EQ(cluster.primary().status().state, NodeState::kFenced);
    EXPECT_EQ(cluster.version(follower), 8000);
    EXPECT_EQ(follower.status().deltas_applied + follower.status().snapshots_applied, 0);
    EXPECT_EQ(follower.status().label.restore_id, restore_id);

    cluster.stop(cluster.primary(), Stop::kClean);
    ASSERT_TRUE(restore(cluster, cluster.primary(), {}));
    cluster.start(cluster.primary());
    ASSERT_TRUE(cluster.run_until([&] { return cluster.version(follower) > 8000; }));
    follower.audited = true;
    converge();
    EXPECT_EQ(follower.status().snapshots_applied, 1);
    EXPECT_NE(follower.status().label.restore_id, restore_id);
  }
};

TEST_F(Histories, AFollowerAt8000MeetsAPrimaryAt2000000AndGoesOnByDelta) {
  Cluster& cluster = begin();
  advance_to(cluster, 8000);
  converge();
  cluster.stop(cluster.follower(), Stop::kPowerLoss);
  advance_to(cluster, 2'000'000);
  cluster.start(cluster.follower());
  converge();
  EXPECT_EQ(cluster.version(cluster.follower()), 2'000'000);
  EXPECT_EQ(cluster.follower().status().snapshots_applied, 0);
}

TEST_F(Histories, AFollowerAtAnother8000IsRefusedByAPrimaryAt2000000) {
  Cluster& cluster = begin();
  fork_behind_the_followers_back(cluster);
  advance_to(cluster, 2'000'000);
  expect_refusal_and_then_a_snapshot(cluster);
}

TEST_F(Histories, TheSameNumberWithOtherContentIsNotInStep) {
  Cluster& cluster = begin();
  fork_behind_the_followers_back(cluster);
  advance_to(cluster, 8000);
  expect_refusal_and_then_a_snapshot(cluster);
}

TEST_F(Histories, AFollowerAheadOfARestoredPrimaryReportsARestoreInsteadOfWaiting) {
  settings.followers = 2;
  Cluster& cluster = begin();
  const auto backup = take_backup(cluster, cluster.primary());
  Machine& ahead = cluster.follower(0);
  Machine& on_the_common_part = cluster.follower(1);
  const uint64_t ahead_id = ahead.status().label.restore_id;
  const uint64_t common_id = on_the_common_part.status().label.restore_id;
  cluster.stop(on_the_common_part, Stop::kClean);
  commit_for(1s);
  converge();
  const Version abandoned = cluster.version(ahead);

  cluster.stop(cluster.primary(), Stop::kKill);
  ASSERT_TRUE(restore(cluster, cluster.primary(), backup));
  cluster.start(cluster.primary());
  cluster.start(on_the_common_part);
  commit_for(1s);
  converge(10s);
  EXPECT_NE(ahead.status().label.restore_id, ahead_id);
  EXPECT_EQ(ahead.status().snapshots_applied, 2);
  EXPECT_NE(on_the_common_part.status().label.restore_id, common_id);
  EXPECT_EQ(on_the_common_part.status().snapshots_applied, 0);

  std::optional<Code> answer;
  ahead.node()->replica().wait_version(
      abandoned, 1min, [&](auto result) { answer = result ? Code::kInvalid : result.error().code(); });
  cluster.run_for(1s);
  EXPECT_EQ(answer, Code::kAbandoned);
}

TEST_F(Histories, ALostPrimaryThatMerelyBootsAfterARotationDoesNotFenceItsSuccessor) {
  Cluster& cluster = begin();
  Machine& lost = cluster.primary();
  Machine& successor = cluster.follower();
  rotate_key(cluster);
  converge();
  for (Machine* machine : {&lost, &successor}) cluster.stop(*machine, Stop::kClean);
  // So that its jump is the higher.
  lost.clock.wall_error += 24h;
  ASSERT_TRUE(restore(cluster, lost, {}));
  lost.clock.wall_error -= 24h;
  ASSERT_TRUE(promote(cluster, successor, std::nullopt));
  successor.options.fleet_listen = successor.address();
  cluster.start(successor);
  commit_for(1s);

  cluster.network.isolate(lost.name);
  cluster.start(lost);
  cluster.run_for(20s);
  cluster.network.heal();
  restart_cleanly(successor);
  cluster.run_for(20s);
  EXPECT_EQ(successor.status().state, NodeState::kServing);
  EXPECT_EQ(lost.status().state, NodeState::kFenced);
}

TEST_F(Histories, AnotherDatabasesDirectoryIsRefusedAndLeftAlone) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  cluster.stop(follower, Stop::kClean);
  follower.disk.remove_tree("/");
  init_database(follower.environment(), follower.replica_options(), settings.geometry);
  follower.disk.remove(kDataDirectory / kKeyFile);
  const std::string data = read_file(follower.disk, kDataDirectory / "data");
  EXPECT_THAT([&] { follower.start(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("database")));
  EXPECT_EQ(read_file(follower.disk, kDataDirectory / "data"), data);
  expect_sound(follower);
}

TEST_F(Histories, ADirectoryWithoutItsWitnessWaitsForThePrimaryAndGoesOnByDelta) {
  Cluster& cluster = begin();
  Machine& follower = cluster.follower();
  cluster.stop(follower, Stop::kClean);
  commit_for(1s);
  follower.disk.remove_tree(kStateDirectory);
  cluster.auditor.forget(follower.name, cluster.auditor.newest_acknowledged());
  cluster.network.isolate(follower.name);
  cluster.start(follower);
  cluster.run_for(30s);
  EXPECT_EQ(follower.status().state, NodeState::kLoading);
  cluster.network.heal();
  converge();
  EXPECT_EQ(follower.status().snapshots_applied, 0);
}

TEST_F(Histories, APrimaryCrashCostsNoFollowerASnapshot) {
  settings.followers = 3;
  settings.store.checkpoint_interval = 200ms;
  settings.store.pages_per_checkpoint_step = 4;
  settings.timing.longest_wait = 2ms;  // so that most crashes fall inside a checkpoint
  Cluster& cluster = begin();
  cluster.writer.resume();
  for (int crash = 0; crash < 30; ++crash) {
    cluster.run_for(cluster.random.between(50ms, 700ms));
    cluster.restart(cluster.primary(), crash % 2 == 0 ? Stop::kPowerLoss : Stop::kKill, 10ms);
  }
  converge();
  EXPECT_GT(cluster.tally["checkpoints"], 10);
  for (size_t i = 0; i < settings.followers; ++i) EXPECT_EQ(cluster.follower(i).extra_snapshots(), 0);
}

TEST_F(Histories, OldStepsDeliveredAgainChangeNothing) {
  Cluster& cluster = begin();
  std::vector<Message> steps;
  cluster.network.set_tamper([&](const auto&, const auto&, const Message& message) {
    if (!std::holds_alternative<Step>(decode_frame(*message))) return std::vector{message};
    steps.push_back(message);
    return std::vector{cluster.random.pick(steps), message, steps.front()};
  });
  commit_for(3s);
  converge();
  cluster.network.set_tamper({});
  EXPECT_GT(steps.size(), 10);
  EXPECT_EQ(cluster.follower().extra_snapshots(), 0);
}

TEST_F(Histories, AWellFormedStepThatLeavesOutPagesIsNeverShown) {
  settings.replica.seal_interval = 1s;
  Cluster& cluster = begin();
  const Version base = cluster.version(cluster.follower());
  cluster.excuses_refusals = true;
  size_t forged = 0;
  cluster.network.set_tamper([&](const auto&, const auto&, const Message& message) -> std::vector<Message> {
    Frame frame = decode_frame(*message);
    if (std::holds_alternative<Piece>(frame)) return {};
    auto* step = std::get_if<Step>(&frame);
    if (step == nullptr) return {message};
    // With too high a floor, the pages of all but the last commit are left out.
    const SnapshotPtr target = cluster.view(cluster.primary());
    step->chunks = {pack(Encoder(target, Floors(std::max(base + 1, target->version() - 1))).next().raw)};
    ++forged;
    return {encode_frame(frame)};
  });
  commit_for(300ms);
  cluster.run_for(3s);
  cluster.network.set_tamper({});
  EXPECT_GT(forged, 0);
  EXPECT_GT(cluster.follower().status().transfers_refused, 0);
  EXPECT_EQ(cluster.version(cluster.follower()), base);
  cluster.network.cut(cluster.follower().name);
  converge();
}

}  // namespace
}  // namespace tidemark::sim
