// What the caches spare a checkpoint, and that they never give it or a reader anything stale.
#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/churn.h"
#include "store/disk/page_sink.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

PageHandle parent_of_two(uint64_t first_child, uint64_t second_child, Version birth = 1) {
  Page* page = PagePool::take(Geometry().page_size);
  const std::array cells{Cell{.ref = {1, Digest{1}, first_child}},
                         Cell{.key = {"m"}, .ref = {birth, Digest{2}, second_child}}};
  PageWriter(*page).fill(1, cells);
  return PageHandle::adopt(page);
}

// A hash leaves out where the children lie, so it cannot tell these two pages apart.
TEST(CachedRecords, OfAFreedSegmentNeverStandInForThoseThatTakeTheirPlace) {
  SimEnvironment world(1);
  world.disk.make_directory("/db");
  const auto data = world.disk.open("/db/data", Open::kCreate);
  Health health;
  PageFile file(*data, health, Geometry(), 8 << 20, SegmentUse(Geometry()));
  file.records().cache().set_capacity(1 << 20);
  std::vector<uint64_t> places;
  for (const uint64_t child : {0x1111, 0x2222}) {
    const PageHandle page = parent_of_two(child, child + 1);
    PageSink sink(file);
    const Ref ref{1, page->hash(), sink.add_whole(*page, 1)};
    sink.flush();
    EXPECT_EQ(file.load(ref, Access::kKeep)->where(0), child);
    file.space().release(file.layout().segment_of(ref.where));
    places.push_back(ref.where);
  }
  ASSERT_EQ(places.front(), places.back());
}

TEST(CachedRecords, NoteAChainUntilItsPlaceIsTakenAgain) {
  ChainNotes notes;
  notes.resize(4096);
  const uint64_t where = Ref::kRecord | Ref::kPatch | 77;
  notes.add(where, std::array<uint64_t, 2>{5, 6});
  EXPECT_THAT(notes.find(where), testing::ElementsAre(where, 5, 6));
  for (uint64_t other = where + 1; other < where + 500; ++other) {
    ASSERT_TRUE(notes.find(other).empty());
    notes.erase(other);
  }
  EXPECT_EQ(notes.find(where).size(), 3);
  notes.erase(where);
  EXPECT_TRUE(notes.find(where).empty());
  notes.add(where, std::vector<uint64_t>(ChainNotes::kLongest, 5));
  EXPECT_TRUE(notes.find(where).empty());
}

TEST(CachedRecords, APatchOfAParentHoldsOnlyWhatDiffersInItsPointers) {
  const PageHandle earlier = parent_of_two(0x1111, 0x2222);
  std::string earlier_flat;
  PageImage::flatten(*earlier, earlier_flat);
  for (const auto& [page, most_bytes] : {std::pair(parent_of_two(0x1111, 0x2222), 6),
                                         {parent_of_two(0x3333, 0x2222), 12},
                                         {parent_of_two(0x1111, ~Ref::kInMemory), 14},
                                         {parent_of_two(0x3333, 0x4444, 2), 60}}) {
    std::string flat;
    std::string patched;
    PageImage::flatten(*page, flat);
    const auto record = patch_record(7, *earlier, flat, kPatchHeaderBytes + most_bytes);
    ASSERT_TRUE(record) << most_bytes;
    expand_patch(*record, earlier_flat, patched);
    EXPECT_EQ(patched, flat);
    EXPECT_FALSE(patch_record(7, *earlier, flat, record->size() - 1));
  }
}

TEST(CachedRecords, LetAHotParentBePatchedInShortChainsThatOutlastACrash) {
  ChurnedStore store(1, 20'000);
  store.options.cache_bytes = 256 << 10;
  store.open();
  size_t patched = 0;
  for (int round = 0; round < 300; ++round) {
    store.touch(5000 + round * 7 % 40);
    store->checkpoint();
    const SnapshotPtr current = store->current();
    auto& file = const_cast<PageFile&>(dynamic_cast<const PageFile&>(current->pages()));
    ASSERT_TRUE(file.records().has_cache());
    Ref parent = current->root();
    for (PageHandle page; (page = file.load(parent, Access::kKeep))->level() > 1;)
      parent = page->ref(page->child_for(TestStore::key(5020)));
    const ChainPlaces chain = file.records().trace(parent.where);
    ASSERT_EQ(chain, file.records().trace(parent.where, Access::kFromDisk));
    ASSERT_LE(chain.size(), ChainNotes::kLongest);
    ASSERT_TRUE(PageWriter::same(*file.load(parent, Access::kFromDisk), *file.load(parent, Access::kKeep)));
    patched += parent.patch() ? 1 : 0;
  }
  EXPECT_GT(patched, 200);
  store.crash();
  store.expect_whole();
}

TEST(CachedRecords, GetMostOfTheCacheSoonerWhereThePagesHaveAmpleRoom) {
  constexpr size_t kCache = 64 << 20;
  SimEnvironment world(1);
  world.disk.make_directory("/db");
  const auto data = world.disk.open("/db/data", Open::kCreate);
  Health health;
  const auto percent_for_records = [&](size_t stored_bytes, size_t ample_page_bytes) {
    SegmentUse used{Geometry()};
    for (uint64_t offset = 4096; used.bytes() < stored_bytes; offset += 1024)
      used.add_page(std::array{FileLayout::where({offset, 1024})}, 1);
    PageFile file(*data, health, Geometry(), kCache, used, 0, ample_page_bytes);
    return 100.0 * static_cast<double>(file.records().cache().capacity()) / kCache;
  };
  EXPECT_EQ(percent_for_records(kCache, kCache / 4), 0);
  EXPECT_NEAR(percent_for_records(3 * kCache, SIZE_MAX), 37.5, 1);
  EXPECT_NEAR(percent_for_records(3 * kCache, kCache / 2), 50, 1);
  EXPECT_NEAR(percent_for_records(3 * kCache, kCache / 4), 70, 1);
  EXPECT_NEAR(percent_for_records(6 * kCache, SIZE_MAX), 70, 1);
}

TEST(CachedRecords, ThatReplaceOthersOfTheirSizeMoveNoBystander) {
  RecordRing ring;
  ring.resize(1 << 20);
  const auto record_for = [](Place place) { return std::string(100 + place % 7 * 130, 'r'); };
  for (Place place = 1; place <= 1750; ++place) ring.offer(place, record_for(place), 100);
  const char* const bystander = ring.find(1, false).data();
  for (Place place = 351; place < 50'000; ++place) {
    ring.erase(place);
    ring.offer(place + 1400, record_for(place), 100);
    ASSERT_EQ(ring.find(1, false).data(), bystander) << place;
  }
  for (Place place = 50'000; place < 51'400; ++place) ASSERT_EQ(ring.find(place, false), record_for(place));
}

}  // namespace
}  // namespace tidemark
