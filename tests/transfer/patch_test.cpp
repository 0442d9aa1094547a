#include "transfer/patch.h"

#include "base/byte_patch.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tidemark {
namespace {

std::string noise(std::mt19937_64& random, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST(FieldPatch, KeepsOnlyTheFieldsThatChanged) {
  const Bytes old_value = R"({"port":"Den Helder","lat":-1.25,"n":9})";
  const Bytes new_value = R"({"port":"Den Helder","lat":0.25,"n":10})";
  FieldPatcher patcher;
  std::string patch;
  ASSERT_TRUE(patcher.make(old_value, new_value, patch));
  EXPECT_EQ(patch, R"({"~":"~","~":0.~,"~":10})");
  EXPECT_EQ(patcher.apply(old_value, patch), new_value);
  EXPECT_THROW(patcher.apply("another,shape", patch), Error);
}

TEST(FieldPatch, DeclinesAnotherShapeAndANewTilde) {
  FieldPatcher patcher;
  std::string patch;
  EXPECT_FALSE(patcher.make("alpha,beta", "alpha;beta", patch));
  EXPECT_FALSE(patcher.make("alpha,beta", "alpha,~", patch));
}

TEST(BytePatch, FollowsInsertionsDeletionsAndMoves) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100; ++round) {
    const std::string old_value = noise(random, 20'000 + random() % 50'000);
    std::string new_value = old_value;
    for (int edit = 0; edit < 5; ++edit) {
      new_value.replace(random() % new_value.size(), random() % 2000, noise(random, random() % 20));
    }
    std::ranges::rotate(new_value, new_value.begin() + static_cast<ptrdiff_t>(random() % new_value.size()));
    std::string patch;
    ASSERT_TRUE(make_byte_patch(old_value, new_value, new_value.size() / 2, patch));
    EXPECT_LT(patch.size(), 300U);
    EXPECT_TRUE(patched_value(old_value, patch) == new_value);
    EXPECT_THROW(patched_value(old_value.substr(0, 100), patch), Error);
  }
}

TEST(BytePatch, TwoJoinedDoWhatTheyDoInARow) {
  std::mt19937_64 random(3);
  const auto edit = [&](std::string& value) {
    const std::string before = value;
    for (uint64_t edits = random() % 4; edits > 0; --edits)
      value.replace(random() % (value.size() + 1), random() % 60, noise(random, random() % 70));
    if (random() % 4 == 0)
      std::ranges::rotate(value, value.begin() + static_cast<ptrdiff_t>(random() % (value.size() + 1)));
    std::string patch;
    EXPECT_TRUE(make_byte_patch(before, value, 10'000, patch));
    return patch;
  };
  for (int round = 0; round < 2000; ++round) {
    const std::string oldest = noise(random, random() % 2000);
    std::string value = oldest;
    std::string patch = edit(value);
    for (int step = 0; step < 4; ++step) {
      patch = join_byte_patches(patch, edit(value));
      ASSERT_TRUE(patched_value(oldest, patch) == value);
    }
  }
  const std::string long_value = noise(random, 500);
  std::string short_one;
  std::string copy;
  ASSERT_TRUE(make_byte_patch("", "short", 100, short_one) &&
              make_byte_patch(long_value, long_value, 100, copy));
  EXPECT_THROW(join_byte_patches(short_one, copy), Error);
}

TEST(BytePatch, DeclinesUnrelatedBytes) {
  std::mt19937_64 random(2);
  std::string patch;
  EXPECT_FALSE(make_byte_patch(noise(random, 5000), noise(random, 5000), 2500, patch));
  EXPECT_FALSE(make_byte_patch("", noise(random, 5000), 2500, patch));
}

}  // namespace
}  // namespace tidemark
