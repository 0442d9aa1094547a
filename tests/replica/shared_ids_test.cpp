#include "replica/shared_ids.h"

#include "store/store_fixture.h"

namespace tidemark {
namespace {

class SharedIdsFile : public testing::Test {
 protected:
  static constexpr size_t kMostBytes = 64 << 10;

  SharedIdsFile() { world.disk.make_directory("/db"); }

  SharedIds open() { return {world.disk, "/db", key.public_key(), kMostBytes}; }
  void share(SharedIds& ids, unsigned batches) {
    for (; batches > 0; --batches) {
      ++version;
      ids.share({{{version, version}, {.version = version}}}, lineage, key);
      ids.save();
    }
  }
  static std::vector<std::string> all(const SharedIds& ids) {
    return ids.newest({}, kVersionLimit, SIZE_MAX);
  }

  SimEnvironment world;
  const PrimaryKey key = PrimaryKey::generate(world.random);
  const Lineage lineage = Lineage().with({7, 0, 1});
  Version version = 1;
};

TEST_F(SharedIdsFile, KeepsTheNewestWithinItsBounds) {
  SharedIds ids = open();
  for (int round = 0; round < 30; ++round) {
    share(ids, 100);
    EXPECT_LE(read_file(world.disk, "/db/shared-ids").size(), 3 * kMostBytes / 2);
    EXPECT_EQ(all(open()), all(ids));
  }
  EXPECT_EQ(ids.beyond().after.version, version);
  EXPECT_GT(all(ids).size(), 500);
  EXPECT_FALSE(ids.gap_before(IdRange().before));
}

TEST_F(SharedIdsFile, DamageCostsOneBatchWhichCanBeFetchedAgain) {
  SharedIds before = open();
  share(before, 20);
  world.disk.rot("/db/shared-ids", 1000);
  SharedIds ids = open();
  EXPECT_EQ(all(ids).size(), 19);
  const IdRange gap = ids.gap_before(IdRange().before).value_or(IdRange());
  const auto missing = before.newest(gap, kVersionLimit, SIZE_MAX);
  ASSERT_EQ(missing.size(), 1);
  ids.take(missing[0]);
  ids.save();
  EXPECT_FALSE(ids.gap_before(IdRange().before));
  EXPECT_EQ(all(open()), all(before));
}

TEST_F(SharedIdsFile, AnotherDatabasesAreLeftOut) {
  SharedIds ids = open();
  share(ids, 3);
  SharedIds other(world.disk, "/db", PrimaryKey::generate(world.random).public_key());
  EXPECT_TRUE(all(other).empty());
  EXPECT_EQ(code_thrown_by([&] { other.take(all(ids).at(0)); }), Code::kCorrupt);
}

}  // namespace
}  // namespace tidemark
