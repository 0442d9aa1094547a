// What a follower, its link and its primary did over time, sampled from a thread of its own. Neither node may
// be stopped or started while it records.
#pragma once

#include <map>

#include "bench/node_states.h"
#include "bench/status_log.h"

namespace tidemark::bench {

constexpr double kActivityInterval = 0.05;

// Fractions of the samples, by the kernel's state of the threads. The rest is waiting.
struct Shares {
  double computing = 0;  // running, or ready to
  double disk = 0;
};

struct Stretch {
  double seconds = 0;
  double link_bytes = 0;  // toward the follower
  double follower_cpu_seconds = 0;
  double others_cpu_seconds = 0;  // on the follower's cores
  double primary_cpu_seconds = 0;
  DeviceTraffic disk;
  Shares follower;  // computing if any thread is, and otherwise on disk if any is
  std::string busiest_thread;
  Shares busiest;
};

class Activity {
 public:
  Activity(const NodeUnderTest& follower, const NodeUnderTest& primary, double interval);

  // Call before any of the rest.
  void stop();
  [[nodiscard]] Stretch between(double from, double to) const;
  // When the link had carried this much toward the follower since the recording began.
  [[nodiscard]] std::optional<double> time_of_link_bytes(double bytes) const;
  [[nodiscard]] const StatusLog& status() const { return status_; }

 private:
  struct Sample {
    double time;
    double link_bytes;
    double follower_cpu_seconds;
    double busy_core_seconds;
    double primary_cpu_seconds;
    DeviceTraffic disk;
    std::map<std::string, ThreadState> threads;
  };

  void take_sample();

  const NodeUnderTest& follower_;
  const NodeUnderTest& primary_;
  std::vector<Sample> samples_;
  StatusLog status_;
  std::jthread thread_;
};

}  // namespace tidemark::bench
