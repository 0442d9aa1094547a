// A follower's inbox keeps chunks across an upgrade, so those that 0.6.0 added must still rebuild.
#include <fstream>

#include "support/kept_changes.h"
#include "transfer/fixture.h"

namespace tidemark {
namespace {

class GoldenChunks : public testing::Test {
 protected:
  SnapshotPtr put_every(int stride, std::string_view state) {
    Commit commit;
    for (int i = 0; i < 800; i += stride)
      commit.put(fmt::format("box/{:04}", i), fmt::format("{:.<90}{}", state, i));
    return source.commit(commit);
  }

  static std::string golden(const char* name) {
    return unpack(read_file(system_environment().disk, Path(TIDEMARK_GOLDEN) / "0.6.0" / name));
  }

  TestStore source;
  const SnapshotPtr first = put_every(1, "at sea");
  const SnapshotPtr second = put_every(50, "at bay");
  const SnapshotPtr third = put_every(75, "landed");
};

TEST_F(GoldenChunks, DISABLED_Write) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  const auto save = [&](Encoder encoder, const char* name) {
    std::ofstream(Path(out) / name, std::ios::binary)
        << pack(encoder.next().raw, Effort::kNormal, Packing::kColumns);
    ASSERT_TRUE(encoder.done());
  };
  Encoder snapshot(first, Floors(0));
  snapshot.send_stored_leaves(true);
  save(std::move(snapshot), "stored-leaves.chunk");
  KeptChanges kept;
  kept.add_step(first, second);
  kept.add_step(second, third);
  save(kept.blind_delta(third, {first->version(), second->version()}), "blind-delta.chunk");
}

TEST_F(GoldenChunks, StoredLeavesAndThenABlindDeltaRebuild) {
  const std::string stored = golden("stored-leaves.chunk");
  const std::string blind = golden("blind-delta.chunk");
  ASSERT_TRUE(describe_chunk(stored).has_stored_leaves);
  ASSERT_GT(describe_chunk(blind).patched, 0);
  TestStore follower;
  follower.stage_to({stored}, *first);
  follower.expect_equal(*first);
  follower.stage_to({blind}, *third);
  follower.expect_equal(*third);
}

}  // namespace
}  // namespace tidemark
