// A primary's page that is damaged before any follower has it.
#include "replica/primary/lost_page.h"
#include <set>
#include "fleet/fleet_rig.h"
#include "replica/logged_step.h"
#include "replica/offline/offline.h"
#include "replica/repair_body.h"
#include "store/changes.h"
#include "store/procedures.h"
#include "store/spoil.h"
#include "store/tree/tree_reader.h"

namespace tidemark::fleet_test {
namespace {

// The primary feeds `relay`, which feeds `ship`. Both are away at first.
class LostPage : public Fleet {
 protected:
  LostPage() {
    first.options.replica.unshipped_log_share = 100;
    restart_keeping(first.options.replica.unshipped_log_bytes);
    load(2000);
    send(put(TestStore::key(1001), world.random.bytes(30'000)));
    ship.options.source = relay.address();
    join(relay);
    join(ship);
    run_for(3s);
    stop(ship);
    stop(relay);
  }

  CommitResult send(const Commit& commit) {
    return world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({commit}, done); })[0];
  }
  // Splits, merges and restamps the leaves around key 1000, over many files of the log and two checkpoints.
  void change_much() {
    for (int round = 0; round < 400; ++round) {
      Commit commit = scatter(5, 2000);
      const std::string near = TestStore::key(static_cast<int>(world.random.between(960, 1040)));
      commit.put(near + "+", world.random.bytes(world.random.below(round % 20 == 0 ? 3000 : 200)));
      if (round % 3 == 0 && near != TestStore::key(1001)) commit.erase(near);
      if (round % 100 == 0) commit.erase_range(near + "+", near + "++");
      ASSERT_FALSE(send(commit).error);
      run_for(120ms);
    }
  }
  // Leaves the primary running, with nothing cached.
  void spoil(std::initializer_list<int> keys, unsigned level = 0) {
    expected = contents(*first.node->replica().view());
    stop(first);
    {
      const Store store(first.environment, "/db", {});
      for (const int number : keys)
        spoil_page(first.disk, "/db", *store.current(), TestStore::key(number), level);
    }
    start_primary(first);
    start(relay);
    start(ship);
  }
  void expect_whole() {
    ASSERT_TRUE(within(30s, [&] { return first.status().ready && all_in_step(100ms); }))
        << first.status().state_reason;
    run_for(1s);
    EXPECT_TRUE(contents(*ship.node->replica().view()) == expected);
    EXPECT_EQ(first.status().damaged_ranges, 0);
    write(50);
    expect_all_exact();
    for (const Host* host : {&first, &relay, &ship}) EXPECT_EQ(host->status().state_reason, "") << host->name;
    EXPECT_EQ(ship.status().snapshots_applied, 0);
    // Replay too does without the page.
    const std::string root = first.status().root_hash;
    lose_power(first);
    const DirectoryReport report = verify_directory(first.environment, {"/db", "/state"});
    EXPECT_THAT(report.problems, testing::IsEmpty());
    EXPECT_EQ(to_hex(bytes_of(report.root_hash)), root);
  }
  void restart_keeping(uint64_t log_bytes) {
    stop(first);
    first.options.replica.unshipped_log_bytes = log_bytes;
    start_primary(first);
  }
  size_t log_files() {
    return std::ranges::count_if(first.disk.files("/db"),
                                 [](const Path& file) { return file.stem() == "log"; });
  }

  Host& relay = add_relay("relay");
  Host& ship = add("ship");
  Model expected;
};

TEST_F(LostPage, LeavesAreRebuiltFromAnOlderCopyAndTheLog) {
  change_much();
  spoil({990, 1001, 1500});
  expect_whole();
}

TEST_F(LostPage, SoIsAPageAboveThem) {
  change_much();
  spoil({1001}, 1);
  expect_whole();
}

TEST_F(LostPage, ARebuildIsNoWrite) {
  change_much();
  ASSERT_FALSE(send(put(TestStore::key(1002), world.random.bytes(20'000))).error);
  const auto last_writes = [&] {
    const SnapshotPtr view = first.node->replica().view();
    std::map<std::string, Version> written;
    for (const auto& [key, value] : contents(*view))
      written[key] = view->reader(Access::kKeep).last_write(key).second;
    return written;
  };
  const auto before = last_writes();
  const Version version = first.version();
  spoil({1001}, 1);
  ASSERT_TRUE(within(30s, [&] { return first.version() > version && all_in_step(100ms); }));
  EXPECT_TRUE(last_writes() == before);
  for (const Change& change :
       list_changes(*ship.node->replica().view(), {.since = version}, Access::kKeep).list) {
    ASSERT_EQ(change.kind, Change::Kind::kEraseRange) << change.key;
    const auto next = expected.lower_bound(change.key);
    EXPECT_TRUE(next == expected.end() || !KeyRange(change.key, change.value).contains(next->first));
  }
  Commit guarded;
  for (const std::string& key :
       {TestStore::key(1001), TestStore::key(1002), TestStore::key(1002) + "-absent"})
    guarded.add({Operation::Kind::kRequireUnwritten, key, std::to_string(version)});
  EXPECT_FALSE(send(guarded).error);
  expect_whole();
}

class LostPageInParts : public LostPage, public testing::WithParamInterface<unsigned> {};

TEST_P(LostPageInParts, OnlyWhatNeitherTheFollowerNorTheLogHasStaysLost) {
  change_much();
  ASSERT_FALSE(send(put(TestStore::key(1003), "logged")).error);
  std::set<std::string> lacked;
  {
    Store store(relay.environment, "/db", with_step_replay({}));
    spoil_page(relay.disk, "/db", *store.current(), TestStore::key(1003), 0);
  }
  {
    Store store(relay.environment, "/db", with_step_replay({}));
    for (const auto& [key, value] : contents(*first.node->replica().view())) {
      if (code_thrown_by([&] { (void)store.current()->get(key); })) lacked.insert(key);
    }
  }
  ASSERT_EQ(lacked.erase(TestStore::key(1003)), 1);
  spoil({1003}, GetParam());
  run_for(60s);
  for (const Damage& page : unreadable_parts(first.node->replica().damage())) {
    Commit give_up;
    give_up.clear_page(page.range, page.birth);
    ASSERT_FALSE(send(give_up).error);
    std::erase_if(expected, [&](const auto& record) {
      return page.range.contains(record.first) && lacked.contains(record.first);
    });
  }
  expect_whole();
}

INSTANTIATE_TEST_SUITE_P(Levels, LostPageInParts, testing::Values(0, 1));

TEST_F(LostPage, AndAcrossTheSkipsOfAPrimaryThatRestartedAlone) {
  for (int restarts = 0; restarts < 2; ++restarts) {
    const Version before = first.version();
    restart_keeping(first.options.replica.unshipped_log_bytes);
    ASSERT_GT(send(put(TestStore::key(990), world.random.bytes(50))).version, before + 1000);
  }
  spoil({990});
  expect_whole();
}

class LostValue : public LostPage {
 protected:
  void spoil_value(int number) {
    expected = contents(*first.node->replica().view());
    stop(first);
    const size_t at =
        read_file(first.disk, "/db/data").rfind(expected.at(TestStore::key(number)).substr(0, 100));
    ASSERT_NE(at, std::string::npos);
    first.disk.ruin("/db/data", at);
    start_primary(first);
    ASSERT_TRUE(within(5s, [&] { return first.status().ready; }));
    EXPECT_EQ(code_thrown_by([&] { (void)first.node->replica().view()->get(TestStore::key(number)); }),
              Code::kCorrupt);
    ASSERT_TRUE(within(5s, [&] { return first.status().damaged_ranges == 1; }));
  }
  void write_beside(int number) {
    const std::string value = world.random.bytes(8);
    ASSERT_FALSE(send(put(TestStore::key(number) + "+", value)).error);
    expected[TestStore::key(number) + "+"] = value;
  }
};

TEST_F(LostValue, IsMendedBesideABusyKeyFromAFollowerOrFromTheLog) {
  send(put(TestStore::key(500), world.random.bytes(30'000)));
  for (const int number : {500, 1001}) {
    spoil_value(number);
    if (!relay.node) start(relay);
    for (int writes = 0; first.status().damaged_ranges > 0; ++writes) {
      ASSERT_LT(writes, 2000) << number;
      write_beside(number);
      run_for(10ms);
    }
  }
  start(ship);
  expect_whole();
}

TEST_F(LostValue, IsThereForTheReplayOfAnAppendThatFollowedItsRepair) {
  start(relay);
  ASSERT_TRUE(in_step(relay));
  stop(relay);
  spoil_value(1001);
  stop(first);
  const std::string key = TestStore::key(1001);
  const Store sound(relay.environment, "/db", with_step_replay({}));
  {
    Store store(first.environment, "/db", {});
    store.damage().suspect(key);
    const Damage value = unreadable_parts(store.damage().list()).at(0);
    graft_repair(store, value, {encode_value(*sound.current(), value).value()});
    const Commit append = appending(key, "more");
    ASSERT_FALSE(store.commit({&append, 1}).at(0).error);
    store.sync();
  }
  first.disk.crash();
  EXPECT_TRUE(Store(first.environment, "/db", {}).current()->get(key) == expected.at(key) + "more");
}

TEST_F(LostValue, IsGivenUpAloneUnlessItWasWrittenAgain) {
  spoil_value(1001);
  const Damage value = unreadable_parts(first.node->replica().damage()).at(0);
  write_beside(1001);
  Commit give_up;
  give_up.clear_page(value.range, value.birth);
  ASSERT_FALSE(send(give_up).error);
  expected.erase(TestStore::key(1001));
  EXPECT_TRUE(contents(*first.node->replica().view()) == expected);

  expected[TestStore::key(1001)] = world.random.bytes(30'000);
  send(put(TestStore::key(1001), expected[TestStore::key(1001)]));
  EXPECT_EQ(send(give_up).error.value().code(), Code::kConflict);
  start(relay);
  start(ship);
  expect_whole();
}

TEST_F(LostPage, AnOutlineOfAnyLevelLeadsToAllBelowItThroughAPowerLoss) {
  start(relay);
  ASSERT_TRUE(in_step(relay));
  stop(relay);
  expected = contents(*first.node->replica().view());
  for (const unsigned level : {0, 1}) {
    const Store sound(relay.environment, "/db", with_step_replay({}));
    stop(first);
    {
      Store store(first.environment, "/db", {});
      spoil_page(first.disk, "/db", *store.current(), TestStore::key(1001), level);
    }
    {
      Store store(first.environment, "/db", {});
      store.damage().suspect(TestStore::key(1001));
      const Damage page = store.damage().list().at(0);
      graft_repair(store, page, {encode_outline(*sound.current(), page).value()});
      EXPECT_EQ(store.sync()->root_hash(), sound.current()->root_hash());
    }
    first.disk.crash();
    start_primary(first);
  }
  first.node->replica().suspect(TestStore::key(1001));
  start(relay);
  start(ship);
  ASSERT_TRUE(within(30s, [&] { return !code_thrown_by([&] { contents(*first.node->replica().view()); }); }));
  expect_whole();
}

TEST_F(LostPage, AFollowerCannotForgeItsOlderCopy) {
  const std::string value = *first.node->replica().view()->get(TestStore::key(501));
  send(put(TestStore::key(500), "new"));
  int lies = 0;
  tamper<RepairReply>([&](const auto&, const auto&, RepairReply& reply) {
    if (const size_t at = reply.chunk.find(value); at != std::string::npos && lies++ < 2)
      reply.chunk[at] ^= 1;
  });
  spoil({501});
  expect_whole();
  EXPECT_GT(lies, 2);
}

TEST_F(LostPage, OneThatIsStillCachedNeedsNoFollower) {
  stop(first);
  first.options.replica.scrub_bytes_per_second = 1 << 20;
  first.options.replica.scrub_pause = 1s;
  start_primary(first);
  run_for(2s);
  ASSERT_TRUE(first.node->replica().view()->get(TestStore::key(500)));
  spoil_page(first.disk, "/db", *first.node->replica().view(), TestStore::key(500));
  ASSERT_TRUE(within(5s, [&] { return first.status().repairs_applied == 1; }));
  stop(first);
  EXPECT_THAT(verify_directory(first.environment, {"/db", "/state"}).problems, testing::IsEmpty());
}

TEST_F(LostPage, WithoutTheLogEveryNodeSaysWhyAndExactlyItsKeysAreGivenUp) {
  restart_keeping(100'000);
  change_much();
  send(put(TestStore::key(1000), "only the primary has this"));
  spoil({1000});
  run_for(60s);
  const std::vector<Damage> damage = first.node->replica().damage();
  ASSERT_EQ(damage.size(), 1);
  for (const Host* host : {&first, &relay, &ship}) {
    EXPECT_THAT(host->status().state_reason, testing::HasSubstr("give-up PRIMARY " + page_name(damage[0])))
        << host->name;
  }

  Commit stale;
  stale.clear_page(damage[0].range, damage[0].birth - 1);
  EXPECT_TRUE(send(stale).error);
  Commit give_up;
  give_up.clear_page(damage[0].range, damage[0].birth);
  ASSERT_FALSE(send(give_up).error);
  EXPECT_EQ(send(give_up).error.value().code(), Code::kConflict);
  EXPECT_LT(
      std::erase_if(expected, [&](const auto& record) { return damage[0].range.contains(record.first); }),
      20);
  expect_whole();
}

TEST_F(LostPage, TheLogIsKeptOnlyWhileNoFollowerHasItAndWithinItsLimit) {
  change_much();
  run_for(60s);
  EXPECT_GT(log_files(), 4);
  join(relay);
  run_for(60s);
  EXPECT_EQ(log_files(), 1);

  stop(relay);
  restart_keeping(100'000);
  change_much();
  run_for(60s);
  EXPECT_EQ(log_files(), 1);
}

// The free segments of a small, sparse file count as room too. That sum once wrapped, which let the log go.
TEST(UnshippedLog, IsKeptOnADiskThatReportsNoLimit) {
  TestStore store(1, Geometry{});
  store.world.disk.set_capacity(UINT64_MAX);
  const Version shipped = store->current()->version();
  for (int round = 0; round < 100; ++round) {
    keep_unshipped_log(*store.operator->(), shipped, {.unshipped_log_share = 1e6}, false);
    store.fill(20, store.world.random.bytes(500));
    store->checkpoint();
  }
  EXPECT_TRUE(store->repairs().read_old_commits(shipped, store->current()->version(),
                                                [](Version, const Operation&) {}));
}

}  // namespace
}  // namespace tidemark::fleet_test
