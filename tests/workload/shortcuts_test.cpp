#include "workload/shortcuts.h"

#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include "workload/workload.h"

namespace tidemark::workload {
namespace {

using Records = std::map<std::string, std::string, std::less<>>;

constexpr Parameters kSmallDatabase{.seed = 3, .size_mb = 4};

void apply_to(Records& records, const Batch& batch) {
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto [action, key, value] = batch[index];
    if (action == Action::kPut) records[std::string(key)] = value;
    if (action == Action::kDelete) records.erase(std::string(key));
    if (action == Action::kDeleteRange) records.erase(records.lower_bound(key), records.lower_bound(value));
  }
}

BulkSender sender_to(const std::function<void(const Batch&)>& take) {
  return [take](uint64_t count, const auto& make) {
    for (uint64_t index = 0; index < count; ++index) {
      Batch batch;
      make(index, batch);
      take(batch);
    }
  };
}

double bytes_in(const Records& records) {
  size_t bytes = 0;
  for (const auto& [key, value] : records) bytes += key.size() + value.size();
  return static_cast<double>(bytes);
}

// How many were added, changed or deleted.
double differences(const Records& before, const Records& after) {
  const auto lacked_by = [](const Records& other, bool compare_values) {
    return [&other, compare_values](const auto& record) {
      const auto found = other.find(record.first);
      return found == other.end() || (compare_values && found->second != record.second);
    };
  };
  return static_cast<double>(std::ranges::count_if(after, lacked_by(before, true)) +
                             std::ranges::count_if(before, lacked_by(after, false)));
}

class WithShortcuts : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    for (Batch batch; plain->load(batch);) apply_to(plain_records, batch);
    quick->shortcuts()->load_sorted(send);
  }

  static void take_steps(Workload& workload, Records& records, uint64_t steps) {
    for (Batch batch; steps > 0; --steps) {
      workload.step(batch);
      apply_to(records, batch);
    }
  }

  const std::unique_ptr<Workload> plain = make(GetParam(), kSmallDatabase);
  const std::unique_ptr<Workload> quick = make(GetParam(), kSmallDatabase);
  Records plain_records;
  Records quick_records;
  const BulkSender send = sender_to([this](const Batch& batch) { apply_to(quick_records, batch); });
};

TEST_P(WithShortcuts, TheSortedLoadHasTheSameKeysAndAsManyBytes) {
  EXPECT_TRUE(std::ranges::equal(std::views::keys(plain_records), std::views::keys(quick_records)));
  EXPECT_NEAR(bytes_in(quick_records) / bytes_in(plain_records), 1, 0.01);
}

TEST_P(WithShortcuts, AFoldChangesAsMuchAsItsStepsWould) {
  const Records plain_before = plain_records;
  const Records quick_before = quick_records;
  take_steps(*plain, plain_records, 10 * plain->shift_commits());
  quick->shortcuts()->fold(10 * quick->shift_commits(), send);
  EXPECT_NEAR(differences(quick_before, quick_records) / differences(plain_before, plain_records), 1, 0.05);
  EXPECT_NEAR(bytes_in(quick_records) / bytes_in(plain_records), 1, 0.05);
}

TEST_P(WithShortcuts, LaterStepsFindTheKeysThatAFoldLeft) {
  quick->shortcuts()->fold(quick->shift_commits(), send);
  Batch batch;
  for (uint64_t steps = 10 * quick->shift_commits(); steps > 0; --steps) {
    quick->step(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      const Change change = batch[index];
      ASSERT_TRUE(change.action != Action::kDelete || quick_records.contains(change.key)) << change.key;
    }
    apply_to(quick_records, batch);
  }
}

TEST_P(WithShortcuts, AFoldThatSendsNothingMovesOnAlike) {
  quick->shortcuts()->fold(5'000, send);
  plain->shortcuts()->fold(5'000, {});
  Records after_sent;
  Records after_unsent;
  take_steps(*quick, after_sent, 500);
  take_steps(*plain, after_unsent, 500);
  EXPECT_EQ(after_sent, after_unsent);
}

INSTANTIATE_TEST_SUITE_P(Workload, WithShortcuts,
                         testing::Values("freight", "manifests", "dispatch", "counters"));

TEST(SendRanked, EachRankedItemGoesOnceAndInOrderOverManyPasses) {
  constexpr uint64_t kCount = 50'000;
  const auto rank = [](uint64_t item) {
    return item % 3 == 0 ? std::nullopt
                         : std::optional(item % 5 == 0 ? UINT64_MAX : SplitMix{item}.below(40));
  };
  std::vector<std::pair<uint64_t, uint64_t>> sent;
  send_ranked(
      sender_to([](const Batch&) {}), kCount, rank,
      [&](Batch&, uint64_t item) { sent.emplace_back(rank(item).value(), item); }, 3'000);
  EXPECT_EQ(sent.size(), kCount * 2 / 3);
  EXPECT_EQ(std::ranges::adjacent_find(sent, std::greater_equal()), sent.end());
}

}  // namespace
}  // namespace tidemark::workload
