// The disk space that a directory's files take up.
#pragma once

#include <atomic>
#include <filesystem>

#include "bench/clock.h"

namespace tidemark::bench {

double directory_bytes(const std::filesystem::path& directory);

// The most so far, sampled in the background.
class PeakSize {
 public:
  explicit PeakSize(const std::filesystem::path& directory)
      : thread_([this, directory](const std::stop_token& stop) {
          for (; !stop.stop_requested(); sleep_for(0.1))
            peak_ = std::max(peak_.load(), directory_bytes(directory));
        }) {}

  [[nodiscard]] double bytes() const { return peak_; }

 private:
  std::atomic<double> peak_ = 0;
  std::jthread thread_;
};

}  // namespace tidemark::bench
