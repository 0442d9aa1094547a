// Leaves that a follower holds as patches: given with a step, or made by the follower as it builds one.
#include <zstd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "store/disk/page_file.h"
#include "store/spoil.h"
#include "support/code_thrown_by.h"
#include "transfer/changed_pages.h"
#include "transfer/fixture.h"
#include "transfer/leaf_patches.h"
#include "transfer/patched_steps.h"
#include "transfer/spilled_tree.h"

namespace tidemark {
namespace {

uint64_t pending_below(const Ref& ref) {
  const Page* page = ref.unsaved();
  uint64_t count = page != nullptr && page->pending() ? 1 : 0;
  for (size_t i = 0; page != nullptr && i < page->ref_count(); ++i) count += pending_below(page->ref(i));
  return count;
}

uint64_t stacks_below(const PageSource& pages, const Ref& ref) {
  if (ref.childless()) return ref.unsaved() == nullptr && FileLayout::stack_height(ref.where) != 0 ? 1 : 0;
  const PageHandle page = pages.load(ref, Access::kOnce);
  uint64_t count = 0;
  for (size_t i = 0; i < page->ref_count(); ++i) count += stacks_below(pages, page->ref(i));
  return count;
}

uint64_t stacks_in(const Snapshot& snapshot) { return stacks_below(snapshot.pages(), snapshot.root()); }

// So small that most histories outgrow it, and checkpoints take many steps. In the smaller, most are pressed.
StoreOptions cramped(uint64_t seed = 1) {
  StoreOptions options;
  options.cache_bytes = seed % 2 == 1 ? 16 << 10 : 4 << 10;
  options.pages_per_checkpoint_step = 4;
  return options;
}

TEST(PendingLeaves, FollowAnyHistoryBesideCheckpointsAndOldReaders) {
  uint64_t pending = 0;
  uint64_t made = 0;
  uint64_t stacks = 0;
  for (uint64_t seed = 1; seed <= histories(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    SnapshotPtr newest = history.advance(100);
    TestStore follower(kTinyPages, cramped(seed));
    TestStore replayer;
    for (TestStore* store : {&follower, &replayer})
      store->stage_to(drain(Encoder(newest, Floors(0))), *newest);
    follower.crash_and_reopen();
    std::vector<std::pair<SnapshotPtr, SnapshotPtr>> readers;
    for (int round = 0; round < 40; ++round) {
      std::vector<PatchedStep> steps;
      const bool blind = history.below(seed % 2 == 1 ? 2 : 8) != 1;
      for (uint64_t count = 1 + history.below(3); count > 0; --count) {
        const SnapshotPtr base = std::exchange(newest, history.advance(1 + history.below(4)));
        steps.push_back(step_between(base, newest));
        if (!blind) steps.back().patches.clear();
      }
      compose(follower, steps);
      made += blind ? 0 : steps.back().patches.size();
      pending += pending_below(follower->current()->root());
      stacks += stacks_in(*follower->current());
      compose(replayer, steps);
      for (uint64_t calls = history.below(12); calls > 0; --calls) follower->upkeep().maintain();
      if (history.below(10) == 0) replayer->checkpoint();
      if (history.below(4) == 0) readers.emplace_back(follower->current(), newest);
      if (readers.size() > 2) {
        ASSERT_EQ(contents(*readers.front().first), contents(*readers.front().second));
        readers.erase(readers.begin());
      }
      if (history.below(10) == 0) follower.expect_equal(*newest);
    }
    readers.clear();
    for (TestStore* store : {&follower, &replayer}) {
      store->expect_equal(*newest);
      (*store)->checkpoint();
      EXPECT_EQ((*store)->stats().unsaved_bytes, 0);
      store->crash_and_reopen();
      store->expect_equal(*newest);
    }
  }
  EXPECT_GT(pending, 100 * histories());
  EXPECT_GT(made, 100 * histories());
  EXPECT_GT(stacks, histories() / 2);
}

// The log names each step by its number, and a restart replays it from the patches that it came with or made.
TEST(PendingLeaves, OutlastPowerLossAndFullDisksAtAnyPoint) {
  uint64_t stacks = 0;
  for (uint64_t seed = 1; seed <= histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    std::vector<PatchedStep> steps{{.target = history.advance(100)}};
    const auto build = [&](Draft& draft, Bytes number) {
      PatchedStep& step = steps.at(load_fixed<uint64_t>(number.data()));
      Rebuilder rebuilder(draft);
      step.patches += rebuilder.apply_patched(step.raw, step.patches);
      return Target{rebuilder.root(), step.target->label()};
    };
    StoreOptions options = cramped(seed);
    options.replay_step = build;
    TestStore follower(kTinyPages, options);
    follower.stage_to(drain(Encoder(steps[0].target, Floors(0))), *steps[0].target);
    follower.crash_and_reopen();
    while (steps.size() < 60) {
      const SnapshotPtr base = steps.back().target;
      PatchedStep step = step_between(base, history.advance(1 + history.below(4)));
      if (history.below(seed % 2 == 1 ? 2 : 8) == 0) step.patches.clear();
      if (step.target->version() != base->version()) steps.push_back(std::move(step));
    }
    for (uint64_t shown = 0; shown + 1 < steps.size();) {
      follower.disk().fault_after(history.below(60),
                                  history.below(2) == 0 ? DiskFault::kHalt : DiskFault::kFull);
      while (shown + 1 < steps.size() && !follower.disk().halted()) {
        const uint64_t next = shown + 1;
        try {
          if (follower->sync()->version() < steps[next].target->version())
            follower->steps().apply(std::string(bytes_of(next)),
                                    [&](Draft& draft) { return build(draft, bytes_of(next)); });
          follower->sync();
          shown = next;
        } catch (const Error& error) {
          ASSERT_TRUE(error.code() == Code::kNoSpace || follower.disk().halted()) << error.what();
        }
        for (uint64_t calls = 1 + history.below(12); calls > 0; --calls) follower->upkeep().maintain();
        if (history.below(20) == 0) break;
      }
      follower.disk().fault_after(0, DiskFault::kNone);
      follower.crash_and_reopen();
      if (follower->current()->version() > steps[shown].target->version()) ++shown;
      follower.expect_equal(*steps.at(shown).target);
      stacks += stacks_in(*follower->current());
    }
  }
  EXPECT_GT(stacks, histories() / 2);
}

TEST(PendingLeaves, AreReadOnOtherThreadsWhileCheckpointsFreeTheirRecords) {
  History history(7);
  std::vector<PatchedStep> steps;
  SnapshotPtr newest = history.advance(200);
  std::map<Version, Model> expected{{newest->version(), contents(*newest)}};
  TestStore follower(kTinyPages, cramped());
  follower.stage_to(drain(Encoder(newest, Floors(0))), *newest);
  follower.crash_and_reopen();
  while (steps.size() < 300) {
    const SnapshotPtr base = std::exchange(newest, history.advance(2));
    steps.push_back(step_between(base, newest));
    if (steps.size() % 20 < 10) steps.back().patches.clear();
    expected[newest->version()] = contents(*newest);
  }
  std::vector<std::jthread> threads;
  threads.emplace_back([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) follower->checkpoint();
  });
  for (int reader = 0; reader < 2; ++reader) {
    threads.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const SnapshotPtr shown = follower->current();
        for (int pass = 0; pass < 2; ++pass) ASSERT_TRUE(contents(*shown) == expected.at(shown->version()));
      }
    });
  }
  for (PatchedStep& step : steps) compose(follower, {&step, 1});
  threads.clear();
  EXPECT_EQ(follower->stats().bad_page_reads, 0);
  follower.expect_equal(*newest);
}

void expect_stacks_to_lose_no_space(bool staged_on_threads) {
  constexpr uint64_t kKeys = 3000;
  SeededRandom random(1);
  TestStore primary;
  TestStore follower(kTinyPages, {.cache_bytes = 32 << 10, .pages_per_checkpoint_step = 64});
  const auto write = [&](uint64_t count) {
    Commit commit;
    for (uint64_t i = 0; i < count; ++i)
      commit.put(fmt::format("{:06}", count == kKeys ? i : random.below(kKeys)), random.bytes(20));
    return primary.commit(commit);
  };
  SnapshotPtr newest = write(kKeys);
  const Body body = drain(Encoder(newest, Floors(0)));
  if (staged_on_threads) {
    follower.stage_to(body, *newest);
  } else {
    Rebuilder rebuilder(follower->stager().stage());
    for (const std::string& raw : body) rebuilder.apply(raw);
    follower.finish_staging(rebuilder.root(), *newest);
  }
  uint64_t stacks = 0;
  for (int round = 0; round < 200; ++round) {
    const SnapshotPtr base = std::exchange(newest, write(60));
    PatchedStep step = step_between(base, newest);
    compose(follower, {&step, 1});
    for (uint64_t calls = random.below(20); calls > 0; --calls) follower->upkeep().maintain();
    stacks += stacks_in(*follower->current());
    if (round % 10 == 0) follower.expect_equal(*newest);
  }
  EXPECT_GT(stacks, 2000);
  do {
    follower->checkpoint();
  } while (follower->upkeep().maintain());
  follower.expect_equal(*newest);
  // The length includes holes, whose places depend on the order of any staging threads.
  if (!staged_on_threads) {
    EXPECT_LT(follower->stats().file_bytes, 3 * follower->stats().used_bytes);
  }
  // Until it is idle, a store keeps as many free segments as it last wrote. Each call makes only a few holes.
  if (staged_on_threads) follower.pass_time(2 * StoreOptions().checkpoint_interval);
  for (int call = 0; call < 100; ++call) follower->upkeep().maintain();
  EXPECT_LT(follower.disk().bytes_in_use("/store/data"), 2 * follower->stats().used_bytes);
}

TEST(PendingLeaves, AreStackedAndFoldedUnderALoadWithoutLosingSpace) {
  for (const bool staged_on_threads : {false, true}) expect_stacks_to_lose_no_space(staged_on_threads);
}

TEST(PendingLeaves, NoOrdinaryPatchIsTakenForAStack) {
  const FileLayout layout({Geometry::kLargestPage});
  for (uint64_t size = 0; size <= Geometry::kLargestPage; ++size) {
    const uint64_t where = Ref::kPatch | FileLayout::where({12345, size});
    ASSERT_EQ(FileLayout::stack_height(where), 0);
    ASSERT_EQ(layout.extent(where).size, size);
  }
}

class ColdFollower : public testing::Test {
 protected:
  static constexpr int kKeys = 3000;

  explicit ColdFollower(const StoreOptions& options = {}) : follower({4096}, options) {
    Commit all;
    for (int i = 0; i < kKeys; ++i) all.put(key(i), random.bytes(100));
    newest = primary.commit(all);
    follower.stage_to(drain(Encoder(newest, Floors(0))), *newest);
    follower.crash_and_reopen();
  }

  static std::string key(int number) { return fmt::format("key{:06}", number); }

  PatchedStep change(const std::function<void(Commit&)>& edit) {
    Commit commit;
    edit(commit);
    const SnapshotPtr base = std::exchange(newest, primary.commit(commit));
    return step_between(base, newest);
  }
  PatchedStep change(int number) {
    std::string value = newest->get(key(number)).value();
    value[random.below(value.size())] ^= 1;
    return change([&](Commit& commit) { commit.put(key(number), value); });
  }
  void follow(PatchedStep step) { compose(follower, {&step, 1}); }

  SeededRandom random{1};
  TestStore primary{{4096}};
  TestStore follower;
  SnapshotPtr newest;
};

TEST_F(ColdFollower, ReadsNoLeafThroughSplitsAndMerges) {
  follow(change([&](Commit& commit) {
    for (int i = 0; i < kKeys; i += 20) commit.put(key(i), "short");
  }));
  const uint64_t parents = follower->stats().pages_read;
  EXPECT_LT(parents, 5);
  for (int round = 0; round < 30; ++round) {
    follow(change([&](Commit& commit) {
      commit.put(key(static_cast<int>(random.below(kKeys))) + "x", random.bytes(300));
      for (int i = 0; i < 5; ++i) commit.erase(key(5 * round + i));
    }));
  }
  EXPECT_EQ(follower->stats().pages_read, parents);
  EXPECT_GT(pending_below(follower->current()->root()), 80);
  follower->checkpoint();
  follower.expect_equal(*newest);
}

TEST_F(ColdFollower, JoinsPatchesUntilTheLeafIsBetterWrittenWhole) {
  follower.disk().keep_all_in_memory();
  int patched = 0;
  for (int round = 0; round < 300; ++round) {
    const int number = 1500 + static_cast<int>(random.below(30));
    follow(change(number));
    follower->checkpoint();
    follower.crash_and_reopen();
    patched += page_of(*follower->current(), key(number)).patch() ? 1 : 0;
    ASSERT_EQ(follower->current()->get(key(number)), newest->get(key(number)));
  }
  EXPECT_GT(patched, 250);
  EXPECT_LT(patched, 300);
  follower.expect_equal(*newest);
}

TEST_F(ColdFollower, NeverServesWhatAWrongPatchMakes) {
  PatchedStep step = change([&](Commit& commit) { commit.put(key(1500), "the right value"); });
  step.patches[step.patches.find("right")] ^= 1;
  follow(step);
  for (int saved = 0; saved < 2; ++saved) {
    EXPECT_THROW(static_cast<void>(follower->current()->get(key(1500))), Error);
    EXPECT_EQ(follower->current()->get(key(100)), newest->get(key(100)));
    ASSERT_EQ(follower->damage().list().size(), 1);
    follower->checkpoint();
  }
  Floors floors(newest->version());
  floors.set(follower->damage().list().front().range, 0);
  follower.stage_to(drain(Encoder(newest, floors)), *newest);
  follower.expect_equal(*newest);
}

// Its records have sound checksums, and a body hashes only the leaves that it makes.
TEST_F(ColdFollower, TellsALeafThatAWrongPatchMadeFromABadBody) {
  PatchedStep step = change([&](Commit& commit) { commit.put(key(1500), "the right value"); });
  step.patches[step.patches.find("right")] ^= 1;
  follow(step);
  const Version base = newest->version();
  change([&](Commit& commit) {
    for (int i = 1; i < kKeys; i += 10) commit.put(key(i), "new");
  });
  const Body body = drain(Encoder(newest, Floors(base), {.pages = 10}));
  Rebuilder rebuilder(follower->stager().stage());
  const auto apply_all = [&] {
    for (const std::string& raw : body) rebuilder.apply(raw, next_threads());
  };
  EXPECT_THROW(apply_all(), LocalDamage);
  EXPECT_GT(rebuilder.chunks(), 0);
  EXPECT_LT(rebuilder.chunks(), body.size() - 1);
}

TEST_F(ColdFollower, SavesALeafWhoseStoredPatchIsDamagedAsDamaged) {
  follow(change(1500));
  follower->checkpoint();
  const Ref stored = page_of(*follower->current(), key(1500));
  follower.rot(stored);
  follow(change(1500));
  follow(change(100));
  follower->checkpoint();
  follower.crash_and_reopen();
  EXPECT_EQ(follower->current()->get(key(100)), newest->get(key(100)));
  EXPECT_THROW(static_cast<void>(follower->current()->get(key(1500))), Error);
  Floors floors(newest->version());
  floors.set(follower->damage().list().at(0).range, 0);
  follower.stage_to(drain(Encoder(newest, floors)), *newest);
  follower.expect_equal(*newest);
}

TEST_F(ColdFollower, LosesNoLeafToReadsThatFailDuringACheckpoint) {
  for (const bool fails : {false, true, true, false}) {
    for (int number = 0; number < kKeys; number += 100) follow(change(number));
    follower.disk().set_fault_hook([&](const DiskOperation& operation) {
      const bool reads = operation.kind == DiskOperation::Kind::kRead && operation.path.ends_with("data");
      return fails && reads ? DiskFault::kError : DiskFault::kNone;
    });
    follower->checkpoint();
    follower.disk().set_fault_hook({});
    follower.crash_and_reopen();
    follower.expect_equal(*newest);
  }
}

TEST_F(ColdFollower, StacksItsPendingLeavesSoThatABodyCanBegin) {
  const auto change_many = [&] {
    for (int number = 0; number < kKeys; number += 100) follow(change(number));
  };
  change_many();
  follower->checkpoint();
  follower.crash_and_reopen();
  change_many();
  follower.stage_to(drain(Encoder(newest, Floors(newest->version()))), *newest);
  // The system has the others in memory.
  EXPECT_GT(stacks_in(*follower->current()), 5);
  follower.crash_and_reopen();
  follower.expect_equal(*newest);
}

TEST_F(ColdFollower, SpillsPendingLeavesUnreadAndEncodesFromThem) {
  for (int number = 0; number < kKeys; number += 100) follow(change(number));
  const uint64_t read = follower->stats().pages_read;
  SimEnvironment elsewhere;
  const SnapshotPtr then = newest;
  const SpilledTree spilled =
      spill(*follower->current(), elsewhere.disk.open("/spill", Open::kCreate), UINT64_MAX);
  EXPECT_EQ(follower->stats().pages_read, read);
  for (int round = 0; round < 3; ++round) {
    follow(change([&](Commit& commit) {
      for (int i = 0; i < kKeys; ++i) commit.put(key(i), random.bytes(100));
    }));
    follower->checkpoint();
  }
  EXPECT_TRUE(TestStore({4096}).rebuilds(drain(Encoder(spilled.tree, Floors(0))), *then));
}

// Its data outgrows its cache, so it makes patches of its own.
class WarmFollower : public ColdFollower {
 protected:
  WarmFollower() : ColdFollower({.cache_bytes = 96 << 10}) {}

  void follow_unaided(int number) {
    PatchedStep step = change(number);
    step.patches.clear();
    follow(step);
  }
};

TEST_F(WarmFollower, PatchesAParentThatItHasLetGo) {
  // A step rebuilds the parent at which it first meets the disk, and does not amend it.
  follower.disk().keep_all_in_memory();
  for (int round = 0; round < 3; ++round) {
    const Ref parent = page_of(*follower->current(), key(1500), 1);
    follow_unaided(1500 + 50 * round);
    EXPECT_FALSE(follower->current()->file().cache().find(parent.place()));
    follower->checkpoint();
    EXPECT_TRUE(page_of(*follower->current(), key(1500), 1).patch());
  }
  follower.crash_and_reopen();
  follower.expect_equal(*newest);
}

// Each step changes every leaf, and fills so much of the cache that its checkpoint is pressed.
class PressedFollower : public ColdFollower {
 protected:
  static constexpr int kStride = 25;

  PressedFollower() : ColdFollower({.cache_bytes = 32 << 10, .pages_per_checkpoint_step = 16}) {}

  PatchedStep scatter() {
    return change([&](Commit& commit) {
      for (int i = 0; i < kKeys; i += kStride)
        commit.put(key(i + static_cast<int>(random.below(3))), random.bytes(100));
    });
  }
  void save_rounds(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      follow(scatter());
      follower->checkpoint();
    }
  }
  unsigned height(int number) {
    return FileLayout::stack_height(page_of(*follower->current(), key(number)).where);
  }
  int highest_key() {
    int highest = 0;
    for (int i = 0; i < kKeys; i += kStride) highest = height(i) > height(highest) ? i : highest;
    return highest;
  }
  int reads_during(const std::function<void()>& work) {
    int reads = 0;
    follower.disk().set_fault_hook([&](const DiskOperation& operation) {
      reads += operation.kind == DiskOperation::Kind::kRead && operation.path.ends_with("data") ? 1 : 0;
      return DiskFault::kNone;
    });
    work();
    follower.disk().set_fault_hook({});
    return reads;
  }
};

TEST_F(PressedFollower, StacksPatchesWithoutReadingAndKeepsAnExactCount) {
  save_rounds(2);
  follow(scatter());
  EXPECT_LT(reads_during([&] { follower->checkpoint(); }), kKeys / kStride / 4);
  EXPECT_EQ(height(highest_key()), 3);
  follower.expect_equal(*newest);
  follower.crash_and_reopen();
  follower.expect_equal(*newest);
}

TEST_F(PressedFollower, KeepsItsStacksReadableThoughTheCleanerNeverRuns) {
  unsigned highest = 0;
  for (int round = 0; round < 50; ++round) {
    save_rounds(1);
    follower.crash_and_reopen();
    highest = std::max(highest, height(highest_key()));
  }
  EXPECT_EQ(highest, FileLayout::kHighestStack);
  follower.expect_equal(*newest);
}

TEST_F(PressedFollower, HasItsStacksFoldedByTheCleaner) {
  save_rounds(8);
  ASSERT_EQ(height(highest_key()), 8);
  while (follower->upkeep().maintain()) {
  }
  follower.crash_and_reopen();
  EXPECT_LE(height(highest_key()), 2);
  follower.expect_equal(*newest);
}

// Run by golden.write_golden.
TEST_F(PressedFollower, DISABLED_WriteStacks) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  save_rounds(5);
  follower.crash_and_reopen();
  const Path saved = Path(out) / "stacked";
  std::filesystem::create_directories(saved);
  replace_file(follower.disk(), "/store/root", to_hex(bytes_of(newest->root_hash())));
  for (const Path& file : follower.disk().files("/store")) {
    const std::string bytes = read_file(follower.disk(), file);
    std::string packed(ZSTD_compressBound(bytes.size()), '\0');
    packed.resize(ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 3));
    std::ofstream((saved / file.filename()).concat(".zst"), std::ios::binary) << packed;
  }
}

TEST(GoldenStacks, AreReadAndCounted) {
  int samples = 0;
  for (const Path& release : std::filesystem::directory_iterator(TIDEMARK_GOLDEN)) {
    const Path saved = release / "interrupted/stacked";
    if (!std::filesystem::exists(saved)) continue;
    ++samples;
    SimEnvironment world;
    world.disk.make_directory("/db");
    for (const Path& file : std::filesystem::directory_iterator(saved)) {
      const std::string packed = read_file(system_environment().disk, file);
      std::string bytes(ZSTD_getFrameContentSize(packed.data(), packed.size()), '\0');
      ASSERT_EQ(ZSTD_decompress(bytes.data(), bytes.size(), packed.data(), packed.size()), bytes.size());
      replace_file(world.disk, "/db" / file.stem(), bytes);
    }
    Store store(world, "/db", {});
    EXPECT_EQ(to_hex(bytes_of(store.current()->root_hash())), read_file(world.disk, "/db/root"));
    EXPECT_GT(stacks_in(*store.current()), 50);
    EXPECT_EQ(contents(*store.current()).size(), 3000);
    EXPECT_EQ(store.verify().problems, std::vector<std::string>{});
  }
  EXPECT_GT(samples, 0);
}

TEST_F(PressedFollower, StagesADeltaOnItsStacks) {
  save_rounds(5);
  const Version held = newest->version();
  scatter();
  follower.stage_to(drain(Encoder(newest, Floors(held))), *newest);
  EXPECT_EQ(height(highest_key()), 0);
  follower.expect_equal(*newest);
}

TEST_F(PressedFollower, ServesNothingFromAStackWithADamagedPatchAndIsRepaired) {
  save_rounds(3);
  const int number = highest_key();
  ASSERT_EQ(height(number), 3);
  const Ref stack = page_of(*follower->current(), key(number));
  follower.rot(stack);
  save_rounds(8);
  for (int cleaned = 0; cleaned < 2; ++cleaned) {
    EXPECT_THROW(static_cast<void>(follower->current()->get(key(number))), Error);
    while (follower->upkeep().maintain()) {
    }
  }
  ASSERT_EQ(follower->damage().list().size(), 1);
  Floors floors(newest->version());
  floors.set(follower->damage().list().front().range, 0);
  follower.stage_to(drain(Encoder(newest, floors)), *newest);
  follower.expect_equal(*newest);
}

TEST_F(PressedFollower, StacksOnALeafWhoseDamageItHasNotSeenAndIsRepaired) {
  const Ref whole = page_of(*follower->current(), key(1500));
  save_rounds(2);
  follower.rot(whole);
  save_rounds(3);
  {
    const SnapshotPtr current = follower->current();
    const PageHandle parent = current->pages().load(page_of(*current, key(1500), 1), Access::kKeep);
    ASSERT_GE(FileLayout::stack_height(parent->where(parent->child_for(key(1500)))), 3);
  }
  ASSERT_TRUE(follower->damage().list().empty());
  while (follower->upkeep().maintain()) {
  }
  for (int more = 0; more < 2; ++more) {
    EXPECT_EQ(code_thrown_by([&] { static_cast<void>(follower->current()->get(key(1500))); }),
              Code::kCorrupt);
    EXPECT_EQ(follower->current()->get(key(100)), newest->get(key(100)));
    save_rounds(FileLayout::kHighestStack);
    follower.crash_and_reopen();
  }
  follower->damage().suspect(key(1500));
  ASSERT_EQ(follower->damage().list().size(), 1);
  Floors floors(newest->version());
  floors.set(follower->damage().list().front().range, 0);
  follower.stage_to(drain(Encoder(newest, floors)), *newest);
  follower.expect_equal(*newest);
}

// The file is smaller than the waste that the cleaner ignores, so only the stacks can begin these passes.
TEST_F(PressedFollower, LosesNothingWhereverThePowerFailsInAPassThatStacksAloneBegan) {
  uint64_t changes = 0;
  for (bool crashed = true; crashed && !HasFailure(); ++changes) {
    SCOPED_TRACE(changes);
    save_rounds(4);
    ASSERT_LT(follower->stats().used_bytes, 8 << 20);
    follower.disk().fault_after(changes, DiskFault::kHalt);
    while (follower->upkeep().maintain()) {
    }
    crashed = follower.disk().halted();
    const uint64_t moved = follower->stats().pages_moved;
    follower.disk().set_fault_hook({});
    follower.crash_and_reopen();
    follower.expect_equal(*newest);
    EXPECT_TRUE(crashed || moved > 50);
  }
  EXPECT_GT(changes, 5);
  EXPECT_LE(height(highest_key()), 2);
}

TEST_F(PressedFollower, ScrubsPendingLeavesInAsFewReadsAsSavedOnes) {
  const auto scrub = [&] {
    while (!follower->damage().scrub(1000)) {
    }
  };
  const int saved = reads_during(scrub);
  follow(scatter());
  ASSERT_GT(pending_below(follower->current()->root()), 80);
  EXPECT_LE(reads_during(scrub), saved);
  EXPECT_TRUE(follower->damage().list().empty());
}

}  // namespace
}  // namespace tidemark
