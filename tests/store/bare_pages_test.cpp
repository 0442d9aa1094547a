// Data files that release 0.1.0 wrote, whose pages the cleaner turns into records.
#include <filesystem>

#include "store/churn.h"

namespace tidemark {
namespace {

const Path kChurned = Path(TIDEMARK_GOLDEN) / "0.1.0-churned";

class OldStore : public TestStore {
 public:
  explicit OldStore(const Path& saved = kChurned, uint64_t seed = 1) : TestStore(seed) {
    world.disk.restart();
    world.disk.remove_tree("/db");
    world.disk.make_directory("/db");
    for (const Path& file : std::filesystem::directory_iterator(saved))
      replace_file(world.disk, "/db" / file.filename(), read_file(system_environment().disk, file));
  }

  void expect_as_written() {
    EXPECT_EQ(to_hex(bytes_of((*this)->current()->root_hash())), read_file(world.disk, "/db/root"));
    expect_sound();
  }
  // The cleaner stops when what is left is within the waste that it allows.
  void expect_converted() {
    int bare = 0;
    for (int i = 0; i < 2500; ++i) bare += page_of(*(*this)->current(), key(i)).bare() ? 1 : 0;
    EXPECT_LT(bare, 2500 / 3);
    expect_as_written();
  }
};

// Births are among the hashed bytes, so with the same root a follower goes on by delta.
TEST(BarePages, AreConvertedToTheSameTreeWithoutASecondCopy) {
  OldStore store;
  const uint64_t before = data_bytes(store);
  store.open();
  store.expect_as_written();
  uint64_t peak = 0;
  run_until_quiet(store, [&] { peak = std::max(peak, data_bytes(store)); });
  EXPECT_LT(peak, 1.35 * before);
  EXPECT_LT(data_bytes(store), before);
  store.expect_converted();
  store.crash();
  store.expect_converted();
}

TEST(BarePages, AreConvertedOnADiskThatIsNineTenthsFull) {
  OldStore store;
  store.open();
  store.world.disk.set_capacity(store.world.disk.bytes_in_use() + data_bytes(store) / 9);
  run_until_quiet(store, [&] { ASSERT_FALSE(store->stats().out_of_space); });
  store.expect_converted();
}

TEST(BarePages, StayForAReaderThatBeganBeforeTheConversion) {
  OldStore store;
  store.open();
  store->checkpoint();
  const SnapshotPtr reader = store->current();
  const Model model = contents(*reader);
  run_until_quiet(store);
  store.expect_converted();
  for (const auto& [key, value] : model) ASSERT_EQ(reader->get(key, Access::kFromDisk), value);
}

TEST(BarePages, AreConvertedWhereverThePowerFails) {
  uint64_t changes = 0;
  for (bool crashed = true; crashed && !HasFailure(); ++changes) {
    SCOPED_TRACE(fmt::format("a crash after {} changes", changes));
    OldStore store(kChurned, changes);
    store.world.disk.fault_after(changes, DiskFault::kHalt);
    code_thrown_by([&] {
      store.open();
      run_until_quiet(store);
    });
    crashed = store.world.disk.halted();
    store.crash();
    store.expect_as_written();
    if (changes % 16 != 0) continue;
    run_until_quiet(store);
    store.expect_converted();
  }
  EXPECT_GT(changes, 100);
}

// 0.1.0 staged its pages between the base's, so one segment can hold both.
TEST(BarePages, OfTheBaseOutliveATransferThatWasStagedBetweenThem) {
  OldStore store(Path(TIDEMARK_GOLDEN) / "0.1.0/interrupted/staged/db");
  store.open();
  ASSERT_TRUE(store->stager().has_tree());
  const SnapshotPtr reader = store->current();
  const Ref root =
      store->stager().stage().add_page(0, Cells{{.key = {"a", ""}, .value = "1", .stamp = 2}}, 2);
  store->stager().finish({root, {.version = 2}});
  store.fill(500, "new");
  run_until_quiet(store);
  EXPECT_EQ(reader->get("a", Access::kFromDisk), std::nullopt);
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
