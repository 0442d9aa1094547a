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
    if (marks_.empty() || time > marks_.back().time + kResolution) marks_.push_back({time, 0});
    marks_.back().version = newest_ = std::max(newest_, version);
  }

  // The newest version acknowledged by `time`.
  [[nodiscard]] uint64_t version_at(double time) const {
    const std::lock_guard lock(mutex_);
    const auto after = std::ranges::upper_bound(marks_, time, {}, &Mark::time);
    return after == marks_.begin() ? 0 : std::prev(after)->version;
  }

  struct Gap {
    double start = 0;
    double end = 0;
  };
  // The longest time without an acknowledgement, of those that ended in [from, to).
  [[nodiscard]] Gap longest_gap(double from, double to) const {
    const std::lock_guard lock(mutex_);
    Gap longest;
    auto mark = std::ranges::lower_bound(marks_, from, {}, &Mark::time);
    for (; mark != marks_.end() && mark->time < to; ++mark) {
      const double start = mark == marks_.begin() ? from : std::prev(mark)->time;
      if (mark->time - start > longest.end - longest.start) longest = {start, mark->time};
    }
    return longest;
  }

 private:
  static constexpr double kResolution = 1e-3;
  struct Mark {
    double time;
    uint64_t version;
  };

  mutable std::mutex mutex_;
  std::deque<Mark> marks_;
  uint64_t newest_ = 0;
};

}  // namespace tidemark::bench
