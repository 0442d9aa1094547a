#include "transfer/slice_ranges.h"

#include <gtest/gtest.h>

#include <random>

#include "page/geometry.h"

namespace tidemark {
namespace {

using namespace std::string_literals;
using Ranges = std::vector<KeyRange>;

std::string encoded(const SliceRanges& slice) {
  std::string out;
  slice.encode(out);
  return out;
}

std::optional<SliceRanges> decoded(Bytes bytes) {
  try {
    ByteReader reader(bytes);
    SliceRanges slice = SliceRanges::decode(reader);
    EXPECT_EQ(encoded(slice).append(reader.rest()), bytes);
    return slice;
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kCorrupt);
    return std::nullopt;
  }
}

// All of up to three bytes from a small alphabet, the shorter first.
std::vector<std::string> short_strings() {
  std::vector<std::string> all{""};
  for (size_t i = 0; all[i].size() < 3; ++i) {
    for (const char byte : "\0ab\xff"s) all.push_back(all[i] + byte);
  }
  return all;
}

bool any_contains(const Ranges& ranges, Bytes key) {
  return std::ranges::any_of(ranges, [&](const KeyRange& range) { return range.contains(key); });
}

TEST(SliceRanges, JoinsWhatOverlapsOrAdjoinsAndDropsWhatIsEmpty) {
  const SliceRanges slice({{"m", "p"}, {"x", "x"}, {"z", "y"}, {"b", "c"}, {"n", "o"}, {"o", "q"}},
                          {"a", "ab"});
  EXPECT_EQ(slice.ranges(), (Ranges{{"a", "c"}, {"m", "q"}}));
  EXPECT_EQ(SliceRanges({}, {"a\xff", "\xff\xff"}).ranges(), (Ranges{{"a\xff", "b"}, {"\xff\xff", ""}}));
  EXPECT_TRUE(SliceRanges({}, {""}).covers({}));
  EXPECT_FALSE(SliceRanges().contains("a"));
}

TEST(SliceRanges, AgreesWithItsInputKeyByKey) {
  const auto strings = short_strings();
  const auto keys = std::span(strings).subspan(1);
  constexpr size_t kBounds = 1 + 4 + 16;  // shorter than the longest keys, so that keys tell them all apart
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto any_range = [&] { return KeyRange{strings[random() % kBounds], strings[random() % kBounds]}; };
    Ranges ours(random() % 6);
    Ranges theirs(random() % 6);
    std::ranges::generate(ours, any_range);
    std::ranges::generate(theirs, any_range);
    const SliceRanges slice(ours);
    const SliceRanges other(theirs);
    const Ranges added = slice.without(other);
    const KeyRange asked = any_range();
    bool covered = true;
    bool same = true;
    for (const std::string& key : keys) {
      const bool inside = any_contains(ours, key);
      EXPECT_EQ(slice.contains(key), inside);
      EXPECT_EQ(any_contains(added, key), inside && !any_contains(theirs, key));
      covered &= inside || !asked.contains(key);
      same &= inside == any_contains(theirs, key);
    }
    EXPECT_EQ(slice.covers(asked), covered);
    EXPECT_EQ(slice.hash() == other.hash(), same);
    EXPECT_EQ(SliceRanges(added).ranges(), added);
    EXPECT_EQ(decoded(encoded(slice) + "more"), slice);
  }
}

TEST(SliceRanges, RoundsBoundsThatAreLongerThanAnyKey) {
  const std::string longest(kMaxKeyBytes, 'k');
  const SliceRanges one_key({{longest, longest + '\0'}}, {});
  EXPECT_EQ(one_key, SliceRanges({}, {longest}));
  EXPECT_TRUE(one_key.contains(longest));
  EXPECT_TRUE(one_key.covers({longest, longest + "zz"}));
  EXPECT_EQ(SliceRanges({}, {longest + "k", std::string(kMaxKeyBytes + 1, '\xff')}), SliceRanges());
}

TEST(SliceRanges, CountsRangesAfterJoiningThemAndRefusesTooMany) {
  std::vector<std::string> prefixes;
  while (prefixes.size() < kMaxSliceRanges) prefixes.push_back(fmt::format("v/{}/", prefixes.size()));
  const SliceRanges full({}, prefixes);
  EXPECT_EQ(decoded(encoded(full)), full);
  EXPECT_EQ(SliceRanges({}, {""}).without(full).size(), kMaxSliceRanges + 1);
  prefixes.emplace_back("v/more/");
  EXPECT_EQ(SliceRanges({prefix_range("v/")}, prefixes).ranges().size(), 1);
  try {
    ADD_FAILURE() << SliceRanges({}, prefixes).ranges().size() << " ranges were accepted";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kInvalid);
    EXPECT_TRUE(Bytes(error.what()).contains("at most 256 separate ranges, and this one has 257"));
  }
}

TEST(SliceRanges, HasOneEncodingAndDecodesNoOther) {
  const SliceRanges slice({{"x", ""}}, {"m"});
  const std::string good = "\2\1m\1n\1x\0"s;
  EXPECT_EQ(encoded(slice), good);
  EXPECT_EQ(slice.hash(), sha256({"tidemark slice ranges 1", good}));
  for (size_t size = 0; size < good.size(); ++size) EXPECT_FALSE(decoded(good.substr(0, size)));
  EXPECT_FALSE(decoded("\2\1x\1y\1m\1n")) << "out of order";
  EXPECT_FALSE(decoded("\2\1m\1n\1n\1o")) << "adjoining";
  EXPECT_FALSE(decoded("\1\1m\1m")) << "empty";
  EXPECT_FALSE(decoded("\x81\0\1m\1n"s)) << "a padded number";
  EXPECT_FALSE(decoded("\xff\xff\xff\xff\xff\xff\x7f")) << "a huge count";
  EXPECT_FALSE(decoded("\1\0\x81\x08"s + std::string(kMaxKeyBytes + 1, 'k'))) << "a long bound";
  for (size_t bit = 0; bit < 8 * good.size(); ++bit) {
    std::string flipped = good;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    EXPECT_NE(decoded(flipped), slice);
  }
}

}  // namespace
}  // namespace tidemark
