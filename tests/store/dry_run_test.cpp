#include <deque>

#include "procedures.h"
#include "store_fixture.h"
#include "support/seeded_random.h"

namespace tidemark {
namespace {

// Few keys and ids, so that most commits depend on one that is ahead.
Commit contended_commit(SeededRandom& random) {
  const auto key = [&] { return TestStore::key(static_cast<int>(random.below(40))); };
  const auto value = [&] { return std::string(60, static_cast<char>('a' + random.below(2))); };
  Commit commit;
  if (random.chance(0.5)) commit.set_id(std::to_string(random.below(1500)));
  commit.set_since(1);
  for (uint64_t left = random.between(1, 4); left > 0; --left) {
    const uint64_t kind = random.below(20);
    if (kind < 11) commit.put(key(), value());
    if (kind >= 11 && kind < 15) commit.erase(key());
    if (kind == 15) commit.erase_range(random.chance(0.1) ? "" : key(), random.chance(0.1) ? "" : key());
    if (kind == 16 || kind == 17) commit.require_absent(key());
    if (kind > 17) commit.require(key(), value());
  }
  return commit;
}

Commit computed_commit(SeededRandom& random, Version newest) {
  const std::string key = TestStore::key(static_cast<int>(random.below(40)));
  const Version since = newest - std::min(newest, random.below(30));
  Commit commit;
  switch (random.below(8)) {
    case 0:
      return appending(key, std::string(random.chance(0.2) ? 9000 : 1, '7'));
    case 1:
      commit.set_id(std::to_string(random.below(1500)));
      commit.set_since(1);
      commit.add({Operation::Kind::kAdd, key, "3"});
      return commit;
    case 2:
      commit.require_absent(key);
      commit.put("watched", {});
      return decided_by(commit, [=](Decision& decision) {
        if (decision.written_after(key, since) == Written::kNo) decision.put("watched", key);
      });
    case 3:
      commit.put("keys", {});
      return decided_by(
          commit,
          [](Decision& decision) {
            int64_t count = 0;
            decision.scan_keys({}, [&](Bytes) { return ++count != 0; }, Access::kKeep);
            EXPECT_TRUE(decision.add("keys", count));
          },
          true);
    default:
      return contended_commit(random);
  }
}

auto outcome(const CommitResult& result) {
  return std::tuple(result.version, result.erased, std::string(result.error ? result.error->what() : ""));
}

void compare_with_commits(bool computed) {
  SeededRandom random(1);
  TestStore single;
  TestStore member;
  std::deque<std::string> ahead;
  size_t conflicts = 0;
  for (int round = 0; round < 1500; ++round) {
    std::vector<Commit> batch(random.between(1, 4));
    for (Commit& commit : batch)
      commit = computed ? computed_commit(random, single->sync()->version()) : contended_commit(random);
    const auto expected = single->commit(batch);
    const DryRun dry_run = member->rehearse(batch, std::vector<Bytes>(ahead.begin(), ahead.end()));
    for (size_t i = 0; i < batch.size(); ++i) {
      ASSERT_EQ(outcome(dry_run.results[i]), outcome(expected[i])) << "round " << round;
      conflicts += expected[i].error && expected[i].error->code() == Code::kConflict ? 1 : 0;
    }
    if (!dry_run.record.empty()) ahead.push_back(dry_run.record);
    for (const size_t kept = random.skewed(0, 200); ahead.size() > kept; ahead.pop_front())
      member->apply_record(ahead.front());
  }
  for (const std::string& record : ahead) member->apply_record(record);
  EXPECT_EQ(member->sync()->root_hash(), single->sync()->root_hash());
  EXPECT_GT(conflicts, 100);
}

TEST(DryRun, AnswersAsACommitWouldWhateverIsAhead) { compare_with_commits(false); }

TEST(DryRun, ComputesAsACommitWouldWhateverIsAhead) { compare_with_commits(true); }

TEST(DryRun, RoomThatTurnsUpHereIsNoRoomElsewhere) {
  TestStore member;
  Commit commit;
  commit.put("photo", std::string(size_t{4} << 20, 'x'));
  for (const uint64_t gibibytes : {1, 2, 3}) {
    member.world.disk.set_capacity(gibibytes << 30);
    EXPECT_TRUE(member->rehearse({&commit, 1}, {}, {.elsewhere = uint64_t{4} << 20}).results.empty());
  }
  EXPECT_EQ(member->rehearse({&commit, 1}, {}, {.elsewhere = uint64_t{1} << 30}).results.size(), 1);
}

}  // namespace
}  // namespace tidemark
