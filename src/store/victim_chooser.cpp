#include "store/victim_chooser.h"

#include <algorithm>
#include <cmath>

namespace tidemark {
namespace {

// What moving a record costs beside its bytes: above all, a change to its parent.
constexpr uint64_t kCostPerRecord = 100;
// A segment that has not been watched for long is not taken for one that never changes.
constexpr double kAssumedDecay = 0.02;

}  // namespace

void VictimChooser::observe(const SegmentUse& used, const SegmentSet& full, uint64_t now) {
  now_ = now;
  first_seen_.resize(used.end());
  full.for_each([&](Segment segment) {
    Sighting& first = first_seen_[segment];
    if (first.bytes == 0 || first.salt != used[segment].salt)
      first = {used[segment].salt, static_cast<uint32_t>(used[segment].bytes), now};
  });
}

// The bytes that waiting would save from being moved, for each byte of room that it would waste.
double VictimChooser::cost_of_emptying(const SegmentUse::Entry& entry, const Sighting& first) const {
  const auto bytes = static_cast<double>(entry.bytes);
  const double decay = (std::max(std::log(first.bytes / bytes), 0.0) + kAssumedDecay) /
                       static_cast<double>(now_ - first.when + segment_bytes_);
  const double fill = static_cast<double>(needed_bytes(entry)) / static_cast<double>(segment_bytes_);
  const double work = 1 + static_cast<double>(entry.records) * kCostPerRecord / bytes;
  return work * decay / ((1 - fill) / fill + std::log(fill));
}

Victims VictimChooser::choose(const SegmentUse& used, const SegmentSet& candidates, const Wish& wish) const {
  std::vector<std::pair<double, Segment>> by_cost;
  candidates.for_each([&](Segment segment) {
    if (static_cast<double>(needed_bytes(used[segment])) < wish.fullest * static_cast<double>(segment_bytes_))
      by_cost.emplace_back(cost_of_emptying(used[segment], first_seen_[segment]), segment);
  });
  std::ranges::sort(by_cost);
  Victims victims;
  uint64_t needed = 0;
  for (const auto& [cost, segment] : by_cost) {
    const SegmentUse::Entry& entry = used[segment];
    if (victims.bytes + entry.bytes > wish.most_bytes) continue;
    needed += needed_bytes(entry);
    victims.segments.insert(segment);
    victims.bytes += entry.bytes;
    victims.gained_bytes += segment_bytes_ - needed_bytes(entry);
    victims.oldest_birth = std::min(victims.oldest_birth, entry.oldest_birth);
    if (victims.gained_bytes >= wish.gained_bytes || needed >= wish.most_needed_bytes) break;
  }
  return victims;
}

}  // namespace tidemark
