#include "page/page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <set>
#include <thread>

namespace tidemark {
namespace {

constexpr uint32_t kPageSize = 8192;
constexpr size_t kBurst = 10'000;  // about forty slabs

Page* take_filled(char fill) {
  Page* page = PagePool::take(kPageSize);
  std::memset(static_cast<void*>(page + 1), fill, kPageSize);
  return page;
}

bool holds(const Page* page, char fill) {
  return Bytes(reinterpret_cast<const char*>(page + 1), kPageSize).find_first_not_of(fill) == Bytes::npos;
}

bool resident(Page* page) {
  unsigned char state = 0;
  EXPECT_EQ(mincore(reinterpret_cast<char*>(page) - reinterpret_cast<uintptr_t>(page) % 4096, 1, &state), 0);
  return (state & 1) != 0;
}

std::vector<Page*> take_burst(size_t count = kBurst, char fill = 'b') {
  std::vector<Page*> pages(count);
  std::ranges::generate(pages, [&] { return take_filled(fill); });
  return pages;
}

void give_back_shuffled(std::vector<Page*> pages) {
  std::ranges::shuffle(pages, std::mt19937(pages.size()));
  std::ranges::for_each(pages, PagePool::give_back);
}

void trim_until_settled() {
  for (int i = 0; i < 4; ++i) PagePool::trim();
}

class PagePoolTrim : public testing::Test {
  void SetUp() override {
#ifdef __SANITIZE_ADDRESS__
    GTEST_SKIP() << "this build has no pool";
#endif
  }
};

TEST_F(PagePoolTrim, ReturnsABurstAroundThePagesInUseAndReusesItsAddresses) {
  auto burst = take_burst();
  Page* survivor = burst[kBurst / 2];
  std::erase(burst, survivor);
  give_back_shuffled(burst);
  trim_until_settled();

  // The thread keeps some frames at hand, each of which may hold a slab.
  EXPECT_LT(std::ranges::count_if(burst, resident), kBurst * 3 / 4);
  EXPECT_TRUE(holds(survivor, 'b'));

  const auto again = take_burst(kBurst, 'a');
  const std::set<Page*> addresses(again.begin(), again.end());
  EXPECT_EQ(addresses.size(), kBurst);
  EXPECT_GT(std::ranges::count_if(burst, [&](Page* page) { return addresses.contains(page); }), kBurst / 2);
  EXPECT_TRUE(holds(survivor, 'b'));
  give_back_shuffled(again);
  PagePool::give_back(survivor);
}

TEST_F(PagePoolTrim, KeepsWhatWasNeededSinceTheLastTrim) {
  trim_until_settled();
  for (int round = 0; round < 3; ++round) {
    const auto burst = take_burst();
    give_back_shuffled(burst);
    PagePool::trim();
    EXPECT_GT(std::ranges::count_if(burst, resident), kBurst * 9 / 10);
  }
}

TEST_F(PagePoolTrim, NeverTakesAPageFromAThreadThatUsesIt) {
  const std::jthread trimmer([](const std::stop_token& stop) {
    while (!stop.stop_requested()) PagePool::trim();
  });
  std::vector<std::jthread> users;
  for (const char fill : {'x', 'y', 'z'}) {
    users.emplace_back([fill] {
      for (size_t round = 0; round < 30; ++round) {
        const auto pages = take_burst(100 * round, fill);
        EXPECT_TRUE(std::ranges::all_of(pages, [&](const Page* page) { return holds(page, fill); }));
        give_back_shuffled(pages);
      }
    });
  }
}

}  // namespace
}  // namespace tidemark
