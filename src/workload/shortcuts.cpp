#include "workload/shortcuts.h"

#include <algorithm>
#include <future>
#include <vector>

namespace tidemark::workload {
namespace {

using Ranked = std::pair<uint64_t, uint64_t>;  // a rank and its item
using RankOf = std::function<std::optional<uint64_t>(uint64_t)>;

constexpr uint64_t kRankedPerCommit = 2'000;
constexpr uint64_t kSamplesPerPass = 1'000;

// Where each pass begins, and where the last ends.
std::vector<Ranked> bounds_of_passes(uint64_t count, const RankOf& rank, uint64_t per_pass) {
  std::vector<Ranked> sample;
  SplitMix random{count};
  for (uint64_t left = count * kSamplesPerPass / per_pass; left > 0; --left) {
    const uint64_t item = random.below(count);
    if (const auto own = rank(item)) sample.emplace_back(*own, item);
  }
  std::ranges::sort(sample);
  std::vector<Ranked> bounds{{0, 0}};
  for (size_t index = kSamplesPerPass; index < sample.size(); index += kSamplesPerPass)
    bounds.push_back(sample[index]);
  bounds.emplace_back(UINT64_MAX, count);
  return bounds;
}

}  // namespace

void send_each(const BulkSender& send, uint64_t count, uint64_t per_commit, const AddItem& add) {
  send((count + per_commit - 1) / per_commit, [&](uint64_t index, Batch& batch) {
    for (uint64_t item = index * per_commit; item < std::min(count, (index + 1) * per_commit); ++item)
      add(batch, item);
  });
}

void send_ranked(const BulkSender& send, uint64_t count, const RankOf& rank, const AddItem& add,
                 uint64_t per_pass) {
  const std::vector<Ranked> bounds = bounds_of_passes(count, rank, per_pass);
  const auto gather = [&](size_t pass) {
    std::vector<Ranked> items;
    items.reserve(std::min(count, per_pass + per_pass / 4));
    for (uint64_t item = 0; item < count; ++item) {
      const auto own = rank(item);
      if (own && bounds[pass] <= Ranked(*own, item) && Ranked(*own, item) < bounds[pass + 1])
        items.emplace_back(*own, item);
    }
    std::ranges::sort(items);
    return items;
  };
  // The next pass is sorted while this one is sent.
  auto next = std::async(std::launch::async, gather, 0);
  for (size_t pass = 1; pass < bounds.size(); ++pass) {
    const std::vector<Ranked> items = next.get();
    if (pass + 1 < bounds.size()) next = std::async(std::launch::async, gather, pass);
    send_each(send, items.size(), kRankedPerCommit,
              [&](Batch& batch, uint64_t index) { add(batch, items[index].second); });
  }
}

}  // namespace tidemark::workload
