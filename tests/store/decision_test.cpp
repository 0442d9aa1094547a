#include <deque>
#include <set>

#include "procedures.h"
#include "store_fixture.h"
#include "support/seeded_random.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;

Commit commit_of(std::initializer_list<Operation> operations) {
  Commit commit;
  for (const Operation& operation : operations) commit.add(operation);
  return commit;
}

Commit with_id(Commit commit, Bytes id) {
  commit.set_id(id);
  commit.set_since(1);
  return commit;
}

bool written_after(TestStore& store, const std::string& key, Version version) {
  bool written = false;
  store.commit(decided_by(
      {}, [&](Decision& decision) { written = decision.written_after(key, version) != Written::kNo; }));
  return written;
}

TEST(Decision, AResentAdditionGetsItsFirstAnswerAfterAReplayAndACheckpoint) {
  TestStore store;
  const Commit adds = with_id(commit_of({{Kind::kAdd, "n", "5"}, {Kind::kRequire, "n", "5"}}), "a");
  const Commit fails = with_id(commit_of({{Kind::kAdd, "n", "9223372036854775803"}}), "b");
  const Version version = store.commit(adds).version;
  EXPECT_EQ(store.commit(fails).error.value().code(), Code::kConflict);
  store.commit(commit_of({{Kind::kAdd, "n", "-7"}}));
  const Digest root = store->current()->root_hash();
  for (int start = 0; start < 2; ++start) {
    store.crash();
    EXPECT_EQ(store.commit(adds).version, version);
    EXPECT_EQ(store.commit(fails).error.value().code(), Code::kConflict);
    EXPECT_EQ(store.commit(with_id(commit_of({{Kind::kPut, "n", "5"}}), "a")).error.value().code(),
              Code::kIdReused);
    EXPECT_EQ(store->current()->get("n"), "-2");
    EXPECT_EQ(store->current()->root_hash(), root);
    store->checkpoint();
  }
}

TEST(Decision, OneThatEditsNothingTakesNoVersionAndLogsNothing) {
  TestStore store;
  store.fill(3, "v");
  const uint64_t logged = store->log_end();
  EXPECT_EQ(store.commit(decided_by({}, [](Decision&) {})).version, 2);
  EXPECT_EQ(store->current()->version(), 2);
  EXPECT_EQ(store->log_end(), logged);
}

TEST(Decision, KnowsExactlyWhichKeysWereWritten) {
  SeededRandom random(1);
  TestStore store;
  std::map<std::string, Version> written;
  std::set<std::string> there;
  for (int round = 0; round < 3000; ++round) {
    const std::string key = TestStore::key(static_cast<int>(random.below(150)));
    const bool puts = random.chance(0.5);
    const std::string value(puts ? random.skewed(0, 900) : 0, 'v');
    const Version version = store.commit(commit_of({{puts ? Kind::kPut : Kind::kErase, key, value}})).version;
    if (puts) there.insert(key);
    if (puts || there.erase(key) != 0) written[key] = version;
    const std::string watched = TestStore::key(static_cast<int>(random.below(150)));
    const Version since = version - std::min(version - 1, random.below(300));
    ASSERT_EQ(written_after(store, watched, since), written[watched] > since)
        << watched << " since " << since << ", written at " << written[watched]
        << ", there: " << there.contains(watched);
  }
  const Version before = store->current()->version();
  store.commit(commit_of({{Kind::kPut, "x", "v"}, {Kind::kEraseRange, "w", "y"}}));
  EXPECT_TRUE(written_after(store, "x", before));
  EXPECT_FALSE(written_after(store, "z", before));
}

TEST(Decision, ScansSeeItsOwnEditsAndItsEditsGiveWhatItSaw) {
  using Records = std::vector<std::pair<std::string, std::string>>;
  const auto list = [](const Readable& from, const KeyRange& range, Direction direction, size_t most) {
    Records records;
    from.scan(range, direction, [&](Bytes key, Bytes value) {
      records.emplace_back(key, value);
      return records.size() < most;
    });
    return records;
  };
  SeededRandom random(2);
  std::vector<std::string> keys(60);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = TestStore::key(static_cast<int>(i));
  const auto key = [&]() -> Bytes { return keys[random.below(keys.size())]; };
  const auto bound = [&] { return std::string(random.chance(0.1) ? "" : key()); };
  TestStore store;
  TestStore plain;
  for (int round = 0; round < 400; ++round) {
    const bool mostly_erases = round >= 200 && round % 4 == 0;
    std::deque<Commit> steps;
    store.commit(decided_by({}, [&](Decision& decision) {
      for (int left = round < 200 ? 12 : 60; left > 0; --left) {
        Commit& step = steps.emplace_back();
        const uint64_t kind = random.below(mostly_erases ? 6 : 20);
        const Bytes own = key();
        if (kind == 0) step.erase_range(bound(), bound());
        if (kind > 0 && kind < 5) step.erase(own);
        if (kind >= 5 && kind < 12)
          step.put(own, std::string(random.chance(0.1) ? 9000 : random.skewed(0, 700), 'p'));
        decision.run(step.encoded());
        if (kind >= 12) {
          step.put(own, plain->current()->get(own).value_or("") + "more");
          decision.append(own, "more");
        }
        plain.commit(step);
        const KeyRange range{bound(), bound()};
        const auto direction = random.chance(0.5) ? Direction::kForward : Direction::kBackward;
        const size_t most = random.between(1, 30);
        ASSERT_EQ(list(decision, range, direction, most), list(*plain->current(), range, direction, most));
      }
    }));
    ASSERT_EQ(list(*store->current(), {}, Direction::kForward, 99),
              list(*plain->current(), {}, Direction::kForward, 99));
  }
}

TEST(Decision, AScanDoesNotGoAgainOverErasesThatAnEarlierOnePassed) {
  constexpr int kKeys = 3000;
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    for (const Kind kind : {Kind::kErase, Kind::kEraseRange}) {
      TestStore store;
      store.fill(kKeys, std::string(100, 'v'));
      store->checkpoint();
      store.open();
      std::deque<Commit> steps;
      const auto take_each_key = [&](Decision& decision) {
        for (int taken = 0; taken < kKeys; ++taken) {
          std::string next;
          decision.scan({}, direction, [&](Bytes key, Bytes) {
            next = key;
            return false;
          });
          ASSERT_EQ(next, TestStore::key(direction == Direction::kForward ? taken : kKeys - 1 - taken));
          const std::string end = kind == Kind::kErase ? "" : next + '/';
          decision.run(steps.emplace_back(commit_of({{kind, next, end}})).encoded());
        }
      };
      ASSERT_FALSE(store.commit(decided_by({}, take_each_key)).error);
      // The leaves do not fit the cache, so each pass over them is counted.
      EXPECT_LT(store->stats().pages_read, 2 * kKeys);
    }
  }
}

TEST(Decision, AppendsToALargeValueEndTheBatchAndCountAgainstTheRoom) {
  TestStore store(1, {4096});
  std::vector<Commit> appends;
  for (const char* key : {"a", "b", "c", "d"}) {
    store.commit(commit_of({{Kind::kPut, key, std::string(size_t{6} << 20, 'x')}}));
    appends.push_back(appending(key, "y"));
  }
  store->checkpoint();
  EXPECT_TRUE(store->rehearse(appends, {}, {.elsewhere = uint64_t{6} << 20}).results.empty());
  const DryRun dry_run = store->rehearse(appends, {});
  EXPECT_GT(dry_run.most_bytes, 2 * (uint64_t{18} << 20));
  EXPECT_EQ(dry_run.results.size(), 3);
  EXPECT_EQ(store->commit(appends).size(), 3);
  EXPECT_EQ(store->space().room_wanted(), 0);

  // Now that it is in memory, neither the log nor the tree gets a copy.
  const uint64_t logged = store->log_end();
  EXPECT_EQ(store->commit(std::vector(20, appending("a", "y"))).size(), 20);
  EXPECT_LT(store->log_end() - logged, 8192);
}

TEST(Decision, AnAppendGivesTheHashesOfAPutAndSharesItsPagesSoundly) {
  SeededRandom random(4);
  TestStore store;
  TestStore plain;
  std::map<std::string, std::string> values;
  std::deque<std::pair<SnapshotPtr, std::map<std::string, std::string>>> held;
  for (int round = 0; round < 600; ++round) {
    const std::string key = TestStore::key(static_cast<int>(random.below(3)));
    std::string& value = values[key];
    // With pages of 512 bytes, the tree of a value gains a level at 49,600.
    const bool anew = value.size() > 60'000;
    std::string suffix(random.chance(0.2) ? 496 - value.size() % 496 : random.skewed(0, 6000), 0);
    for (char& c : suffix) c = static_cast<char>(random.below(256));
    value = anew ? suffix : value + suffix;
    plain.commit(commit_of({{Kind::kPut, key, value}}));
    ASSERT_FALSE(store.commit(anew ? commit_of({{Kind::kPut, key, value}}) : appending(key, suffix)).error);
    if (random.chance(0.1)) held.emplace_back(store->current(), values);
    for (uint64_t steps = random.skewed(0, 4); steps > 0; --steps) store->upkeep().maintain();
    if (random.chance(0.05)) store->checkpoint();
    const bool crashes = random.chance(0.02);
    for (; held.size() > (crashes || round == 599 ? 0 : 3); held.pop_front()) {
      for (const auto& [old_key, old] : held.front().second) ASSERT_EQ(held.front().first->get(old_key), old);
    }
    if (crashes) store.crash();
    ASSERT_EQ(store->current()->root_hash(), plain->current()->root_hash()) << "in round " << round;
    if (round % 10 == 0) store.expect_sound();
  }
  EXPECT_GT(store->stats().checkpoints, 0);
}

TEST(Snapshot, ReadsAnyPartOfAValue) {
  SeededRandom random(3);
  TestStore store;
  for (int round = 0; round < 200; ++round) {
    std::string value(random.skewed(0, 60'000), 0);
    for (char& c : value) c = static_cast<char>(random.below(256));
    store.commit(commit_of({{Kind::kPut, "k", value}}));
    ASSERT_EQ(store->current()->value_size("k", Access::kKeep), value.size());
    for (int left = 10; left > 0; --left) {
      const size_t first = value.size() - random.skewed(0, value.size());
      const size_t size = random.skewed(0, 60'000);
      std::string part;
      ASSERT_TRUE(store->current()->append_part("k", {first, first + size}, Access::kKeep, {}, part));
      ASSERT_EQ(part, value.substr(first, size));
    }
  }
}

}  // namespace
}  // namespace tidemark
