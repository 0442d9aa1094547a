// A primary, its followers and their clients, on one thread. After every task, what that node would now tell
// a client is checked against the promises. A broken one throws Violation.
#pragma once

#include "sim/cluster/auditor.h"
#include "sim/cluster/machine.h"
#include "sim/cluster/writer.h"

namespace tidemark::sim {

class Cluster {
 public:
  // Starts every node, with a client that commits and readers on all of them.
  Cluster(uint64_t seed, Settings chosen);

  ~Cluster();

  // A node whose disk halts meanwhile loses power or is killed, and soon starts again.
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::minutes(2));

  // A follower, not started yet.
  Machine& add_machine();
  // Does nothing if it runs already. If a fault keeps it from opening, it tries again later.
  void start(Machine& machine);
  // It stays down until start().
  void stop(Machine& machine, Stop how);
  void restart(Machine& machine, Stop how, Duration downtime);

  // Ends the commits, and waits until every node that is not held shows all of the primary's last version.
  bool converge(Duration limit = std::chrono::minutes(2));
  bool converge_under_stalls(Duration limit);
  // Stalls that it had to end begin again when it returns.
  bool run_under_stalls_until(const std::function<bool()>& done, Duration limit = std::chrono::minutes(2));
  // Stops a node and returns what is wrong with its directory.
  std::vector<std::string> verify(Machine& machine, Stop how = Stop::kClean);
  // Every node's state, for a failure's message.
  std::string describe();

  // Null unless the machine runs and answers reads.
  SnapshotPtr view(Machine& machine);
  // 0 unless it answers reads.
  Version version(Machine& machine);
  // Runs reads that may fail only in ways that the machine's faults explain, and returns whether they got
  // through.
  bool excusing(const Machine& machine, const std::function<void()>& action);
  // Checks a snapshot's content, whole or in part, and returns whether it could be read.
  bool audit(Machine& machine, const Snapshot& snapshot, bool whole);

  Machine& primary() { return *primary_; }
  void set_primary(Machine& machine) {
    primary_ = &machine;
    machine.has_been_primary = true;
  }
  Machine& follower(size_t index = 0) { return machines[index + 1]; }

  void note(const std::string& event, std::string_view subject = {});

  const Settings settings;
  SeededRandom random;
  SimClock clock;
  SimScheduler scheduler;
  SimNetwork network;
  History history;
  Auditor auditor{history};
  Tally tally;
  Writer writer{*this};
  std::deque<Machine> machines;  // the first primary, then the followers
  // Until then a refused transfer is a Violation. Faults of disks and jumps set it, and so must whoever
  // forges frames or puts old data back.
  bool excuses_refusals = false;

 private:
  struct Seen {
    uint64_t life = 0;
    Version version = 0;
    uint64_t restore_id = 0;
    bool operator==(const Seen&) const = default;
  };

  struct Ground {
    std::pair<Version, uint64_t> reached;  // the version, and the bytes of a transfer beyond it
    uint64_t transfers_refused = 0;
    bool started_over = false;
  };
  using Furthest = std::map<const Machine*, Ground>;

  bool wait_under_stalls(const std::function<bool(Duration)>& wait, Duration limit);
  bool each_gained_since(Furthest& furthest);
  void after_step();
  void notice_crash(Machine& machine);
  void expect_no_refusal(const Machine& machine, const NodeStatus& status) const;
  // A slice may lack the key that tells, so it is known only from a whole copy of its version.
  std::optional<StateId> identify(const Snapshot& snapshot) const;
  void observe(Machine& machine);
  void read_at_random();

  Machine* primary_ = nullptr;
  std::vector<Machine*> ran_;  // since they were last looked at
  std::map<const Machine*, Seen> seen_;
};

}  // namespace tidemark::sim
