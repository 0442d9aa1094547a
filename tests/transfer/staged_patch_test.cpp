// Staged pages that build on the records of the base.
#include "store/spoil.h"
#include "transfer/fixture.h"

namespace tidemark {
namespace {

constexpr size_t kAmpleCache = 64 << 20;

class StagedPatches : public testing::TestWithParam<size_t> {
 protected:
  static constexpr Geometry kGeometry{4096};
  static constexpr int kKeys = 6000;

  StagedPatches() {
    Commit all;
    for (int i = 0; i < kKeys; ++i) all.put(key(i), fmt::format("{:x}{:x}", random(), random()));
    target = primary.commit(all);
    follower.stage_to(drain(Encoder(target, Floors(0))), *target);
  }

  static std::string key(int number) { return fmt::format("key{:06}", number); }

  // Changes a cell or two of every leaf.
  Body change() {
    Commit some;
    for (int i = static_cast<int>(random() % 50); i < kKeys; i += 50)
      some.put(key(i), fmt::format("{:x}", random()));
    target = primary.commit(some);
    return drain(Encoder(target, Floors(follower->current()->version()), {.bytes = 1000}));
  }

  void catch_up() {
    const Body body = change();
    follower.stage_to(body, *target);
  }

  Ref middle_leaf() { return page_of(*follower->current(), key(kKeys / 2)); }

  std::mt19937_64 random{1};
  TestStore primary{kGeometry};
  TestStore follower{kGeometry, {.cache_bytes = GetParam()}};
  SnapshotPtr target;
};

TEST_P(StagedPatches, TakeLittleRoomAndNeverMakeALongChain) {
  const uint64_t whole = follower->stats().used_bytes;
  const uint64_t before = follower->stats().bytes_written;
  catch_up();
  EXPECT_LT(follower->stats().bytes_written - before, whole / 5);
  int patched = 0;
  for (int round = 0; round < 60; ++round) {
    catch_up();
    follower.crash_and_reopen();
    const Ref leaf = middle_leaf();
    patched += leaf.patch() ? 1 : 0;
    int reads = 0;
    follower.disk().set_fault_hook([&](const DiskOperation& operation) {
      reads += operation.kind == DiskOperation::Kind::kRead ? 1 : 0;
      return DiskFault::kNone;
    });
    static_cast<void>(follower->current()->pages().load(leaf, Access::kFromDisk));
    follower.disk().set_fault_hook({});
    EXPECT_LE(reads, 2);
    follower.expect_equal(*target);
  }
  EXPECT_GT(patched, 40);
  EXPECT_LT(patched, 60);
}

TEST_P(StagedPatches, OutliveACrashAfterAnyChunkAndTheFreeingOfOthers) {
  for (const bool frees : {false, true}) {
    const Body body = change();
    ASSERT_GT(body.size(), 3);
    for (const std::string& chunk : body) {
      Staging& staging = follower->stager().stage();
      Rebuilder rebuilder(staging, staging.progress());
      rebuilder.apply(chunk, next_threads());
      frees ? staging.save_only(rebuilder.roots(), rebuilder.save()) : staging.save(rebuilder.save());
      follower.crash_and_reopen();
      EXPECT_EQ(follower->verify().problems, std::vector<std::string>{});
    }
    follower.finish_staging(
        Rebuilder(follower->stager().stage(), follower->stager().stage().progress()).root(), *target);
    follower.crash_and_reopen();
    EXPECT_TRUE(middle_leaf().patch());
    follower.expect_equal(*target);
  }
}

TEST_P(StagedPatches, ThatAreDiscardedLeaveTheBaseAsItWas) {
  const SnapshotPtr base = target;
  const uint64_t used = follower->stats().used_bytes;
  rebuild(follower->stager().stage(), change());
  follower->stager().stage().save("progress");
  follower.crash_and_reopen();
  follower->stager().discard();
  EXPECT_EQ(follower->stats().used_bytes, used);
  follower.expect_equal(*base);
}

TEST_P(StagedPatches, AreNotBuiltOnARecordThatTheScrubHasFoundRotten) {
  ASSERT_TRUE(follower->current()->get(key(kKeys / 2)));
  follower.disk().rot("/store/data", byte_of(middle_leaf(), kGeometry));
  follower->damage().scrub(1000);
  catch_up();
  follower.crash_and_reopen();
  follower.expect_equal(*target);
}

TEST_P(StagedPatches, LeaveTheFreshestLeavesCachedIfTheDataFitsInMemory) {
  catch_up();
  const uint64_t before = follower->stats().pages_read;
  ASSERT_TRUE(follower->current()->get(key(kKeys / 4)));
  EXPECT_EQ(follower->stats().pages_read == before, GetParam() == kAmpleCache);
}

INSTANTIATE_TEST_SUITE_P(WithACacheOf, StagedPatches, testing::Values(kAmpleCache, 64 << 10));

}  // namespace
}  // namespace tidemark
