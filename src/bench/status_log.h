// What one node has said of itself, asked at regular times from a thread of its own. It needs only an
// address.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "bench/endpoint.h"

namespace tidemark::bench {

// A live step is a transfer too.
constexpr double kLeastBodyBytes = 256'000;

struct StatusSample {
  double time = 0;
  std::string source;  // a fleet address; empty without one
  bool is_primary = false;
  bool in_transfer = false;
  double depth = 0;
  double version = 0;
  double lag_seconds = 0;
  double transfer_target = 0;
  double transfer_bytes = 0;
  double transfer_total = 0;  // once known
  double transfer_permille = 0;
  // Since the node started.
  double cpu_seconds = 0;
  double bytes_received = 0;
  double bytes_sent = 0;
  double snapshots = 0;
  double bodies_encoded = 0;
  double bodies_copied = 0;
  double pages_read = 0;
  double checkpoints = 0;
  double pages_moved = 0;  // by the cleaner
};

class StatusLog {
 public:
  using Field = double StatusSample::*;
  using Condition = std::function<bool(const StatusSample&)>;

  StatusLog(Endpoint node, double interval);

  // The last sample by that time. All zeros if there is none.
  [[nodiscard]] StatusSample at(double time) const;
  [[nodiscard]] std::optional<StatusSample> first(double from, const Condition& holds) const;
  // From the last by `from` to the first after `to`, so that they cover the stretch.
  [[nodiscard]] std::vector<StatusSample> between(double from, double to) const;
  // The growth of a counter, over any restarts.
  [[nodiscard]] double growth(Field counter, double from, double to) const;
  [[nodiscard]] double cores(double from, double to) const;
  [[nodiscard]] double highest(Field field, double from, double to) const;
  [[nodiscard]] unsigned changes_of_source(double from, double to) const;
  void request_stop() { thread_.request_stop(); }

 private:
  void run(const std::stop_token& stop);

  Endpoint node_;
  const double interval_;
  mutable std::mutex mutex_;
  std::deque<StatusSample> samples_;
  std::jthread thread_;
};

}  // namespace tidemark::bench
