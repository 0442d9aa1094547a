// What a label remembers of the ranges that a follower gained on its way to the whole database.
#include <gtest/gtest.h>

#include "io/environment.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

const KeyRange kFirstRange{"a", "b"};
const KeyRange kSecond{"c", "d"};
const KeyRange kRest{"x", "y"};

SlicePtr slice_of(uint64_t number, const std::vector<KeyRange>& ranges) {
  return std::make_shared<const Slice>(7, number, "ship", SliceRanges(ranges));
}

Label next(const Label& before, Version version, const SlicePtr& slice = nullptr) {
  const auto lineage = std::make_shared<const Lineage>(Lineage().with({5, 0, 1}));
  const SignedHeader header{.point = lineage->point_at(version), .slice_hash = slice_hash_of(slice)};
  return label_for(PublicKey(), {header, lineage, slice}, 0, before);
}

Version gained(const Label& label, const KeyRange& range) {
  return StoredHistory::of(label).value().added.latest_in(range);
}

Label widened() {
  const Label ship = next(next({}, 10, slice_of(1, {kFirstRange})), 20, slice_of(2, {kFirstRange, kSecond}));
  return next(next(ship, 30), 40);
}

TEST(GainedRanges, LastOnceAFollowerHasEverything) {
  const Label label = widened();
  EXPECT_EQ(slice_in(label), nullptr);
  EXPECT_EQ(gained(label, kFirstRange), 10);
  EXPECT_EQ(gained(label, kSecond), 20);
  EXPECT_EQ(gained(label, kRest), 30);
}

TEST(GainedRanges, LastWhenItGoesBackToASlice) {
  EXPECT_EQ(gained(next(widened(), 50, slice_of(3, {kRest})), kRest), 30);
}

TEST(GainedRanges, AreNoneOnAFollowerThatAlwaysHadEverything) {
  const Label label = next(next({}, 10), 20);
  EXPECT_EQ(gained(label, KeyRange()), 0);
  EXPECT_EQ(label.history->front(), 1);
}

TEST(GainedRanges, ComeFromTheWitnessWhereTheDirectoryHasForgottenThem) {
  const auto after = [](const Label& found) {
    return gained(next(label_before(kWholeDatabase, found, PublicKey(), 21), 50), kFirstRange);
  };
  EXPECT_EQ(after({}), 21);
  EXPECT_EQ(after(next({}, 5)), 21);
  EXPECT_EQ(after(widened()), 10);
  EXPECT_EQ(label_before(kWholeDatabase, {}, PublicKey(), 0).history->size(), 0);
}

TEST(GainedRanges, KeepTheirFormat) {
  const auto saved = std::make_shared<const std::string>(
      read_file(system_environment().disk, Path(TIDEMARK_GOLDEN) / "0.5.0/widened.history"));
  const Label label{.version = 40, .history = saved};
  EXPECT_EQ(gained(label, kRest), 30);
  EXPECT_EQ(*StoredHistory::of(label).value().encode(), *saved);
}

}  // namespace
}  // namespace tidemark
