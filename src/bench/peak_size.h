// The most disk space that a directory took up, sampled in the background.
#pragma once

#include <atomic>

#include "bench/clock.h"
#include "bench/process.h"

namespace tidemark::bench {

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
