// A step does not hash the leaves that it replaces.
#include "store/disk/page_file.h"
#include "store/spoil.h"
#include "transfer/fixture.h"

namespace tidemark {
namespace {

class StepBase : public testing::Test {
 protected:
  static constexpr int kKeys = 3000;

  StepBase() {
    Commit all;
    for (int i = 0; i < kKeys; ++i) all.put(key(i), random.bytes(100));
    target = primary.commit(all);
    follower.stage_to(drain(Encoder(target, Floors(0))), *target);
  }

  static std::string key(int number) { return fmt::format("key{:06}", number); }

  Body change(int number) {
    std::string value = target->get(key(number)).value();
    value[random.below(value.size())] ^= 1;
    Commit one;
    one.put(key(number), value);
    const SnapshotPtr base = std::exchange(target, primary.commit(one));
    return drain(Encoder(target, base, {}));
  }

  // On one thread, as a live step is.
  static Ref build(Draft& draft, const Body& body) {
    Rebuilder rebuilder(draft);
    for (const std::string& raw : body) rebuilder.apply(raw);
    return rebuilder.root();
  }

  SeededRandom random{1};
  TestStore primary{{4096}};
  TestStore follower{{4096}};
  SnapshotPtr target;
};

TEST_F(StepBase, AWrongLeafWithARightChecksumSpoilsTheRootAndIsFoundByABody) {
  {
    const SnapshotPtr held = follower->current();
    const Ref leaf = page_of(*held, key(1500));
    RecordFile& records = const_cast<PageFile&>(dynamic_cast<const PageFile&>(held->pages())).records();
    StoredRecord record{.where = leaf.where};
    ASSERT_TRUE(records.read(record, {Access::kFromDisk}));
    const size_t value = record.bytes.find(target->get(key(1500)).value().substr(20, 20));
    ASSERT_NE(value, std::string::npos);
    record.bytes[value] ^= 1;
    records.seal(record.bytes, leaf.place());
    records.write(records.layout().extent(leaf.where).offset, record.bytes);
    records.sync();
  }
  follower.crash_and_reopen();
  const Version base = target->version();
  const Body body = change(1501);
  const auto build_and_check = [&](Draft& draft) -> Target {
    EXPECT_NE(hash_of(build(draft, body)), target->root_hash());
    fail(Code::kCorrupt, "refused");
  };
  EXPECT_THROW(follower->steps().apply("step", build_and_check), Error);
  EXPECT_THROW(follower.rebuilds(drain(Encoder(target, Floors(base))), *target), LocalDamage);
  EXPECT_THROW(static_cast<void>(follower->current()->get(key(1500))), Error);
}

}  // namespace
}  // namespace tidemark
