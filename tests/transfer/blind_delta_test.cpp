// Deltas whose leaves go as joined patches.
#include "store/spoil.h"
#include "support/code_thrown_by.h"
#include "support/kept_changes.h"
#include "transfer/fixture.h"
#include "transfer/instruction.h"

namespace tidemark {
namespace {

struct Kept : KeptChanges {
  explicit Kept(SnapshotPtr first) : versions{std::move(first)} {}

  // Without `keeps`, there is a gap in the steps.
  void step_to(const SnapshotPtr& target, bool keeps = true) {
    if (target->version() == versions.back()->version()) return;
    if (keeps) add_step(versions.back(), target, {2000, 20});
    versions.push_back(target);
  }

  [[nodiscard]] Body delta(Version first, Version last, ChunkLimits limits = {}) const {
    return drain(blind_delta(versions.back(), {first, last}, limits));
  }

  std::vector<SnapshotPtr> versions;
};

uint64_t patched_in(const Body& body) {
  uint64_t patched = 0;
  for (const std::string& raw : body) patched += describe_chunk(raw).patched;
  return patched;
}

Ref rebuild_blind(Draft& draft, const Body& body) {
  Rebuilder rebuilder(draft);
  rebuilder.trust_patches();
  for (const std::string& raw : body) rebuilder.apply(raw, next_threads());
  return rebuilder.root();
}

void stage_blind(TestStore& follower, const Body& body, const Snapshot& target) {
  follower.finish_staging(rebuild_blind(follower->stager().stage(), body), target);
}

void log_blind(TestStore& follower, const Body& body, const Snapshot& target) {
  follower->steps().apply("step",
                          [&](Draft& draft) { return Target{rebuild_blind(draft, body), target.label()}; });
  follower->sync();
}

void seed(TestStore& follower, const SnapshotPtr& version) {
  follower.stage_to(drain(Encoder(version, Floors(0))), *version);
  follower.crash_and_reopen();
}

void take_steps(History& history, Kept& kept, uint64_t steps, bool gaps) {
  for (; steps > 0; --steps) {
    kept.step_to(history.advance(1 + history.below(3)), !gaps || history.below(10) != 0);
    if (history.below(5) == 0) kept.merge(1 + history.below(2000));
  }
}

TEST(BlindDelta, RebuildsAnyHistoryFromEachOfItsBasesInEveryWay) {
  uint64_t patched = 0;
  for (uint64_t number = 1; number <= histories() && !HasFailure(); ++number) {
    SCOPED_TRACE(number);
    History history(number);
    Kept kept(history.advance(150));
    take_steps(history, kept, 3 + history.below(25), number % 3 == 0);
    const Snapshot& target = *kept.versions.back();
    const size_t first = history.below(kept.versions.size());
    const size_t last = first + history.below(std::min<size_t>(kept.versions.size() - first, 6));
    const Body body =
        kept.delta(kept.versions[first]->version(), kept.versions[last]->version(), history.small_chunks());
    patched += patched_in(body);
    for (size_t base = first; base <= last; ++base) {
      for (const auto& land : {stage_blind, log_blind}) {
        TestStore follower(kTinyPages, {.cache_bytes = number % 2 == 0 ? 16U << 10 : 1U << 20});
        seed(follower, kept.versions[base]);
        EXPECT_TRUE(follower.rebuilds(body, target));
        land(follower, body, target);
        follower.expect_equal(target);
        follower->checkpoint();
        follower.crash_and_reopen();
        follower.expect_equal(target);
      }
    }
  }
  EXPECT_GT(patched, 2 * histories());
}

// Each is staged on the stacks of the one before, through power losses and full disks.
TEST(BlindDelta, ResumesAnywhereAndKeepsAnExactCount) {
  for (uint64_t number = 1; number <= histories() && !HasFailure(); ++number) {
    SCOPED_TRACE(number);
    History history(number);
    Kept kept(history.advance(200));
    TestStore follower(kTinyPages, {.cache_bytes = 16 << 10});
    seed(follower, kept.versions.back());
    for (int round = 0; round < 20; ++round) {
      const Version base = kept.versions.back()->version();
      take_steps(history, kept, 1 + history.below(6), false);
      const Snapshot& target = *kept.versions.back();
      const Body body = kept.delta(base, base, history.small_chunks());
      for (uint64_t patience = 4; follower->current()->version() != target.version(); patience *= 2) {
        follower.disk().fault_after(history.below(patience),
                                    history.below(2) == 0 ? DiskFault::kHalt : DiskFault::kFull);
        try {
          Staging& staging = follower->stager().stage();
          Rebuilder rebuilder(staging, staging.progress());
          for (rebuilder.trust_patches(); !rebuilder.done(); staging.save(rebuilder.save()))
            rebuilder.apply(body.at(rebuilder.chunks()), next_threads());
          follower.finish_staging(rebuilder.root(), target);
        } catch (const Error& error) {
          ASSERT_TRUE(error.code() == Code::kNoSpace || follower.disk().halted()) << error.what();
        }
        follower.disk().fault_after(0, DiskFault::kNone);
        follower.crash_and_reopen();
      }
      for (uint64_t calls = history.below(12); calls > 0; --calls) follower->upkeep().maintain();
      follower.expect_equal(target);
    }
  }
}

class BlindDeltaOfALargeTree : public testing::Test {
 protected:
  static constexpr int kKeys = 6000;

  BlindDeltaOfALargeTree() { seed(follower, kept.versions.back()); }

  static std::string key(uint64_t number) { return fmt::format("key{:06}", number); }

  SnapshotPtr load() {
    Commit all;
    for (int i = 0; i < kKeys; ++i) all.put(key(i), random.bytes(100));
    return primary.commit(all);
  }
  SnapshotPtr change(uint64_t number, size_t size = 100) {
    Commit commit;
    commit.put(key(number), random.bytes(size));
    return primary.commit(commit);
  }
  // Of a cell in each of many leaves. Returns the version before.
  Version scatter(int rounds) {
    const Version base = kept.versions.back()->version();
    for (int round = 0; round < rounds; ++round) {
      for (uint64_t number = 0; number < kKeys; number += 100) kept.step_to(change(number + round));
      kept.merge(1000);
    }
    return base;
  }
  const Snapshot& newest() { return *kept.versions.back(); }

  SeededRandom random{1};
  TestStore primary{{4096}};
  TestStore follower{{4096}, {.cache_bytes = 256 << 10}};
  Kept kept{load()};
};

TEST_F(BlindDeltaOfALargeTree, SendsEachLeafOnceAndNeitherEndReadsOne) {
  for (unsigned height = 0; height < 4; ++height) {
    const Version base = scatter(3);
    primary->checkpoint();
    const uint64_t source_reads = primary->stats().pages_read;
    const Body body = kept.delta(base, base);
    EXPECT_EQ(primary->stats().pages_read, source_reads);
    EXPECT_GE(patched_in(body), kKeys / 100);
    EXPECT_LT(patched_in(body), kKeys / 100 + 10);
    EXPECT_LT(packed_size(body), kKeys / 100 * (32 + 3 * 120));

    follower.crash_and_reopen();
    stage_blind(follower, body, newest());
    EXPECT_LT(follower->stats().pages_read, 12);
    EXPECT_EQ(FileLayout::stack_height(page_of(*follower->current(), key(0)).where),
              height == 0 ? 0 : height + 1);
    follower.expect_equal(newest());
  }
}

TEST_F(BlindDeltaOfALargeTree, StaysReadableThoughTheCleanerNeverRuns) {
  for (unsigned round = 0; round < 3 * FileLayout::kHighestStack; ++round) {
    const Version base = newest().version();
    kept.step_to(change(round % 20));
    follower.crash_and_reopen();
    stage_blind(follower, kept.delta(base, base), newest());
    ASSERT_EQ(follower->current()->get(key(0)), newest().get(key(0)));
  }
  follower.expect_equal(newest());
}

TEST_F(BlindDeltaOfALargeTree, AsksAheadForTheLeavesWhoseStacksAreFullAndNoOthers) {
  const auto leaf_of = [&](int number) { return page_of(*follower->current(), key(number)).where; };
  const auto next_delta = [&](int first, int step) {
    const Version base = newest().version();
    for (int number = first; number < kKeys; number += step) kept.step_to(change(number));
    follower.crash_and_reopen();
    return kept.delta(base, base);
  };
  for (unsigned round = 0; round < FileLayout::kHighestStack; ++round) {
    const Body body = next_delta(0, 1000);
    stage_blind(follower, body, newest());
  }
  // The others are judged in a delta of their own: the window around a full leaf may take in a neighbour.
  for (const bool full : {false, true}) {
    const int first = full ? 0 : 500;
    const Body body = next_delta(first, full ? 500 : 1000);
    ASSERT_EQ(body.size(), 1);
    std::vector<Extent> asked;
    follower.disk().set_prefetch_hook(
        [&](uint64_t offset, uint64_t size) { asked.push_back({offset, size}); });
    Rebuilder(follower->stager().stage()).read_ahead(body[0], {}, nullptr);
    follower.disk().set_prefetch_hook({});
    for (int number = first; number < kKeys; number += 1000) {
      const uint64_t offset = FileLayout({4096}).extent(leaf_of(number)).offset;
      EXPECT_EQ(FileLayout::stack_height(leaf_of(number)) == FileLayout::kHighestStack, full);
      EXPECT_EQ(std::ranges::any_of(asked, [&](Extent each) { return offset - each.offset < each.size; }),
                full)
          << number;
    }
    stage_blind(follower, body, newest());
  }
}

TEST_F(BlindDeltaOfALargeTree, JoinsTheSameWhetherOrNotItFreesItsBlocksBetweenChunks) {
  const Version base = scatter(3);
  Encoder encoder = kept.blind_delta(kept.versions.back(), {base, base}, {.bytes = 2000});
  uint64_t most_bytes = 0;
  for (const std::string& chunk : kept.delta(base, base, {.bytes = 2000})) {
    EXPECT_EQ(encoder.next().raw, chunk);
    most_bytes = std::max(most_bytes, encoder.joining_bytes());
    encoder.rest();
    EXPECT_EQ(encoder.joining_bytes(), 0);
  }
  // Of each of three runs, a block or two.
  EXPECT_GE(most_bytes, 3 * 1000);
  EXPECT_LT(most_bytes, 3 * 2 * 3000);
}

TEST_F(BlindDeltaOfALargeTree, SendsALeafWholeOnceMuchOfItHasChanged) {
  const Version base = newest().version();
  for (uint64_t number = 0; number < 20; ++number) kept.step_to(change(number));
  const Body body = kept.delta(base, base);
  EXPECT_EQ(patched_in(body), 0);
  const Ref replaced = page_of(*follower->current(), key(0));
  follower.rot(replaced);
  stage_blind(follower, body, newest());
  follower.expect_equal(newest());
}

TEST_F(BlindDeltaOfALargeTree, SendsAsAnyDeltaDoesTheLeavesOfAGapOrWithLargeValues) {
  const Version base = scatter(1);
  const uint64_t all = patched_in(kept.delta(base, base));
  kept.step_to(change(1000), false);
  kept.step_to(change(2000, 50'000));
  kept.step_to(change(1001));
  const Body body = kept.delta(base, base);
  EXPECT_EQ(patched_in(body), all - 2);
  stage_blind(follower, body, newest());
  follower.expect_equal(newest());
}

TEST_F(BlindDeltaOfALargeTree, DoesWithoutKeptPatchesThatAreDamaged) {
  const Version base = scatter(2);
  const uint64_t all = patched_in(kept.delta(base, base));
  std::string& block = kept.files.front()->at(3);
  block[block.size() / 2] ^= 1;
  const Body body = kept.delta(base, base);
  EXPECT_GT(patched_in(body), 0);
  EXPECT_LT(patched_in(body), all);
  stage_blind(follower, body, newest());
  follower.expect_equal(newest());
}

TEST_F(BlindDeltaOfALargeTree, ServesAVersionWithinAStepOnlyIfItBeginsThere) {
  const Version first = newest().version();
  const SnapshotPtr within = change(0);
  follower.stage_to(drain(Encoder(within, Floors(first))), *within);
  kept.step_to(change(1));
  const Version last = scatter(1);
  const auto land = [&](Version from, Version to) { stage_blind(follower, kept.delta(from, to), newest()); };
  EXPECT_EQ(code_thrown_by([&] { land(first, last); }), Code::kCorrupt);
  land(within->version(), within->version());
  follower.expect_equal(newest());
}

TEST_F(BlindDeltaOfALargeTree, IsRefusedAtAnyOtherBase) {
  scatter(1);
  const Version later = scatter(1);
  EXPECT_EQ(code_thrown_by([&] { stage_blind(follower, kept.delta(later, later), newest()); }),
            Code::kCorrupt);
}

TEST_F(BlindDeltaOfALargeTree, IsCheckedLeafByLeafUnlessItIsTrusted) {
  const Version base = scatter(1);
  Body body = kept.delta(base, base);
  const size_t value = body.at(0).find(newest().get(key(3000))->substr(10, 50));
  ASSERT_NE(value, std::string::npos);
  body[0][value] ^= 1;
  EXPECT_EQ(code_thrown_by([&] { follower.rebuilds(body, newest()); }), Code::kCorrupt);
}

TEST_F(BlindDeltaOfALargeTree, CannotHideItsPatchesFromTheCheckOfTheSignature) {
  const Version base = scatter(1);
  const Body body = kept.delta(base, base);
  ChunkParts parts = ChunkParts::split(body.at(0));
  parts.header.patched = 0;
  EXPECT_EQ(code_thrown_by([&] { stage_blind(follower, {parts.join()}, newest()); }), Code::kCorrupt);
}

}  // namespace
}  // namespace tidemark
