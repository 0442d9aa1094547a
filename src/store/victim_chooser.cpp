#include "store/victim_chooser.h"

#include <algorithm>
#include <cmath>

#include "store/knob.h"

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
  const double work = 1 + static_cast<double>(entry.records) * KNOB(REC, kCostPerRecord) / bytes;
  if (KNOB(GREEDY, 0)) return work * bytes / (1 - fill);
  return work * std::pow(decay, KNOB(POW, 1)) / ((1 - fill) / fill + std::log(fill));
}

Victims VictimChooser::choose(const SegmentUse& used, const SegmentSet& candidates, const Wish& wish) const {
  std::vector<std::pair<double, Segment>> by_cost;
  candidates.for_each([&](Segment segment) {
    if (static_cast<double>(needed_bytes(used[segment])) < wish.fullest * static_cast<double>(segment_bytes_))
      by_cost.emplace_back(cost_of_emptying(used[segment], first_seen_[segment]), segment);
  });
  std::ranges::sort(by_cost);
  Victims victims;
  for (const auto& [cost, segment] : by_cost) {
    const SegmentUse::Entry& entry = used[segment];
    if (victims.bytes + entry.bytes > wish.most_bytes) continue;
    victims.segments.insert(segment);
    victims.bytes += entry.bytes;
    victims.gained_bytes += segment_bytes_ - needed_bytes(entry);
    victims.oldest_birth = std::min(victims.oldest_birth, entry.oldest_birth);
    if (victims.gained_bytes >= wish.gained_bytes) break;
  }
  if (KNOB(DUMP, 0)) {
    // by mean record size
    struct C { uint64_t n = 0, bytes = 0, vn = 0, vbytes = 0, vrec = 0; } c[3];
    candidates.for_each([&](Segment s) {
      const auto mean = used[s].bytes / used[s].records;
      C& x = c[mean < KNOB(DUMP, 0) ? 0 : mean < 2500 ? 1 : 2];
      ++x.n, x.bytes += used[s].bytes;
      if (victims.segments.contains(s)) ++x.vn, x.vbytes += used[s].bytes, x.vrec += used[s].records;
    });
    for (C& x : c) fmt::print(stderr, "| {} segs fill {:.2f} victims {} fill {:.2f} rec {} ", x.n, x.bytes / 1048576.0 / (x.n + 1e-9), x.vn, x.vbytes / 1048576.0 / (x.vn + 1e-9), x.vrec);
    fmt::print(stderr, "\n");
  }
  return victims;
}

}  // namespace tidemark
