#include <gtest/gtest.h>

#include "store/store.h"

namespace tidemark {
namespace {

TEST(DefaultCache, IsAThirdOfTheMemoryWithinLimits) {
  EXPECT_EQ(default_cache_mb(uint64_t{3} << 30), 1024U);
  EXPECT_EQ(default_cache_mb(uint64_t{300} << 20), 100U);
  EXPECT_EQ(default_cache_mb(0), 16U);
  EXPECT_EQ(default_cache_mb(UINT64_MAX), 1536U);
}

}  // namespace
}  // namespace tidemark
