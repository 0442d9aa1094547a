// Follows one follower from a thread of its own. At regular ticks it asks when everything acknowledged by
// that tick becomes visible, so a stall counts once for every tick that it covers. It also reads sampled
// keys, for the ledger to judge.
#pragma once

#include "bench/lag_record.h"
#include "bench/own_stalls.h"
#include "bench/reader.h"
#include "bench/timeline.h"

namespace tidemark::bench {

class Watcher {
 public:
  Watcher(Endpoint follower, const Timeline& timeline, const OwnStalls& stalls, Ledger& ledger,
          double interval);

  [[nodiscard]] const std::string& name() const { return follower_.name; }
  [[nodiscard]] Histogram lags(double from, double to) const;
  [[nodiscard]] std::optional<double> in_step_since(double from, double to) const;
  [[nodiscard]] LagRecord record() const;
  // Those of its reads since the last call. Each asks for several keys.
  Histogram take_read_latencies() { return read_latencies_.take(); }
  // Lets many watchers wind down at once, before their destructors wait for each.
  void request_stop() { thread_.request_stop(); }

 private:
  void run(const std::stop_token& stop);
  void await_next_tick(Client& client);
  // The present, less what the benchmark itself has stalled since the next tick was due.
  [[nodiscard]] double present_for_next_tick() const;

  Endpoint follower_;
  const Timeline& timeline_;
  const OwnStalls& stalls_;
  workload::SplitMix random_;
  AnswerLog answers_;
  SharedHistogram read_latencies_;
  mutable std::mutex mutex_;
  LagRecord record_;  // written by thread_ alone, under mutex_
  std::jthread thread_;
};

}  // namespace tidemark::bench
