// Witnesses that an earlier release writes where a later one has run. No golden file can be that new.
#include <gtest/gtest.h>

#include "history/copy_count.h"
#include "history/witness_file.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

class OlderWitness : public testing::Test {
 protected:
  void write(const WitnessSlot& slot, uint32_t format) {
    const Envelope envelope{"TIDEWITN", format, 1};
    const std::string current = slot.encode();
    const std::string block =
        envelope.wrap(Envelope{"TIDEWITN", 3, 1}.unwrap(current, "the witness").value());
    world.disk.remove(path);
    replace_file(world.disk, path, block);
  }
  bool passes_for_a_copy() { return WitnessFile(world.disk, "/state", "/db").read().value().copied; }

  // With 0.1.0, which leaves the canary and jumps to that version.
  void undo_an_upgrade(Version version) {
    write({.sequence = 1, .record = record}, 1);
    WitnessFile(world.disk, "/state", "/db").save(record);
    record.shown.version = version;
    write({.sequence = 1, .record = record}, 1);
  }
  // With 0.4.0, which leaves no key of its epoch and knows no far count.
  void move_here() {
    write({.sequence = 1, .record = record, .canary = make_canary(world.disk, path, {}), .closed = true}, 3);
  }
  void run_a_copy() {
    world.disk.make_directory("/var/tmp");
    FarCount{world.disk, path, "/db", record}.write(3);
  }

  SimEnvironment world;
  const Path path = WitnessFile(world.disk, "/state", "/db").path();
  WitnessRecord record{.shown = {1, 5}, .primary = true};
};

TEST_F(OlderWitness, OfARestoreAfterTheLastCanaryIsNoCopy) {
  undo_an_upgrade(world.clock.unix_micros());
  EXPECT_FALSE(passes_for_a_copy());
}

TEST_F(OlderWitness, FromBeforeTheLastCanaryIsACopy) {
  undo_an_upgrade(0);  // the simulated disk dates its files from 1
  EXPECT_TRUE(passes_for_a_copy());
}

TEST_F(OlderWitness, OfAMoveAfterARehearsalIsNoCopy) {
  run_a_copy();
  move_here();
  EXPECT_FALSE(passes_for_a_copy());
}

TEST_F(OlderWitness, OfAMoveBeforeACopyRanIsACopy) {
  move_here();
  run_a_copy();
  EXPECT_TRUE(passes_for_a_copy());
}

}  // namespace
}  // namespace tidemark
