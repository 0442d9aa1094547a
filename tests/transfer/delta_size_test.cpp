#include "transfer/delta_size.h"

#include "transfer/fixture.h"

namespace tidemark {
namespace {

uint64_t pages_of_delta(const SnapshotPtr& target, Version floor) {
  uint64_t pages = 0;
  for (Encoder encoder(target, Floors(floor)); !encoder.done();) pages += encoder.next().pages;
  return pages;
}

TEST(DeltaSize, IsEstimatedWhereChangesAreScatteredAndWhereTheyAreDense) {
  TestStore store;
  const auto write = [&](unsigned from, unsigned to, unsigned stride) {
    Commit commit;
    for (unsigned key = from; key < to; key += stride)
      commit.put(fmt::format("{:08}", key), std::string(60, static_cast<char>('a' + stride % 26)));
    return store.commit(commit);
  };
  const SnapshotPtr loaded = write(0, 40'000, 1);
  const SnapshotPtr scattered = write(0, 40'000, 97);
  const SnapshotPtr target = write(30'000, 36'000, 2);
  for (const Version floor : {Version{0}, loaded->version(), scattered->version()}) {
    const auto exact = static_cast<double>(pages_of_delta(target, floor));
    EXPECT_NEAR(static_cast<double>(estimate_delta_pages(*target, floor).value_or(0)), exact, exact / 5);
  }
  EXPECT_EQ(estimate_delta_pages(*target, target->version()), 0U);
}

}  // namespace
}  // namespace tidemark
