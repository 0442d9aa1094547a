// Sends a feed to the primary in order, over one pipelined connection. A paced run is open-loop: each
// commit has a time at which it is due, and its latency counts from then, however late it was sent.
#pragma once

#include <atomic>
#include <functional>
#include <future>

#include "bench/endpoint.h"
#include "bench/feed.h"
#include "bench/histogram.h"
#include "bench/primary_finder.h"
#include "bench/timeline.h"

namespace tidemark::bench {

class Committer {
 public:
  static constexpr double kFlatOut = 0;
  static constexpr uint64_t kEndless = UINT64_MAX;

  // With `resend`, which needs a feed with IDs, it outlasts a restart of the primary.
  Committer(Endpoint primary, Feed& feed, Ledger& ledger, Timeline& timeline, bool resend);
  ~Committer() { stopping_ = true; }

  // From now on it goes wherever the finder says. It must resend.
  void follow(const PrimaryFinder& finder) { finder_ = &finder; }
  // Where no primary stays frozen, so that it sends as far ahead as to a single one.
  void expect_no_freeze() { may_meet_a_freeze_ = false; }

  // It calls this while no primary answers, and gives up if that throws.
  void give_up_with(std::function<void()> check) { check_ = std::move(check); }

  // Sends the whole load, and returns the bytes of its keys and values.
  uint64_t load();
  // Instead of load(), when the primary already holds the load and this many steps.
  void assume_loaded(uint64_t steps);
  // The same, when the ledger knows them too.
  void resume(uint64_t steps, const std::vector<Feed::Fold>& folds);
  // While stopped, sends the net effect of at least this many steps.
  void fold(uint64_t steps);

  // Runs in the background, after stopping the run before it.
  void start(double per_second, uint64_t commits = kEndless);
  // Both wait for the last acknowledgement, and throw if the run failed.
  void finish();
  void stop();
  // While stopped, after the primary has restarted.
  void connect_again() { client_ = primary_.connect(); }
  [[nodiscard]] bool running() const;

  // Steps acknowledged since the load.
  [[nodiscard]] uint64_t steps() const { return steps_; }
  // Those recorded since the last call.
  Histogram take_latencies() { return latencies_.take(); }
  // Waits for the commits that are due by now, or a stall that outlasts a measurement would be missing from
  // it.
  void await_those_due() const;

 private:
  struct InFlight {
    Feed::Commit commit;
    double due;
  };

  uint64_t run(double per_second, uint64_t commits);
  void exchange(double wait_limit);
  void receive_acknowledgement();
  void reconnect(const Error& cause);

  Endpoint primary_;
  Feed& feed_;
  FeedCursor cursor_;
  Ledger& ledger_;
  Timeline& timeline_;
  bool resend_;
  const PrimaryFinder* finder_ = nullptr;
  bool may_meet_a_freeze_ = true;
  std::function<void()> check_ = [] {};
  Client client_;
  std::deque<InFlight> in_flight_;
  size_t in_flight_bytes_ = 0;
  double last_progress_ = 0;

  SharedHistogram latencies_;
  std::atomic<uint64_t> steps_ = 0;
  std::atomic<double> answered_due_ = 0;  // when the last acknowledged commit was due
  std::atomic<bool> stopping_ = false;
  std::future<uint64_t> run_;  // last, so that its thread ends before the rest is destroyed
};

}  // namespace tidemark::bench
