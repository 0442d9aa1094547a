// A group and its followers, with clients that commit through every change of primary. It checks P8 as it
// runs.
#pragma once

#include <deque>
#include <set>

#include "sim/cluster/machine.h"
#include "sim/group/coordinator.h"
#include "sim/model/expect.h"

namespace tidemark::sim {

struct RegionSettings : Settings {
  static RegionSettings draw(SeededRandom& random);

  size_t members = 3;
  size_t clients = 4;
  GroupTuning group;
};

class Region {
 public:
  // Starts every machine. The first member has the database.
  Region(uint64_t seed, RegionSettings chosen);
  ~Region();

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::minutes(1));
  void start(Machine& machine);
  void stop(Machine& machine, Stop how);
  void restart(Machine& machine, Stop how, Duration downtime);
  // The operations that are chosen wait until that time has passed, or the machine stops.
  void hang_disk(Machine& machine, Duration duration, std::function<bool(const DiskOperation&)> chosen);
  // Its disk is about to be replaced by an empty or an old one.
  void forget_shown(const Machine& machine) { shown_.erase(&machine); }

  // The one that serves reads as the primary, or null.
  [[nodiscard]] Machine* primary();
  [[nodiscard]] std::vector<Machine*> standbys();
  // Whether all members are up, count, and know it.
  [[nodiscard]] bool whole();
  void resume_clients();
  // They give up their commits.
  void stop_clients();
  // Lets the clients finish, waits for every running node to hold the last version, and checks all of it.
  void converge(Duration limit = std::chrono::minutes(2));
  [[nodiscard]] Version acknowledged() const {
    return acknowledged_.empty() ? 0 : acknowledged_.rbegin()->first;
  }
  [[nodiscard]] std::string describe();
  void note(const std::string& event, std::string_view subject = {});

  const RegionSettings settings;
  SeededRandom random;
  SimClock clock;
  SimScheduler scheduler;
  SimNetwork network;
  SimCoordinator coordinator;
  std::deque<Machine> members;
  std::deque<Machine> followers;
  Tally tally;

 private:
  // Sends one commit again and again, with the same id, until it has an answer.
  struct Client {
    std::string token;  // empty between commits
    Commit commit;
    uint64_t attempt = 0;
    size_t member = 0;
    bool running = false;
  };

  void observe(Machine& machine);
  void check_primary_reads();
  void check_content(const Snapshot& snapshot);
  void begin_commit(Client& client);
  void send(Client& client);
  void take(Client& client, const CommitResult& result);
  static SnapshotPtr view(Machine& machine);

  std::vector<Machine*> ran_;
  std::deque<Client> clients_;
  bool clients_paused_ = true;
  uint64_t tokens_ = 0;
  uint64_t counter_ = 0;  // as last read
  std::map<Version, std::string> acknowledged_;
  std::set<std::string> conflicted_;
  std::map<Version, Digest> roots_;
  std::map<const Machine*, Version> shown_;
  Instant next_read_;
};

}  // namespace tidemark::sim
