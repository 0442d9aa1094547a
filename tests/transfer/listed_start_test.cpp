// A follower that logs its steps as lists, and starts from them.
#include <thread>

#include "store/disk/file_layout.h"
#include "support/code_thrown_by.h"
#include "transfer/patched_steps.h"
#include "transfer/spilled_tree.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// It keeps the steps that cannot be listed, in place of their payloads.
class ListingFollower {
 public:
  ListingFollower(const SnapshotPtr& first, size_t cache_bytes)
      : newest(first), store(kTinyPages, options(cache_bytes, /*lists=*/true)) {
    store.stage_to(drain(Encoder(first, Floors(0))), *first);
  }

  void follow(const std::vector<SnapshotPtr>& targets, bool blind) {
    std::vector<PatchedStep>& steps = taken_.emplace_back();
    for (const SnapshotPtr& target : targets) {
      steps.push_back(step_between(std::exchange(newest, target), target));
      if (!blind) steps.back().patches.clear();
    }
    compose(store, steps, std::to_string(taken_.size() - 1));
  }
  [[nodiscard]] bool has_listed_pages() { return store->stats().has_listed_pages; }
  void keep_up() {
    store.pass_time(5s);
    while (store->upkeep().maintain()) {
    }
  }
  // What any other role or command makes of its files.
  void expect_equal_when_replayed() {
    SimEnvironment world;
    world.disk.copy_tree(store.disk(), "/", "/");
    Store replayed(world, "/store", options(1 << 20, /*lists=*/false));
    EXPECT_FALSE(replayed.stats().has_listed_pages);
    EXPECT_EQ(replayed.current()->root_hash(), newest->root_hash());
    EXPECT_TRUE(contents(*replayed.current()) == contents(*store->current()));
    EXPECT_EQ(replayed.verify().problems, std::vector<std::string>{});
  }

  static constexpr uint64_t kReplayPages = 20;
  SnapshotPtr newest;

 private:
  StoreOptions options(size_t cache_bytes, bool lists) {
    return {.cache_bytes = cache_bytes,
            .large_file_bytes = 0,
            .replay_pages = kReplayPages,
            .pages_per_checkpoint_step = 8,
            .lists_steps = lists,
            .replay_step = [this](Draft& draft, Bytes number) {
              std::vector<PatchedStep> steps = taken_.at(std::stoul(std::string(number)));
              return build_steps(draft, steps);
            }};
  }

  std::deque<std::vector<PatchedStep>> taken_;

 public:
  TestStore store;
};

TEST(ListedStart, FollowsAnyHistoryThroughCrashesAtAnyStage) {
  uint64_t starts_from_lists = 0;
  uint64_t steps_onto_lists = 0;
  for (uint64_t seed = 1; seed <= histories(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    if (seed % 4 != 0) history.longest_value = 120;
    ListingFollower follower(history.advance(100), seed % 2 == 0 ? 16 << 10 : 1 << 20);
    std::vector<std::pair<SnapshotPtr, SnapshotPtr>> readers;
    for (int round = 0; round < 40; ++round) {
      std::vector<SnapshotPtr> targets(1 + history.below(3));
      for (SnapshotPtr& target : targets) target = history.advance(1 + history.below(4));
      steps_onto_lists += follower.has_listed_pages() ? 1 : 0;
      follower.follow(targets, history.below(2) == 0);
      follower.store.pass_time(1s);
      for (uint64_t turns = history.below(3); turns > 0; --turns) follower.store->upkeep().maintain();
      if (history.below(5) == 0) readers.emplace_back(follower.store->current(), follower.newest);
      if (history.below(8) != 0) continue;
      if (history.below(2) == 0) follower.store->checkpoint();
      for (const auto& [own, real] : std::exchange(readers, {}))
        ASSERT_TRUE(contents(*own) == contents(*real));
      follower.store.crash_and_reopen();
      starts_from_lists += follower.has_listed_pages() ? 1 : 0;
      ASSERT_EQ(follower.store->current()->version(), follower.newest->version());
      follower.expect_equal_when_replayed();
    }
    follower.store.expect_equal(*follower.newest);
    follower.store->checkpoint();
    follower.store.expect_equal(*follower.newest);
  }
  EXPECT_GT(starts_from_lists, histories());
  EXPECT_GT(steps_onto_lists, 3 * histories());
}

class ListedStarts : public testing::Test {
 protected:
  static constexpr int kKeys = 6000;
  static std::string key(int number) { return fmt::format("key{:06}", number); }

  static SnapshotPtr filled(TestStore& store) {
    Commit all;
    for (int i = 0; i < kKeys; ++i) all.put(key(i), "first");
    return store.commit(all);
  }
  void take_steps(int count) {
    for (; count > 0; --count, ++round) {
      Commit commit;
      for (int i = round % 50; i < kKeys; i += 150) commit.put(key(i), std::to_string(round));
      follower.follow({primary.commit(commit)}, round % 2 == 0);
    }
  }
  // The stored parent of the first leaf.
  Ref first_parent() {
    const SnapshotPtr saved = follower.store->current();
    Ref ref = saved->root();
    for (PageHandle page; (page = saved->pages().load(ref, Access::kOnce))->level() > 1;) ref = page->ref(0);
    return ref;
  }
  std::optional<Code> code_of_reading(int number) {
    return code_thrown_by([&] { std::ignore = follower.store->current()->get(key(number)); });
  }
  void fail_all_reads() {
    follower.store.disk().set_fault_hook([](const DiskOperation& operation) {
      return operation.kind == DiskOperation::Kind::kRead ? DiskFault::kError : DiskFault::kNone;
    });
  }
  std::optional<Code> code_of_staging() {
    return code_thrown_by([&] { follower.store->stager().stage(); });
  }

  TestStore primary;
  ListingFollower follower{filled(primary), 4 << 20};
  int round = 0;
};

TEST_F(ListedStarts, AStartReadsNoPageAndAKeyReadsOnlyItsPath) {
  take_steps(30);
  follower.store.crash_and_reopen();
  EXPECT_EQ(follower.store->current()->root_hash(), follower.newest->root_hash());
  EXPECT_EQ(follower.store->stats().pages_read, 0);
  EXPECT_EQ(follower.store->current()->get(key(157)), "7");
  const unsigned height = follower.newest->pages().load(follower.newest->root(), Access::kOnce)->level();
  EXPECT_LE(follower.store->stats().pages_read, 2 * (height + 1));
}

TEST_F(ListedStarts, AScrubOfListedPagesKeepsToItsShareOfTheDisk) {
  take_steps(50);
  follower.store.crash_and_reopen();
  size_t reads = 0;
  follower.store.disk().set_fault_hook([&](const DiskOperation& operation) {
    reads += operation.kind == DiskOperation::Kind::kRead ? 1 : 0;
    return DiskFault::kNone;
  });
  follower.store->damage().scrub(256);
  follower.store.disk().set_fault_hook({});
  EXPECT_GT(reads, 0);
  EXPECT_LT(reads, 256 / 4);
}

TEST_F(ListedStarts, PagesAreBuiltOnceStepsAreNoLongerBehindAndThenSaved) {
  take_steps(10);
  follower.store.crash_and_reopen();
  EXPECT_GT(follower.store->stats().unsaved_bytes, 40 * kTinyPages.page_size);
  follower.store.pass_time(5s);
  follower.store->upkeep().note_behind();
  EXPECT_FALSE(follower.store->upkeep().maintain());
  EXPECT_EQ(follower.store->stats().pages_read, 0);
  follower.keep_up();
  EXPECT_EQ(follower.store->stats().saved_version, follower.newest->version());
  EXPECT_EQ(follower.store->stats().unsaved_bytes, 0);
  follower.store.expect_equal(*follower.newest);
}

TEST_F(ListedStarts, OnlyAStepThatNeedsAReplayMakesACheckpointDue) {
  const uint64_t before = follower.store->stats().checkpoints;
  take_steps(10);
  follower.keep_up();
  EXPECT_EQ(follower.store->stats().checkpoints, before);
  Commit large;
  large.put(key(7), std::string(3000, 'x'));
  follower.follow({primary.commit(large)}, false);
  follower.keep_up();
  EXPECT_EQ(follower.store->stats().checkpoints, before + 1);
}

TEST_F(ListedStarts, AnOldReaderAndATransferOutlastTheLists) {
  take_steps(10);
  follower.store.crash_and_reopen();
  const SnapshotPtr early = follower.newest;
  const SnapshotPtr own = follower.store->current();
  for (int checkpoints = 0; checkpoints < 4; ++checkpoints) {
    take_steps(20);
    follower.store->checkpoint();
    follower.keep_up();
  }
  EXPECT_TRUE(contents(*own) == contents(*early));
  TestStore next;
  next.stage_to(drain(Encoder(own, Floors(0))), *early);
}

TEST_F(ListedStarts, SoDoesASpilledTree) {
  take_steps(10);
  follower.store.crash_and_reopen();
  take_steps(1);
  const SnapshotPtr early = follower.newest;
  SimDisk elsewhere;
  const SpilledTree spilled =
      spill(*follower.store->current(), elsewhere.open("/spill", Open::kCreate), UINT64_MAX);
  for (int checkpoints = 0; checkpoints < 4; ++checkpoints) {
    take_steps(20);
    follower.store->checkpoint();
    follower.keep_up();
  }
  EXPECT_TRUE(TestStore().rebuilds(drain(Encoder(spilled.tree, Floors(0))), *early));
}

TEST_F(ListedStarts, DamageBelowAListedPageWaitsForItsRepair) {
  const Ref parent = first_parent();
  take_steps(10);
  follower.store.rot(parent);
  EXPECT_EQ(follower.store->current()->version(), follower.newest->version());
  EXPECT_EQ(code_of_reading(0), Code::kCorrupt);
  EXPECT_EQ(follower.store->current()->get(key(3007)), "7");
  follower.keep_up();
  EXPECT_EQ(code_thrown_by([&] { follower.store->checkpoint(); }), Code::kCorrupt);

  const std::vector<Damage> damage = follower.store->damage().list();
  ASSERT_EQ(damage.size(), 1);
  Floors floors(follower.newest->version());
  floors.set(damage[0].range, 0);
  follower.store.step_to(drain(Encoder(follower.newest, floors)), *follower.newest);
  follower.keep_up();
  EXPECT_EQ(follower.store->stats().saved_version, follower.newest->version());
  follower.store.expect_equal(*follower.newest);
}

TEST_F(ListedStarts, ABodyDoesNotWaitForThatRepairAndCanBringIt) {
  const Ref parent = first_parent();
  take_steps(10);
  follower.store.rot(parent);
  follower.store->stager().stage();
  follower.store.crash_and_reopen();
  EXPECT_EQ(follower.store->stats().saved_version, follower.newest->version());
  EXPECT_EQ(code_of_reading(0), Code::kCorrupt);
  const std::vector<Damage> damage = follower.store->damage().list();
  ASSERT_EQ(damage.size(), 1);
  Floors floors(follower.newest->version());
  floors.set(damage[0].range, 0);
  follower.store.stage_to(drain(Encoder(follower.newest, floors)), *follower.newest);
  follower.store.expect_equal(*follower.newest);
}

TEST_F(ListedStarts, NorDoesItIfTheBuildingHasAlreadyPassedThatPage) {
  const Ref parent = first_parent();
  take_steps(10);
  follower.store.rot(parent);
  follower.store.pass_time(5s);
  ASSERT_TRUE(follower.store->upkeep().maintain());
  EXPECT_EQ(code_of_staging(), std::nullopt);
  EXPECT_EQ(follower.store->stats().saved_version, follower.newest->version());
}

TEST_F(ListedStarts, APointerToAPageThatNoListHasIsDamage) {
  const auto expect_damage = [&] {
    const SnapshotPtr view = follower.store->current();
    const Ref wrong{.where = FileLayout::listed(1'000'000)};
    view->pages().prefetch(wrong);
    EXPECT_EQ(code_thrown_by([&] { std::ignore = view->pages().load(wrong, Access::kKeep); }),
              Code::kCorrupt);
  };
  expect_damage();
  take_steps(1);
  follower.store.crash_and_reopen();
  expect_damage();
}

TEST_F(ListedStarts, NoPatchBuildsOnSuchAPointer) {
  const auto expect_refusal = [&] {
    const Ref wrong{.where = FileLayout::listed(1'000'000) | Ref::kChildless};
    Steps& steps = follower.store->steps();
    EXPECT_FALSE(steps.open().patch_leaf({.held = wrong, .birth = 1}).has_value());
    steps.discard();
  };
  expect_refusal();
  take_steps(1);
  follower.store.crash_and_reopen();
  expect_refusal();
}

TEST_F(ListedStarts, ADiskThatFailsToReadForAWhileLosesNothing) {
  take_steps(10);
  follower.store.crash_and_reopen();
  fail_all_reads();
  for (int tries = 0; tries < 10; ++tries) follower.keep_up();
  EXPECT_TRUE(follower.has_listed_pages());
  follower.store.disk().set_fault_hook({});
  follower.keep_up();
  EXPECT_FALSE(follower.has_listed_pages());
  follower.store.expect_equal(*follower.newest);
}

TEST_F(ListedStarts, NotEvenIfABodyIsWaiting) {
  take_steps(10);
  follower.store.crash_and_reopen();
  fail_all_reads();
  for (int tries = 0; tries < 10; ++tries, follower.store.pass_time(1s))
    EXPECT_EQ(code_of_staging(), Code::kIo);
  follower.store.disk().set_fault_hook({});
  EXPECT_EQ(code_of_staging(), std::nullopt);
  follower.store.crash_and_reopen();
  follower.store.expect_equal(*follower.newest);
}

TEST_F(ListedStarts, ABodyDoesNotWaitForEverForADiskThatCannotRead) {
  take_steps(10);
  follower.store.crash_and_reopen();
  fail_all_reads();
  EXPECT_EQ(code_of_staging(), Code::kIo);
  follower.store.pass_time(1min);
  EXPECT_EQ(code_of_staging(), std::nullopt);
  follower.store.disk().set_fault_hook({});
  follower.store.stage_to(drain(Encoder(follower.newest, Floors(0))), *follower.newest);
  follower.store.expect_equal(*follower.newest);
}

TEST_F(ListedStarts, ReadersStepsAndTheBuildingRunAtOnce) {
  take_steps(50);
  follower.store.crash_and_reopen();
  follower.store.pass_time(5s);
  {
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const Model seen = contents(*follower.store->current());
        for (int i = 0; i < kKeys; ++i) ASSERT_EQ(seen.at(key(i)), seen.at(key(i % 150)));
      }
    });
    // As clients do: at once if no read is needed, and otherwise with a wait.
    const auto get_keys = [&](const std::stop_token& stop, Access access) {
      for (int i = 0; !stop.stop_requested(); i = (i + 37) % kKeys) {
        const SnapshotPtr view = follower.store->current();
        try {
          ASSERT_EQ(view->get(key(i), access), view->get(key(i % 150), access));
        } catch (const NotCached&) {
          ASSERT_EQ(view->get(key(i)), view->get(key(i % 150)));
        }
      }
    };
    const std::jthread prompt(get_keys, Access::kCachedOnly);
    const std::jthread patient(get_keys, Access::kKeep);
    const std::jthread upkeep([&](const std::stop_token& stop) {
      while (!stop.stop_requested() || follower.has_listed_pages()) follower.store->upkeep().maintain();
    });
    take_steps(50);
  }
  follower.store.expect_equal(*follower.newest);
}

}  // namespace
}  // namespace tidemark
