#include "store/random_commits.h"
#include "store_fixture.h"
#include "support/page_offset.h"

namespace tidemark {
namespace {

const Path kFirstLog = "/db/log.0000000000000000";

TEST(Recovery, ALogThatIsCutShortBetweenTwoWritesTakesNoMore) {
  TestStore store;
  store.world.disk.keep_all_in_memory();
  store.commit(put("a", "1"));
  store.world.disk.open(kFirstLog, Open::kExisting)->truncate(0);
  EXPECT_EQ(code_thrown_by([&] { store.commit(put("b", "2")); }), Code::kIo);
}

TEST(Recovery, AFaultAtEveryWriteAndSyncLosesNoAcknowledgedCommit) {
  for (const DiskFault fault : {DiskFault::kHalt, DiskFault::kError}) {
    bool struck = true;
    for (uint64_t changes = 0; struck; ++changes) {
      TestStore store(changes);
      RandomCommits commits(7, store->geometry());
      std::vector<Model> states(2);
      Version acknowledged = 1;
      store.world.disk.fault_after(changes, fault);
      struck = code_thrown_by([&] {
                 for (int i = 0; i < 40; ++i) {
                   states.push_back(states.back());
                   acknowledged = store.commit(commits.next(states.back())).version;
                   if (i % 15 == 14) store->checkpoint();
                 }
               }).has_value();
      if (!struck) break;
      EXPECT_EQ(contents(*store->current()), states[acknowledged]);
      EXPECT_EQ(code_thrown_by([&] { store.commit(put("a", "b")); }), Code::kIo);
      // What a restart shows from the kernel's cache must also survive the power loss after it.
      store.world.disk.restart();
      store.open();
      const Version shown = store->current()->version();
      ASSERT_GE(shown, acknowledged);
      store.crash();
      ASSERT_EQ(store->current()->version(), shown);
      ASSERT_EQ(contents(*store->current()), states[shown]);
      store.expect_sound();
    }
  }
}

TEST(Recovery, ReplaysRecordsThatWereTooLargeToBeCopied) {
  TestStore store(1, Geometry{});
  Model model;
  for (const size_t size : {size_t{9} << 20, size_t{1}, (size_t{9} << 20) + 3, size_t{2}}) {
    const std::string key = std::to_string(size);
    store.commit(put(key, model[key] = store.world.random.bytes(size)));
  }
  store.crash();
  EXPECT_TRUE(contents(*store->current()) == model);
  store.expect_sound();
}

TEST(Recovery, TellsDamageInTheLogFromATornTail) {
  TestStore store;
  for (int i = 0; i < 10; ++i) store.commit(put(TestStore::key(i), "value"));
  store.world.disk.ruin(kFirstLog, 200);
  EXPECT_EQ(code_thrown_by([&] { store.crash(); }), Code::kCorrupt);
  store.options.abandon_damaged_log = true;
  store.open();
  EXPECT_TRUE(store->stats().log_abandoned);
  EXPECT_EQ(contents(*store->current()).size(), store->current()->version() - 1);
  EXPECT_LT(store->current()->version(), 11);
}

TEST(Recovery, CorrectsOneBadByteAnywhereInTheLog) {
  for (uint64_t at = 0; at < 400; ++at) {
    TestStore store(at);
    for (int i = 0; i < 4; ++i) store.commit(put(TestStore::key(i), "value"));
    const Digest root = store->current()->root_hash();
    store.world.disk.rot(kFirstLog, at);
    store.crash();
    ASSERT_EQ(store->current()->root_hash(), root) << "byte " << at;
  }
}

TEST(Recovery, CorrectsFourBadBytesInARowInTheLastRecord) {
  for (uint64_t at = 24; at < 100'000; at += 4999) {
    TestStore store(at);
    const std::string value = store.world.random.bytes(100'000);
    store.commit(put("a", value));
    for (uint64_t each = at; each < at + 4; ++each) store.world.disk.rot(kFirstLog, each);
    store.crash();
    ASSERT_EQ(store->current()->get("a"), value) << "byte " << at;
  }
}

TEST(Recovery, ABadSectorInTheLogIsDamageUnlessACheckpointHasPassedIt) {
  TestStore store;
  for (int i = 0; i < 10; ++i) {
    store.commit(put(TestStore::key(i), std::string(1000, 'v')));
    if (i == 4) store->checkpoint();
  }
  const auto spoil_sector = [&](uint64_t at) {
    store.world.disk.set_fault_hook([at](const DiskOperation& operation) {
      const bool bad = operation.kind == DiskOperation::Kind::kRead && operation.path == kFirstLog &&
                       operation.offset <= at && at < operation.offset + operation.size;
      return bad ? DiskFault::kError : DiskFault::kNone;
    });
  };
  spoil_sector(100);
  store.open();
  EXPECT_EQ(store->current()->version(), 11);

  // No readable record proves that this part was synced, and yet it is no torn tail.
  spoil_sector(9000);
  EXPECT_EQ(code_thrown_by([&] { store.open(); }), Code::kCorrupt);
  store.options.abandon_damaged_log = true;
  store.open();
  EXPECT_EQ(store->current()->version(), 8);
}

void fail_reads_of_file(TestStore& store, const std::string& part) {
  store.world.disk.set_fault_hook([part](const DiskOperation& operation) {
    const bool bad = operation.kind == DiskOperation::Kind::kRead && operation.path.contains(part);
    return bad ? DiskFault::kError : DiskFault::kNone;
  });
}

TEST(Recovery, WhatOneStartCouldNotReadIsThereForTheNext) {
  for (const char* file : {"/log.", "/ids.", "/data"}) {
    TestStore store;
    const auto commit_with_id = [&](int number) {
      Commit commit = put(TestStore::key(number), "value");
      commit.set_id(std::to_string(number));
      commit.set_since(1);
      return store.commit(commit).version;
    };
    for (int i = 0; i < 10; ++i) {
      commit_with_id(i);
      if (i == 4) store->checkpoint();
    }
    store.options.abandon_damaged_log = true;
    fail_reads_of_file(store, file);
    store.crash();
    store->checkpoint();
    store.world.disk.set_fault_hook({});
    store.crash();
    EXPECT_EQ(contents(*store->current()).size(), 10) << file;
    for (int i = 0; i < 10; ++i) EXPECT_EQ(commit_with_id(i), 2 + i) << file;
  }
}

TEST(Recovery, TheUnprovenTailIsWrittenAgainAsItWasReplayed) {
  TestStore store;
  const std::string value = store.world.random.bytes(5000);
  store.commit(put("a", value));
  store.options.keep_log_open = true;
  store.open();
  store.world.disk.ruin(kFirstLog, 2000);
  store->replay().end();
  store.commit(put("b", "later"));
  store.crash();
  EXPECT_EQ(store->current()->get("a"), value);
  EXPECT_EQ(store->current()->get("b"), "later");
}

TEST(Recovery, AsksForEveryPageBelowTheRootBeforeWaitingForTheFirstLeaf) {
  TestStore store;
  store.fill(3000, "before");
  store->checkpoint();
  for (int i = 0; i < 3000; i += 100) store.commit(put(TestStore::key(i), "after!"));
  const Digest root = store->current()->root_hash();
  std::set<std::pair<uint64_t, uint64_t>> asked;
  std::vector<size_t> asked_at_read;
  size_t not_asked = 0;
  store.world.disk.set_prefetch_hook(
      [&](uint64_t offset, uint64_t size) { asked.emplace(offset, offset + size); });
  store.world.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kRead && operation.path == "/db/data" &&
        operation.offset != 0) {
      const auto covers = [&](const auto& hint) {
        return hint.first <= operation.offset && operation.offset + operation.size <= hint.second;
      };
      not_asked += std::ranges::any_of(asked, covers) ? 0 : 1;
      asked_at_read.push_back(asked.size());
    }
    return DiskFault::kNone;
  });
  store.crash();
  EXPECT_EQ(store->current()->root_hash(), root);
  EXPECT_EQ(not_asked, 1);
  EXPECT_THAT(asked_at_read, testing::Contains(asked.size()).Times(30));
}

TEST(Recovery, ADamagedLeafCutsTheLogAtTheFirstCommitThatNeedsIt) {
  TestStore store;
  store.fill(3000, "before");
  store->checkpoint();
  Ref last = store->current()->root();
  while (!last.childless()) {
    const PageHandle page = store->current()->pages().load(last, Access::kOnce);
    last = page->ref(page->count() - 1);
  }
  for (int i = 0; i < 5; ++i) store.commit(put(TestStore::key(i), "after!"));
  const Version sound = store->current()->version();
  const Digest root = store->current()->root_hash();
  store.commit(put(TestStore::key(2999), "after!"));
  store.commit(put(TestStore::key(5), "after!"));
  store.world.disk.rot("/db/data", byte_of(last));
  EXPECT_EQ(code_thrown_by([&] { store.crash(); }), Code::kCorrupt);
  store.options.abandon_damaged_log = true;
  store.open();
  EXPECT_EQ(store->current()->version(), sound);
  EXPECT_EQ(store->current()->root_hash(), root);
  // The log now ends there too.
  store.commit(put(TestStore::key(6), "later!"));
  store.options.abandon_damaged_log = false;
  store.crash();
  EXPECT_EQ(store->current()->version(), sound + 1);
  EXPECT_EQ(store->current()->get(TestStore::key(5)), "before");
}

// Small pages make a tall tree, whose parts grow, split and merge.
TEST(Recovery, SeveralThreadsReplayToTheSameTree) {
  constexpr int kKeys = 20'000;
  const std::unique_ptr<Executor> spare = system_scheduler().make_executor("spare", 5);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    TestStore store(seed);
    auto& random = store.world.random;
    store.fill(kKeys, "before");
    store->checkpoint();
    for (int round = 0; round < 1500; ++round) {
      Commit commit;
      if (random.chance(0.2)) commit.require_absent("absent");
      // The first keys gain neighbours, and the last ones go.
      commit.put(TestStore::key(static_cast<int>(random.below(500))) + std::to_string(round),
                 random.bytes(100));
      for (int each = 0; each < 3; ++each) commit.erase(TestStore::key(kKeys - 3 * round - each));
      const std::string key = TestStore::key(static_cast<int>(random.below(kKeys)));
      commit.put(key, random.bytes(random.skewed(0, 1000)));
      if (random.chance(0.002)) commit.erase_range(key, key.substr(0, key.size() - 1) + "~");
      ASSERT_FALSE(store->commit({&commit, 1})[0].error);
    }
    const Version version = store->sync()->version();
    const Digest root = store->current()->root_hash();
    store.options.spare_threads = {spare.get(), 3};
    store.crash();
    EXPECT_EQ(store->current()->version(), version);
    EXPECT_EQ(store->current()->root_hash(), root);
    store->checkpoint();
    store.expect_sound();
  }
  spare->stop();
}

TEST(Recovery, RefusesAMissingLog) {
  TestStore store;
  store.commit(put("a", "1"));
  store.world.disk.remove(kFirstLog);
  EXPECT_EQ(code_thrown_by([&] { store.open(); }), Code::kCorrupt);
}

TEST(Recovery, AMissingLogIsAbandonedOnlyOnce) {
  TestStore store;
  store.commit(put("a", "saved"));
  store->checkpoint();
  store.commit(put("a", "lost"));
  store.world.disk.remove(kFirstLog);
  store.options.abandon_damaged_log = true;
  store.open();
  EXPECT_TRUE(store->stats().log_abandoned);
  store.options.abandon_damaged_log = false;
  store.crash();
  EXPECT_EQ(store->current()->get("a"), "saved");
  store.commit(put("a", "later"));
  store.crash();
  EXPECT_EQ(store->current()->get("a"), "later");
  store.expect_sound();
}

TEST(Recovery, EitherHeaderIsEnoughAndMendsTheOther) {
  TestStore store;
  store.commit(put("a", "1"));
  store->checkpoint();
  for (const char* header : {"/db/header.0", "/db/header.1", "/db/header.0"}) {
    store.world.disk.rot(header, 30);
    store.crash();
    EXPECT_EQ(store->current()->get("a"), "1");
  }
  store.world.disk.rot("/db/header.0", 30);
  store.world.disk.rot("/db/header.1", 30);
  EXPECT_EQ(code_thrown_by([&] { store.crash(); }), Code::kCorrupt);
}

TEST(Recovery, AHeaderThatCannotBeReadIsMendedButTwoAreNotTakenForDamage) {
  TestStore store;
  store.commit(put("a", "1"));
  store->checkpoint();
  const auto fail_reads_of = [&](const std::string& part) {
    store.world.disk.set_fault_hook([part](const DiskOperation& operation) {
      const bool bad = operation.kind == DiskOperation::Kind::kRead && operation.path.contains(part);
      return bad ? DiskFault::kError : DiskFault::kNone;
    });
  };
  for (const char* header : {"header.0", "header.1"}) {
    fail_reads_of(header);
    store.open();
    EXPECT_EQ(store->current()->get("a"), "1");
  }
  // A follower would throw away damaged data, and this may pass.
  fail_reads_of("header");
  EXPECT_EQ(code_thrown_by([&] { store.open(); }), Code::kIo);
}

TEST(Recovery, AbandoningDamagedCommitIdsKeepsEveryCommit) {
  TestStore store;
  const auto commit_with_id = [&](int number) {
    Commit commit = put(TestStore::key(number), "value");
    commit.set_id(std::to_string(number));
    commit.set_since(1);
    return store.commit(commit).version;
  };
  commit_with_id(0);
  store->checkpoint();
  const Version logged = commit_with_id(1);
  store.world.disk.ruin("/db/ids.0000000000000000", 30);
  EXPECT_EQ(code_thrown_by([&] { store.crash(); }), Code::kCorrupt);
  store.options.abandon_damaged_log = true;
  store.open();
  EXPECT_EQ(contents(*store->current()).size(), 2);
  store->checkpoint();
  store.options.abandon_damaged_log = false;
  store.crash();
  EXPECT_EQ(commit_with_id(1), logged);
}

}  // namespace
}  // namespace tidemark
