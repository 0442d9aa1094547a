// Pins, backups and transfers, which keep old versions within one budget.
#include "replica/hold_budget.h"

#include "replica/rig.h"

namespace tidemark {
namespace {

constexpr uint64_t kPlenty = uint64_t{1} << 40;

class HoldsTest : public Rig {
 protected:
  void restart_with_budget(uint64_t bytes) {
    head.stop();
    head.options.tuning.hold_budget_bytes = bytes;
    start_primary(head);
  }
};

TEST_F(HoldsTest, KeepsAPinForItsTime) {
  const Version version = write(100);
  const Model before = contents(*head.node().pin(60s));
  write(100);
  world.scheduler.run_for(50s);
  head.node().pinned(version, {}, 20s);
  world.scheduler.run_for(15s);
  EXPECT_EQ(contents(*head.node().pinned(version)), before);
  world.scheduler.run_for(10s);
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(version); }), Code::kExpired);
  EXPECT_EQ(head.node().status().store.held_disk_bytes, 0);
}

TEST_F(HoldsTest, AHolderShortensItsOwnShareOfAPinAlone) {
  const Version version = write(100);
  head.node().pin(10s);
  head.node().pinned(version, {}, 1h, 1);
  head.node().pinned(version, {}, 1h, 2);
  write(100);
  head.node().pinned(version, {}, 1ms, 1);
  world.scheduler.run_for(20s);
  head.node().pinned(version, {}, 10s);
  head.node().pinned(version, {}, 1ms, 2);
  world.scheduler.run_for(5s);
  EXPECT_EQ(head.node().pinned(version)->version(), version);
  world.scheduler.run_for(10s);
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(version); }), Code::kExpired);
}

TEST_F(HoldsTest, PinsAloneNeverKeepABackupWaitingAndNothingATransfer) {
  const auto cost_of_a_pin = [&] {
    write(1000, Values::kNoise);
    world.scheduler.run_for(30s);
    head.node().pin(24h);
    write(1000, Values::kNoise);
    world.scheduler.run_for(30s);
    return head.node().status().store.held_disk_bytes;
  };
  restart_with_budget(cost_of_a_pin() * 8 / 7);
  cost_of_a_pin();
  ASSERT_EQ(code_thrown_by([&] { head.node().pin(1s); }), Code::kNoSpace);
  for (int turn = 0; turn < 2; ++turn) {
    const auto backup = head.node().hold(head.shown().version, [] {}, false);
    EXPECT_EQ(code_thrown_by([&] { head.node().hold(head.shown().version, [] {}, false); }), Code::kNoSpace);
    EXPECT_NE(head.node().hold(head.shown().version, [] {}, true), nullptr);
  }
}

TEST_F(HoldsTest, ATransferBehindACostlyPinKeepsNoBackupWaiting) {
  HoldBudget holds(world.clock, head.options);
  const Version pinned = write();
  holds.pin(head.node().view(), 1h);
  const Version later = write();
  const auto transfer = holds.hold(later, [] {}, true);
  world.scheduler.run_for(6s);
  holds.review({}, {{pinned, kPlenty / 16}}, kPlenty);
  ASSERT_EQ(code_thrown_by([&] { holds.pin(head.node().view(), 1h); }), Code::kNoSpace);
  const auto backup = holds.hold(later, [] {}, false);
  EXPECT_EQ(code_thrown_by([&] { holds.hold(later, [] {}, false); }), Code::kNoSpace);
}

TEST_F(HoldsTest, ABriefHoldEndsALoneTransferOnlyIfItLasts) {
  HoldBudget holds(world.clock, head.options);
  bool ended = false;
  const auto lone = holds.hold(1, [&] { ended = true; }, true);
  world.scheduler.run_for(6s);
  const StoreStats overrun{.held_memory_bytes = 2 * head.options.store.cache_bytes + (uint64_t{128} << 20)};
  holds.review(overrun, {}, kPlenty);
  const auto brief = holds.hold(2, [] {}, true);
  holds.review(overrun, {}, kPlenty);
  EXPECT_FALSE(ended);
  world.scheduler.run_for(6s);
  holds.review(overrun, {}, kPlenty);
  EXPECT_TRUE(ended);
}

TEST_F(HoldsTest, ASparedVersionOutlastsTheShareOfTheDiskButNotAChangeThatNeedsIt) {
  HoldBudget holds(world.clock, head.options);
  std::vector<Version> ended;
  const auto older = holds.hold(1, [&] { ended.push_back(1); }, true);
  const auto spared = holds.hold(2, [&] { ended.push_back(2); }, true);
  holds.spare_from(2);
  for (int review = 0; review < 3; ++review) holds.review({}, {{1, 1000}, {2, 1000}}, 1);
  EXPECT_EQ(ended, std::vector<Version>{1});
  EXPECT_TRUE(holds.give_back(1000, {{.oldest = 2, .newest = 2, .bytes = 1000}}));
  EXPECT_EQ(ended.size(), 2);
}

TEST_F(HoldsTest, TheDefaultBudgetRefusesNewcomersAndEndsNoPinOrBackup) {
  HoldBudget holds(world.clock, head.options);
  const Version pinned = write();
  holds.pin(head.node().view(), 1h);
  bool ended = false;
  const auto backup = holds.hold(write(), [&] { ended = true; }, false);
  holds.review({.held_memory_bytes = kPlenty}, {{pinned, kPlenty / 16}}, kPlenty);
  holds.review({.held_memory_bytes = kPlenty}, {{pinned, kPlenty / 16}}, kPlenty);
  EXPECT_FALSE(ended);
  EXPECT_EQ(holds.pinned(pinned, {}, {}, {})->version(), pinned);
  EXPECT_EQ(code_thrown_by([&] { holds.pin(head.node().view(), 1h); }), Code::kNoSpace);
}

TEST_F(HoldsTest, TransfersBehindACostlyBackupHaveRoomOfTheirOwn) {
  constexpr uint64_t kData = uint64_t{1} << 30;
  HoldBudget holds(world.clock, head.options);
  std::vector<Version> ended;
  std::vector<std::shared_ptr<void>> kept;
  for (const Version version : {1, 2, 3, 4})
    kept.push_back(holds.hold(version, [&, version] { ended.push_back(version); }, version > 1));
  world.scheduler.run_for(6s);
  holds.review({.file_bytes = kData}, {{1, kData}, {2, kData / 2}}, kPlenty);
  EXPECT_TRUE(ended.empty());
  for (int turn = 0; turn < 4; ++turn) holds.review({.file_bytes = kData}, {{1, 3 * kData}}, kPlenty);
  EXPECT_EQ(ended, (std::vector<Version>{2, 3}));
}

TEST_F(HoldsTest, AChosenBudgetSetsACopyOfTheDataAside) {
  head.options.tuning.hold_budget_bytes = 1500;
  HoldBudget holds(world.clock, head.options);
  const auto backup = holds.hold(1, [] {}, false);
  const auto admits_at = [&](uint64_t held) {
    holds.review({.file_bytes = 1000}, {{1, held}}, kPlenty);
    return !code_thrown_by([&] { holds.hold(2, [] {}, false); });
  };
  EXPECT_TRUE(admits_at(500));
  EXPECT_FALSE(admits_at(501));
}

TEST_F(HoldsTest, ADiskWithoutALimitEndsNobody) {
  HoldBudget holds(world.clock, head.options);
  bool ended = false;
  const auto lone = holds.hold(5, [&] { ended = true; }, false);
  for (const uint64_t used : {0, 1000, 4000}) holds.review({}, {{5, 5000}}, UINT64_MAX - used);
  EXPECT_FALSE(ended);
}

TEST_F(HoldsTest, TransfersOfOneVersionCountAsALoneHolder) {
  HoldBudget holds(world.clock, head.options);
  bool ended = false;
  const auto one = holds.hold(1, [&] { ended = true; }, true);
  const auto other = holds.hold(1, [&] { ended = true; }, true);
  world.scheduler.run_for(10min);
  holds.review({.held_memory_bytes = 2 * head.options.store.cache_bytes + (uint64_t{128} << 20)}, {},
               kPlenty);
  EXPECT_FALSE(ended);
}

// The reader stands in for the node's own snapshots, which keep what a checkpoint replaces for a moment.
TEST_F(HoldsTest, APinIsNotChargedForWhatOtherSnapshotsKeep) {
  constexpr uint64_t kBudget = 16 << 10;
  restart_with_budget(kBudget);
  const Version version = write();
  head.node().pin(24h);
  write(3000);
  world.scheduler.run_for(30s);
  const SnapshotPtr reader = head.node().view();
  write(3000);
  world.scheduler.run_for(30s);
  ASSERT_GT(head.node().status().store.held_disk_bytes, 2 * kBudget);
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(version); }), std::nullopt);
  EXPECT_EQ(code_thrown_by([&] { head.node().pin(1s); }), std::nullopt);
}

TEST_F(HoldsTest, APinIsChargedForWhatANewerSnapshotLeavesToIt) {
  restart_with_budget(16 << 10);
  const Version version = write(3000);
  world.scheduler.run_for(30s);
  head.node().pin(24h);
  write();
  SnapshotPtr reader = head.node().view();
  write(3000);
  world.scheduler.run_for(30s);
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(version); }), std::nullopt);
  reader.reset();
  world.scheduler.run_for(1s);
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(version); }), Code::kExpired);
  EXPECT_EQ(head.node().status().store.held_disk_bytes, 0);
}

TEST_F(HoldsTest, AChosenBudgetEndsALoneHolderOnlyForItsOwnDisk) {
  head.options.tuning.hold_budget_bytes = 1000;
  HoldBudget holds(world.clock, head.options);
  bool ended = false;
  const auto lone = holds.hold(5, [&] { ended = true; }, false);
  const StoreStats overrun{.held_memory_bytes = 2 * head.options.store.cache_bytes + (uint64_t{128} << 20)};
  holds.review(overrun, {{4, 9000}, {5, 1000}, {6, 9000}}, kPlenty);
  EXPECT_FALSE(ended);
  holds.review({}, {{5, 1001}}, kPlenty);
  EXPECT_TRUE(ended);
}

TEST_F(HoldsTest, KeepsPinsAndBackupsWithinTheBudget) {
  restart_with_budget(200 << 10);
  const Version first = write(1000, Values::kNoise);
  world.scheduler.run_for(30s);
  auto stalled = world.await<std::expected<std::unique_ptr<Download>, Error>>(
      [&](auto done) { start_backup(head.node(), *workers, {}, done); });
  for (int round = 0; round < 30; ++round) {
    code_thrown_by([&] { head.node().pin(24h); });
    write(1000, Values::kNoise);
    world.scheduler.run_for(30s);
    ASSERT_LE(head.node().status().store.held_disk_bytes, 200 << 10);
  }
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(first); }), std::nullopt);
  EXPECT_EQ(code_thrown_by([&] { drain(std::move(stalled)); }), std::nullopt);
}

// Two pins, of which only the later keeps much: 1 MB, on a disk with 2 MB free.
class PinsOnAShortDisk : public HoldsTest {
 protected:
  PinsOnAShortDisk() {
    early_ = head.node().pin(24h)->version();
    fill("data", 1000);
    costly_ = head.node().pin(24h)->version();
    fill("data", 1000);
    head.disk.set_capacity(head.disk.bytes_in_use() + 2'000'000);
    fill("hopeless", 5000);  // for which the store gives its spare files back
    head.disk.set_capacity(head.disk.bytes_in_use() + 2'000'000);
    world.scheduler.run_for(1s);
  }

  // Needs a little over twice that many kB. Returns whether it was taken.
  bool fill(std::string_view prefix, int kilobytes) {
    Commit commit;
    for (int i = 0; i < kilobytes / 50; ++i) {
      std::string noise(50'000, 0);
      world.random.fill(noise);
      commit.put(fmt::format("{}{}", prefix, i), noise);
    }
    const auto results = world.await<std::vector<CommitResult>>(
        [&](auto done) { head.primary->commit({std::move(commit)}, done); });
    early_lived_ = lives(early_);
    world.scheduler.run_for(60s);
    return !results.at(0).error;
  }
  bool lives(Version pin) {
    return !code_thrown_by([&] { head.node().pinned(pin); });
  }

  Version early_ = 0;
  Version costly_ = 0;
  bool early_lived_ = false;  // when the last commit was answered
};

TEST_F(PinsOnAShortDisk, OnlyTheOneThatKeepsTheRoomEnds) {
  EXPECT_TRUE(fill("large", 1150));
  EXPECT_FALSE(lives(costly_));
  EXPECT_TRUE(early_lived_);
}

TEST_F(PinsOnAShortDisk, NoneEndsForACommitThatIsRefusedHoweverNarrowly) {
  int kilobytes = 1700;
  for (; !fill("large", kilobytes); kilobytes -= 50)
    ASSERT_TRUE(lives(early_) && lives(costly_)) << kilobytes;
  EXPECT_LT(kilobytes, 1700);
  EXPECT_GT(kilobytes, 1150);
}

TEST_F(PinsOnAShortDisk, APassingErrorOfTheFileSystemChangesNoDecision) {
  head.disk.set_tells_room(false);
  EXPECT_FALSE(fill("large", 1700));
  EXPECT_TRUE(lives(early_) && lives(costly_));
  EXPECT_TRUE(fill("small", 50));
}

TEST_F(PinsOnAShortDisk, WhereTheFileSystemCannotSayOnlyAFailedWriteEndsOne) {
  head.disk.set_tells_room(false);
  world.scheduler.run_for(60s);
  EXPECT_EQ(head.node().status().free_disk_bytes, std::nullopt);
  EXPECT_TRUE(fill("small", 50));
  head.disk.set_capacity(head.disk.bytes_in_use());
  world.scheduler.run_for(60s);
  EXPECT_TRUE(lives(costly_));
  EXPECT_TRUE(fill("more", 200));
  EXPECT_FALSE(lives(costly_));
}

}  // namespace
}  // namespace tidemark
