#include "store_fixture.h"

namespace tidemark {
namespace {

TEST(Directory, OneWhoseMarkIsDamagedCanBeRemovedAgainAfterACrash) {
  for (uint64_t changes = 0;; ++changes) {
    SimEnvironment world(changes);
    create_store(world, "/db", {}, {});
    world.disk.rot("/db/data", 1);
    world.disk.fault_after(changes, DiskFault::kHalt);
    if (!code_thrown_by([&] { destroy_store(world.disk, "/db"); })) break;
    world.disk.crash();
    destroy_store(world.disk, "/db");
  }
}

TEST(Directory, OneThatOutlivedItsRemovalIsNotErasedWhenItLosesItsHeaders) {
  size_t survivors = 0;
  for (uint64_t changes = 0;; ++changes) {
    SimEnvironment world(changes);
    create_store(world, "/db", {}, {});
    world.disk.fault_after(changes, DiskFault::kHalt);
    if (!code_thrown_by([&] { destroy_store(world.disk, "/db"); })) break;
    world.disk.crash();
    if (!store_exists(world.disk, "/db")) continue;
    ++survivors;
    {
      Store store(world, "/db", {});
      store.commit(std::vector{put("key", "acknowledged")});
      store.sync();
    }
    world.disk.crash();
    for (const char* header : {"/db/header.0", "/db/header.1"}) world.disk.remove(header);
    EXPECT_EQ(code_thrown_by([&] { create_store(world, "/db", {}, {}); }), Code::kCorrupt) << changes;
  }
  EXPECT_GT(survivors, 1);
}

TEST(Directory, RefusesOneThatIsLockedForeignOrOfAnUnknownFormat) {
  TestStore store;
  SimEnvironment& world = store.world;
  EXPECT_EQ(code_thrown_by([&] { Store(world, "/db", {}); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { create_store(world, "/db", {}, {}); }), Code::kInvalid);

  world.disk.make_directory("/other");
  replace_file(world.disk, "/other/data", "somebody's file");
  EXPECT_EQ(code_thrown_by([&] { Store(world, "/other", {}); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { create_store(world, "/other", {}, {}); }), Code::kInvalid);
  EXPECT_EQ(read_file(world.disk, "/other/data"), "somebody's file");

  replace_file(world.disk, "/db/header.1", Envelope{"TIDEHEAD", 99}.wrap(""));
  EXPECT_EQ(code_thrown_by([&] { store.open(); }), Code::kInvalid);
}

}  // namespace
}  // namespace tidemark
