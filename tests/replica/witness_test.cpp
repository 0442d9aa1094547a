#include "history/witness.h"

#include <gtest/gtest.h>

#include <set>

#include "support/code_thrown_by.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

TEST(Witness, TrailsButSurvivesPowerLossAndFailedSyncs) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SimEnvironment world(seed);
    Version written = 1;
    Version synced = 1;
    {
      Witness witness(world.disk, "/state", "/db");
      witness.save({.shown = {1, written}});
      for (uint64_t left = world.random.below(30); left > 0; --left) {
        const auto advance = [&](Testimony& testimony) {
          return (testimony.shown.version = written + 1) > 0;
        };
        witness.update(advance);
        ++written;
        if (world.random.chance(0.7)) {
          world.disk.fault_after(0, DiskFault::kError);
          EXPECT_EQ(code_thrown_by([&] { witness.update(advance); }), Code::kIo);
        }
        if (!world.random.chance(0.4)) continue;
        world.disk.set_fault_hook([fails = world.random.chance(0.3)](const DiskOperation& operation) {
          return fails && operation.kind == DiskOperation::Kind::kSync ? DiskFault::kError : DiskFault::kNone;
        });
        if (!code_thrown_by([&] { witness.sync(); })) synced = written;
        world.disk.set_fault_hook({});
      }
    }
    world.disk.crash();
    const auto testimony = Witness(world.disk, "/state", "/db").read({});
    ASSERT_TRUE(testimony) << seed;
    EXPECT_GE(testimony->shown.version, synced) << seed;
  }
}

// As under a page cache, a bad block fails reads and partial writes until all of it is written.
void spoil_blocks(SimDisk& disk, std::set<uint64_t>& bad) {
  disk.set_fault_hook([&bad](const DiskOperation& operation) {
    for (const uint64_t block : std::set(bad)) {
      const uint64_t end = operation.offset + operation.size;
      if (operation.offset >= 4096 * (block + 1) || end <= 4096 * block) continue;
      const bool whole = operation.offset <= 4096 * block && end >= 4096 * (block + 1);
      if (operation.kind != DiskOperation::Kind::kWrite || !whole) return DiskFault::kError;
      bad.erase(block);
    }
    return DiskFault::kNone;
  });
}

TEST(Witness, KeepsItsFenceThroughOneUnreadableSlotAndRefusesTwo) {
  for (uint64_t block = 0; block < 3; ++block) {
    std::set<uint64_t> bad;
    SimEnvironment world;
    spoil_blocks(world.disk, bad);
    const auto open = [&] { return Witness(world.disk, "/state", "/db"); };
    open().save({.shown = {1, 5}});
    open().save({.shown = {1, 6}, .fenced_by = 9});

    bad = {block, (block + 1) % 3};
    EXPECT_EQ(code_thrown_by(open), Code::kIo);
    bad = {block};
    EXPECT_EQ(open().read({}).value().fenced_by, 9);
    bad.insert((block + 1) % 3);
    EXPECT_EQ(open().read({}).value().fenced_by, 9);
    bad.insert((block + 2) % 3);
    EXPECT_EQ(open().read({}).value().fenced_by, 9);
    for (const Version version : {7, 8}) open().save({.shown = {1, version}});
    EXPECT_EQ(open().read({}).value().shown.version, 8);
  }
}

TEST(Witness, KeepsItsNewestVersionThroughAnyOneBadBlock) {
  for (const bool readable : {false, true}) {
    for (uint64_t block = 0; block < 6; ++block) {
      SimEnvironment world;
      Path path;
      {
        Witness witness(world.disk, "/state", "/db");
        witness.save({.shown = {1, 5}});
        witness.update([](Testimony& testimony) { return ++testimony.shown.version > 0; });
        path = witness.path();
      }
      std::set<uint64_t> bad{block};
      if (readable) {
        world.disk.rot(path, block * 4096 + 30);
      } else {
        spoil_blocks(world.disk, bad);
      }
      EXPECT_EQ(Witness(world.disk, "/state", "/db").read({}).value().shown.version, 6) << block;
    }
  }
}

TEST(Witness, BelongsToOnePathAndOneProcess) {
  SimEnvironment world;
  Witness witness(world.disk, "/state", "/db");
  witness.save({.shown = {1, 5}});
  EXPECT_FALSE(Witness(world.disk, "/state", "/db2").read({}));
  EXPECT_FALSE(witness.read(DatabaseId{1}));
  EXPECT_EQ(code_thrown_by([&] { Witness(world.disk, "/state", "/x/../db/"); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { Witness(world.disk, "/db3/state", "/db3"); }), Code::kInvalid);
}

}  // namespace
}  // namespace tidemark
