// When each version was acknowledged, to within a millisecond. Thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <mutex>

namespace tidemark::bench {

class Timeline {
 public:
  void acknowledge(uint64_t version, double time) {
    const std::lock_guard lock(mutex_);
    if (samples_.empty() || time > samples_.back().time + kResolution) samples_.push_back({time, 0});
    samples_.back().version = newest_ = std::max(newest_, version);
  }

  // The newest version acknowledged by `time`.
  [[nodiscard]] uint64_t version_at(double time) const {
    const std::lock_guard lock(mutex_);
    const auto after = std::ranges::upper_bound(samples_, time, {}, &Sample::time);
    return after == samples_.begin() ? 0 : std::prev(after)->version;
  }

  struct Gap {
    double start = 0;
    double end = 0;
  };
  // The longest time without an acknowledgement, of those that ended in [from, to).
  [[nodiscard]] Gap longest_gap(double from, double to) const {
    const std::lock_guard lock(mutex_);
    Gap longest;
    auto sample = std::ranges::lower_bound(samples_, from, {}, &Sample::time);
    for (; sample != samples_.end() && sample->time < to; ++sample) {
      const double start = sample == samples_.begin() ? from : std::prev(sample)->time;
      if (sample->time - start > longest.end - longest.start) longest = {start, sample->time};
    }
    return longest;
  }

 private:
  static constexpr double kResolution = 1e-3;
  struct Sample {
    double time;
    uint64_t version;
  };

  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
  uint64_t newest_ = 0;
};

}  // namespace tidemark::bench
