// Reading a window of ids in steps, while more arrive.
#include <gtest/gtest.h>

#include "store/id_window.h"

namespace tidemark {
namespace {

CommitId id_of(Version version) { return {version * 0x9e3779b97f4a7c15, version * 0xc2b2ae3d27d4eb4f >> 20}; }

TEST(IdCursor, GivesEveryIdThatTheWindowHadAndHasNotDroppedSince) {
  constexpr size_t kSlots = 2000;
  for (const Version held : {Version{0}, Version{500}, Version{1990}, Version{5000}}) {
    IdWindow window(kSlots);
    Version version = 0;
    const auto add = [&] {
      ++version;
      window.add(id_of(version), {.version = version, .operations = 7});
    };
    while (version < held) add();

    IdCursor cursor;
    window.begin(cursor);
    for (; !window.find_buckets(cursor, 50); add()) ASSERT_LT(version, held + kSlots);
    IdWindow copy(kSlots);
    for (IdWindow::Stored stored; !(stored = window.store_next(cursor, 50)).slots.empty(); add())
      copy.load(stored.before, stored.slots);

    for (Version each = window.dropped_before() + 1; each <= version; ++each)
      EXPECT_EQ(copy.find(id_of(each)).value_or(IdOutcome()).version, each <= held ? each : 0);
  }
}

}  // namespace
}  // namespace tidemark
