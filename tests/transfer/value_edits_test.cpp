// Bodies that patch the parts of earlier targets, which their source no longer has.
#include "transfer/value_edits.h"

#include "transfer/fixture.h"

namespace tidemark {
namespace {

std::shared_ptr<const ValueEdits> edits_between(const SnapshotPtr& earlier, const SnapshotPtr& later,
                                                size_t most_bytes = 1 << 20) {
  return std::make_shared<const ValueEdits>(TargetTree::of(earlier), TargetTree::of(later), most_bytes,
                                            [] { return true; });
}

Body with_edits(const SnapshotPtr& target, Floors floors, EditSeries edits, ChunkLimits limits = {}) {
  Encoder encoder(target, std::move(floors), limits);
  encoder.patch_with(std::move(edits));
  return drain(std::move(encoder));
}

TEST(ValueEdits, FitWhateverPartsAReceiverHasThoughSomeAreCutShortOrMissing) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    TestStore receiver;
    SnapshotPtr target = history.advance(100);
    const Version base = seed % 2 == 0 ? 0 : target->version();
    if (base != 0) receiver.stage_to(drain(Encoder(target, Floors(0))), *target);
    EditSeries edits;
    Rebuilder rebuilder(receiver->stager().stage());
    for (uint64_t breaks = 1 + history.below(5);; --breaks) {
      for (uint64_t ends = 1 + history.below(2); ends > 0; --ends) {
        const SnapshotPtr earlier = std::exchange(target, history.advance(1U << history.below(6)));
        if (history.below(8) != 0)
          edits.push_back(edits_between(earlier, target, history.below(4) == 0 ? 100 : 1 << 20));
      }
      const Body body = with_edits(target, rebuilder.floors(Floors(base)), edits, history.small_chunks());
      for (const std::string& chunk :
           std::span(body).first(breaks == 0 ? body.size() : history.below(body.size())))
        rebuilder.apply(chunk, next_threads());
      if (breaks == 0) break;
      rebuilder.abandon_body(target->version());
    }
    receiver.finish_staging(rebuilder.root(), *target);
    receiver.expect_equal(*target);
  }
}

TEST(ValueEdits, SaveMostOfTheBytesOfSmallAndLargeValuesAcrossSeveralVersions) {
  for (const size_t size : {100, 5000}) {
    TestStore source;
    TestStore receiver;
    std::mt19937 random(1);
    std::vector<std::string> values(200, std::string(size, '\0'));
    for (std::string& value : values)
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
    const auto edit_all = [&](size_t at) {
      Commit commit;
      for (size_t i = 0; i < values.size(); ++i) {
        ++values[i][at];
        commit.put(std::to_string(i), values[i]);
      }
      return source.commit(commit);
    };
    const SnapshotPtr first = edit_all(0);
    receiver.stage_to(drain(Encoder(first, Floors(0))), *first);
    const SnapshotPtr second = edit_all(0);
    const SnapshotPtr third = edit_all(size / 2);
    const Floors floors(first->version());
    const Body body = with_edits(third, floors, {edits_between(first, second), edits_between(second, third)});
    EXPECT_LT(packed_size(body), packed_size(drain(Encoder(third, floors))) / 3);
    EXPECT_TRUE(receiver.rebuilds(body, *third));
    EXPECT_LT(edits_between(first, second, 500)->bytes(), 600);
  }
}

}  // namespace
}  // namespace tidemark
