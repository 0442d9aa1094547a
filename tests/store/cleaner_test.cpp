#include <set>

#include "store/churn.h"
#include "store/disk/manifest.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

void churn_and_clean(ChurnedStore& store) {
  store.churn(25);
  while (store->upkeep().maintain()) {
  }
}

TEST(Cleaner, KeepsTheFileBoundedUnderLongChurn) {
  ChurnedStore store(1, 3000);
  const uint64_t one_copy = data_bytes(store);
  for (int round = 0; round < 1500; ++round) {
    churn_and_clean(store);
    ASSERT_LT(data_bytes(store), 1.9 * one_copy) << "in round " << round;
  }
  EXPECT_GT(store->stats().pages_moved, 0);
  store.expect_whole();
  store.crash();
  store.expect_whole();
}

TEST(Cleaner, AsksForNoCheckpointOfItsOwnUnderASteadyLoad) {
  constexpr int kIntervals = 60;
  constexpr int kChangesInEach = 200;
  ChurnedStore store(1, 3000);
  store.options.cache_bytes = store.options.unsaved_bytes = store.options.checkpoint_log_bytes = 64 << 20;
  store.open();
  const uint64_t before = store->stats().checkpoints;
  for (int change = 0; change < kIntervals * kChangesInEach; ++change) {
    store.touch(static_cast<int>(store.world.random.below(3000)));
    store.world.clock.advance(store.options.checkpoint_interval / kChangesInEach);
    store->upkeep().maintain();
  }
  EXPECT_GT(store->stats().pages_moved, 0);
  EXPECT_LE(store->stats().checkpoints - before, kIntervals);
  store.expect_whole();
}

TEST(Cleaner, AnOldReaderKeepsNoMoreThanTheFileThatItBeganWith) {
  ChurnedStore store(1, 3000);
  uint64_t usual = 0;
  for (int round = 0; round < 300; ++round) {
    churn_and_clean(store);
    usual = std::max(usual, data_bytes(store));
  }
  SnapshotPtr reader = store->current();
  const Model read = store.model;
  const uint64_t at_first = data_bytes(store);
  for (int round = 0; round < 1000; ++round) {
    churn_and_clean(store);
    ASSERT_LT(data_bytes(store), at_first + 1.1 * usual) << "in round " << round;
  }
  for (const auto& [key, value] : read) ASSERT_EQ(reader->get(key, Access::kFromDisk), value);
  reader.reset();
  run_until_quiet(store);
  EXPECT_LT(data_bytes(store), usual);
  EXPECT_EQ(store->stats().held_disk_bytes, 0);
  store.expect_whole();
}

// The pages of the checkpoint before a pass are still in memory, and may be patches on what it empties.
TEST(Cleaner, LeavesNothingThatARestartWouldFind) {
  ChurnedStore store(1, 9000);
  store.options.cache_bytes = 4 << 20;
  store.open();
  for (int round = 0; round < 60; ++round) store.churn(75);
  run_until_quiet(store);
  for (int i = 0; i < 9000; i += 30) store.touch(i);
  Commit purge;
  for (int i = 0; i < 9000; i += 30) purge.erase_range(TestStore::key(i + 6), TestStore::key(i + 27));
  store.commit(purge);
  run_until_quiet(store);
  const uint64_t at_rest = data_bytes(store);
  store.open();
  run_until_quiet(store);
  EXPECT_GT(data_bytes(store), 0.9 * at_rest);
}

TEST(Cleaner, GivesTheDiskBackAfterAScatteredPurgeWithPagesOfTheUsualSize) {
  constexpr int kKeys = 60'000;
  TestStore store(1, Geometry{});
  store.options.cache_bytes = 16 << 20;
  store.open();
  for (int first = 0; first < kKeys; first += 1000) {
    Commit some;
    for (int i = first; i < first + 1000; ++i) some.put(TestStore::key(i), store.world.random.bytes(900));
    store.commit(some);
    store->upkeep().make_room();
  }
  store->checkpoint();
  Commit purge;
  for (int i = 0; i < kKeys; i += 200) purge.erase_range(TestStore::key(i + 40), TestStore::key(i + 200));
  store.commit(purge);
  run_until_quiet(store);
  // Beside the waste that the cleaner allows, a few segments are still being filled.
  EXPECT_LT(data_bytes(store), 1.12 * store->stats().used_bytes + (11 << 20));
  EXPECT_LT(store->stats().used_bytes, 1.1 * 900 * kKeys / 5);
  store.expect_sound();
}

TEST(Cleaner, NeverFillsTheDisk) {
  ChurnedStore store(1, 3000);
  for (int round = 0; round < 100; ++round) store.churn(25);
  const uint64_t before = data_bytes(store);
  store.world.disk.set_capacity(store.world.disk.bytes_in_use() + before / 30);
  run_until_quiet(store, [&] { ASSERT_FALSE(store->stats().out_of_space); });
  EXPECT_LT(data_bytes(store), 0.6 * before);
  store.expect_whole();
}

TEST(Cleaner, GivesBackWhatAReaderKeptWhileACheckpointFindsTheDiskFull) {
  ChurnedStore store(1, 3000);
  std::vector<SnapshotPtr> readers;
  for (int round = 0; round < 30; ++round) {
    store.churn(100);
    store->checkpoint();
    readers.push_back(store->current());
  }
  store.world.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool header = operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("header");
    return header ? DiskFault::kFull : DiskFault::kNone;
  });
  ASSERT_EQ(code_thrown_by([&] { store.churn(1); }), Code::kNoSpace);
  const uint64_t before = store.world.disk.bytes_in_use();
  readers.clear();
  for (int step = 0; step < 50; ++step) store->upkeep().maintain();
  EXPECT_LT(store.world.disk.bytes_in_use(), before);
  store.world.disk.set_fault_hook({});
  store->checkpoint();
  store.expect_sound();
}

TEST(Cleaner, CountsOnPlentyOfRoomWhereTheDiskReportsNoLimit) {
  ChurnedStore store(1, 3000);
  store.world.disk.set_capacity(UINT64_MAX);
  for (int round = 0; round < 100; ++round) {
    store.churn(25);
    ASSERT_GT(store->space().room_bytes(), uint64_t{1} << 60) << round;
    ASSERT_LT(store->space().room_bytes(), UINT64_MAX - (uint64_t{1} << 60))
        << "a follower adds its staged pages";
  }
}

// Random overwrites of values that do not compress, with no time to spare for upkeep.
class Overwrites : public testing::Test {
 protected:
  static constexpr int kKeys = 200'000;

  Overwrites() {
    store.options.cache_bytes = 4 << 20;
    store.options.pages_per_checkpoint_step = 1024;
    store.open();
    store.world.disk.keep_all_in_memory();
    for (int key = 0; key < kKeys;) write([&] { return key++; });
    store->checkpoint();
    one_copy = data_bytes(store);
  }

  void write(const std::function<int()>& next_key) {
    Commit some;
    for (int i = 0; i < 50; ++i) some.put(TestStore::key(next_key()), store.world.random.bytes(300));
    store->upkeep().make_room();
    store.commit(some);
    store->upkeep().maintain();
  }
  void overwrite() {
    write([&] { return static_cast<int>(store.world.random.below(kKeys)); });
  }

  TestStore store{1, Geometry{}};
  uint64_t one_copy = 0;
};

TEST_F(Overwrites, NeverFillADiskWithLittleToSpare) {
  store.world.disk.set_capacity(one_copy / 10 * 13);
  for (int round = 0; round < 1500; ++round) {
    ASSERT_NO_THROW(overwrite()) << round;
    ASSERT_FALSE(store->stats().out_of_space) << round;
  }
  store.expect_sound();
}

// Commits that wait for that memory make the store look idle, and an idle store's pass does not pause.
TEST_F(Overwrites, OnAShortDiskGetACheckpointsMemoryBackInMidPass) {
  store.options.cache_bytes = 256 << 20;
  store.open();
  for (int round = 0; round < 400; ++round) {
    Commit some;
    for (int i = 0; i < 50; ++i)
      some.put(TestStore::key(static_cast<int>(store.world.random.below(kKeys))),
               store.world.random.bytes(900));
    store.commit(some);
    if (round % 5 == 4) store->checkpoint();
  }
  const uint64_t waste = data_bytes(store) - store->stats().used_bytes;
  store.world.disk.set_capacity(store.world.disk.bytes_in_use() + waste / 4 * 3);
  store.commit(put(TestStore::key(0), "changed"));
  store->upkeep().maintain();
  store.world.clock.advance(store.options.checkpoint_interval);
  for (const uint64_t before = store->stats().checkpoints; store->stats().checkpoints == before;)
    ASSERT_TRUE(store->upkeep().maintain());

  const auto first_leaf_is_in_memory = [&] {
    const SnapshotPtr current = store->current();
    const Page* page = current->root().unsaved();
    while (page != nullptr && page->is_interior()) page = page->ref(0).unsaved();
    return page != nullptr;
  };
  ASSERT_TRUE(first_leaf_is_in_memory());
  store->upkeep().maintain();
  EXPECT_FALSE(first_leaf_is_in_memory());
  const uint64_t moved = store->stats().pages_moved;
  store->upkeep().maintain();
  EXPECT_GT(store->stats().pages_moved, moved);
  store.expect_sound();
}

// Each step of the cleaner takes as long as in a large tree on a slow disk, so a pass takes many seconds.
TEST_F(Overwrites, GetTheirTurnsWithOnlyAFewSegmentsOfRoom) {
  using namespace std::chrono_literals;
  for (int round = 0; round < 1500; ++round) overwrite();
  store->checkpoint();
  store.options.pages_per_checkpoint_step = 16;
  store.open();
  // It gives back its free segments, and can clean nothing.
  store.world.disk.set_capacity(1);
  for (int turn = 0; turn < 100; ++turn) store->upkeep().maintain();
  store.world.disk.set_capacity(store.world.disk.bytes_in_use() + 5'500'000);
  store.open();
  const auto step = [&] {
    const uint64_t moved = store->stats().pages_moved;
    store->upkeep().maintain();
    store.world.clock.advance(store->stats().pages_moved == moved ? 1ms : 250ms);
  };
  Duration longest{};
  int taken = 0;
  for (int round = 0; round < 2000; ++round) {
    step();
    const Instant asked = store.world.clock.now();
    while (store->upkeep().needs_checkpoint_first()) step();
    longest = std::max(longest, store.world.clock.now() - asked);
    const int key = static_cast<int>(store.world.random.below(kKeys));
    const Commit one = put(TestStore::key(key), store.world.random.bytes(300));
    taken += code_thrown_by([&] { store.commit(one); }) ? 0 : 1;
    ASSERT_FALSE(store->stats().write_lacked_room) << round;
  }
  EXPECT_LT(longest / 1ms, 2000);
  EXPECT_GT(taken, 1000);
  EXPECT_GT(store->space().room_bytes(), 7'000'000) << "the cleaner still gains";
  store.expect_sound();
}

// Each leaf that it moves has another parent, and those take more than the segment gives.
TEST_F(Overwrites, LeaveTheCleanerNoWayToTakeTheLastBlock) {
  for (int round = 0; round < 1500; ++round) overwrite();
  store->checkpoint();
  for (uint64_t room = 2'400'000; room > 600'000; room -= 300'000) {
    store.open();
    store.world.disk.set_capacity(store.world.disk.bytes_in_use() + room);
    for (int step = 0; step < 300; ++step) {
      store->upkeep().maintain();
      store.world.disk.set_capacity(
          std::min(store.world.disk.bytes_in_use() + room,
                   store.world.disk.bytes_in_use() + *store.world.disk.free_bytes("/db")));
      ASSERT_FALSE(store->stats().write_lacked_room) << room;
    }
  }
  store->upkeep().free_disk();
  Commit purge;
  purge.erase_range(TestStore::key(kKeys / 2), "");
  EXPECT_FALSE(store.commit(purge).error);
  store->checkpoint();
  store.expect_sound();
}

TEST_F(Overwrites, DoNotMakeTheTreeLargerOnADiskThatHasNoRoomForThat) {
  store.world.disk.set_capacity(one_copy + (15 << 20));
  const uint64_t needed = store->stats().used_bytes;
  for (int round = 0; round < 300; ++round) ASSERT_NO_THROW(overwrite()) << round;
  EXPECT_LT(store->stats().used_bytes, 1.02 * needed);
  store.expect_sound();
}

TEST_F(Overwrites, ThatAreBehindMakeTheCleanerWaitUntilThereIsFarTooMuchWaste) {
  const auto late_overwrite = [&] {
    store->upkeep().note_behind();
    overwrite();
  };
  while (data_bytes(store) < 1.2 * store->stats().used_bytes + (14 << 20)) late_overwrite();
  EXPECT_EQ(store->stats().pages_moved, 0);
  for (int round = 0; round < 800; ++round) {
    late_overwrite();
    ASSERT_LT(data_bytes(store), 1.9 * one_copy) << round;
  }
}

TEST(Cleaner, WorksBesideChangesOnADiskWithLessRoomThanWasteButAmple) {
  constexpr int kKeys = 200'000;
  ChurnedStore store(1, kKeys);
  const uint64_t one_copy = data_bytes(store);
  while (data_bytes(store) < one_copy * 3 / 2) store.churn(2000);
  store.world.disk.set_capacity(store.world.disk.bytes_in_use() + one_copy / 3);
  store.options.cache_bytes = 16 << 20;
  store.open();
  for (int round = 0; round < 20'000; ++round) {
    const uint64_t moved = store->stats().pages_moved;
    store->upkeep().make_room();
    ASSERT_EQ(store->stats().pages_moved, moved) << "change " << round << " waited for the cleaner";
    store.touch(static_cast<int>(store.world.random.below(kKeys)));
    store->upkeep().maintain();
    ASSERT_FALSE(store->stats().out_of_space) << round;
  }
  EXPECT_GT(store->stats().pages_moved, 1000);
  store.expect_whole();
}

TEST(Cleaner, LeavesTheThreadOfChangesToItsCheckpointsWhileTheRoomIsAmple) {
  constexpr int kKeys = 200'000;
  ChurnedStore store(1, kKeys);
  const uint64_t one_copy = data_bytes(store);
  while (data_bytes(store) < store->stats().used_bytes * 7 / 6) store.churn(500);
  store.world.disk.set_capacity(store.world.disk.bytes_in_use() + one_copy / 9);
  store.open();
  int waits = 0;
  for (int round = 0; round < 1000; ++round) {
    const uint64_t moved = store->stats().pages_moved;
    waits += store->upkeep().make_room() ? 1 : 0;
    ASSERT_EQ(store->stats().pages_moved, moved) << "change " << round << " waited for the cleaner";
    store.touch(static_cast<int>(store.world.random.below(kKeys)));
    // Too seldom to keep up.
    if (round % 20 == 0) store->upkeep().maintain();
  }
  EXPECT_GT(waits, 10);
  EXPECT_GT(store->stats().pages_moved, 0);
  store.expect_whole();
}

TEST(Cleaner, GoesOnWhenADiskThatFilledUnderItHasRoomAgain) {
  for (int steps = 1; steps < 40; ++steps) {
    ChurnedStore store(1, 600);
    for (int round = 0; round < 40; ++round) store.churn(10);
    const uint64_t before = data_bytes(store);
    for (int step = 0; step < steps; ++step) store->upkeep().maintain();
    store.world.disk.set_fault_hook([](const DiskOperation& operation) {
      return operation.kind == DiskOperation::Kind::kWrite ? DiskFault::kFull : DiskFault::kNone;
    });
    run_until_quiet(store);
    store.world.disk.set_fault_hook({});
    run_until_quiet(store);
    ASSERT_FALSE(store->stats().out_of_space) << steps;
    ASSERT_LT(data_bytes(store), 0.7 * before) << steps;
    store.expect_whole();
  }
}

// With pages this small, a pass leaves as much waste as the cleaner allows.
TEST(Cleaner, ComesToRestWhenPassesGainNothing) {
  ChurnedStore store(1, 30'000);
  for (int round = 0; round < 30; ++round) store.churn(20);
  run_until_quiet(store);
  store.expect_whole();
}

TEST(Cleaner, LosesNothingWhereverThePowerFails) {
  ChurnedStore origin(1, 900);
  for (int round = 0; round < 60; ++round) origin.churn(10);
  const uint64_t before = data_bytes(origin);
  const Digest root = origin->current()->root_hash();
  uint64_t changes = 0;
  for (bool crashed = true; crashed && !HasFailure(); ++changes) {
    SCOPED_TRACE(fmt::format("a crash after {} changes", changes));
    TestStore store(changes);
    store.world.disk.restart();
    store.world.disk.copy_tree(origin.world.disk, "/db", "/db");
    store.open();
    store.world.disk.fault_after(changes, DiskFault::kHalt);
    run_until_quiet(store);
    crashed = store.world.disk.halted();
    store.crash();
    EXPECT_EQ(store->current()->root_hash(), root);
    store.expect_sound();
    run_until_quiet(store);
    EXPECT_LT(data_bytes(store), 0.7 * before);
    store.expect_sound();
  }
  EXPECT_GT(changes, 40);
}

// As after a miscount, the header does not list a segment that the tree needs.
TEST(Cleaner, TakesPagesThatLieInFreeSpaceForDamageAndLosesNoOthers) {
  ChurnedStore store(1, 3000);
  const FileLayout layout(store->geometry());
  const Segment freed = layout.segment_of(page_of(*store->current(), TestStore::key(1500)).where);
  SegmentUse forgotten(store->geometry());
  std::set<uint64_t> leaves;
  std::vector<std::string> lost;
  for (const auto& [key, value] : store.model) {
    const Ref leaf = page_of(*store->current(), key);
    if (layout.segment_of(leaf.where) != freed) continue;
    lost.push_back(key);
    if (leaves.insert(leaf.where).second) forgotten.add_page({&leaf.where, 1}, leaf.birth);
  }
  store.release();
  Manifest manifest = read_manifest(store.world.disk, "/db");
  ASSERT_TRUE(manifest.used.remove(forgotten));
  ASSERT_FALSE(manifest.used.segments().contains(freed));
  ++manifest.sequence;
  Health health;
  write_manifest(store.world.disk, health, "/db", manifest);
  store.open();
  EXPECT_FALSE(store->verify().problems.empty());

  // The segment is filled again, and the cleaner passes over it.
  for (int round = 0; round < 300; ++round) {
    store.touch(static_cast<int>(store.world.random.below(1000)));
    store->checkpoint();
  }
  run_until_quiet(store);
  store.crash();
  for (const auto& [key, value] : store.model) {
    const auto code = code_thrown_by([&] { EXPECT_EQ(store->current()->get(key), value); });
    EXPECT_EQ(code, std::ranges::count(lost, key) != 0 ? std::optional(Code::kCorrupt) : std::nullopt) << key;
  }

  Commit purge;
  purge.erase_range(TestStore::key(1000), "");
  ASSERT_FALSE(store.commit(purge).error);
  store.model.erase(store.model.find(TestStore::key(1000)), store.model.end());
  for (int round = 0; round < 300; ++round) {
    store.touch(static_cast<int>(store.world.random.below(1000)));
    store->checkpoint();
  }
  run_until_quiet(store);
  store.crash();
  store.expect_whole();
}

TEST(Cleaner, GoesRoundADamagedPageAndReportsIt) {
  ChurnedStore store(1, 3000);
  for (int round = 0; round < 100; ++round) store.churn(25);
  const uint64_t before = data_bytes(store);
  for (int i = 0; i < 3000; i += 600)
    spoil_page(store.world.disk, "/db", *store->current(), TestStore::key(i));
  store.crash();
  run_until_quiet(store);
  EXPECT_LT(data_bytes(store), 0.7 * before);
  EXPECT_FALSE(store->damage().list().empty());
  EXPECT_EQ(store->current()->get(TestStore::key(300)), store.model[TestStore::key(300)]);
}

// A patch names the record that it builds on, so when one rots, only a count of the whole tree finds that.
TEST(Cleaner, CopiesNoPatchThatPointsOutOfTheFile) {
  ChurnedStore store(1, 3000);
  store.touch(2999);
  for (int round = 0; round < 100; ++round) store.churn(25);
  const Ref leaf = page_of(*store->current(), TestStore::key(2999));
  ASSERT_TRUE(leaf.patch());
  const Extent extent = FileLayout({512}).extent(leaf.where);
  std::string patch = read_file(store.world.disk, "/db/data").substr(extent.offset, extent.size);
  set_earlier_record(patch, FileLayout::where({FileLayout::kLargestFile - 100, 100}));
  Health health;
  const SegmentUse used = recover_manifest(store.world.disk, health, "/db").used;
  seal_record(patch, leaf.place(), used[FileLayout({512}).segment_of(leaf.where)].salt);
  store.world.disk.open("/db/data", Open::kExisting)->write(extent.offset, patch);
  store.open();
  run_until_quiet(store);
  EXPECT_EQ(store->damage().list().size(), 1);
}

// Dropping a page counts what its patch builds on, and no hash checks that.
TEST(Recount, APatchThatALostWriteLeftInPlaceFreesNothingOfOtherPages) {
  ChurnedStore store(1, 3000);
  store.options.cache_bytes = 4 << 20;  // for all pages, and so for no records
  store.open();
  std::map<uint64_t, std::string> written;
  int key = 0;
  for (;; key = (key + 37) % 3000) {
    ASSERT_LT(store->stats().checkpoints, 5000) << "no place was used twice";
    store.touch(key);
    store->checkpoint();
    while (store->upkeep().maintain()) continue;
    const Ref leaf = page_of(*store->current(), TestStore::key(key));
    if (!leaf.patch()) continue;
    const Extent extent = FileLayout({512}).extent(leaf.where);
    const std::string patch = read_file(store.world.disk, "/db/data").substr(extent.offset, extent.size);
    const std::string& older = written.emplace(leaf.where, patch).first->second;
    if (earlier_record(older) == earlier_record(patch)) continue;
    store.world.disk.open("/db/data", Open::kExisting)->write(extent.offset, older);
    break;
  }
  store.touch(key);
  store->checkpoint();
  store.expect_whole();
}

TEST(Recount, FindsWhatARottenPatchHidAndHoldsUpNoCheckpoint) {
  const auto tree_bytes_after_a_purge = [](bool rot) {
    ChurnedStore store(1, 60'000);
    store.touch(50'007);
    store->checkpoint();
    EXPECT_TRUE(page_of(*store->current(), TestStore::key(50'007)).patch());
    if (rot) spoil_page(store.world.disk, "/db", *store->current(), TestStore::key(50'007));
    store.open();
    Commit purge;
    purge.erase_range(TestStore::key(49'900), TestStore::key(50'100));
    store.commit(purge);
    const uint64_t read_before = store->stats().pages_read;
    store->checkpoint();
    EXPECT_LT(store->stats().pages_read - read_before, store->stats().tree_bytes / 512 / 40);

    for (int round = 0; round < 50; ++round) {
      store->upkeep().maintain();
      for (int i = 0; i < 20; ++i) store.touch(1000 * round + 8 * i);
      store->checkpoint();
    }
    store.expect_sound();
    run_until_quiet(store);
    EXPECT_EQ(store->stats().held_disk_bytes, 0);
    return store->stats().tree_bytes;
  };
  EXPECT_EQ(tree_bytes_after_a_purge(true), tree_bytes_after_a_purge(false));
}

}  // namespace
}  // namespace tidemark
