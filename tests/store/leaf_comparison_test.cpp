#include "page/leaf_comparison.h"

#include <gtest/gtest.h>

#include <map>

#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

struct ComparedCell {
  std::string value;
  Version stamp = 1;
  Version written = 0;
};
using ComparedLeaf = std::map<std::string, ComparedCell>;

PageHandle compared_page(const ComparedLeaf& leaf) {
  Cells cells;
  for (const auto& [key, cell] : leaf)
    cells.push_back({.key = {key}, .value = cell.value, .stamp = cell.stamp, .written = cell.written});
  Page* page = PagePool::take(Geometry::kLargestPage);
  PageWriter(*page).fill(0, cells);
  return PageHandle::adopt(page);
}

size_t checked_patch_size(const ComparedLeaf& before, const ComparedLeaf& after) {
  const PageHandle old = compared_page(before);
  const PageHandle leaf = compared_page(after);
  std::string old_flat;
  std::string flat;
  std::string made;
  PageImage::flatten(*old, old_flat);
  PageImage::flatten(*leaf, flat);
  const std::string patch = LeafComparison::patch(*old, *leaf, flat);
  EXPECT_TRUE(apply_byte_patch(old_flat, patch, flat.size(), made));
  EXPECT_EQ(made, flat);
  return patch.size();
}

std::string letters(Random& random, size_t size, unsigned kinds) {
  std::string text(size, '\0');
  for (char& letter : text) letter = static_cast<char>('a' + random.next() % kinds);
  return text;
}

// With few letters, cells repeat each other, and prefixes come and go.
TEST(LeafComparison, MakesAnyLeafFromAnyOther) {
  SeededRandom random(1);
  ComparedLeaf leaf;
  for (int round = 0; round < 20'000 && !HasFailure(); ++round) {
    const ComparedLeaf before = leaf;
    for (uint64_t edits = random.below(round % 50 == 0 ? 40 : 4); edits > 0; --edits) {
      const std::string key = letters(random, 1 + random.below(4), 2);
      const uint64_t edit = random.below(16);
      if (edit == 0) leaf.erase(leaf.lower_bound(key), leaf.end());
      if (edit == 1) leaf.erase(leaf.begin(), leaf.lower_bound(key));
      if (edit == 2) leaf.erase(key);
      if (edit == 3) leaf[key].written = random.below(2);
      if (edit == 4) leaf[key].stamp = 2 + random.below(2);
      if (edit > 4) leaf[key].value = letters(random, random.below(edit < 10 ? 10 : 200), 1 + edit % 3);
    }
    checked_patch_size(before, leaf);
  }
}

TEST(LeafComparison, GivesLittleMoreThanTheBytesThatAreNew) {
  SeededRandom random(1);
  ComparedLeaf leaf;
  for (int key = 110; key < 190; key += 4) leaf[std::to_string(key)] = {letters(random, 200, 26)};
  const auto size_after = [&](const auto& change) {
    ComparedLeaf changed = leaf;
    change(changed);
    return checked_patch_size(leaf, changed);
  };
  EXPECT_LE(size_after([](ComparedLeaf&) {}), 6);
  EXPECT_LE(size_after([](ComparedLeaf& next) { next["150"].value.replace(90, 4, "1234"); }), 16);
  EXPECT_LE(size_after([](ComparedLeaf& next) { next["150"].value.insert(190, "1234"); }), 24);
  EXPECT_LE(size_after([](ComparedLeaf& next) { next.erase("150"); }), 20);
  EXPECT_LE(size_after([](ComparedLeaf& next) { next["151"] = next["150"]; }), 40);
  EXPECT_LE(size_after([](ComparedLeaf& next) { next.erase(next.find("150"), next.end()); }), 16);
  // Every key loses its prefix.
  EXPECT_LE(size_after([](ComparedLeaf& next) { next["2"] = {}; }), 400);
}

}  // namespace
}  // namespace tidemark
