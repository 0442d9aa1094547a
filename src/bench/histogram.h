// A distribution of durations, from 1 µs to a day, in buckets 1% wide.
#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace tidemark::bench {

class Histogram {
 public:
  void add(double seconds);
  void merge(const Histogram& other);

  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] double max() const { return max_; }
  // The upper edge of the bucket that holds this fraction of the samples; 0 if there are none.
  [[nodiscard]] double quantile(double fraction) const;
  [[nodiscard]] double p99_ms() const { return quantile(0.99) * 1e3; }
  [[nodiscard]] std::string summary() const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  double max_ = 0;
};

// One thread adds, and another takes what has been added since it last did.
class SharedHistogram {
 public:
  void add(double seconds) {
    const std::lock_guard lock(mutex_);
    histogram_.add(seconds);
  }
  Histogram take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(histogram_, {});
  }

 private:
  std::mutex mutex_;
  Histogram histogram_;
};

}  // namespace tidemark::bench
