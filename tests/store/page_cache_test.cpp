#include "store/disk/page_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "page/page_pool.h"
#include "page/page_writer.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

TEST(PageCache, TakesOffersOnlyIntoMemoryThatHasBeenPrepared) {
  constexpr uint32_t kPageSize = 16384;
  constexpr size_t kUnprepared = (64 << 20) / kPageSize;
  constexpr size_t kCapacity = kUnprepared + 1024;
  SimEnvironment world(1);
  const auto spare_threads = world.scheduler.make_executor("spare", 1);
  PageCache cache(kCapacity);
  cache.grow_on(spare_threads.get(), kPageSize);
  const PageHandle page = make_empty_leaf(kPageSize);
  Place next = 1;
  const auto offer_many = [&] {
    for (size_t i = 0; i < kCapacity; ++i) cache.offer(next++, page);
    return cache.size();
  };

  EXPECT_EQ(offer_many(), kUnprepared);
  world.scheduler.run_for(1s);
  EXPECT_THAT(offer_many(), testing::AllOf(testing::Gt(kUnprepared), testing::Lt(kCapacity)));
  for (int round = 0; round < 4; ++round) {
    world.scheduler.run_for(1s);
    offer_many();
  }
  EXPECT_EQ(cache.size(), kCapacity);
}

TEST(PageCache, ThatHasShrunkMovesItsPagesIntoFewSlabs) {
  if (!PagePool::kPooled) GTEST_SKIP() << "pages come from the heap";
  constexpr uint32_t kPageSize = 8192;
  constexpr Place kPages = 8000;
  const auto leaf_for = [](Place place) {
    const std::string key = std::to_string(place);
    Page* page = PagePool::take(kPageSize);
    PageWriter(*page).fill(0, std::array{Cell{.key = {key}}});
    return PageHandle::adopt(page);
  };
  PageCache cache(2 * kPages);
  for (Place place = 1; place <= kPages; ++place) cache.insert(place, leaf_for(place));
  for (Place place = 1; place <= kPages; ++place) {
    if (place % 4 == 1) cache.erase(place);
  }
  const auto slabs_in_use = [&] {
    std::set<uintptr_t> slabs;
    for (Place place = 1; place <= kPages; ++place) {
      if (const PageHandle page = cache.find(place))
        slabs.insert(reinterpret_cast<uintptr_t>(page.get()) / Slabs::kSlabBytes);
    }
    return slabs.size();
  };
  const size_t before = slabs_in_use();
  const PageHandle being_read = cache.find(kPages);
  std::ignore = cache.find(kPages - 1)->hash();

  cache.compact(kPageSize);
  EXPECT_LE(slabs_in_use(), before * 3 / 4 + 3);
  EXPECT_EQ(cache.find(kPages).get(), being_read.get());
  for (Place place = 1; place <= kPages; ++place) {
    const PageHandle page = cache.find(place);
    ASSERT_EQ(static_cast<bool>(page), place % 4 != 1);
    if (!page) continue;
    ASSERT_EQ(page->key(0).str(), std::to_string(place));
    ASSERT_EQ(page->hash(), leaf_for(place)->hash());
  }
}

}  // namespace
}  // namespace tidemark
