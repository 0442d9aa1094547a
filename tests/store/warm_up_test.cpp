#include "store/churn.h"
#include "store/disk/commit_clock.h"

namespace tidemark {
namespace {

class WarmingUp : public testing::Test {
 protected:
  static constexpr int kKeys = 40'000;
  static constexpr int kFirstHot = 20'000;
  static constexpr int kHot = 200;

  WarmingUp() {
    // Only leaves that compress are cached as records.
    Commit all;
    for (auto& [key, value] : store.model) all.put(key, value = std::string(40, 'v'));
    store.commit(all);
    store->checkpoint();
    for (int round = 0; round < 2; ++round) {
      for (int i = kFirstHot; i < kFirstHot + kHot; i += 4) store.touch(i);
      store->checkpoint();
    }
    store.options.cache_bytes = 200 << 10;
    store.options.warms_up = true;
  }

  int reads_for_hot_keys() {
    int reads = 0;
    store.world.disk.set_fault_hook([&](const DiskOperation& operation) {
      reads += operation.kind == DiskOperation::Kind::kRead ? 1 : 0;
      return DiskFault::kNone;
    });
    for (int i = kFirstHot; i < kFirstHot + kHot; ++i)
      EXPECT_EQ(store->current()->get(TestStore::key(i)), store.model.at(TestStore::key(i)));
    store.world.disk.set_fault_hook({});
    return reads;
  }

  void warm_up() {
    for (int steps = 0; store->warmer().step(); ++steps) ASSERT_LT(steps, 1000);
  }

  ChurnedStore store{1, kKeys};
};

TEST_F(WarmingUp, CachesTheLeavesThatChangedLast) {
  store.crash();
  const int cold = reads_for_hot_keys();
  store.crash();
  warm_up();
  EXPECT_LT(reads_for_hot_keys(), cold / 4);
}

TEST_F(WarmingUp, ReadsNothingBeforeTheLogHasBeenReplayed) {
  for (int i = 0; i < kKeys / 4; i += 10) store.touch(i);
  store.crash();
  const uint64_t read = store->stats().pages_read;
  store.options.warms_up = false;
  store.crash();
  EXPECT_GT(read, 1000);
  EXPECT_EQ(store->stats().pages_read, read);
}

TEST_F(WarmingUp, FindsThemAcrossASkip) {
  store.crash();
  const int cold = reads_for_hot_keys();
  const VersionGap gap{store->current()->version(), Version{1} << 40};
  store->relabel({.version = gap.last + 1}, Leap::kSkip);
  store->checkpoint();
  store.options.gaps_in = [gap](const Label&) { return std::vector{gap}; };
  store.crash();
  warm_up();
  EXPECT_LT(reads_for_hot_keys(), cold / 4);
}

TEST(CommitClock, CountsNoVersionInAGap) {
  CommitClock clock;
  clock.set({{10, 999}, {1005, 4999}});
  EXPECT_EQ(clock.between(8, 5002), 11);
  EXPECT_EQ(clock.between(8, 500), 2);
  EXPECT_EQ(clock.between(1001, 1003), 2);
  EXPECT_EQ(clock.between(5002, 8), 0);
  for (uint64_t commits = 0; commits < 19; ++commits)
    EXPECT_EQ(clock.between(clock.before(5002, commits), 5002), commits);
  EXPECT_EQ(clock.before(5002, 100), 0);
}

TEST_F(WarmingUp, RecordsLeaveRoomForLargeStepsAndOnlyForThose) {
  store.crash();
  const auto room_with_steps_of = [&](uint64_t pages) {
    store->expect_steps_of(pages);
    store.touch(kFirstHot);
    store->checkpoint();
    return store->space().memory_for_a_change();
  };
  const uint64_t usual = room_with_steps_of(0);
  EXPECT_EQ(room_with_steps_of(1), usual);
  EXPECT_GT(room_with_steps_of(1000), usual);
}

TEST_F(WarmingUp, GoesOnBesideChangesAndThenHoldsNothing) {
  store.crash();
  while (store->warmer().step()) {
    store.churn(300);
    store->upkeep().maintain();
  }
  run_until_quiet(store);
  EXPECT_EQ(store->stats().held_disk_bytes, 0);
  store.expect_whole();
}

TEST_F(WarmingUp, PassesOverDamage) {
  spoil_page(store.world.disk, "/db", *store->current(), TestStore::key(kFirstHot + 100));
  spoil_page(store.world.disk, "/db", *store->current(), TestStore::key(100), 1);
  store.crash();
  warm_up();
  EXPECT_EQ(code_thrown_by([&] { return store->current()->get(TestStore::key(kFirstHot + 100)); }),
            Code::kCorrupt);
  EXPECT_EQ(store->current()->get(TestStore::key(kFirstHot)), store.model.at(TestStore::key(kFirstHot)));
}

}  // namespace
}  // namespace tidemark
