#include "transfer/spilled_tree.h"

#include "transfer/fixture.h"

namespace tidemark {
namespace {

std::unique_ptr<File> scratch_file(SimDisk& disk) { return disk.open("/spill", Open::kCreate); }

TEST(SpilledTree, GivesTheSameChunksFromAnyPointOn) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SimDisk disk;
    History history(seed);
    const Version base = history.advance(100)->version();
    if (seed % 3 != 0) history.primary->checkpoint();
    SnapshotPtr target = history.advance(30);
    const Floors floors(seed % 2 == 0 ? 0 : base);
    const ChunkLimits limits = history.small_chunks();
    const Body expected = drain(Encoder(target, floors, limits));

    Encoder encoder(target, floors, limits);
    Body body;
    for (uint64_t left = history.below(expected.size()); left > 0; --left)
      body.push_back(encoder.next(next_threads()).raw);
    history.advance(20);
    if (seed % 5 < 2) history.primary->checkpoint();
    encoder.move_to(spill(*target, scratch_file(disk), UINT64_MAX).tree);
    target.reset();
    for (int round = 0; round < 4; ++round) {
      history.advance(40);
      history.primary->checkpoint();
    }
    while (!encoder.done()) body.push_back(encoder.next(next_threads()).raw);
    EXPECT_TRUE(body == expected) << seed;
  }
}

TEST(SpilledTree, KeepsNoPageInMemory) {
  SimDisk disk;
  const auto held_with = [](const auto& holder_of) {
    History history(1);
    [[maybe_unused]] const auto holder = holder_of(history.advance(100));
    for (int round = 0; round < 3; ++round) {
      history.primary->checkpoint();
      history.advance(10);
    }
    return history.primary->stats().held_memory_bytes;
  };
  const uint64_t with_none = held_with([](const SnapshotPtr&) { return 0; });
  EXPECT_GT(held_with([](const SnapshotPtr& snapshot) { return snapshot; }), with_none);
  EXPECT_EQ(held_with([&](const SnapshotPtr& snapshot) {
              return spill(*snapshot, scratch_file(disk), UINT64_MAX);
            }),
            with_none);
}

TEST(SpilledTree, LeavesAnOlderSnapshotItsPages) {
  SimDisk disk;
  History history(1);
  const SnapshotPtr older = history.advance(100);
  const Body expected = drain(Encoder(older, Floors()));
  const SpilledTree spilled = spill(*history.advance(3), scratch_file(disk), UINT64_MAX);
  history.advance(300);
  history.primary->checkpoint();
  history.advance(300);
  EXPECT_TRUE(drain(Encoder(older, Floors())) == expected);
}

TEST(SpilledTree, KeepsToItsLimitAndChecksWhatItReads) {
  SimDisk disk;
  History history(1);
  const SnapshotPtr target = history.advance(100);
  const auto code_of = [](const auto& work) -> std::optional<Code> {
    try {
      work();
      return std::nullopt;
    } catch (const Error& error) {
      return error.code();
    }
  };
  const SpilledTree spilled = spill(*target, scratch_file(disk), UINT64_MAX);
  EXPECT_EQ(code_of([&] { spill(*target, scratch_file(disk), spilled.file_bytes - 1); }), Code::kNoSpace);
  scratch_file(disk)->write(0, std::string(spilled.file_bytes / 2, 'x'));
  EXPECT_EQ(code_of([&] { drain(Encoder(spilled.tree, Floors())); }), Code::kIo);
}

TEST(SpilledTree, SyncsEachWriteUnlessItIsInAHurry) {
  History history(1);
  const SnapshotPtr target = history.advance(100);
  for (const bool has_time : {true, false}) {
    SimDisk disk;
    auto file = scratch_file(disk);
    std::map<DiskOperation::Kind, unsigned> counts;
    disk.set_fault_hook([&](const DiskOperation& operation) {
      ++counts[operation.kind];
      return DiskFault::kNone;
    });
    spill(*target, std::move(file), UINT64_MAX, [&](uint64_t) { return has_time; });
    EXPECT_GT(counts[DiskOperation::Kind::kWrite], 0);
    EXPECT_EQ(counts[DiskOperation::Kind::kSync], has_time ? counts[DiskOperation::Kind::kWrite] : 0);
  }
}

}  // namespace
}  // namespace tidemark
