#include "fleet/parcel.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

Message scrap_of(size_t bytes) { return std::make_shared<const std::string>(bytes, 's'); }

TEST(ScrapStore, KeepsTheLastUsedAndShowsAnOwnerOnlyItsOwn) {
  ScrapStore store(10'000);
  store.keep("aurora", "a", scrap_of(4000));
  store.keep("aurora", "b", scrap_of(4000));
  EXPECT_FALSE(store.find("borealis", "a"));
  EXPECT_TRUE(store.find("aurora", "a"));
  store.keep("aurora", "c", scrap_of(4000));
  EXPECT_TRUE(store.find("aurora", "a"));
  EXPECT_FALSE(store.find("aurora", "b"));
}

TEST(Parcel, SendsNoScrapTwiceOrBeyondItsEnd) {
  Hello hello;
  for (uint64_t i = 1; i < 2000; ++i)
    hello.revoked.push_back({i * 0x9e3779b97f4a7c15, i * i * 0xbf58476d1ce4e5b9});
  const Parcel parcel = Parcel::of(encode_frame(hello)).value();
  EXPECT_EQ(parcel.scraps_for({{0, 2}}).size(), 2);
  EXPECT_THROW((void)parcel.scraps_for({{1, 1}}), Error);
  EXPECT_THROW((void)parcel.scraps_for({{1000}}), Error);
}

}  // namespace
}  // namespace tidemark
