#include "history/position.h"
#include "history/voucher.h"
#include "history/witness.h"
#include "store/store_fixture.h"

namespace tidemark {
namespace {

Position at(const Lineage& lineage, Version version) {
  return {{.point = lineage.point_at(version)}, std::make_shared<const Lineage>(lineage.up_to(version))};
}

const Lineage kFirst = Lineage().with({1, 0, 1});
const Lineage kRestarted = kFirst.with({2, 100, 101});
const Lineage kRolledBack = kFirst.with({3, 50, 51});
const Lineage kRestored = kFirst.with({4, 50, 5000});

TEST(Lineage, RelatesEveryKindOfBase) {
  EXPECT_EQ(relate(at(kFirst, 100), at(kRestarted, 100)), Relation::kSame);
  EXPECT_EQ(relate(at(kFirst, 100), at(kRestarted, 200)), Relation::kAncestor);
  EXPECT_EQ(relate(at(kRestarted, 200), at(kFirst, 70)), Relation::kAhead);
  EXPECT_EQ(relate(at(kFirst, 101), at(kRestarted, 200)), Relation::kForked);
  EXPECT_EQ(relate(at(kFirst, 70), at(kRolledBack, 70)), Relation::kForked);
  EXPECT_EQ(relate(at(kFirst, 50), at(kRestored, 5000)), Relation::kAncestor);
  EXPECT_EQ(relate(at(kFirst, 51), at(kRestored, 5000)), Relation::kAbandoned);
  EXPECT_EQ(relate(at(kRestored, 5000), at(kRestarted, 200)), Relation::kSuperseding);
  EXPECT_EQ(relate(at(kFirst, 5000), at(kRestored, 6000)), Relation::kForked);
  Position foreign = at(kFirst, 7);
  foreign.header.database[0] = 1;
  EXPECT_EQ(relate(foreign, at(kFirst, 7)), Relation::kOtherDatabase);
}

TEST(Lineage, ForgetsEpochsThatMadeNoVersion) {
  EXPECT_EQ(kRestarted.with({9, 100, 101}).epochs().size(), 2);
  EXPECT_EQ(kRestarted.up_to(100).hash(), kFirst.hash());
}

TEST(Lineage, RefusesEpochsOutOfOrder) {
  std::string encoded;
  kRestarted.encode(encoded);
  encoded[encoded.size() - 2] = 0;
  ByteReader reader(encoded);
  EXPECT_EQ(code_thrown_by([&] { Lineage::decode(reader); }), Code::kCorrupt);
}

TEST(Position, IsNotAuthenticWithAnyByteChanged) {
  SeededRandom random(1);
  const PrimaryKey key = PrimaryKey::generate(random);
  Position position = at(kRestored, 6000);
  position.header.database = database_id_of(key.public_key());
  position.header.lineage_hash = position.lineage->hash();
  position.header.sign(key);
  const auto accepted = [&](Bytes encoded) {
    bool authentic = false;
    ByteReader reader(encoded);
    code_thrown_by([&] { authentic = Position::decode(reader).authentic(key.public_key()); });
    return authentic;
  };
  std::string encoded;
  position.encode(encoded);
  EXPECT_TRUE(accepted(encoded));
  for (char& byte : encoded) {
    byte ^= 1;
    EXPECT_FALSE(accepted(encoded)) << &byte - encoded.data();
    byte ^= 1;
  }
}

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

TEST(Witness, BelongsToOnePathAndOneProcess) {
  SimEnvironment world;
  Witness witness(world.disk, "/state", "/db");
  witness.save({.shown = {1, 5}});
  EXPECT_FALSE(Witness(world.disk, "/state", "/db2").read({}));
  EXPECT_FALSE(witness.read(DatabaseId{1}));
  EXPECT_EQ(code_thrown_by([&] { Witness(world.disk, "/state", "/x/../db/"); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { Witness(world.disk, "/db3/state", "/db3"); }), Code::kInvalid);
}

TEST(RestoreId, GrowsWhateverTheClockSays) {
  SimEnvironment world;
  const uint64_t first = next_restore_id(0, world);
  world.clock.jump(-std::chrono::years(10));
  EXPECT_GT(next_restore_id(first, world), first);
}

}  // namespace
}  // namespace tidemark
