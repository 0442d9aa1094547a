// One connection that pipelines commits of the caller's making, on a thread of its own. They go in the
// ledger.
#pragma once

#include <atomic>
#include <functional>
#include <future>

#include "bench/endpoint.h"
#include "bench/histogram.h"
#include "bench/ledger.h"

namespace tidemark::bench {

class CommitStream {
 public:
  struct Plan {
    // With a rate, each commit's latency counts from when it was due. With 0 it sends all that it may.
    double per_second = 0;
    size_t most_in_flight = SIZE_MAX;
  };
  using Make = std::function<void(workload::Batch&)>;

  CommitStream(const Endpoint& primary, Ledger& ledger, Plan plan, Make make);
  ~CommitStream() { request_stop(); }

  // Of the commits that were acknowledged since the last call.
  Histogram take_latencies() { return latencies_.take(); }
  void request_stop() { stopping_ = true; }
  // Waits for the last reply. Throws if a commit failed, or took effect out of order.
  void stop();

 private:
  void run(Client& client, Ledger& ledger, Plan plan, const Make& make);

  SharedHistogram latencies_;
  std::atomic<bool> stopping_ = false;
  std::future<void> run_;  // last, so that its thread ends before the rest is destroyed
};

}  // namespace tidemark::bench
