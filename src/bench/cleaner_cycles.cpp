#include "bench/cleaner_cycles.h"

namespace tidemark::bench {
namespace {

// A pass keeps pace with the checkpoints, so a pause shorter than both of these may be within one.
constexpr double kRestSeconds = 5;
constexpr double kRestCheckpoints = 2;

}  // namespace

CleanerCycles find_cleaner_cycles(std::span<const StatusSample> samples) {
  if (samples.empty()) return {};
  std::vector<double> starts;
  const StatusSample* moved = &samples.front();  // the last in which it had moved more
  for (size_t index = 1; index < samples.size(); ++index) {
    const StatusSample& before = samples[index - 1];
    if (samples[index].pages_moved == before.pages_moved) continue;
    if (before.time - moved->time >= kRestSeconds &&
        before.checkpoints - moved->checkpoints >= kRestCheckpoints)
      starts.push_back(before.time);
    moved = &samples[index];
  }
  const double pages_moved = samples.back().pages_moved - samples.front().pages_moved;
  if (starts.size() < 2) return {.pages_moved = pages_moved};
  return {static_cast<unsigned>(starts.size() - 1), starts.front(), starts.back(), pages_moved};
}

}  // namespace tidemark::bench
