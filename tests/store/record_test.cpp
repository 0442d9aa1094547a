// Pages as the data file holds them: whole, as patches, and with dictionaries.
#include "store/disk/record.h"

#include <ranges>
#include "store/churn.h"
#include "store/disk/manifest.h"

#include "store/disk/record_ring.h"

namespace tidemark {
namespace {

Ref leaf_of(TestStore& store, int key) { return page_of(*store->current(), TestStore::key(key)); }

std::vector<std::string> saved_dictionaries(TestStore& store) {
  Health health;
  return recover_manifest(store.world.disk, health, "/db").dictionaries;
}

// Alike enough for a dictionary, and too varied for one small page to compress by itself.
std::string phrase(SeededRandom& random, char kind = 'a') {
  SeededRandom words(random.below(12) + 100 * static_cast<uint64_t>(kind));
  return words.bytes(50) + random.bytes(2);
}

TEST(Record, IsSealedToItsPlaceItsSaltAndEveryByte) {
  const std::string flat = SeededRandom(1).bytes(400);
  std::string record = patch_record(77, flat, flat + "more", 100).value();
  seal_record(record, 1000, 5);
  EXPECT_TRUE(is_sealed(record, 1000, 5));
  EXPECT_FALSE(is_sealed(record, 1001, 5));
  EXPECT_FALSE(is_sealed(record, 1000, 6));
  for (size_t at = 0; at < record.size(); ++at) {
    std::string other = record;
    other[at] ^= 1;
    EXPECT_FALSE(is_sealed(other, 1000, 5));
    EXPECT_FALSE(is_sealed(Bytes(record).substr(0, at), 1000, 5));
  }
  EXPECT_EQ(earlier_record(record), 77);
  std::string patched;
  expand_patch(record, flat, patched);
  EXPECT_EQ(patched, flat + "more");
  EXPECT_EQ(code_thrown_by([&] { expand_patch(record, flat.substr(0, 100), patched); }), Code::kCorrupt);
}

TEST(Record, OfAnyPageSizeTakesLittleIfItCompressesAndNoMoreThanAPageIfNot) {
  for (uint32_t page_size = 512; page_size <= Geometry::kLargestPage; page_size *= 2) {
    for (const bool noise : {false, true}) {
      TestStore store(1, {page_size});
      Model model;
      Commit all;
      for (int i = 0; i < 2000; ++i) {
        const size_t size = i % 500 == 0 ? 5 * page_size : 100;
        all.put(TestStore::key(i),
                model[TestStore::key(i)] = noise ? store.world.random.bytes(size) : std::string(size, 'v'));
      }
      store.commit(all);
      store->checkpoint();
      EXPECT_LE(store->stats().used_bytes, store->stats().tree_bytes / (noise ? 1 : 3)) << page_size;
      store.crash();
      EXPECT_TRUE(contents(*store->current()) == model);
      store.expect_sound();
    }
  }
}

TEST(RecordRing, GivesOnlyWhatWasLastPutAtAPlace) {
  SeededRandom random(1);
  RecordRing ring;
  std::map<Place, std::string> model;
  int found = 0;
  for (int step = 0; step < 200'000; ++step) {
    if (step % 5000 == 0) ring.resize(random.skewed(0, 30'000));
    const Place place = random.between(1, 100);
    if (const Bytes record = ring.find(place, random.chance(0.5)); !record.empty()) {
      ASSERT_EQ(record, model[place]);
      ++found;
    }
    if (const Bytes start = ring.find_start(place); !start.empty()) {
      ASSERT_TRUE(model[place].starts_with(start));
      ASSERT_GE(start.size(), 4);
    }
    if (random.chance(0.1)) ring.cut(place, 4);
    if (random.chance(0.5)) continue;
    ring.erase(place);
    model[place] = random.chance(0.2) ? "" : random.bytes(random.skewed(5, 600));
    if (!model[place].empty()) ring.offer(place, model[place], random.between(0, 1000));
  }
  EXPECT_GT(found, 10'000);
}

// Offers records of 500 bytes at these places, and counts those that are there.
void offer_all(RecordRing& ring, Place first, Place end, RecordRing::Time age) {
  for (Place place = first; place < end; ++place) ring.offer(place, std::string(500, 'r'), age);
}

int held(const RecordRing& ring, Place first, Place end) {
  return static_cast<int>(
      std::ranges::count_if(std::views::iota(first, end), [&](Place place) { return ring.contains(place); }));
}

TEST(RecordRing, KeepsTheYoungestWhateverTheirOrder) {
  RecordRing ring;
  ring.resize(1 << 20);
  offer_all(ring, 10'000, 15'000, 9000);
  offer_all(ring, 1000, 2000, 100);
  offer_all(ring, 20'000, 30'000, 5000);
  EXPECT_GT(held(ring, 1000, 2000), 950);
  EXPECT_LT(held(ring, 10'000, 15'000), 50);
}

TEST(RecordRing, GivesUpExpiredRecordsFirst) {
  RecordRing ring;
  ring.resize(1 << 20);
  offer_all(ring, 1000, 2900, 100);
  for (Place place = 1000; place < 2000; ++place) ring.set_age(place, RecordRing::kOldest);
  offer_all(ring, 5000, 5800, 9000);
  EXPECT_GT(held(ring, 2000, 2900), 850);
  EXPECT_GT(held(ring, 5000, 5800), 750);
}

TEST(RecordRing, TurnsToWhatIsReadAgainAndAgain) {
  RecordRing ring;
  ring.resize(1 << 20);
  offer_all(ring, 1000, 4000, 100);
  SeededRandom random(1);
  for (RecordRing::Time time = 0, reads = 0; reads < 50'000; ++reads) {
    const Place place = random.chance(0.8) ? random.between(5000, 5999) : random.between(10'000, 1'000'000);
    if (!ring.find(place, true).empty()) continue;
    ring.set_time(++time / 4);
    offer_all(ring, place, place + 1, RecordRing::kUnknown);
  }
  EXPECT_GT(held(ring, 5000, 6000), 950);
}

TEST(Patch, StoresASmallChangeAndNeverMakesALongChain) {
  ChurnedStore store(1, 300);
  const uint64_t whole = FileLayout({512}).extent(leaf_of(store, 100).where).size;
  store.touch(100);
  store->checkpoint();
  ASSERT_TRUE(leaf_of(store, 100).patch());
  EXPECT_LT(FileLayout({512}).extent(leaf_of(store, 100).where).size, whole / 5);

  int reads = 0;
  store.world.disk.set_fault_hook([&](const DiskOperation& operation) {
    reads += operation.kind == DiskOperation::Kind::kRead ? 1 : 0;
    return DiskFault::kNone;
  });
  for (int round = 0; round < 200; ++round) {
    store.touch(98 + round % 5);
    store->checkpoint();
    const Ref leaf = leaf_of(store, 100);
    reads = 0;
    static_cast<void>(store->current()->pages().load(leaf, Access::kFromDisk));
    ASSERT_LE(reads, 4);
  }
  store.crash();
  store.expect_whole();
}

TEST(Patch, KeepsItsEarlierRecordForAnOldReader) {
  ChurnedStore store(1, 300);
  store.touch(100);
  store->checkpoint();
  ASSERT_TRUE(leaf_of(store, 100).patch());
  const SnapshotPtr reader = store->current();
  const Model read = store.model;
  for (const char letter : {'a', 'b', 'c'}) {
    store.fill(300, std::string(60, letter));
    run_until_quiet(store);
  }
  for (const auto& [key, value] : read) ASSERT_EQ(reader->get(key, Access::kFromDisk), value);
}

TEST(Patch, IsDamagedWithItsEarlierRecord) {
  ChurnedStore store(1, 300);
  const Ref earlier = leaf_of(store, 100);
  store.touch(100);
  store->checkpoint();
  ASSERT_TRUE(leaf_of(store, 100).patch());
  store.world.disk.rot("/db/data", byte_of(earlier));
  store.crash();
  EXPECT_EQ(code_thrown_by([&] { return store->current()->get(TestStore::key(100)); }), Code::kCorrupt);
  EXPECT_EQ(store->current()->get(TestStore::key(200)), store.model[TestStore::key(200)]);
  EXPECT_EQ(store->damage().list().size(), 1);
}

TEST(Patch, IsNotBuiltOnARecordThatHasRotted) {
  ChurnedStore store(1, 300);
  spoil_page(store.world.disk, "/db", *store->current(), TestStore::key(100));
  store.touch(100);
  store->checkpoint();
  store.crash();
  store.expect_whole();
}

TEST(Patch, IsNotBuiltOnACachedRecordThatTheScrubHasFoundRotten) {
  ChurnedStore store(1, 6000);
  const Ref earlier = leaf_of(store, 100);
  store.touch(100);
  store->checkpoint();
  ASSERT_TRUE(leaf_of(store, 100).patch());
  store.world.disk.rot("/db/data", byte_of(earlier));
  store->damage().scrub(1000);
  store.touch(100);
  store->checkpoint();
  store.crash();
  store.expect_whole();
}

TEST(Dictionary, IsTrainedForEachKindOfKeyAndOutlivesAPowerLoss) {
  TestStore store;
  Model model;
  for (const char kind : {'a', 'b'}) {
    Commit all;
    for (int i = 0; i < 8000; ++i)
      all.put(kind + TestStore::key(i), model[kind + TestStore::key(i)] = phrase(store.world.random, kind));
    store.commit(all);
    store->checkpoint();
    store.crash();
  }
  EXPECT_EQ(saved_dictionaries(store).size(), 2);
  EXPECT_LT(store->stats().used_bytes, 0.5 * store->stats().tree_bytes);
  EXPECT_TRUE(contents(*store->current()) == model);
  store.expect_sound();
}

TEST(Dictionary, HoldsNothingOfOneRecordHoweverOftenThatIsWritten) {
  TestStore store;
  std::vector<std::string> secrets(2000);
  for (std::string& secret : secrets) secret = store.world.random.bytes(8);
  const auto write = [&](int first, int count) {
    Commit all;
    for (int i = first; i < first + count; ++i)
      all.put(TestStore::key(i), phrase(store.world.random) + secrets[i]);
    store.commit(all);
    store->checkpoint();
  };
  for (int round = 0; round < 30; ++round) write(0, 6);
  write(0, 2000);
  const std::vector<std::string> dictionaries = saved_dictionaries(store);
  ASSERT_FALSE(dictionaries.empty());
  for (const std::string& dictionary : dictionaries)
    EXPECT_EQ(std::ranges::count_if(secrets, [&](Bytes secret) { return dictionary.contains(secret); }), 0);
}

TEST(Dictionary, IsNotKeptForNoise) {
  TestStore store(1, Geometry{});
  Commit all;
  for (int i = 0; i < 2000; ++i) all.put(TestStore::key(i), store.world.random.bytes(900));
  store.commit(all);
  store->checkpoint();
  EXPECT_TRUE(saved_dictionaries(store).empty());
}

TEST(Record, IsCompressedAgainSoonAfterARunOfNoise) {
  TestStore store(1, Geometry{});
  Commit all;
  for (int i = 0; i < 2000; ++i)
    all.put(TestStore::key(i), i < 400 ? store.world.random.bytes(900) : std::string(900, 'v'));
  store.commit(all);
  store->checkpoint();
  EXPECT_LT(store->stats().used_bytes, 400 * 900 * 3 / 2);
}

TEST(Dictionary, ThatOnlyStagedPagesUseIsKeptWithThem) {
  TestStore store;
  std::vector<std::string> values;
  const auto add_leaf = [&](Staging& staging, const std::string& prefix) {
    values = {phrase(store.world.random), phrase(store.world.random)};
    return staging.add_page(0,
                            Cells{{.key = {prefix, "a"}, .value = values[0], .stamp = 2},
                                  {.key = {prefix, "b"}, .value = values[1], .stamp = 2}},
                            2);
  };
  Ref last;
  for (int i = 600; i < 1000; ++i) last = add_leaf(store->stager().stage(), fmt::format("k{}", i));
  ASSERT_LT(FileLayout({512}).extent(last.where).size, 100);
  store->stager().stage().save("progress");
  ASSERT_TRUE(saved_dictionaries(store).empty());
  store.crash();
  store->stager().finish({last, {.version = 2}});
  store.crash();
  EXPECT_EQ(contents(*store->current()), (Model{{"k999a", values[0]}, {"k999b", values[1]}}));
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
