#include "page/small_frames.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "page/page_pool.h"
#include "page/pending_leaf.h"

namespace tidemark {
namespace {

PageHandle leaf_with(SmallFrames& frames, const std::string& patch) {
  return PageHandle::adopt(PendingLeaf::make(frames.take(PendingLeaf::image_bytes(patch)), {}, patch));
}

TEST(SmallFrames, OfEverySizeStayApartAcrossThreadsAndOutliveTheirStore) {
  for (const uint32_t page_size : {Geometry::kSmallestPage, 4096U, Geometry::kLargestPage}) {
    std::array<std::array<std::pair<PageHandle, std::string>, 300>, 4> held;
    {
      SmallFrames frames(page_size);
      std::vector<std::jthread> threads;
      threads.reserve(held.size());
      for (auto& own : held) {
        threads.emplace_back([&, seed = threads.size()] {
          std::mt19937 random(seed);
          for (int i = 0; i < 5000; ++i) {
            auto& [leaf, patch] = own[random() % own.size()];
            EXPECT_TRUE(!leaf || PendingLeaf::of(*leaf).patch() == patch);
            const size_t size = random() % (PendingLeaf::most_patch_bytes(page_size) + 1) >> i % 8;
            patch.assign(size, static_cast<char>(random()));
            leaf = leaf_with(frames, patch);
            if (i % 1500 == 0) frames.start_afresh();
          }
        });
      }
    }
    for (const auto& own : held) {
      for (const auto& [leaf, patch] : own) EXPECT_EQ(PendingLeaf::of(*leaf).patch(), patch);
    }
  }
}

TEST(SmallFrames, TakeWholePagesAndReturnThemWhenACheckpointHasFreedItsLeaves) {
  if (!PagePool::kPooled) GTEST_SKIP() << "this build has no pool";
  constexpr double kReadyInThread = 40 * 4096;
  const auto before = static_cast<double>(PagePool::live_bytes());
  const auto taken = [&] { return static_cast<double>(PagePool::live_bytes()) - before; };
  SmallFrames frames(4096);
  const auto make = [&](size_t count) {
    std::vector<PageHandle> leaves(count);
    for (PageHandle& leaf : leaves) leaf = leaf_with(frames, "the first patch");
    return leaves;
  };

  auto saved = make(42'000);
  EXPECT_NEAR(taken(), 2000 * 4096, kReadyInThread);
  for (size_t i = 0; i < saved.size(); i += 3) saved[i] = leaf_with(frames, "its successor");
  EXPECT_NEAR(taken(), 2000 * 4096, kReadyInThread);

  for (size_t i = 0; i < saved.size(); i += 20) saved[i] = {};
  frames.start_afresh();
  const auto later = make(2100);
  saved.clear();
  EXPECT_NEAR(taken(), 100 * 4096, kReadyInThread);
}

}  // namespace
}  // namespace tidemark
