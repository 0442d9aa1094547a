#include "replica/follower/abandoned_records.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <set>
#include <sstream>

#include "replica/restore_rig.h"
#include "text/encodings.h"

namespace tidemark {
namespace {

std::string saved_by(Machine& machine) {
  const Path file = newest_abandoned_file(machine.disk, machine.options.directory);
  return file.empty() ? "" : read_file(machine.disk, file);
}

class AbandonedRecords : public Rig, public testing::WithParamInterface<uint64_t> {
 protected:
  // Returns the keys that were put.
  std::set<std::string> scramble(int commits) {
    std::set<std::string> put_keys;
    for (int i = 0; i < commits; ++i) {
      const int at = static_cast<int>(random.below(1500));
      Commit change;
      if (random.chance(0.3)) {
        change.erase_range(TestStore::key(at), TestStore::key(at + static_cast<int>(random.skewed(1, 200))));
      } else {
        change.put(TestStore::key(at), random.bytes(random.chance(0.1) ? 3000 : 20));
        put_keys.insert(TestStore::key(at));
      }
      commit(head, change);
    }
    return put_keys;
  }

  SeededRandom random{GetParam()};
};

TEST_P(AbandonedRecords, AreWhatTheLostCommitsChangedAndNothingOfTheNewHistory) {
  // Half of the seeds take the snapshot as a step in the log.
  if (GetParam() % 2 == 0) ship_a.options.tuning.step_bytes = 8 << 20;
  write(1000);
  scramble(50);
  const Model shared = head.data();
  const std::string file = backup(head);
  const auto lost_puts = scramble(static_cast<int>(random.skewed(1, 100)));
  join(ship_a);
  const Model lost = ship_a.data();
  head.stop();
  restore(head, file);
  start_primary(head);
  const auto new_puts = scramble(static_cast<int>(random.below(30)));
  const Model now = head.data();
  ASSERT_EQ(ship(head, ship_a), Verdict::kApplied);

  std::map<std::string, std::string> lines;
  for (const auto& [name, value] : lost) {
    if (lost_puts.contains(name)) append_json_record(lines[name], name, value);
  }
  for (const auto& [name, value] : shared) {
    if (!lost.contains(name) && now.contains(name) && !new_puts.contains(name))
      append_json_deletion(lines[name], name);
  }
  std::string expected;
  for (const auto& [name, line] : lines) expected += line + '\n';
  std::string records;
  std::vector<KeyRange> gaps;
  std::istringstream saved(saved_by(ship_a));
  for (std::string line; std::getline(saved, line);) {
    const auto object = boost::json::parse(line).as_object();
    if (!object.contains(kGapField)) {
      records += line + '\n';
      continue;
    }
    gaps.push_back({std::string(object.at("key").as_string()), std::string(object.at("end").as_string())});
    EXPECT_TRUE(new_puts.contains(gaps.back().low)) << line;
  }
  EXPECT_EQ(records, expected);
  for (const auto& [name, value] : shared) {
    const auto covering =
        std::ranges::count_if(gaps, [&, key = name](const KeyRange& gap) { return gap.contains(key); });
    if (lost.contains(name) || (now.contains(name) && new_puts.contains(name))) {
      EXPECT_EQ(covering, lost.contains(name) ? 0 : 1) << name;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AbandonedRecords, testing::Range<uint64_t>(0, 20));

TEST_F(Restore, WheneverThePowerFailsAFollowerHasTheAbandonedVersionOrItsRecords) {
  restore_primary();
  ship_b.stop();
  ship_b.copy("/m", "/before");
  for (uint64_t operations = 0;; ++operations) {
    ship_b.copy("/before", "/m");
    start_follower(ship_b);
    const EncodedBody body = body_for(want(ship_b), head);
    ship_b.disk.fault_after(operations, DiskFault::kHalt);
    const Verdict verdict = send(ship_b, body);
    ship_b.lose_power();
    ship_b.disk.set_fault_hook({});
    start_follower(ship_b);
    if (ship_b.follower->progress().held.version != lost) {
      ASSERT_EQ(std::ranges::count(saved_by(ship_b), '\n'), 300) << operations;
    }
    ship_b.kill();
    if (verdict == Verdict::kApplied) break;
  }
}

TEST_F(Restore, ADamagedPageCostsOnlyItsOwnAbandonedRecordsAndDeletesNothing) {
  restore_primary();
  rot_leaf(ship_b, 100);
  start_follower(ship_b);
  ASSERT_EQ(ship(head, ship_b), Verdict::kApplied);
  const std::string saved = saved_by(ship_b);
  EXPECT_THAT(std::ranges::count(saved, '\n'), testing::AllOf(testing::Gt(250), testing::Lt(300)));
  EXPECT_THAT(saved, testing::Not(testing::HasSubstr("deleted")));
}

TEST_F(Restore, AFollowerOnTheCommonPartSavesNothing) {
  restore_primary();
  ASSERT_EQ(ship(head, ship_a), Verdict::kApplied);
  EXPECT_FALSE(ship_a.disk.exists("/m/db/abandoned"));
}

}  // namespace
}  // namespace tidemark
