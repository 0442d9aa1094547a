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

TEST(BytePatch, DeclinesUnrelatedBytes) {
  std::mt19937_64 random(2);
  std::string patch;
  EXPECT_FALSE(make_byte_patch(noise(random, 5000), noise(random, 5000), 2500, patch));
  EXPECT_FALSE(make_byte_patch("", noise(random, 5000), 2500, patch));
}

}  // namespace
}  // namespace tidemark
