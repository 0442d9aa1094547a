// Notices when this process stands still, as when it is paused or starved. Nothing that it times meanwhile
// says anything about a node.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "bench/clock.h"

namespace tidemark::bench {

class OwnStalls {
 public:
  // Shorter delays than `least` seconds do not count.
  explicit OwnStalls(double least) : least_(least) {}

  // Includes a stall that has only just ended.
  [[nodiscard]] double seconds_since(double from) const;

 private:
  void run(const std::stop_token& stop);

  const double least_;
  mutable std::mutex mutex_;
  std::vector<std::pair<double, double>> stalls_;  // when each began and ended
  double due_ = now();                             // when the thread should next run
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace tidemark::bench
