// A follower behind a link leaves, and gets back in step with a primary at full load.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

struct Ship {
  NodeUnderTest& node;
  Watcher& watcher;
  ReadTimer& reads;
};

struct Latencies {
  Histogram commits;
  Histogram reads;
};

struct Arrival {
  bool in_step = false;
  double seconds = 0;  // until it was, or until the run gave up
  double bytes = 0;
  Latencies meanwhile;
  std::optional<double> serving;  // when it first answered a read
};

// Call at the moment that the ship's link or process comes up. It returns after the hold.
Arrival await_arrival(Rig& rig, const Ship& watched);
void headline_arrival(Report& report, const Arrival& arrival);

// The ship's time away, step by step. Begin with the load stopped and the ship caught up.
class Absence {
 public:
  Absence(Rig& rig, const Ship& watched) : rig_(rig), watched_(watched) {}

  // It misses all but the lead-in.
  void leave(const std::vector<Watcher*>& depots);
  // Returns the commits' latencies in its last part, if there is one.
  std::optional<Histogram> lead_in();
  // It returns with the load running, as soon as the ship's link and process are up.
  void come_back();
  // After await_arrival().
  void report(const Arrival& arrival, const Histogram& calm_commits);

  [[nodiscard]] double peak_directory_bytes() const { return size_->bytes(); }

 private:
  [[nodiscard]] uint64_t lead_in_commits() const;

  Rig& rig_;
  Ship watched_;
  std::future<uint64_t> yardstick_;  // none for commits that were folded, or made by an earlier run
  Histogram idle_reads_;
  Meter before_;
  double size_before_ = 0;
  std::optional<PeakSize> size_;
};

}  // namespace tidemark::bench
