// Rows that were put again, and that the receiver turns out to have.
#include "transfer/fixture.h"
#include "transfer/row_comparison.h"
#include "transfer/row_sketch.h"

namespace tidemark {
namespace {

TEST(RowSketch, ListsTheRowsApartFromAboutAsManySums) {
  std::mt19937_64 random(1);
  for (const size_t count : {0, 1, 2, 30, 1000}) {
    std::vector<uint64_t> own(5000);
    for (uint64_t& hash : own) hash = row_hash(random());
    std::vector<uint64_t> other = own;
    std::vector<uint64_t> expected;
    for (size_t i = 0; i < count; ++i)
      (i % 3 == 0 ? own : other).push_back(expected.emplace_back(row_hash(random())));
    std::ranges::sort(expected);
    std::vector<uint64_t> sums = row_sums(other, 0, count / 2);
    EXPECT_EQ(rows_apart(own, sums), std::nullopt);
    std::ranges::copy(row_sums(other, sums.size(), 30 + count * 3 / 2), std::back_inserter(sums));
    EXPECT_EQ(rows_apart(own, sums), expected) << count;
  }
}

struct Compared {
  Body body;
  size_t exchanged_bytes = 0;
  bool found_any = false;
};

// `version_to_read` gives the source's version for each part of its work, and then the body's target.
Compared compare_rows(const std::function<SnapshotPtr()>& version_to_read, const SnapshotPtr& base) {
  const Floors floors(base->version());
  const auto comparison = std::make_shared<RowComparison>(floors, base->version(), 0);
  Compared compared;
  for (std::optional<RowPrinter> printer; !comparison->done();) {
    if (!comparison->advance(TargetTree::of(version_to_read()))) continue;
    std::string bytes = comparison->take_questions();
    if (!bytes.empty()) printer.emplace(TargetTree::of(base), bytes);
    if (bytes.empty() && printer) comparison->add_answers(bytes = printer->next(777));
    compared.exchanged_bytes += bytes.size();
  }
  Encoder encoder(version_to_read(), floors);
  encoder.borrow_from({.rows = {comparison, &comparison->equal()}});
  compared.body = drain(std::move(encoder));
  compared.found_any = !comparison->equal().empty();
  return compared;
}

class Reloads : public testing::Test {
 protected:
  Reloads() {
    Commit commit;
    for (int i = 0; i < 20'000; ++i) {
      const std::string key = noise(10);
      commit.put(key, rows_[key] = noise(40 + random_() % 30));
    }
    base = source.commit(commit);
    const Body snapshot = drain(Encoder(base, Floors()));
    snapshot_bytes = packed_size(snapshot);
    receiver.stage_to(snapshot, *base);
  }

  // Of each hundred rows, that many are changed, dropped or get a new neighbour.
  SnapshotPtr reload(unsigned percent, bool empties_first) {
    Commit commit;
    if (empties_first) commit.erase_range("", "");
    for (const auto& [key, value] : rows_) {
      const uint64_t fate = random_() % 100 < percent ? random_() % 4 : 4;
      fate == 0 ? void(commit.erase(key)) : void(commit.put(key, fate <= 2 ? noise(value.size()) : value));
      if (fate == 3) commit.put(key + "+", noise(50));
    }
    return source.commit(commit);
  }

  TestStore source{Geometry{4096}};
  TestStore receiver{Geometry{4096}};
  SnapshotPtr base;
  size_t snapshot_bytes = 0;

 private:
  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  std::mt19937_64 random_{1};
  std::map<std::string, std::string> rows_;
};

TEST_F(Reloads, CostUnderATenthOfASnapshotWithOrWithoutTheBase) {
  for (const bool empties_first : {false, true}) {
    SnapshotPtr target = reload(2, empties_first);
    const Body exact = drain(Encoder(target, base));
    EXPECT_LT(packed_size(exact), snapshot_bytes / 10);
    EXPECT_TRUE(receiver.rebuilds(exact, *target));
    const Compared compared = compare_rows([&] { return target; }, receiver->current());
    EXPECT_LT(packed_size(compared.body) + compared.exchanged_bytes, snapshot_bytes / 10);
    EXPECT_TRUE(receiver.rebuilds(compared.body, *target));
  }
}

TEST_F(Reloads, NeverCostMuchMoreForBeingCompared) {
  for (const unsigned percent : {10, 25, 50, 75, 100}) {
    SnapshotPtr target = reload(percent, true);
    const Compared compared = compare_rows([&] { return target; }, receiver->current());
    EXPECT_LT(packed_size(compared.body) + compared.exchanged_bytes,
              packed_size(drain(Encoder(target, Floors(base->version())))) * 21 / 20)
        << percent;
    EXPECT_TRUE(receiver.rebuilds(compared.body, *target));
  }
}

TEST(EqualRows, HoldWhileTheSourceGoesOnChanging) {
  uint64_t fruitful = 0;
  for (uint64_t seed = 0; seed < histories(); ++seed) {
    History history(seed);
    const SnapshotPtr base = history.advance(60);
    TestStore receiver;
    receiver.stage_to(drain(Encoder(base, Floors())), *base);
    Commit again;
    if (seed % 2 == 0) again.erase_range("", "");
    for (const auto& [key, value] : contents(*history.advance(1))) again.put(key, value);
    SnapshotPtr target = history.primary.commit(again);
    const auto moving_on = [&] { return history.below(3) == 0 ? target = history.advance(1) : target; };
    const Compared compared = compare_rows(moving_on, receiver->current());
    EXPECT_TRUE(receiver.rebuilds(compared.body, *target)) << seed;
    fruitful += compared.found_any ? 1 : 0;
  }
  EXPECT_GT(fruitful, histories() / 10);
}

}  // namespace
}  // namespace tidemark
