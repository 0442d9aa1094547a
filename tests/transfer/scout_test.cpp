// Reading ahead for the chunks that are coming.
#include "store/disk/file_layout.h"
#include "store/spoil.h"
#include "transfer/fixture.h"

namespace tidemark {
namespace {

std::vector<Outline> outlines_of(const Body& body) {
  std::vector<Outline> outlines;
  for (const std::string& chunk : body) outlines.push_back(outline_of(chunk));
  return outlines;
}

TEST(Scout, AsksForTheLeavesOfLaterChunksBeforeTheFirstIsBuilt) {
  constexpr int kKeys = 6000;
  const auto put_every = [](int step, Bytes value) {
    Commit commit;
    for (int i = 0; i < kKeys; i += step) commit.put(fmt::format("key{:06}", i), value);
    return commit;
  };
  TestStore primary;
  TestStore follower;
  const SnapshotPtr base = primary.commit(put_every(1, "old"));
  {
    // On one thread, so that the leaves lie in key order, as windows of reading ahead take for granted.
    Rebuilder seeding(follower->stager().stage());
    for (const std::string& chunk : drain(Encoder(base, Floors(0)))) seeding.apply(chunk);
    follower.finish_staging(seeding.root(), *base);
  }
  follower.crash_and_reopen();
  const SnapshotPtr target = primary.commit(put_every(100, "new"));
  const Body body = drain(Encoder(target, Floors(base->version()), {.bytes = 200}));
  const std::vector<Outline> outlines = outlines_of(body);
  ASSERT_GT(body.size(), 5);

  Rebuilder rebuilder(follower->stager().stage());
  std::vector<std::pair<uint64_t, uint64_t>> asked;
  follower.disk().set_prefetch_hook(
      [&](uint64_t offset, uint64_t size) { asked.emplace_back(offset, size); });
  rebuilder.read_ahead(body[0], std::span(outlines).subspan(1), nullptr);
  follower.disk().set_prefetch_hook({});

  const FileLayout layout(kTinyPages);
  for (int i = 0; i < kKeys; i += 100) {
    const Extent leaf = layout.extent(page_of(*follower->current(), fmt::format("key{:06}", i)).where);
    // It may lie across two windows.
    for (const uint64_t byte : {leaf.offset, leaf.end() - 1}) {
      const auto covers = [&](const auto& range) { return byte - range.first < range.second; };
      EXPECT_TRUE(std::ranges::any_of(asked, covers)) << i;
    }
  }
}

TEST(Scout, ChangesNoTreeWhateverItIsToldIsComing) {
  for (uint64_t seed = 0; seed < histories(); ++seed) {
    History history(seed);
    TestStore follower;
    const SnapshotPtr base = history.advance(30);
    follower.stage_to(drain(Encoder(base, Floors(0))), *base);
    const SnapshotPtr target = history.advance(30);
    const Body body = drain(Encoder(target, Floors(base->version()), history.small_chunks()));
    std::vector<Outline> outlines = outlines_of(body);
    if (seed % 2 == 1) std::ranges::shuffle(outlines, std::mt19937_64(seed));

    const SpareThreads threads = next_threads();
    Rebuilder rebuilder(follower->stager().stage());
    for (size_t i = 0; i < body.size(); ++i) {
      rebuilder.read_ahead(body[i], std::span(outlines).subspan(i + 1, history.below(body.size() - i)),
                           threads.executor);
      rebuilder.apply(body[i], threads);
    }
    follower.finish_staging(rebuilder.root(), *target);
    follower.expect_equal(*target);
  }
}

}  // namespace
}  // namespace tidemark
