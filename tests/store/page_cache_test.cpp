#include "store/disk/page_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tidemark
