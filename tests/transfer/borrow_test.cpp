// Large values that travel as patches against others in the receiver's base.
#include "transfer/changed_values.h"
#include "transfer/delta_size.h"
#include "transfer/fixture.h"

namespace tidemark {
namespace {

std::string prints_for(const SnapshotPtr& target, const SnapshotPtr& base, const Floors& floors) {
  const ChangedValues changed = ChangedValues::find(TargetTree::of(target), floors);
  ValuePrinter printer(TargetTree::of(base), changed.own_keys + changed.gaps, changed.worth_reading(),
                       kFinestGrain);
  std::string prints;
  while (!printer.done()) prints += printer.next(100);
  return prints;
}

Encoder by_prints(const SnapshotPtr& target, const SnapshotPtr& base, const Floors& floors,
                  ChunkLimits limits = {}) {
  auto prints = std::make_shared<ValuePrints>(kFinestGrain);
  prints->add(prints_for(target, base, floors));
  Encoder encoder(target, floors, limits);
  encoder.borrow_from(lender_by_prints(prints));
  return encoder;
}

Encoder by_base(const SnapshotPtr& target, const SnapshotPtr& base, ChunkLimits limits = {}) {
  Encoder encoder(target, base, limits);
  encoder.borrow_from(lender_by_base(TargetTree::of(target), TargetTree::of(base)));
  return encoder;
}

// Documents that lie scattered among small records, on a source and a receiver.
class Library {
 public:
  Library(uint64_t seed, size_t document_bytes) : random_(seed) {
    Commit commit;
    for (int i = 0; i < 1500; ++i) commit.put(any_key(), noise(30));
    for (int i = 0; i < 20; ++i)
      put(commit, any_key() + "/doc", noise(document_bytes / 2 + below(document_bytes)));
    base = source.commit(commit);
    receiver.stage_to(drain(Encoder(base, Floors())), *base);
    if (seed % 2 == 0) source->checkpoint();
  }

  // Changes each document by at most 100 bytes, and many small records.
  SnapshotPtr change() {
    Commit commit;
    for (auto [key, value] : std::exchange(documents_, {})) {
      value.replace(below(value.size()), 100 * below(2), noise(100 * below(2)));
      const bool renamed = below(2) == 0;
      if (renamed) commit.erase(key);
      put(commit, renamed ? any_key() + "/doc" : key, value);
    }
    const auto [first, last] = std::pair(*documents_.begin(), *documents_.rbegin());
    put(commit, first.first, last.second);
    put(commit, last.first, first.second);
    for (int i = 0; i < 50; ++i) commit.put(any_key(), noise(30));
    return source.commit(commit);
  }
  uint64_t below(uint64_t limit) { return random_() % limit; }

  TestStore source;
  TestStore receiver;
  SnapshotPtr base;

 private:
  std::string any_key() { return fmt::format("{:09}", below(1'000'000'000)); }
  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }
  void put(Commit& commit, const std::string& key, const std::string& value) {
    commit.put(key, documents_[key] = value);
  }

  std::mt19937_64 random_;
  std::map<std::string, std::string> documents_;
};

TEST(Borrowing, EditsInsertsCutsRenamesAndSwapsCostAboutWhatChanged) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Library library(seed, 64'000);
    const SnapshotPtr target = library.change();
    const Body exact = drain(by_base(target, library.base));
    EXPECT_LT(packed_size(exact), 9'000);
    EXPECT_TRUE(library.receiver.rebuilds(exact, *target));
    const Body printed =
        drain(by_prints(target, library.receiver->current(), Floors(library.base->version())));
    EXPECT_LT(packed_size(printed), 35'000);
    EXPECT_TRUE(describe_chunk(printed.front()).borrows);
    library.receiver.stage_to(printed, *target);
    library.receiver.expect_equal(*target);
  }
}

TEST(Borrowing, ABodyThatBuildsOnAnAbandonedOneStillBorrowsFromTheBase) {
  for (uint64_t seed = 0; seed < histories() / 4; ++seed) {
    Library library(seed, 3000);
    const SnapshotPtr held = library.receiver->current();
    const SnapshotPtr first = library.change();
    const ChunkLimits limits{1 + library.below(2000), 1 + library.below(40)};
    const Body begun = drain(by_prints(first, held, Floors(held->version()), limits));
    Rebuilder rebuilder(library.receiver->stager().stage());
    for (size_t i = 0, count = library.below(begun.size()); i < count; ++i)
      rebuilder.apply(begun[i], next_threads());
    rebuilder.abandon_body(first->version());
    const SnapshotPtr target = library.change();
    for (const std::string& chunk :
         drain(by_prints(target, held, rebuilder.floors(Floors(held->version())), limits)))
      rebuilder.apply(chunk, next_threads());
    library.receiver.finish_staging(rebuilder.root(), *target);
    library.receiver.expect_equal(*target);
  }
}

TEST(Borrowing, NoValueThatIsUnchangedIsPrinted) {
  Library library(1, 3000);
  Commit commit;
  for (int i = 0; i < 1000; ++i)
    commit.put(fmt::format("{:03}", i), std::string(i % 100 == 0 ? 3000 : 10, 'x'));
  EXPECT_EQ(prints_for(library.source.commit(commit), library.base, Floors(library.base->version())), "");
}

TEST(Borrowing, ABodyIsRefusedByAReceiverThatLacksTheValues) {
  Library library(1, 3000);
  const SnapshotPtr first = library.change();
  const SnapshotPtr target = library.change();
  library.receiver.step_to(drain(by_base(first, library.base)), *first);
  const Floors floors(library.base->version());
  EXPECT_TRUE(library.receiver.rebuilds(drain(Encoder(target, floors)), *target));
  EXPECT_THROW(library.receiver.rebuilds(drain(by_prints(target, library.base, floors)), *target), Error);
}

TEST(DeltaSize, CountsTheBytesOfRecordsAndOfLargeValues) {
  for (const size_t document_bytes : {120, 64'000}) {
    Library library(2, document_bytes);
    const SnapshotPtr target = library.change();
    for (const Version floor : {Version{0}, library.base->version()}) {
      const auto exact = static_cast<double>(packed_size(drain(Encoder(target, Floors(floor)))));
      EXPECT_NEAR(static_cast<double>(estimate_delta(TargetTree::of(target), floor).bytes), exact, exact / 5);
    }
  }
}

TEST(Borrowing, EveryBodyRebuildsWhateverTheKeysShare) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    const std::string shared(20 + 4 * seed, 'k');
    std::map<std::string, std::string> values;
    TestStore source;
    TestStore receiver;
    const auto change = [&](int count) {
      Commit commit;
      for (int i = 0; i < count; ++i) {
        // Some keys follow another at once, and some begin with another.
        const std::string key =
            fmt::format("{:02}{}{}", random() % 30, shared, random() % 5) + std::string(random() % 3, '\0');
        std::string& value = values[key];
        while (value.size() < 3000) value += bytes_of(random());
        value[random() % value.size()] ^= 1;
        if (random() % 8 == 0) {
          commit.erase(key);
        } else {
          commit.put(key, value);
        }
      }
      return source.commit(commit);
    };
    SnapshotPtr base = change(600);
    receiver.stage_to(drain(Encoder(base, Floors())), *base);
    for (int round = 0; round < 4; ++round) {
      const SnapshotPtr target = change(30);
      const ChunkLimits limits{1 + random() % 3000, 1 + random() % 40};
      ASSERT_TRUE(receiver.rebuilds(drain(by_base(target, base, limits)), *target));
      receiver.stage_to(drain(by_prints(target, receiver->current(), Floors(base->version()), limits)),
                        *target);
      receiver.expect_equal(*target);
      base = target;
    }
  }
}

TEST(Borrowing, EveryBodyOfARandomHistoryRebuilds) {
  for (uint64_t seed = 0; seed < histories() / 2; ++seed) {
    History history(seed);
    TestStore receiver;
    const SnapshotPtr base = history.advance(30);
    receiver.stage_to(drain(Encoder(base, Floors())), *base);
    const SnapshotPtr target = history.advance(5);
    ASSERT_TRUE(receiver.rebuilds(drain(by_base(target, base, history.small_chunks())), *target));
    ASSERT_TRUE(receiver.rebuilds(
        drain(by_prints(target, base, Floors(base->version()), history.small_chunks())), *target));
  }
}

}  // namespace
}  // namespace tidemark
