#include "replica/primary/seal_pace.h"

#include "transfer/delta_size.h"

namespace tidemark {
namespace {

// About twenty times what a page costs a follower, so a load that takes little of a core is not delayed.
constexpr Duration kWaitPerPage = std::chrono::microseconds(100);
// A follower with a small cache takes no larger step through its log.
constexpr int64_t kMostPages = 8192;

}  // namespace

Duration seal_interval_after(const ReplicaTuning& tuning, uint64_t pages, Duration took) {
  const Duration until_large =
      std::min<Duration>(took, std::chrono::hours(1)) / static_cast<int64_t>(pages + 1) * kMostPages;
  return std::clamp(std::min(kWaitPerPage * static_cast<int64_t>(pages), until_large), tuning.seal_interval,
                    tuning.seal_interval + tuning.seal_stretch);
}

void SealPace::begin(const Snapshot& snapshot, Instant now) {
  const std::optional<Version> before = std::exchange(version_, snapshot.version());
  const Duration took = now - last_.exchange(now);
  if (before)
    interval_ = seal_interval_after(tuning_, estimate_delta_pages(snapshot, *before).value_or(0), took);
}

}  // namespace tidemark
