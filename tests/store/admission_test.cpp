#include "store/admission.h"

#include "store/disk/page_file.h"
#include "store/disk/read_count.h"
#include "store/store_fixture.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// An admission before a store that has nothing cached but its first keys. The test is the writer.
class Admitting : public testing::Test {
 protected:
  static constexpr int kKeys = 60'000;
  static constexpr int kHotKeys = 100;

  explicit Admitting(size_t cache_pages = 20'000) {
    store.fill(kKeys, value);
    store->checkpoint();
    store.options.cache_bytes = cache_pages * 512;
    store.crash();
    for (int key = 0; key < kHotKeys + 20; ++key) EXPECT_TRUE(store->current()->get(TestStore::key(key)));
    admission.emplace(store.world.clock, store.world.scheduler, store.options,
                      Admission::Hooks{.store = [this]() -> Store& { return *store.operator->(); },
                                       .ready = [] {},
                                       .refuse =
                                           [](Admission::Part part, const Error& why) {
                                             part.results.assign(part.commits.size(), {.error = why});
                                             part.answer();
                                           }});
  }
  ~Admitting() override { admission->stop(); }

  [[nodiscard]] Commit puts(Sender sender, int count, int first, int stride) const {
    Commit commit;
    commit.set_sender(sender);
    for (int i = 0; i < count; ++i) commit.put(TestStore::key(first + i * stride), value);
    return commit;
  }
  [[nodiscard]] Commit hot(Sender sender, int count = 1) const { return puts(sender, count, 7, 0); }
  // Each key is in a leaf of its own.
  Commit cold(Sender sender, int count) {
    return puts(sender, count, std::exchange(next_cold, next_cold + 10 * count), 10);
  }

  // The results are there once the commits have been written or refused.
  std::vector<std::optional<CommitResult>>& add(std::vector<Commit> commits) {
    auto& results = answers.emplace_back(commits.size());
    admission->add({std::move(commits), [&results](size_t first, std::vector<CommitResult> part) {
                      for (CommitResult& result : part) {
                        EXPECT_FALSE(results.at(first));
                        results.at(first++) = std::move(result);
                      }
                    }});
    return results;
  }
  // Returns the batch's senders.
  std::vector<Sender> write_batch() {
    std::vector<Sender> senders;
    for (Admission::Part& part : admission->take(size_t{4} << 20, admission->memory())) {
      const uint64_t before = pages_read_by_this_thread;
      part.results = store->commit(part.commits);
      read_by_writer += pages_read_by_this_thread - before;
      store->sync();
      for (const Commit& commit : part.commits) senders.push_back(commit.sender());
      part.answer();
    }
    return senders;
  }
  std::vector<Sender> write_next_batch() {
    EXPECT_TRUE(store.world.scheduler.run_until([&] { return admission->has_ready(); }));
    return write_batch();
  }
  void write_all() {
    while (admission->waiting() != 0 && !HasFailure()) {
      store->upkeep().make_room();
      write_next_batch();
    }
  }
  void let_threads_finish() { store.world.scheduler.run_for(1s); }

  const std::string value = std::string(100, 'v');
  TestStore store;
  std::optional<Admission> admission;
  std::deque<std::vector<std::optional<CommitResult>>> answers;
  uint64_t read_by_writer = 0;
  int next_cold = 1000;
};

TEST_F(Admitting, AColdCommitHoldsUpOnlyItsOwnSender) {
  const auto& results = add({cold(1, 30), hot(1), hot(2)});
  EXPECT_THAT(write_batch(), ElementsAre(2));
  EXPECT_TRUE(results[2]);
  add({hot(1), hot(3)});
  EXPECT_THAT(write_batch(), ElementsAre(3));
  EXPECT_FALSE(results[0] || results[1]);

  EXPECT_THAT(write_next_batch(), ElementsAre(1, 1, 1));
  EXPECT_EQ(results[1].value().version, results[0].value().version + 1);
  EXPECT_EQ(read_by_writer, 0);
}

TEST_F(Admitting, FindsTheFewColdKeysOfALargeCommit) {
  add({cold(1, 10)});
  write_all();
  Commit mostly_hot = hot(1, 5000);
  for (int i = 0; i < 20; ++i) mostly_hot.put(TestStore::key(30'000 + 100 * i), value);
  add({mostly_hot});
  write_all();
  EXPECT_EQ(read_by_writer, 0);
}

TEST_F(Admitting, LoadsTheSiblingsThatOnlyEarlierEditsMakeNeeded) {
  store.world.disk.set_fault_hook([this](const DiskOperation&) {
    store.world.clock.advance(1ms);
    return DiskFault::kNone;
  });
  Commit commit;
  for (int key = 1000; key < 30'000; key += 100) {
    // Each would fit its leaf alone.
    for (const char last : std::string_view("abcdefghijklmnopqrstuvwxyz"))
      commit.put(TestStore::key(key) + last, "");
  }
  add({commit});
  write_all();
  EXPECT_EQ(read_by_writer, 0);
}

TEST_F(Admitting, LoadsEachLeafOfASortedCommitOnceWithItsSiblings) {
  Commit commit;
  for (int key = 1000; key < 1400; key += 20) {
    for (int last = 0; last < 100; ++last) commit.put(fmt::format("{}/{:02}", TestStore::key(key), last), "");
  }
  store.world.disk.keep_all_in_memory();
  CommitLoader loader(store.world.clock, store.world.scheduler, store.options,
                      [this]() -> Store& { return *store.operator->(); });
  EXPECT_EQ(loader.find_cold(*store->current(), {&commit, 1}).size(), 20);
  loader.stop();
  add({commit});
  write_all();
  EXPECT_LT(read_by_writer, 20) << "more than the siblings of pages above the leaves";
}

TEST_F(Admitting, AFewReadsDoNotWaitForAnImports) {
  for (int i = 0; i < 3; ++i) add({cold(1, 1500)});
  const uint64_t before = store->stats().pages_read;
  ASSERT_TRUE(store.world.scheduler.run_until([&] { return store->stats().pages_read > before + 100; }));
  add({cold(2, 5)});
  EXPECT_THAT(write_next_batch(), ElementsAre(2));
  EXPECT_LT(store->stats().pages_read, before + 1000);
}

TEST_F(Admitting, LargeCommitsAreLoadedOneAfterAnother) {
  for (Sender sender = 1; sender <= 5; ++sender) add({cold(sender, 1000)});
  const uint64_t before = store->stats().pages_read;
  EXPECT_THAT(write_next_batch(), testing::SizeIs(1));
  EXPECT_LT(store->stats().pages_read, before + 2000);
  write_all();
  EXPECT_EQ(read_by_writer, 0);
}

TEST_F(Admitting, LoadsOnlyALittleAheadOfTheWriter) {
  for (int i = 0; i < 100; ++i) add({cold(1, 50)});
  const uint64_t before = store->stats().pages_read;
  let_threads_finish();
  EXPECT_THAT(store->stats().pages_read - before, testing::AllOf(testing::Gt(256), testing::Lt(2000)));
}

TEST_F(Admitting, SendersThatAllHaveMoreGetEqualWork) {
  // Each sends about 8,000 units of work, the first long before the others.
  add(std::vector(4000, hot(1)));
  add(std::vector(800, hot(2, 9)));
  add(std::vector(40, hot(3, 199)));
  std::map<Sender, double> share;
  while (share[1] < 0.5) {
    let_threads_finish();
    for (const Sender sender : write_batch())
      share[sender] += 1.0 / (sender == 1 ? 4000 : sender == 2 ? 800 : 40);
  }
  EXPECT_NEAR(share[2], share[1], 0.1);
  EXPECT_NEAR(share[3], share[1], 0.1);
}

TEST_F(Admitting, ALightSenderAndALargeCommitAreNotStarvedByAFlood) {
  for (Sender sender = 1; sender <= 16; ++sender) add(std::vector(2000, hot(sender)));
  for (int round = 0; round < 20; ++round) {
    const auto& results = add({round % 2 == 0 ? hot(100) : hot(200 + round, 3000)});
    int batches = 0;
    for (; !results[0] && batches < 100; ++batches) {
      let_threads_finish();
      write_batch();
    }
    EXPECT_LE(batches, 6) << round;
  }
  EXPECT_GT(admission->waiting(), 1000);
}

TEST_F(Admitting, AFloodOfNewSendersStarvesNobody) {
  const auto& results = add(std::vector(200, hot(1)));
  Sender next = 2;
  for (int batch = 0; batch < 400 && !results.back(); ++batch) {
    while (admission->waiting() < 600) add({hot(next++)});
    let_threads_finish();
    write_batch();
  }
  EXPECT_TRUE(results.back());
}

TEST_F(Admitting, ClosingRefusesEachCommitOnceWhateverItWaitsFor) {
  add({cold(1, 1000), hot(1), hot(2), cold(3, 2)});
  add({hot(2), cold(4, 10)});
  store.world.scheduler.step();
  admission->close({Code::kReadOnly, "closed"});
  add({hot(5)});
  admission->open();
  const auto& later = add({hot(1)});
  let_threads_finish();
  EXPECT_THAT(write_batch(), ElementsAre(1));
  EXPECT_FALSE(later[0].value().error);
  answers.pop_back();
  for (const auto& results : answers) {
    for (const auto& result : results) EXPECT_EQ(result.value().error.value().code(), Code::kReadOnly);
  }
  EXPECT_EQ(admission->waiting(), 0);
}

class AdmittingWithLittleCache : public Admitting {
 protected:
  AdmittingWithLittleCache() : Admitting(2000) {}
  void flush_the_cache() {
    for (int key = 30'000; key < kKeys; key += 3) EXPECT_TRUE(store->current()->get(TestStore::key(key)));
  }
};

TEST_F(AdmittingWithLittleCache, LoadedLeavesOutlastTheCacheUntilTheirCommitIsMade) {
  const auto& results = add({cold(1, 2500)});
  let_threads_finish();
  flush_the_cache();
  write_next_batch();
  EXPECT_TRUE(results[0]);
  EXPECT_LT(read_by_writer, 200) << "more than the pages above the leaves' parents";
}

TEST_F(AdmittingWithLittleCache, LoadedLeavesAreNotAskedOfTheDiskAgain) {
  const int first = next_cold;
  add({cold(1, 500)});
  let_threads_finish();
  flush_the_cache();
  int hints = 0;
  store.world.disk.set_prefetch_hook([&hints](uint64_t, uint64_t) { ++hints; });
  // As a member does before it applies an entry.
  for (int key = first; key < next_cold; key += 10) store->current()->prefetch(TestStore::key(key));
  EXPECT_EQ(hints, 0);
  store->current()->prefetch(TestStore::key(next_cold + 5000));
  EXPECT_EQ(hints, 1);
  store.world.disk.set_prefetch_hook({});
}

TEST_F(Admitting, APinnedParentIsDroppedOnceItsPlaceIsUsedAgain) {
  PageFile& file = store->current()->file();
  PageHandle parent = file.load(store->current()->root(), Access::kKeep);
  while (parent->level() > 1) parent = file.load(parent->ref(0), Access::kKeep);
  // A twin that is a checkpoint ahead shows which place that will use.
  const auto save_a_change = [](TestStore& each) {
    each.fill(2000, "other");
    each->checkpoint();
    return each->current()->root().place();
  };
  TestStore twin;
  TestStore own;
  const Place place = save_a_change(twin);
  PinnedPages& table = *own->current()->file().pinned();
  PinnedPages::Pin pin(own->current()->file().pinned());
  pin.add({{place, parent}});
  ASSERT_TRUE(table.find(place));
  ASSERT_EQ(save_a_change(own), place);
  EXPECT_FALSE(table.find(place));
}

TEST_F(AdmittingWithLittleCache, PagesThatLeftTheCacheAreLoadedAgainButOnlyOnce) {
  const auto add_cached = [&]() -> auto& {
    for (int key = next_cold; key < next_cold + 400; ++key)
      EXPECT_TRUE(store->current()->get(TestStore::key(key)));
    return add({cold(1, 40)});
  };
  const auto& first = add_cached();
  flush_the_cache();
  EXPECT_THAT(write_batch(), testing::IsEmpty());
  write_next_batch();
  EXPECT_TRUE(first[0]);
  EXPECT_EQ(read_by_writer, 0);

  const auto& second = add_cached();
  for (int tries = 0; tries < 2; ++tries) {
    let_threads_finish();
    flush_the_cache();
    write_batch();
  }
  EXPECT_TRUE(second[0]);
}

TEST_F(AdmittingWithLittleCache, HeavyCommitsWaitForThoseAheadOnlyBesideLightOnes) {
  const uint64_t all = store.options.cache_bytes;
  EXPECT_EQ(admission->memory(all), Admission::Memory::kForAll);
  add({hot(2)});
  EXPECT_EQ(admission->memory(all), Admission::Memory::kForLight);
  EXPECT_EQ(admission->memory(all / 10), Admission::Memory::kForAll);
}

TEST_F(AdmittingWithLittleCache, OnlyHeavyCommitsWaitForTheMemoryThatOneHasOverdrawn) {
  add({cold(1, 2000)});
  write_all();
  EXPECT_EQ(admission->memory(), Admission::Memory::kForNone);
  const auto& heavy = add({cold(1, 100)});
  let_threads_finish();
  for (int round = 0; round < 3; ++round) {
    add({hot(2)});
    store.world.scheduler.run_for(10ms);
    EXPECT_EQ(admission->memory(), Admission::Memory::kForLight);
    EXPECT_THAT(write_next_batch(), ElementsAre(2));
  }
  // Light ones have their limit too.
  int light = 0;
  for (; admission->memory() == Admission::Memory::kForLight && light < 600; ++light) {
    EXPECT_FALSE(heavy[0]);
    add({cold(2, 5)});
    store.world.scheduler.run_for(10ms);
    if (admission->memory() == Admission::Memory::kForLight) write_batch();
  }
  EXPECT_LT(light, 500);
  store->upkeep().make_room();
  write_all();
  EXPECT_TRUE(heavy[0]);
}

// Whatever the sizes and the order in which threads end.
TEST_F(AdmittingWithLittleCache, EachSendersCommitsStayInOrder) {
  SeededRandom& random = store.world.random;
  store.world.scheduler.set_timing({.stall_chance = 0.05});
  std::map<Sender, std::vector<const std::optional<CommitResult>*>> sent;
  for (int round = 0; round < 300; ++round) {
    std::vector<Commit> commits(random.skewed(1, 100));
    std::vector<Sender> senders;
    for (Commit& commit : commits) {
      senders.push_back(senders.empty() || random.chance(0.3) ? random.below(6) : senders.back());
      const auto count = static_cast<int>(random.chance(0.01) ? 300 : random.skewed(0, 5));
      commit =
          puts(senders.back(), count, static_cast<int>(random.below(random.chance(0.8) ? 50 : 50'000)), 7);
    }
    const auto& results = add(std::move(commits));
    for (size_t i = 0; i < results.size(); ++i) sent[senders[i]].push_back(&results[i]);
    store.world.scheduler.run_for(random.between(0us, 300us));
    if (random.chance(0.5)) write_batch();
    store->upkeep().make_room();
  }
  write_all();
  for (const auto& [sender, results] : sent) {
    Version last = 0;
    for (const auto* result : results)
      EXPECT_LT(std::exchange(last, result->value().version), result->value().version);
  }
}

}  // namespace
}  // namespace tidemark
