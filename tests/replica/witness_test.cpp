#include "history/witness.h"

#include <gtest/gtest.h>

#include <set>

#include "support/code_thrown_by.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

// As Witness does, it saves only a change.
void update(auto&& witness, const auto& change) {
  WitnessRecord record = witness.read().value();
  if (change(record)) witness.save(record);
}

bool doubt(WitnessRecord& witnessed) {
  return std::exchange(witnessed.doubt, Doubt::kNeedsVoucher) != Doubt::kNeedsVoucher;
}

TEST(Witness, KeepsEveryChangeThroughAPowerLossAndFailedWritesAndSyncs) {
  for (uint64_t seed = 1; seed <= 600; ++seed) {
    SimEnvironment world(seed);
    const bool tallies = seed > 300;
    world.disk.set_keeps_tallies(tallies);
    Version written = 1;
    {
      WitnessFile witness(world.disk, "/state", "/db");
      witness.save({.shown = {1, written}});
      for (uint64_t left = world.random.below(30); left > 0; --left) {
        const auto advance = [&](WitnessRecord& witnessed) {
          return (witnessed.shown.version = written + 1) > 0;
        };
        update(witness, advance);
        ++written;
        EXPECT_FALSE(witness.trouble());
        if (!world.random.chance(0.7)) continue;
        world.disk.fault_after(tallies ? 0 : world.random.below(3), DiskFault::kError);
        EXPECT_EQ(code_thrown_by([&] { update(witness, advance); }), Code::kIo);
        EXPECT_TRUE(witness.trouble());
      }
    }
    world.disk.crash();
    const auto witnessed = WitnessFile(world.disk, "/state", "/db").read();
    ASSERT_TRUE(witnessed) << seed;
    EXPECT_GE(witnessed->shown.version, written) << seed;
  }
}

WitnessRecord with_header(Version version) {
  return {.shown = {1, version}, .header = SignedHeader{.point = {1, version}}};
}

TEST(Witness, KeepsTheHeaderOfWhatWasShownInOneSyncWhereverThePowerFails) {
  int tally_ahead = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SimEnvironment world(seed);
    world.disk.set_keeps_tallies(true);
    Version shown = 5;
    {
      WitnessFile witness(world.disk, "/state", "/db");
      witness.save(with_header(shown));
      int syncs = 0;
      world.disk.set_fault_hook([&](const DiskOperation& operation) {
        syncs += operation.kind == DiskOperation::Kind::kSync ? 1 : 0;
        return DiskFault::kNone;
      });
      witness.save(with_header(++shown));
      world.disk.set_fault_hook({});
      ASSERT_EQ(syncs, 1);
      world.disk.fault_after(seed % 30, DiskFault::kHalt);
      code_thrown_by([&] {
        for (;; ++shown) {
          if (shown % 3 == 0) witness.look_after();
          witness.save(with_header(shown + 1));
        }
      });
    }
    world.disk.crash();
    const WitnessRecord found = WitnessFile(world.disk, "/state", "/db").read().value();
    ASSERT_FALSE(found.copied) << seed;
    ASSERT_GE(found.shown.version, shown) << seed;
    ASSERT_GE(found.header.value().point.version, shown) << seed;
    tally_ahead += found.header->point != found.shown ? 1 : 0;
  }
  EXPECT_GT(tally_ahead, 0);
}

TEST(Witness, ACopyInPlaceFromTwoHeadersAgoIsToldAndALaterOneTakesNoVersionBack) {
  for (const Version later : {1, 2}) {
    SimEnvironment world;
    world.disk.set_keeps_tallies(true);
    std::optional<WitnessFile> witness(std::in_place, world.disk, "/state", "/db");
    witness->save(with_header(5));
    const Path file = witness->path();
    const std::string old = read_file(world.disk, file);
    for (Version version = 6; version <= 5 + later; ++version) witness->save(with_header(version));
    world.disk.halt();
    witness.reset();
    world.disk.crash();
    world.disk.open(file, Open::kExisting)->write(0, old);
    const WitnessRecord found = WitnessFile(world.disk, "/state", "/db").read().value();
    EXPECT_EQ(found.copied, later == 2);
    EXPECT_EQ(found.shown.version, later == 2 ? 5 : 6);
  }
}

// A tally spares the slots most writes, and tells copies that are otherwise left to the canary.
class WitnessOnAnyDisk : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(KeepsTallies, WitnessOnAnyDisk, testing::Bool());

TEST_P(WitnessOnAnyDisk, TellsACopyOfItselfWhereverAStartIsCutShort) {
  for (const bool touched : {false, true}) {
    for (const Path directory : {"/db", "/moved"}) {
      for (uint64_t changes = 0; changes < 60; ++changes) {
        SimEnvironment world(changes);
        world.disk.set_keeps_tallies(GetParam());
        world.disk.make_directory("/db");
        WitnessFile(world.disk, "/state", "/db").save({.shown = {1, 5}});
        world.disk.copy_tree(world.disk, "/db", directory);
        if (directory != "/db") world.disk.remove_tree("/db");
        if (touched) world.disk.touch_tree("/state");
        world.disk.fault_after(changes / 2, DiskFault::kHalt);
        code_thrown_by([&] { WitnessFile(world.disk, "/state", directory); });
        changes % 2 == 0 ? world.disk.crash() : world.disk.restart();
        const WitnessRecord found = WitnessFile(world.disk, "/state", directory).read().value();
        EXPECT_EQ(found.copied, touched) << changes;
      }
    }
  }
}

TEST_P(WitnessOnAnyDisk, TellsOldBytesThatWerePutBackInPlace) {
  for (const bool same_run : {false, true}) {
    SimEnvironment world;
    world.disk.set_keeps_tallies(GetParam());
    std::optional<WitnessFile> witness(std::in_place, world.disk, "/state", "/db");
    witness->save({.shown = {1, 5}});
    const Path file = witness->path();
    const std::string old = read_file(world.disk, file);
    if (!same_run) witness.emplace(world.disk, "/state", "/db");
    witness->save({.shown = {1, 6}});
    if (same_run) witness->look_after();
    witness.reset();
    world.disk.open(file, Open::kExisting)->write(0, old);
    EXPECT_TRUE(WitnessFile(world.disk, "/state", "/db").read().value().copied) << same_run;
  }
}

TEST_P(WitnessOnAnyDisk, RaisesNoAlarmWhereverARenewalOfItsCanaryIsCutShort) {
  for (uint64_t changes = 0; changes < 100; ++changes) {
    SimEnvironment world(changes);
    world.disk.set_keeps_tallies(GetParam());
    WitnessFile(world.disk, "/state", "/db").save({.shown = {1, 5}});
    world.disk.fault_after(changes / 2, DiskFault::kHalt);
    code_thrown_by([&] {
      WitnessFile witness(world.disk, "/state", "/db");
      for (Version version = 6; version < 10; ++version) {
        witness.save({.shown = {1, version}});
        witness.look_after();
      }
    });
    world.disk.fault_after(0, DiskFault::kNone);
    changes % 2 == 0 ? world.disk.crash() : world.disk.restart();
    EXPECT_FALSE(WitnessFile(world.disk, "/state", "/db").read().value().copied) << changes;
  }
}

WitnessRecord of_lone_primary(Version version) { return {.shown = {1, version}, .primary = true}; }

// As a tool leaves them that writes over the same files, and puts their attributes back too.
void copy_over(SimDisk& disk, SimDisk& old, bool removes_newer_names) {
  SimDisk newer;
  newer.copy_tree(disk, "/state", "/state");
  disk.copy_tree(old, "/state", "/state");
  for (const Path& file : old.files("/state")) {
    if (!newer.exists(file)) disk.touch_tree(file);
  }
  for (const Path& file : newer.files("/state")) {
    if (removes_newer_names || old.exists(file)) continue;
    SimDisk both;
    both.copy_tree(newer, file.parent_path(), file.parent_path());
    for (const Path& name : old.files(file.parent_path())) both.open(name, Open::kCreate);
    disk.copy_tree(both, file.parent_path(), file.parent_path());
  }
}

TEST_P(WitnessOnAnyDisk, ACopyOfALonePrimarysLastMomentTakesNoVersionBackUntold) {
  for (const bool removes_newer_names : {false, true}) {
    SimEnvironment world;
    world.disk.set_keeps_tallies(GetParam());
    SimDisk old;
    {
      WitnessFile witness(world.disk, "/state", "/db");
      witness.save(of_lone_primary(5));
      witness.save(of_lone_primary(6));
      old.copy_tree(world.disk, "/state", "/state");
      witness.save(of_lone_primary(7));
      world.disk.halt();
    }
    world.disk.crash(0);
    copy_over(world.disk, old, removes_newer_names);
    const WitnessRecord found = WitnessFile(world.disk, "/state", "/db").read().value();
    EXPECT_TRUE(found.copied || found.shown.version == 7) << removes_newer_names;
  }
}

TEST(Witness, ALonePrimarysMovesOnInOneSyncAndKnowsItsVersionWhateverBefallsTheName) {
  enum class Name : uint8_t { kStays, kIsRenamedBack, kIsRemoved };
  for (const Name name : {Name::kStays, Name::kIsRenamedBack, Name::kIsRemoved}) {
    SimEnvironment world;
    Path folder;
    Path old_name;
    {
      WitnessFile witness(world.disk, "/state", "/db");
      witness.save(of_lone_primary(5));
      witness.look_after();
      folder = Path(witness.path()).replace_extension(".tally");
      old_name = world.disk.files(folder).at(0);
      int syncs = 0;
      world.disk.set_fault_hook([&](const DiskOperation& operation) {
        using enum DiskOperation::Kind;
        syncs += operation.kind == kSync || operation.kind == kSyncDirectory ? 1 : 0;
        return DiskFault::kNone;
      });
      for (Version version = 6; version <= 15; ++version) witness.save(of_lone_primary(version));
      EXPECT_EQ(syncs, 10);
      world.disk.set_fault_hook({});
      world.disk.halt();
    }
    world.disk.crash(0);
    if (name == Name::kIsRenamedBack) world.disk.rename(world.disk.files(folder).at(0), old_name);
    if (name == Name::kIsRemoved) world.disk.remove(world.disk.files(folder).at(0));
    const WitnessRecord found = WitnessFile(world.disk, "/state", "/db").read().value();
    EXPECT_EQ(found.copied, name == Name::kIsRemoved);
    EXPECT_EQ(found.shown.version, 15);
  }
}

TEST(Witness, ANewOneIsNoCopyForWhatTheLastHadCounted) {
  SimEnvironment world;
  for (const Version last : {40, 2}) {
    Path path;
    {
      WitnessFile witness(world.disk, "/state", "/db");
      path = witness.path();
      for (Version version = 1; version <= last; ++version) {
        witness.look_after();
        witness.save(of_lone_primary(version));
      }
    }
    EXPECT_TRUE(WitnessFile(world.disk, "/state", "/db").read() == of_lone_primary(last));
    world.disk.remove(path);
  }
}

TEST_P(WitnessOnAnyDisk, NoCrashOrFailedCallMakesALonePrimarysWitnessPassForACopy) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SimEnvironment world(seed);
    world.disk.set_keeps_tallies(GetParam());
    WitnessFile(world.disk, "/state", "/db").save(of_lone_primary(5));
    Version next = 5;
    Version saved = 5;
    for (int run = 0; run < 4; ++run) {
      world.disk.set_fault_hook([&](const DiskOperation& operation) {
        if (operation.kind == DiskOperation::Kind::kRead || !world.random.chance(0.04))
          return DiskFault::kNone;
        return seed % 2 == 0 || world.random.chance(0.3) ? DiskFault::kHalt : DiskFault::kError;
      });
      code_thrown_by([&] {
        WitnessFile witness(world.disk, "/state", "/db");
        for (int step = 0; step < 8; ++step) {
          if (!code_thrown_by([&] { witness.save(of_lone_primary(++next)); })) saved = next;
          if (world.random.chance(0.3)) code_thrown_by([&] { witness.look_after(); });
        }
      });
      world.disk.set_fault_hook({});
      world.random.chance(0.5) ? world.disk.crash() : world.disk.restart();
    }
    const WitnessRecord found = WitnessFile(world.disk, "/state", "/db").read().value();
    ASSERT_FALSE(found.copied) << seed;
    ASSERT_GE(found.shown.version, saved) << seed;
  }
}

TEST_P(WitnessOnAnyDisk, RaisesNoAlarmForANamedTallyThatWasDeletedWhileItsNodeRan) {
  SimEnvironment world;
  world.disk.set_keeps_tallies(GetParam());
  {
    WitnessFile witness(world.disk, "/state", "/db");
    witness.save(of_lone_primary(5));
    const Path folder = Path(witness.path()).replace_extension(".tally");
    world.disk.remove_tree(folder);
    witness.save(of_lone_primary(6));
    witness.look_after();
    EXPECT_EQ(world.disk.files(folder).size(), 1);
  }
  EXPECT_TRUE(WitnessFile(world.disk, "/state", "/db").read() == of_lone_primary(6));
}

TEST_P(WitnessOnAnyDisk, RaisesNoAlarmForACanaryThatWasTouchedWhileItsNodeRan) {
  SimEnvironment world;
  world.disk.set_keeps_tallies(GetParam());
  {
    WitnessFile witness(world.disk, "/state", "/db");
    witness.save({.shown = {1, 5}});
    world.disk.touch_tree("/state");
    witness.look_after();
  }
  EXPECT_FALSE(WitnessFile(world.disk, "/state", "/db").read().value().copied);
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

TEST_P(WitnessOnAnyDisk, KeepsItsFenceThroughOneUnreadableSlotAndRefusesTwo) {
  for (uint64_t block = 0; block < 3; ++block) {
    std::set<uint64_t> bad;
    SimEnvironment world;
    world.disk.set_keeps_tallies(GetParam());
    spoil_blocks(world.disk, bad);
    const auto open = [&] { return WitnessFile(world.disk, "/state", "/db"); };
    open().save({.shown = {1, 5}});
    open().save({.shown = {1, 6}, .fenced_by = 9});

    bad = {block, (block + 1) % 3};
    EXPECT_EQ(code_thrown_by(open), Code::kIo);
    bad = {block};
    EXPECT_EQ(open().read().value().fenced_by, 9);
    bad.insert((block + 1) % 3);
    EXPECT_EQ(open().read().value().fenced_by, 9);
    bad.insert((block + 2) % 3);
    EXPECT_EQ(open().read().value().fenced_by, 9);
    for (const Version version : {7, 8}) open().save({.shown = {1, version}});
    EXPECT_EQ(open().read().value().shown.version, 8);
  }
}

bool advance(WitnessRecord& witnessed) { return ++witnessed.shown.version > 0; }

TEST_P(WitnessOnAnyDisk, KeepsItsNewestVersionThroughAnyOneBadBlock) {
  for (const bool readable : {false, true}) {
    for (uint64_t block = 0; block < 6; ++block) {
      SimEnvironment world;
      world.disk.set_keeps_tallies(GetParam());
      Path path;
      {
        WitnessFile witness(world.disk, "/state", "/db");
        witness.save({.shown = {1, 5}});
        update(witness, advance);
        path = witness.path();
      }
      std::set<uint64_t> bad{block};
      if (readable) {
        world.disk.rot(path, block * 4096 + 30);
      } else {
        spoil_blocks(world.disk, bad);
      }
      EXPECT_EQ(WitnessFile(world.disk, "/state", "/db").read().value().shown.version, 6) << block;
    }
  }
}

TEST_P(WitnessOnAnyDisk, KeepsADoubtThatItFoundInOneCopyThroughABadBlock) {
  for (uint64_t block = 0; block < 6; ++block) {
    SimEnvironment world;
    world.disk.set_keeps_tallies(GetParam());
    const auto open = [&] { return WitnessFile(world.disk, "/state", "/db"); };
    const Path path = open().path();
    open().save({.shown = {1, 5}});
    {
      WitnessFile witness = open();
      world.disk.set_fault_hook([&, changes = 0](const DiskOperation&) mutable {
        if (++changes == 2) world.disk.halt();
        return DiskFault::kNone;
      });
      EXPECT_EQ(code_thrown_by([&] { update(witness, doubt); }), Code::kIo);
    }
    world.disk.set_fault_hook({});
    world.disk.restart();
    update(open(), doubt);
    world.disk.rot(path, block * 4096 + 30);
    EXPECT_EQ(open().read().value().doubt, Doubt::kNeedsVoucher) << block;
  }
}

TEST_P(WitnessOnAnyDisk, KeepsADoubtThatItFoundAfterAFailedSyncThroughAPowerLoss) {
  int lost = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimEnvironment world(seed);
    world.disk.set_keeps_tallies(GetParam());
    const auto open = [&] { return WitnessFile(world.disk, "/state", "/db"); };
    open().save({.shown = {1, 5}});
    {
      WitnessFile witness = open();
      world.disk.set_fault_hook([](const DiskOperation& operation) {
        return operation.kind == DiskOperation::Kind::kSync ? DiskFault::kError : DiskFault::kNone;
      });
      EXPECT_EQ(code_thrown_by([&] { update(witness, doubt); }), Code::kIo);
    }
    world.disk.set_fault_hook({});
    update(open(), doubt);
    world.disk.crash();
    lost += open().read().value().doubt != Doubt::kNeedsVoucher;
  }
  EXPECT_EQ(lost, 0);
}

enum Fault : uint8_t { kKill = 1, kPowerLoss = 2, kFailedWrite = 4, kFailedSync = 8, kBadBlock = 16 };

// Whether a random run with these faults, and one bad block at most, goes below what the witness owes.
// A state that was read at a start counts as durable.
bool loses_a_state(uint64_t seed, unsigned faults) {
  SimEnvironment world(seed);
  SimDisk& disk = world.disk;
  disk.set_keeps_tallies(seed > 200);
  auto& random = world.random;
  std::optional<WitnessFile> witness(std::in_place, disk, "/state", "/db");
  const Path path = witness->path();
  witness->save({.shown = {1, 1}});
  Version next = 1;
  Version written = 1;
  bool spoiled = false;
  bool calm = false;
  std::optional<uint64_t> unreadable;
  const auto show = [&] {
    const Version version = ++next;
    const auto change = [&](WitnessRecord& witnessed) { return (witnessed.shown.version = version) > 0; };
    if (!code_thrown_by([&] { update(*witness, change); })) written = version;
  };
  disk.set_fault_hook([&](const DiskOperation& operation) {
    using Kind = DiskOperation::Kind;
    if (operation.kind == Kind::kRead) {
      return unreadable == operation.offset / 4096 ? DiskFault::kError : DiskFault::kNone;
    }
    if (operation.size == 4096 && unreadable == operation.offset / 4096) unreadable.reset();
    if (calm) return DiskFault::kNone;
    if ((faults & (kKill | kPowerLoss)) != 0 && random.chance(0.1)) disk.halt();
    const unsigned fault = operation.kind == Kind::kWrite ? kFailedWrite : kFailedSync;
    return (faults & fault) != 0 && random.chance(0.2) ? DiskFault::kError : DiskFault::kNone;
  });
  for (int run = 0; run < 6; ++run) {
    for (uint64_t left = random.below(5); witness && left > 0 && !disk.halted(); --left) {
      if (random.chance(0.5)) {
        show();
      } else if (random.chance(0.6)) {
        code_thrown_by([&] { witness->look_after(); });
      } else if (!code_thrown_by([&] { witness->save({.shown = {1, ++next}}); })) {
        written = next;
      }
    }
    witness.reset();
    if ((faults & kPowerLoss) != 0 && ((faults & kKill) == 0 || random.chance(0.5))) {
      disk.crash();
    } else {
      disk.restart();
    }
    if ((faults & kBadBlock) != 0 && !spoiled && random.chance(0.3)) {
      spoiled = true;
      if (random.chance(0.5)) {
        disk.rot(path, random.below(6) * 4096 + 30);
      } else {
        unreadable = random.below(6);
      }
    }
    calm = run == 5;
    if (code_thrown_by([&] { witness.emplace(disk, "/state", "/db"); })) continue;
    const Version found = witness->read().value_or(WitnessRecord()).shown.version;
    if (found < written) return true;
    written = found;
  }
  return false;
}

TEST(Witness, LosesNothingThatItOwesUnderMixedFaults) {
  for (unsigned faults = 1; faults < 32; ++faults) {
    if ((faults & (kKill | kPowerLoss)) == 0) continue;
    for (uint64_t seed = 1; seed <= 400; ++seed)
      ASSERT_FALSE(loses_a_state(seed, faults)) << faults << " " << seed;
  }
}

TEST_P(WitnessOnAnyDisk, KeepsItsNewestVersionThroughTwoFailedWritesAndAKill) {
  int lost = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimEnvironment world(seed);
    world.disk.set_keeps_tallies(GetParam());
    {
      WitnessFile witness(world.disk, "/state", "/db");
      witness.save({.shown = {1, 5}});
      update(witness, advance);
      for (const uint64_t copy : {1, 0}) {
        world.disk.fault_after(copy, DiskFault::kError);
        code_thrown_by([&] { update(witness, advance); });
      }
    }
    world.disk.restart();
    lost += WitnessFile(world.disk, "/state", "/db").read().value().shown.version < 6;
  }
  EXPECT_EQ(lost, 0);
}

TEST_P(WitnessOnAnyDisk, KeepsADurableStateThroughFailedSyncsInTwoRunsAndAPowerLoss) {
  int lost = 0;
  for (uint64_t seed = 1; seed <= 20000; ++seed) {
    SimEnvironment world(seed);
    world.disk.set_keeps_tallies(GetParam());
    const auto open = [&] { return WitnessFile(world.disk, "/state", "/db"); };
    open().save({.shown = {1, 5}});
    for (int run = 0; run < 2; ++run) {
      WitnessFile witness = open();
      world.disk.fault_after(2, DiskFault::kError);
      code_thrown_by([&] { update(witness, advance); });
    }
    update(open(), advance);
    world.disk.crash(0.9);
    lost += !open().read();
  }
  EXPECT_EQ(lost, 0);
}

TEST(Witness, BelongsToOnePathAndOneProcess) {
  SimEnvironment world;
  WitnessFile witness(world.disk, "/state", "/db");
  witness.save({.shown = {1, 5}});
  EXPECT_FALSE(WitnessFile(world.disk, "/state", "/db2").read());
  EXPECT_EQ(Witness(witness, DatabaseId{1}).standing().state(), Standing::State::kUnknown);
  EXPECT_EQ(code_thrown_by([&] { WitnessFile(world.disk, "/state", "/x/../db/"); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { WitnessFile(world.disk, "/db3/state", "/db3"); }), Code::kInvalid);
}

}  // namespace
}  // namespace tidemark
