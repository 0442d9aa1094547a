#include "store/id_window.h"
#include "store_fixture.h"

namespace tidemark {
namespace {

Commit with_id(Bytes token, Bytes value, Version since = 1) {
  Commit commit = put("key", value);
  commit.set_id(token);
  commit.set_since(since);
  return commit;
}

Commit needing_absence(Bytes token, Version since) {
  Commit commit = with_id(token, "booked", since);
  commit.require_absent("slot");
  return commit;
}

Code code_of(const CommitResult& result) { return result.error.value().code(); }

// Calls `check` at once, after a crash, and after a checkpoint and a crash.
void in_every_state(TestStore& store, const auto& check) {
  check();
  store.crash();
  check();
  store->checkpoint();
  store.crash();
  check();
}

TEST(CommitId, CommitsOnceAndRefusesOtherOperations) {
  TestStore store;
  const auto results =
      store->commit(std::vector{with_id("x", "first"), with_id("x", "first"), with_id("x", "second")});
  EXPECT_EQ(results[1].version, results[0].version);
  EXPECT_EQ(code_of(results[2]), Code::kIdReused);
  store->sync();
  in_every_state(store, [&] {
    store.commit(put("key", "later"));
    EXPECT_EQ(store.commit(with_id("x", "first")).version, 2);
    const CommitResult other = store.commit(with_id("x", "other"));
    EXPECT_EQ(code_of(other), Code::kIdReused);
    EXPECT_THAT(other.error.value().what(), testing::StartsWith("2 "));
    EXPECT_EQ(store->current()->get("key"), "later");
  });
}

TEST(CommitId, RemembersExactlyTheWindowInBoundedSpace) {
  TestStore store;
  store.options.commit_id_window = 100;
  store.options.log_segment_bytes = 4096;
  store.open();
  for (int i = 0; i < 5000; ++i) {
    store.commit(with_id(std::to_string(i), "v", 1 + i));
    if (i % 37 == 0) store->checkpoint();
  }
  in_every_state(store, [&] {
    EXPECT_EQ(store.commit(with_id("4900", "v", 1)).version, 4902);
    EXPECT_EQ(code_of(store.commit(with_id("4899", "v", 4900))), Code::kUnknown);
  });
  EXPECT_EQ(store.commit(with_id("new", "v", 4901)).version, 5002);
  EXPECT_LT(store.world.disk.bytes_in_use(), 64 << 10);
}

TEST(CommitId, SinceMustBeOnTheHistoryAndNotAhead) {
  TestStore store;
  store.commit(put("key", "value"));
  in_every_state(store, [&] { EXPECT_EQ(code_of(store.commit(with_id("x", "v", 3))), Code::kUnknown); });
  EXPECT_EQ(store.commit(with_id("x", "v", 1)).version, 3);
  store->relabel({.version = 1000});
  in_every_state(store, [&] {
    EXPECT_EQ(store.commit(with_id("x", "v", 1)).version, 3);
    for (const Version since : {0, 3, 500, 1001})
      EXPECT_EQ(code_of(store.commit(with_id("y", "v", since))), Code::kUnknown);
  });
  EXPECT_EQ(store.commit(with_id("y", "v", 1000)).version, 1001);
}

TEST(CommitId, AConflictIsFinal) {
  TestStore store;
  store.commit(put("slot", "taken"));
  const Label before = store->current()->label();
  store.world.clock.advance(std::chrono::seconds(1));
  EXPECT_EQ(code_of(store.commit(needing_absence("x", 1))), Code::kConflict);
  EXPECT_EQ(code_of(store.commit(needing_absence("y", 1))), Code::kConflict);
  in_every_state(store, [&] {
    EXPECT_EQ(store->current()->version(), before.version);
    EXPECT_EQ(store->current()->label().commit_time_ms, before.commit_time_ms);
  });
  Commit cancel;
  cancel.erase("slot");
  const auto results = store->commit(std::vector{needing_absence("z", 2), cancel, needing_absence("z", 2)});
  EXPECT_EQ(results[1].version, 3);
  EXPECT_EQ(code_of(results[2]), Code::kConflict);
  in_every_state(store, [&] {
    for (const Bytes id : {"x", "y", "z"}) {
      EXPECT_EQ(code_of(store.commit(needing_absence(id, 1))), Code::kConflict);
      EXPECT_EQ(code_of(store.commit(with_id(id, "other", 1))), Code::kIdReused);
    }
  });
  EXPECT_EQ(code_of(store.commit(needing_absence("y", 1))), Code::kConflict);
  EXPECT_EQ(store.commit(needing_absence("new", 1)).version, 4);
}

TEST(CommitId, AWindowFullOfConflictsForgetsSafelyAndStopsNobody) {
  TestStore store;
  store.options.commit_id_window = 10;
  store.open();
  store.commit(put("slot", "taken"));
  for (int i = 0; i < 11; ++i) store.commit(needing_absence(std::to_string(i), 2));
  store->checkpoint();
  EXPECT_EQ(store->stats().log_bytes, 0);
  store.crash();
  EXPECT_EQ(code_of(store.commit(needing_absence("0", 2))), Code::kUnknown);
  store.crash();
  EXPECT_FALSE(store.commit(with_id("new", "v", store->current()->version())).error);
  store.expect_sound();
}

TEST(CommitId, ThoseLostToDamageAreUnknown) {
  TestStore store;
  store.commit(with_id("x", "v", 1));
  store->checkpoint();
  store.commit(put("key", "later"));
  store.world.disk.ruin("/db/ids.0000000000000000", 30);
  store.options.abandon_damaged_log = true;
  store.crash();
  in_every_state(store, [&] { EXPECT_EQ(code_of(store.commit(with_id("x", "v", 1))), Code::kUnknown); });
}

TEST(CommitId, DamageAnywhereCostsOnlyItsOwnAndNoResendAppliesTwice) {
  constexpr int kCommits = 12;
  for (uint64_t trial = 0; trial < 60; ++trial) {
    TestStore store(trial);
    store.options.log_segment_bytes = 200;
    store.open();
    const auto send = [&](int i) { return store.commit(with_id(std::to_string(i), "v", 1 + i)); };
    for (int i = 0; i < kCommits; ++i) {
      send(i);
      store->checkpoint();
    }
    std::vector<Path> files = store.world.disk.files("/db");
    std::erase_if(files, [](const Path& file) { return file.stem() != "ids"; });
    ASSERT_GT(files.size(), 2);
    const Path file = files[trial % files.size()];
    const bool removed = trial >= 48;
    removed ? store.world.disk.remove(file) : store.world.disk.ruin(file, 3 * trial);
    store.world.disk.sync_directory("/db");
    int reports = 0;
    store.options.on_lost_ids = [&](const Error&) { ++reports; };
    store.crash();
    ASSERT_GT(reports, 0) << trial;
    int known = 0;
    for (int round = 0; round < 3; ++round) {
      for (int i = 0; i < kCommits; ++i) {
        const CommitResult again = send(i);
        ASSERT_TRUE(again.error ? again.error->code() == Code::kUnknown : again.version == Version(2 + i));
        known += round == 0 && !again.error ? 1 : 0;
      }
      const Commit fresh = with_id(fmt::format("new {}", round), "v", store->current()->version());
      const CommitResult first = store.commit(fresh);
      ASSERT_FALSE(first.error) << trial;
      if (round == 1) {
        store->checkpoint();
        store.options.on_lost_ids = nullptr;
      }
      store.crash();
      EXPECT_EQ(store.commit(fresh).version, first.version);
    }
    EXPECT_GE(known, kCommits - (removed ? 4 : 2)) << trial;
  }
}

// As a member of 0.2.0 stored it, after a copy from a primary of 0.3.0.
TEST(IdWindow, ASlotForAnyOperationsThatHasTheirSumIsForThoseAlone) {
  const CommitId id{1, 2};
  std::string stored;
  IdWindow(10).add(id, {IdOutcome::Kind::kAnyOperations, 5, 7}, &stored);
  IdWindow loaded(10);
  loaded.load(0, stored);
  EXPECT_EQ(loaded.find(id).value().kind, IdOutcome::Kind::kCommitted);
  EXPECT_EQ(loaded.find(id).value().operations, 7);
}

TEST(IdWindow, AgreesWithAListWhateverTheStepsBetweenVersions) {
  SeededRandom random(1);
  for (const size_t slots : {1, 2, 300, 1000}) {
    IdWindow window(slots);
    std::string stored;
    std::vector<std::pair<CommitId, IdOutcome>> added;
    for (Version version = 1; added.size() < 3000;) {
      version += random.chance(0.1) ? random.skewed(60, Version{1} << 36) : random.below(3);
      const auto kind = random.chance(0.2) ? IdOutcome::Kind::kConflict : IdOutcome::Kind::kCommitted;
      added.push_back(
          {{random.bits(), random.bits()}, {kind, version, static_cast<uint32_t>(random.bits())}});
      window.add(added.back().first, added.back().second, &stored);
    }
    IdWindow loaded(slots);
    loaded.load(0, stored);
    for (const IdWindow* each : {&window, &loaded}) {
      size_t known = 0;
      Version dropped_before = 0;
      for (const auto& [id, outcome] : added) {
        const auto found = each->find(id);
        if (!found) {
          ASSERT_EQ(known, 0);
          dropped_before = std::max(dropped_before,
                                    outcome.version + (outcome.kind == IdOutcome::Kind::kConflict ? 1 : 0));
          continue;
        }
        ++known;
        ASSERT_EQ(std::tie(found->kind, found->version, found->operations),
                  std::tie(outcome.kind, outcome.version, outcome.operations));
      }
      EXPECT_GT(known, slots * 3 / 4);
      EXPECT_EQ(each->dropped_before(), dropped_before);
    }
  }
}

}  // namespace
}  // namespace tidemark
