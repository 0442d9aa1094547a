#include "replica/rig.h"
#include "store/spoil.h"

namespace tidemark {
namespace {

class DamageTest : public Rig {
 protected:
  DamageTest() {
    write(2000);
    join(ship_a);
  }
};

TEST_F(DamageTest, TheScrubFindsItAndAPrimaryIsRepairedFromAFollower) {
  rot_leaf(head, 700);
  start_primary(head);
  world.scheduler.run_for(5s);
  EXPECT_EQ(head.node().status().damaged_ranges, 1);
  EXPECT_EQ(code_thrown_by([&] { backup(head); }), Code::kCorrupt);
  EXPECT_TRUE(head.node().view()->get(TestStore::key(0)));
  EXPECT_TRUE(repair(head, ship_a));
  EXPECT_EQ(head.node().status().damaged_ranges, 0);
  EXPECT_EQ(contents(*head.node().newest()->snapshot), ship_a.data());
  world.scheduler.run_for(1s);
  head.lose_power();
  expect_sound(head);
}

TEST_F(DamageTest, AFollowerIsRepairedAtTheSameVersionByGraftOrByFloors) {
  for (const bool graft : {true, false}) {
    rot_leaf(ship_a, 700);
    start_follower(ship_a);
    world.scheduler.run_for(5s);
    EXPECT_TRUE(want(ship_a).damaged());
    EXPECT_TRUE(graft ? repair(ship_a, head).has_value() : ship(head, ship_a) == Verdict::kApplied);
    EXPECT_FALSE(want(ship_a).damaged());
    EXPECT_EQ(ship_a.data(), head.data());
    EXPECT_EQ(ship_a.node().status().snapshots_applied, 0);
  }
  ship_a.stop();
  expect_sound(ship_a);
}

TEST_F(DamageTest, ABodyThatMeetsDamageIsAskedForAgainWithoutASnapshot) {
  rot_leaf(ship_a, 1900);
  ship_a.options.tuning.scrub_bytes_per_second = 0;
  start_follower(ship_a);
  Commit sparse;
  for (int i = 0; i < 2000; i += 3) sparse.put(TestStore::key(i), std::string(40, 'x'));
  commit(head, sparse);
  ASSERT_EQ(ship(head, ship_a), Verdict::kLocalDamage);
  EXPECT_TRUE(want(ship_a).damaged());
  EXPECT_EQ(ship(head, ship_a), Verdict::kApplied);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_EQ(ship_a.node().status().snapshots_applied, 0);
}

// In the larger database, the damaged ranges are too many to name.
class WideDamage : public Rig, public testing::WithParamInterface<int> {};

TEST_P(WideDamage, CostsOneMoreTryAndNotOneForEachPage) {
  write(GetParam(), Values::kNoise);
  join(ship_a);
  ship_a.stop();
  std::vector<uint64_t> offsets;
  {
    Store store(ship_a.environment, ship_a.options.directory, {});
    const SnapshotPtr snapshot = store.current();
    for (int i = 500; i < GetParam(); i += 8)
      offsets.push_back(byte_of(page_of(*snapshot, TestStore::key(i))));
  }
  offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
  for (const uint64_t offset : offsets) ship_a.disk.rot(ship_a.options.directory / "data", offset);
  ship_a.options.tuning.scrub_bytes_per_second = 0;
  start_follower(ship_a);

  Commit sparse;
  for (int i = 0; i < GetParam(); i += 8) sparse.put(TestStore::key(i), "x");
  commit(head, sparse);
  ASSERT_EQ(ship(head, ship_a), Verdict::kLocalDamage);
  EXPECT_EQ(want(ship_a).floors == Floors(), GetParam() > 5'000);
  ASSERT_EQ(ship(head, ship_a), Verdict::kApplied);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_FALSE(want(ship_a).damaged());
}

INSTANTIATE_TEST_SUITE_P(Keys, WideDamage, testing::Values(5'000, 60'000));

struct KilledOrRebooted : DamageTest, testing::WithParamInterface<bool> {};

TEST_P(KilledOrRebooted, AFollowerThatLostPartOfItsLogLoadsUntilItHasAllThatItHadShown) {
  for (int i = 0; i < 5; ++i) {
    write(3);
    ship(head, ship_a);
  }
  const bool reboots = GetParam();
  reboots ? ship_a.lose_power() : ship_a.kill();
  for (const Path& file : ship_a.disk.files("/m/db")) {
    if (file.stem() == "log") ship_a.disk.ruin(file, 100);
  }
  start_follower(ship_a);
  world.scheduler.run_for(5s);
  EXPECT_EQ(ship_a.refusal(), Code::kLoading);
  vouch(head, ship_a);
  ship(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
  const uint64_t restore_id = ship_a.shown().restore_id;
  EXPECT_EQ(restore_id != ship_a.first_restore_id, reboots);
  ship_a.kill();
  start_follower(ship_a);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().restore_id, restore_id);
}

INSTANTIATE_TEST_SUITE_P(Reboots, KilledOrRebooted, testing::Bool());

TEST_F(DamageTest, AFollowerWhoseDataFileIsGoneStartsAgain) {
  ship_a.stop();
  ship_a.disk.remove("/m/db/data");
  join(ship_a);
  EXPECT_EQ(ship_a.node().status().snapshots_applied, 1);
}

}  // namespace
}  // namespace tidemark
