// Says when the next version is sealed. A longer step makes each hot page once for more commits, which saves
// every node processor time, so steps grow with the load: journal/cheap-steps.md.
#pragma once

#include <atomic>

#include "replica/options.h"

namespace tidemark {

// The interval after a step that made this many pages in that time.
Duration seal_interval_after(const ReplicaTuning& tuning, uint64_t pages, Duration took);

class SealPace {
 public:
  explicit SealPace(const ReplicaTuning& tuning) : tuning_(tuning), interval_(tuning.seal_interval) {}

  // One thread at a time, as each seal begins.
  void begin(const Snapshot& snapshot, Instant now);

  [[nodiscard]] Instant next() const { return last_.load() + interval_.load(); }

 private:
  const ReplicaTuning& tuning_;
  std::optional<Version> version_;
  std::atomic<Instant> last_;
  std::atomic<Duration> interval_;
};

}  // namespace tidemark
