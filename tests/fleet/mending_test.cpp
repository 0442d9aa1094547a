// A primary that cannot replay its log mends itself from its followers.
#include "fleet/fleet_rig.h"
#include "replica/offline/offline.h"
#include "store/spoil.h"
#include "transfer/chunk.h"

namespace tidemark::fleet_test {
namespace {

// Its one follower has no address, as most ships do not.
class Mend : public Fleet {
 protected:
  Mend() {
    load(2000);
    join(ship);
    run_for(3s);
    stop(first);
    start_primary(first);
    EXPECT_TRUE(serves() && in_step(ship));
    expected = contents(*first.node->replica().view());
  }

  CommitResult send(const Commit& commit) {
    return world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({commit}, done); })[0];
  }
  static std::string mark(int number) { return fmt::format("the value of commit number {:04}", number); }
  static Commit numbered(int number, Version since = 1) {
    Commit commit = put(TestStore::key(number), mark(number));
    commit.set_id(mark(number));
    commit.set_since(since);
    return commit;
  }
  // Returns the last version.
  Version commit(int from, int to) {
    for (int number = from; number < to; ++number) {
      versions[number] = send(numbered(number)).version;
      expected[TestStore::key(number)] = mark(number);
    }
    return versions[to - 1];
  }
  void ship_stops_here() {
    ASSERT_TRUE(in_step(ship));
    stop(ship);
  }
  void kill() {
    first.disk.halt();
    stop(first);
    first.disk.restart();
  }
  // The witness then trails by those commits, as one of release 0.2.0 could.
  void lose_power_after(const std::function<void()>& commits) {
    run_for(1s);
    SimDisk earlier;
    earlier.copy_tree(first.disk, "/state", "/state");
    commits();
    lose_power(first);
    first.disk.copy_tree(earlier, "/state", "/state");
  }
  void ruin_record(int number) {
    const auto [file, at] = find_in_log(first.disk, "/db", mark(number));
    first.disk.ruin(file, at);
  }
  void spoil(int number, unsigned level = 0) {
    spoil_page(first.disk, "/db", *first.node->replica().view(), TestStore::key(number), level);
  }
  bool serves(Duration limit = 10s) {
    return within(limit, [&] { return first.status().ready; });
  }
  void expect_whole() {
    ASSERT_TRUE(serves()) << first.status().state_reason;
    EXPECT_TRUE(contents(*first.node->replica().view()) == expected);
    EXPECT_EQ(first.status().label.restore_id, 0);
    EXPECT_GT(write(), versions.rbegin()->second);
    expect_all_exact();
    EXPECT_EQ(ship.status().label.restore_id, ship.first_restore_id);
    EXPECT_LE(ship.status().snapshots_applied, 1);
    lose_power(first);
    EXPECT_THAT(verify_directory(first.environment, {"/db", "/state"}).problems, testing::IsEmpty());
  }
  void restart_both() {
    start_primary(first);
    start(ship);
  }

  Host& ship = add("ship");
  Model expected;
  std::map<int, Version> versions;
};

TEST_F(Mend, AHoleIsFilledFromAFollowerAndTheCommitsAfterItAreKept) {
  commit(0, 11);
  ship_stops_here();
  commit(11, 40);
  kill();
  ruin_record(10);
  restart_both();
  expect_whole();
}

TEST_F(Mend, SeveralHolesAndAMissingFile) {
  commit(0, 1500);
  ASSERT_TRUE(in_step(ship));
  kill();
  ruin_record(3);
  ruin_record(1400);
  first.disk.remove(find_in_log(first.disk, "/db", mark(700)).first);
  start_primary(first);
  expect_whole();
}

TEST_F(Mend, TheWholeLogIsGone) {
  commit(0, 20);
  ASSERT_TRUE(in_step(ship));
  kill();
  for (const Path& file : first.disk.files("/db")) {
    if (file.stem() == "log") first.disk.remove(file);
  }
  start_primary(first);
  expect_whole();
}

TEST_F(Mend, ALogThatEndsCleanlyBeforeTheWitness) {
  commit(0, 10);
  const Path file = find_in_log(first.disk, "/db", mark(9)).first;
  const std::string earlier = read_file(first.disk, file);
  commit(10, 20);
  ASSERT_TRUE(in_step(ship));
  kill();
  replace_file(first.disk, file, earlier);
  start_primary(first);
  expect_whole();
}

TEST_F(Mend, APageThatReplayNeedsComesFromAFollowerThatIsPastIt) {
  spoil(1000);
  commit(1000, 1001);
  ship_stops_here();
  commit(0, 100);
  kill();
  restart_both();
  ASSERT_TRUE(serves());
  // No record was lost, so neither was any id.
  for (const int number : {1000, 50}) EXPECT_EQ(send(numbered(number)).version, versions[number]);
  commit(1001, 1002);
  EXPECT_GT(versions[1001], versions[99]);
  expect_whole();
}

TEST_F(Mend, PagesThatReplayNeedsComeFromAFollowerThatIsBehind) {
  ship_stops_here();
  spoil(1000);
  spoil(1500, 1);
  commit(1000, 1001);
  commit(1500, 1501);
  kill();
  restart_both();
  expect_whole();
}

TEST_F(Mend, ACommitInTheHoleIsNotRunAgainWhenItIsResent) {
  commit(0, 20);
  ASSERT_TRUE(in_step(ship));
  kill();
  ruin_record(10);
  start_primary(first);
  ASSERT_TRUE(serves());
  EXPECT_EQ(send(numbered(10, versions[9])).error.value().code(), Code::kUnknown);
  for (const int number : {9, 11}) EXPECT_EQ(send(numbered(number)).version, versions[number]);
  EXPECT_GT(send(numbered(30, versions[11])).version, versions[19]);
}

TEST_F(Mend, ItWaitsForTheFollowerThatHasTheHoleAndSaysSo) {
  Host& laggard = join(add("laggard"));
  commit(0, 5);
  ASSERT_TRUE(in_step(laggard));
  stop(laggard);
  commit(5, 20);
  ship_stops_here();
  kill();
  ruin_record(10);
  for (int starts = 0; starts < 2; ++starts) {
    start_primary(first);
    EXPECT_EQ(send(numbered(30)).error.value().code(), Code::kLoading);
    if (!laggard.node) start(laggard);
    run_for(30s);
    EXPECT_EQ(first.state(), NodeState::kFenced);
    for (const Host* host : {&first, &laggard})
      EXPECT_THAT(host->status().state_reason, testing::HasSubstr(fmt::format("version {}", versions[10])));
    if (starts == 0) stop(first);
  }
  start(ship);
  expect_whole();
}

TEST_F(Mend, AFollowerThatSendsWrongPagesChangesNothing) {
  commit(0, 20);
  ASSERT_TRUE(in_step(ship));
  kill();
  ruin_record(10);
  int lies = 0;
  tamper<MendReply>([&](const auto&, const auto&, MendReply& reply) {
    std::string raw = unpack(reply.chunk);
    if (const size_t at = raw.find(mark(15)); at != std::string::npos && lies++ < 3) raw[at] = 'T';
    reply.chunk = pack(raw);
  });
  start_primary(first);
  expect_whole();
  EXPECT_EQ(lies, 4);
}

TEST_F(Mend, APowerLossAtAnyWriteOfTheMendingLosesNothing) {
  spoil(1000);
  commit(0, 20);
  commit(1000, 1001);
  ship_stops_here();
  commit(20, 30);
  kill();
  ruin_record(10);
  start(ship);
  SimDisk damaged;
  damaged.copy_tree(first.disk, "/", "/");
  uint64_t writes = 0;
  for (bool struck = true; struck; ++writes) {
    for (const char* path : {"/db", "/state"}) first.disk.copy_tree(damaged, path, path);
    first.disk.fault_after(writes, DiskFault::kHalt);
    if (!code_thrown_by([&] { start_primary(first); })) {
      ASSERT_TRUE(within(10s, [&] { return first.disk.halted() || first.status().ready; }));
    }
    struck = first.disk.halted();
    lose_power(first);
    start_primary(first);
    ASSERT_TRUE(serves()) << writes << ": " << first.status().state_reason;
    ASSERT_TRUE(contents(*first.node->replica().view()) == expected) << writes;
    kill();
  }
  EXPECT_GT(writes, 15);
}

TEST_F(Mend, AWitnessThatCannotBeWrittenOnlyDelaysIt) {
  lose_power_after([&] {
    commit(0, 20);
    ASSERT_TRUE(in_step(ship));
  });
  ruin_record(10);
  start_primary(first);
  first.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool fails = operation.kind == DiskOperation::Kind::kWrite && operation.path.ends_with(".witness");
    return fails ? DiskFault::kError : DiskFault::kNone;
  });
  EXPECT_FALSE(serves(5s));
  first.disk.set_fault_hook({});
  expect_whole();
}

TEST_F(Mend, AnUnreadableTailThatNoWitnessSawIsFoundAtAFollower) {
  lose_power_after([&] {
    commit(0, 3);
    ASSERT_TRUE(in_step(ship));
  });
  ruin_record(2);
  start_primary(first);
  expect_whole();
}

TEST_F(Mend, AnUnreadableTailThatNobodyHasNeedsNoOperatorAndItsVersionsAreNeverUsed) {
  ship_stops_here();
  lose_power_after([&] { commit(0, 3); });
  ruin_record(2);
  // Neither a check nor a run that commits nothing makes it forget.
  EXPECT_THAT(verify_directory(first.environment, {"/db", "/state"}).problems, testing::IsEmpty());
  restart_both();
  ASSERT_TRUE(serves(4s));
  EXPECT_EQ(first.version(), versions[1]);
  lose_power(first);
  start_primary(first);
  ASSERT_TRUE(serves());

  EXPECT_EQ(send(numbered(5, versions[2])).error.value().code(), Code::kUnknown);
  EXPECT_GT(send(numbered(2, versions[1])).version, versions[2]);
  ASSERT_TRUE(in_step(ship));
  for (const Host* host : {&first, &ship}) {
    const auto waited = world.await<std::expected<Label, Error>>(
        [&](auto done) { host->node->replica().wait_version(versions[2], 1s, done); });
    EXPECT_EQ(waited.error().code(), Code::kAbandoned);
  }
  expect_whole();
}

TEST_F(Mend, NoConflictIsUndoneWhereverItsLogIsZeroedOrCut) {
  const Version since = commit(0, 1);
  ASSERT_TRUE(in_step(ship));
  const auto doomed = [&](int number) {
    Commit commit = numbered(number, since);
    commit.require_absent(TestStore::key(0));
    return commit;
  };
  for (int number = 1; number < 20; ++number)
    ASSERT_EQ(send(doomed(number)).error.value().code(), Code::kConflict);
  kill();
  stop(ship);
  const auto [file, at] = find_in_log(first.disk, "/db", mark(0));
  const size_t end = read_file(first.disk, file).find_last_not_of('\0');
  SimDisk before;
  before.copy_tree(first.disk, "/", "/");
  for (size_t from = at + 64; from + 16 < end; from += 120) {
    for (const size_t bytes : {size_t{200}, end + 1 - from}) {
      for (const char* path : {"/db", "/state"}) first.disk.copy_tree(before, path, path);
      first.disk.open(file, Open::kExisting)->write(from, std::string(bytes, '\0'));
      for (int starts = 0; starts < 2; ++starts) {
        if (starts > 0) lose_power(first);
        start_primary(first);
        ASSERT_TRUE(serves()) << from << " " << bytes << ": " << first.status().state_reason;
      }
      Commit freeing;
      freeing.erase(TestStore::key(0));
      ASSERT_FALSE(send(freeing).error);
      for (int number = 1; number < 20; ++number)
        EXPECT_TRUE(send(doomed(number)).error) << from << " " << bytes;
      kill();
    }
  }
}

TEST_F(Mend, TheStartOfAnEpochIsMadeAgainFromTheWitness) {
  ship_stops_here();
  commit(0, 20);
  kill();
  const auto [file, at] = find_in_log(first.disk, "/db", mark(0));
  first.disk.ruin(file, at - 140);
  start_primary(first);
  ASSERT_TRUE(serves()) << first.status().state_reason;
  start(ship);
  expect_whole();
}

TEST_F(Mend, SoIsOneThatSkipped) {
  ship_stops_here();
  const Version before = first.version();
  stop(first);
  start_primary(first);
  ASSERT_GT(commit(0, 20), before + 1000);
  kill();
  const auto [file, at] = find_in_log(first.disk, "/db", mark(0));
  first.disk.ruin(file, at - 140);
  start_primary(first);
  ASSERT_TRUE(serves()) << first.status().state_reason;
  start(ship);
  expect_whole();
}

// The log has three runs. Holes hide the starts of those whose bits are set, with or without their first
// commits.
class HiddenEpochs : public Mend, public testing::WithParamInterface<std::tuple<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(Runs, HiddenEpochs, testing::Combine(testing::Values(1, 2, 3), testing::Bool()));

TEST_P(HiddenEpochs, AreTakenFromAFollowerWithEveryLaterCommit) {
  const auto [hidden, with_commit] = GetParam();
  commit(0, 10);
  for (const int run : {1, 2}) {
    kill();
    start_primary(first);
    ASSERT_TRUE(serves());
    commit(10 * run, 10 * run + 10);
  }
  ship_stops_here();
  commit(30, 40);
  kill();
  for (const int run : {1, 2}) {
    if ((hidden & run) == 0) continue;
    const auto [file, at] = find_in_log(first.disk, "/db", mark(10 * run));
    first.disk.ruin(file, at - 140);
    if (with_commit) first.disk.ruin(file, at);
  }
  restart_both();
  expect_whole();
}

TEST_F(Mend, AHoleJustBeforeASkipNeedsOnlyTheVersionBeforeThat) {
  commit(0, 11);
  ship_stops_here();
  kill();
  start_primary(first);
  commit(11, 20);
  kill();
  ruin_record(10);
  restart_both();
  expect_whole();
}

TEST_F(Mend, APrimarySkipsAtEveryStartAndKeepsItsIds) {
  const Version last = commit(0, 2);
  ship_stops_here();
  kill();
  start_primary(first);
  ASSERT_TRUE(serves());
  EXPECT_EQ(send(numbered(2, last + 1)).error.value().code(), Code::kUnknown);
  EXPECT_EQ(send(numbered(1)).version, last);
  const Version skipped_to = commit(2, 3);
  EXPECT_GT(skipped_to, last + 1'000'000);

  kill();
  start_primary(first);
  ASSERT_TRUE(serves());
  join(ship);
  EXPECT_GT(commit(3, 4), skipped_to + 1'000'000);
  expect_whole();
}

TEST_F(Mend, DataFromBeforeARestoreDoesNotBringBackTheRestoreId) {
  for (const bool commits_since : {false, true}) {
    ASSERT_TRUE(in_step(ship));
    stop(first);
    SimDisk before;
    before.copy_tree(first.disk, "/db", "/db");
    ASSERT_EQ(attempt(restore_primary, first).refusal, "");
    start_primary(first);
    ASSERT_TRUE(serves());
    const uint64_t restore_id = first.status().label.restore_id;
    if (commits_since) {
      ASSERT_FALSE(send(put("since", "the restore")).error);
      expected["since"] = "the restore";
    }
    ASSERT_TRUE(in_step(ship));
    kill();
    first.disk.copy_tree(before, "/db", "/db");
    start_primary(first);
    ASSERT_TRUE(serves()) << first.status().state_reason;
    EXPECT_EQ(first.status().label.restore_id, restore_id) << commits_since;
    EXPECT_TRUE(contents(*first.node->replica().view()) == expected);
  }
}

class PutBack : public Mend {
 protected:
  PutBack() {
    join(other);
    run_for(3s);
    SimDisk backup;
    backup.copy_tree(first.disk, "/", "/");
    commit(0, 5);
    EXPECT_TRUE(in_step(other));
    stop(other);
    commit(5, 10);
    ship_stops_here();
    unshipped = send(put("nobody", "has this")).version;
    kill();
    first.disk.copy_tree(backup, "/", "/");
    first.disk.touch_tree("/");
    start_primary(first);
  }

  Host& other = add("other");
  Version unshipped = 0;
};

TEST_F(PutBack, APrimaryWaitsForARestoreAndThenReusesNoVersionOrRestoreId) {
  start(other);
  EXPECT_FALSE(serves());
  stop(first);
  start_primary(first);
  EXPECT_FALSE(serves());
  EXPECT_EQ(first.state(), NodeState::kFenced);

  start(ship);
  EXPECT_FALSE(serves());
  stop(ship);
  EXPECT_THAT(attempt(restore_primary, first).refusal, testing::HasSubstr(std::to_string(versions[9])));
  start(ship);
  ASSERT_EQ(attempt(restore_primary, first).refusal, "");
  start_unconfirmed(first);
  ASSERT_TRUE(serves());
  const uint64_t restore_id = first.status().label.restore_id;
  EXPECT_NE(restore_id, 0);
  lose_power(first);
  start_unconfirmed(first);
  ASSERT_TRUE(serves());
  EXPECT_EQ(first.status().label.restore_id, restore_id);
  EXPECT_TRUE(contents(*first.node->replica().view()) == expected);
  EXPECT_EQ(send(numbered(30, versions[9])).error.value().code(), Code::kUnknown);
  EXPECT_GT(write(), unshipped + 1'000'000);
  confirm_tokens();
  expect_all_exact();
}

TEST_F(Mend, ItTakesNothingFromAHistoryThatReplacedItsOwn) {
  commit(0, 20);
  ship_stops_here();
  Host& heir = add("heir");
  heir.disk.copy_tree(ship.disk, "/", "/");
  kill();
  ruin_record(10);
  promote_directory(heir.environment, {"/db", "/state"}, *key);
  start_primary(heir);
  ship.options.primaries = {heir.address()};
  join(ship);
  stop(ship);
  stop(heir);
  ship.options.primaries = {first.address()};
  restart_both();
  run_for(10s);
  EXPECT_EQ(first.state(), NodeState::kFenced);
  EXPECT_EQ(first.version(), versions[9]);
}

}  // namespace
}  // namespace tidemark::fleet_test
