#include "bench/ship_return.h"

#include <algorithm>
#include <span>

namespace tidemark::bench {
namespace {

constexpr double kWidestSharedBody = 3;  // times the bytes of a ship's own

// A body was given up if a shorter one took its place, and the ship never served the version that it led to.
double bytes_thrown_away(std::span<const StatusSample> samples) {
  double thrown = 0;
  const StatusSample* held = nullptr;
  for (const StatusSample& sample : samples) {
    if (!sample.in_transfer) continue;
    const StatusSample* before = std::exchange(held, &sample);
    if (before == nullptr || before->version != sample.version ||
        before->transfer_bytes == before->transfer_total)
      continue;
    // The count of all bytes runs ahead of the body's, by what has yet to be read.
    if (sample.source == before->source && sample.transfer_target == before->transfer_target &&
        sample.transfer_bytes >= before->transfer_bytes)
      continue;
    const double carried_over =
        std::max(0.0, sample.transfer_bytes - (sample.bytes_received - before->bytes_received));
    const double lost = before->transfer_bytes - carried_over;
    if (lost < kLeastBodyBytes || (carried_over > 0 && sample.transfer_bytes >= before->transfer_bytes))
      continue;
    // The samples can miss a body's end, and its version too. But what is lost must come again.
    if (kWidestSharedBody * (samples.back().bytes_received - before->bytes_received) < lost) continue;
    const auto next = std::ranges::upper_bound(samples, sample.version, {}, &StatusSample::version);
    if (next == samples.end() || next->version != before->transfer_target ||
        sample.transfer_target == before->transfer_target)
      thrown += lost;
  }
  return thrown;
}

}  // namespace

ShipReturn ShipReturn::from(const std::vector<StatusSample>& samples, double start, double end,
                            double missed) {
  ShipReturn found{.start = start};
  found.ends.fill(end);
  if (samples.empty()) return found;
  const auto last = std::prev(samples.end());
  const StatusSample& away = samples.front();
  const auto joined =
      std::find_if(samples.begin(), last, [&](const auto& s) { return s.time > start && !s.source.empty(); });
  const auto began =
      std::find_if(joined, last, [&](const auto& s) { return s.in_transfer || s.version > away.version; });
  const auto applied = std::find_if(began, last, [&](const auto& s) { return s.version >= missed; });
  // The next body may arrive while this one is applied, and does not count.
  auto received = applied;
  for (auto sample = began; sample < applied; ++sample) {
    const bool grew = received == applied || sample->transfer_bytes != received->transfer_bytes;
    if (sample->in_transfer && sample->transfer_target <= applied->version && grew) received = sample;
  }
  for (size_t phase = 0; const auto sample : {joined, began, received, applied})
    found.ends.at(phase++) = std::clamp(sample->time, start, end);
  found.thrown_bytes = bytes_thrown_away({samples.begin(), std::next(applied)});
  found.kept_bytes = received->bytes_received - away.bytes_received - found.thrown_bytes +
                     std::max(0.0, received->transfer_total - received->transfer_bytes);
  found.source = received->source;
  return found;
}

}  // namespace tidemark::bench
