// The engines on real threads, for the sanitizers.
#include <future>
#include <latch>
#include <thread>

#include "replica/rig.h"

namespace tidemark {
namespace {

template <class Result, class Call>
Result block_on(const Call& call) {
  const auto promise = std::make_shared<std::promise<Result>>();
  call([promise](Result result) { promise->set_value(std::move(result)); });
  return promise->get_future().get();
}

TEST(Threads, EveryAcknowledgedCommitIsOnTheFollowerWhileOthersReadPinAndCheckpoint) {
  constexpr int kWriters = 4;
  constexpr int kCommits = 150;
  SimDisk disk;
  const Environment environment{disk, system_environment().clock, system_environment().random};
  ReplicaOptions options{"/primary", "/state"};
  options.store.cache_bytes = 128 << 10;
  options.store.checkpoint_interval = 20ms;
  options.tuning = {.upkeep_interval = 2ms,
                    .idle_upkeep_interval = 5ms,
                    .witness_interval = 5ms,
                    .note_interval = 10ms,
                    .seal_interval = 2ms,
                    .edit_threads = 2,
                    .step_bytes = 8 << 10};
  init_database(environment, options, {512});
  const auto primary = Primary::open(environment, system_scheduler(), options);
  options.directory = "/follower";
  const auto follower =
      Follower::open(environment, system_scheduler(), options, primary->database_key(), "a");
  follower->take_voucher(primary->vouch(follower->challenge().value()).value());

  Point base;
  const auto ship = [&](const SealedPtr& target) {
    const auto offer = std::make_shared<const Offer>(target->position, base);
    uint64_t index = 0;
    for (Encoder encoder(target->snapshot, Floors(base.version)); !encoder.done();) {
      follower->receive(offer, index++, {encoder.next().raw},
                        [&](const Outcome&) { primary->hear("a", follower->progress()); });
    }
    base = target->position.point();
  };
  ship(primary->newest());
  primary->on_sealed(ship);
  ASSERT_TRUE(
      (block_on<std::expected<Label, Error>>([&](auto done) { follower->wait_version(1, 1h, done); })));

  std::vector<std::jthread> writers;
  for (int writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back([&, writer] {
      for (int i = 0; i < kCommits; ++i) {
        Commit commit = put(std::to_string(writer), std::to_string(i));
        for (int k = 0; k < i; ++k) commit.put(TestStore::key(k * 37 + writer), std::string(i % 90, 'x'));
        const auto results =
            block_on<std::vector<CommitResult>>([&](auto done) { primary->commit({commit}, done); });
        ASSERT_FALSE(results[0].error);
        ASSERT_TRUE((block_on<std::expected<Label, Error>>(
            [&](auto done) { follower->wait_version(results[0].version, 1h, done); })));
        EXPECT_EQ(follower->view()->get(std::to_string(writer)), std::to_string(i));
        EXPECT_GE(primary->pin(1ms)->version(), results[0].version);
        EXPECT_TRUE(follower->status().ready && primary->status().ready && primary->heartbeat());
      }
    });
  }
  writers.clear();
  primary->stop();
  follower->stop();
  EXPECT_EQ(follower->view()->root_hash(), primary->view()->root_hash());
}

TEST(Threads, TheWitnessIsSyncedWhileACheckpointIsStuck) {
  SimDisk disk;
  const Environment environment{disk, system_environment().clock, system_environment().random};
  ReplicaOptions options{"/primary", "/state"};
  options.store.checkpoint_interval = 10ms;
  options.tuning = {.upkeep_interval = 2ms, .idle_upkeep_interval = 5ms, .witness_interval = 5ms};
  init_database(environment, options, {512});
  const auto primary = Primary::open(environment, system_scheduler(), options);
  const auto commit = [&] {
    block_on<std::vector<CommitResult>>([&](auto done) { primary->commit({put("a", "b")}, done); });
  };

  std::atomic<bool> stuck = false;
  std::atomic<int> witness_syncs = 0;
  std::latch unstuck(1);
  disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind != DiskOperation::Kind::kSync) return DiskFault::kNone;
    if (operation.path.ends_with(".witness")) ++witness_syncs;
    if (operation.path == "/primary/data") {
      stuck = true;
      unstuck.wait();
    }
    return DiskFault::kNone;
  });
  while (!stuck) commit();
  const int before = witness_syncs;
  for (const auto end = std::chrono::steady_clock::now() + 30s;
       witness_syncs < before + 3 && std::chrono::steady_clock::now() < end;) {
    commit();
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_GE(witness_syncs, before + 3);
  unstuck.count_down();
  primary->stop();
}

}  // namespace
}  // namespace tidemark
