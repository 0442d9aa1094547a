// What every scenario works with: the nodes, the load on them, and the record that answers are judged by.
#pragma once

#include "bench/committer.h"
#include "bench/deployment.h"
#include "bench/disk_space.h"
#include "bench/report.h"
#include "bench/watcher.h"

namespace tidemark::bench {

class Rig {
 public:
  Rig(const Options& options, Report& report, Machines& machines);
  Rig(const Rig&) = delete;
  ~Rig();

  // Commits go to whichever member is the primary from now on.
  void follow_the_group();
  // Returns the bytes of keys and values sent.
  double load();
  // While the load is stopped: this many commits as fast as the primary takes them, or else folded.
  void hurry(uint64_t commits);
  // Starts this many followers, and returns them once they serve the primary's version.
  std::vector<NodeUnderTest*> seed(unsigned count, const std::string& group, Route route);
  // The limit on a wait that is not measured. A short --give-up must not end the run before its figures.
  [[nodiscard]] double set_up_limit() const;
  void await_caught_up(const std::vector<NodeUnderTest*>& followers);
  Watcher& watch(const NodeUnderTest& follower, double interval = 0.005);
  // Throws if a node, the load or another machine has failed.
  void check_health();
  // Sleeps, and throws early likewise.
  void pass_time(double seconds);
  // Likewise, and after `limit` seconds.
  void wait_until(double limit, std::string_view what, const std::function<bool()>& done);
  // Likewise, until every machine has come to this phase.
  void meet(std::string_view phase);
  // Waits until the followers have been in step for the hold, or until it is time to give up. Returns how
  // long after `from` each got in step, or nothing for one that did not.
  std::vector<std::optional<double>> await_in_step(const std::vector<Watcher*>& watchers, double from) {
    return await_in_step(watchers, std::vector(watchers.size(), from));
  }
  std::vector<std::optional<double>> await_in_step(const std::vector<Watcher*>& watchers,
                                                   const std::vector<double>& starts);
  // Computed in the background.
  [[nodiscard]] std::future<uint64_t> yardstick(uint64_t first_step, uint64_t last_step) const;
  // Stops the load, has the followers that can catch up, compares roots, and judges every answer.
  void conclude();

  NodeUnderTest& primary() { return deployment.primary(); }
  const Endpoint& leader() { return deployment.members()[finder ? finder->latest().member : 0]->endpoint; }
  [[nodiscard]] double rate() const { return options.rate > 0 ? options.rate : feed.workload().full_rate(); }
  [[nodiscard]] double shift_commits() const { return static_cast<double>(feed.workload().shift_commits()); }
  [[nodiscard]] uint64_t commits_away() const;
  // Whether the load is sorted, and hurried commits are folded.
  [[nodiscard]] bool works_in_bulk() const { return options.shortcuts && feed.has_shortcuts(); }

  const Options& options;
  Report& report;
  Machines& machines;
  Deployment deployment;
  Ledger ledger;
  Timeline timeline;
  Feed feed;
  std::optional<PrimaryFinder> finder;  // for a scenario in which a group changes its primary
  Committer committer;
  PeakSize primary_size;
  uint64_t loaded_version = 0;

 private:
  void judge();
  void compare_roots();
  void report_resources();

  OwnStalls stalls_{0.25};
  std::deque<Watcher> watchers_;
};

}  // namespace tidemark::bench
