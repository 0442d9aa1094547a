#include <future>

#include "store/spoil.h"
#include "store_fixture.h"

namespace tidemark {
namespace {

// The write is lost on its way to the medium, so only the operating system's cache has the pages.
void checkpoint_into_the_cache_alone(TestStore& store) {
  store.world.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool pages = operation.kind == DiskOperation::Kind::kWrite && operation.path == "/db/data";
    return pages ? DiskFault::kLostWrite : DiskFault::kNone;
  });
  store->checkpoint();
  store.world.disk.set_fault_hook({});
}

TEST(Scrub, FindsDamageThatTheSystemsCacheHides) {
  TestStore store;
  store.fill(500, "value");
  checkpoint_into_the_cache_alone(store);
  store.open();
  ASSERT_EQ(store->current()->get(TestStore::key(7)), "value");
  store->damage().scrub(1000);
  EXPECT_THAT(store->damage().list(), testing::Not(testing::IsEmpty()));
}

TEST(Scrub, WhatItFoundIsKnownAtOnceAfterARestart) {
  TestStore store;
  store.fill(3000, "value");
  store->checkpoint();
  spoil_page(store.world.disk, "/db", *store->current(), TestStore::key(7), 0);
  store.open();
  while (!store->damage().scrub(20)) continue;
  ASSERT_EQ(store->damage().list().size(), 1);
  store.open();
  EXPECT_EQ(store->damage().list().size(), 1);
}

TEST(Scrub, SoDoesVerify) {
  TestStore store;
  store.fill(500, "value");
  checkpoint_into_the_cache_alone(store);
  store.open();
  EXPECT_THAT(store->verify().problems, testing::Not(testing::IsEmpty()));
}

TEST(Scrub, ReachesTheLastKeyAlthoughTheNodeRestartsAllTheTime) {
  TestStore store;
  store.fill(3000, "value");
  store->checkpoint();
  int calls = 1;
  for (; !store->damage().scrub(20); ++calls) {
    ASSERT_LT(calls, 1000);
    store.open();
  }
  EXPECT_GT(calls, 5);
}

TEST(Scrub, DamageCanBeListedWhileItWaitsForTheDisk) {
  TestStore store;
  store.fill(500, "value");
  store->checkpoint();
  std::future<std::vector<Damage>> listed;
  std::optional<std::future_status> during_a_read;
  store.world.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kRead && !listed.valid()) {
      listed = std::async(std::launch::async, [&] { return store->damage().list(); });
      during_a_read = listed.wait_for(std::chrono::seconds(60));
    }
    return DiskFault::kNone;
  });
  store->damage().scrub(20);
  store.world.disk.set_fault_hook({});
  EXPECT_EQ(during_a_read, std::future_status::ready);
}

}  // namespace
}  // namespace tidemark
