#include "transfer/delta_size.h"

#include "base/attempt.h"
#include "transfer/fixture.h"
#include "transfer/stoppable_tree.h"

namespace tidemark {
namespace {

uint64_t pages_of_delta(const SnapshotPtr& target, Version floor) {
  uint64_t pages = 0;
  for (Encoder encoder(target, Floors(floor)); !encoder.done();) pages += encoder.next().pages;
  return pages;
}

TEST(DeltaSize, IsEstimatedWhereChangesAreScatteredAndWhereTheyAreDense) {
  TestStore store;
  const auto write = [&](unsigned from, unsigned to, unsigned stride) {
    Commit commit;
    for (unsigned key = from; key < to; key += stride)
      commit.put(fmt::format("{:08}", key), std::string(60, static_cast<char>('a' + stride % 26)));
    return store.commit(commit);
  };
  const SnapshotPtr loaded = write(0, 40'000, 1);
  const SnapshotPtr scattered = write(0, 40'000, 97);
  const SnapshotPtr target = write(30'000, 36'000, 2);
  for (const Version floor : {Version{0}, loaded->version(), scattered->version()}) {
    const auto exact = static_cast<double>(pages_of_delta(target, floor));
    EXPECT_NEAR(static_cast<double>(estimate_delta_pages(*target, floor).value_or(0)), exact, exact / 5);
  }
  EXPECT_EQ(estimate_delta_pages(*target, target->version()), 0U);
}

class Surveys : public testing::Test {
 protected:
  SnapshotPtr write(const std::string& prefix, unsigned count, size_t size, bool packs = false) {
    Commit commit;
    for (unsigned i = 0; i < count; ++i) {
      std::string value(packs ? size : 0, ' ');
      while (value.size() < size) value += bytes_of(random_());
      commit.put(fmt::format("{}{:06}", prefix, i), value);
    }
    return store_.commit(commit);
  }

 private:
  TestStore store_;
  std::mt19937_64 random_{1};
};

TEST_F(Surveys, FindTheSameValuesInPartsOfNewerVersionsAsAtOnce) {
  const Floors floors(write("a", 1, 8)->version());
  write("a", 1, 8);
  const ChangedValues whole = ChangedValues::find(TargetTree::of(write("m", 3000, 600)), floors);
  ValueFinder finder(floors, ValueFinder::Aim::kRanges);
  unsigned parts = 1;
  while (!finder.advance(TargetTree::of(write("a", 1, 8)), 20)) ++parts;
  EXPECT_GT(parts, 5);
  EXPECT_EQ(finder.found().count, 3000);
  EXPECT_TRUE(finder.found().own_keys == whole.own_keys && finder.found().gaps == whole.gaps);
}

TEST_F(Surveys, GoOnFromWhereTheyWereStopped) {
  const Floors floors(write("a", 1, 8)->version());
  const TargetTree tree = TargetTree::of(write("m", 3000, 600));
  const ChangedValues whole = ChangedValues::find(tree, floors);
  const auto stopped = std::make_shared<std::atomic<bool>>();
  unsigned seen = 0;
  ValueFinder finder(floors, ValueFinder::Aim::kRanges, [&](const Cell&, uint64_t) {
    if (++seen % 100 == 0) *stopped = true;
  });
  unsigned stops = 0;
  while (!attempt([&] { return finder.advance(stoppable(tree, stopped), UINT64_MAX); })) {
    ASSERT_LT(++stops, 100);
    *stopped = false;
  }
  EXPECT_GT(stops, 10);
  EXPECT_EQ(finder.found().count, 3000);
  EXPECT_TRUE(finder.found().own_keys == whole.own_keys && finder.found().gaps == whole.gaps);
}

TEST_F(Surveys, EstimateManyValuesFromFew) {
  const Floors floors(write("a", 1, 8)->version());
  unsigned read = 0;
  ValueFinder finder(floors, ValueFinder::Aim::kEstimate, [&](const Cell&, uint64_t) { ++read; });
  ASSERT_TRUE(finder.advance(TargetTree::of(write("m", 40'000, 400)), UINT64_MAX));
  EXPECT_NEAR(static_cast<double>(finder.found().bytes), 16e6, 1e6);
  EXPECT_LT(read, 20'000);
}

TEST_F(Surveys, TellWhichVersionsHaveTheBytes) {
  const Version floor = write("a", 1, 8)->version();
  const Version documents = write("b", 4, 100'000)->version();
  const Version records = write("c", 2000, 96)->version();
  const DeltaProfile profile(TargetTree::of(write("d", 4, 100'000, true)), floor);
  EXPECT_NEAR(profile.bytes_after(floor), 610e3, 60e3);
  EXPECT_NEAR(profile.bytes_after(documents), 210e3, 30e3);
  EXPECT_LT(profile.bytes_after(records), 10e3);
}

TEST(DeltaProfile, CountsKeysAndShortValuesAsTheyPack) {
  TestStore store;
  SeededRandom random(1);
  const auto write = [&](int count, const auto& record) {
    Commit commit;
    for (int i = 0; i < count; ++i) {
      const auto [key, value] = record(i);
      commit.put(key, value);
    }
    return store.commit(commit);
  };
  const auto index = [&](int) { return std::pair("index/" + random.bytes(100), std::string()); };
  const auto alike = [](int i) { return std::pair(fmt::format("record/{:06}", i), std::string(100, 'x')); };
  const auto unlike = [&](int i) { return std::pair(fmt::format("bulk/{:06}", i), random.bytes(100)); };
  std::vector<Version> bases;
  bases.push_back(write(1, unlike)->version());
  bases.push_back(write(4000, index)->version());
  bases.push_back(write(2000, unlike)->version());
  const SnapshotPtr target = write(20'000, alike);
  const DeltaProfile profile(TargetTree::of(target), bases.front());
  for (const Version base : bases) {
    double bytes = 0;
    for (Encoder encoder(target, Floors(base)); !encoder.done();)
      bytes += static_cast<double>(pack(encoder.next().raw).size());
    EXPECT_NEAR(profile.bytes_after(base), bytes, bytes / 5 + 10e3) << base;
  }
}

}  // namespace
}  // namespace tidemark
