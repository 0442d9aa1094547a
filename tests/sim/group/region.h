// A group and its followers, with clients that commit through every change of primary. It checks P8 as it
// runs.
#pragma once

#include <deque>
#include <set>

#include "group/parcel.h"
#include "sim/cluster/machine.h"
#include "sim/group/coordinator.h"
#include "sim/model/expect.h"

namespace tidemark::sim {

struct RegionSettings : Settings {
  static RegionSettings draw(SeededRandom& random);

  size_t members = 3;
  bool etcd = true;
  bool listed = false;    // with etcd, whether the members have a list too
  Duration round_trip{};  // between members, if they are far apart
  size_t clients = 4;
  GroupTuning group;
};

// Both are empty if the machine is stopped, or knows nothing of that.
GroupStatus group_of(const Machine& machine);
GroupRow row_of(const Machine& member, const Machine& seen_by);

// It shows a watcher each message that arrives, whichever tamper a test has set.
class WatchedNetwork : public SimNetwork {
 public:
  using Watcher = std::function<void(const std::string& from, const std::string& to, Bytes message)>;

  WatchedNetwork(SimScheduler& scheduler, uint64_t seed, Watcher watcher);
  void set_tamper(Tamper tamper);

 private:
  Watcher watcher_;
};

class Region {
 public:
  // Starts every machine. The first member has the database.
  Region(uint64_t seed, RegionSettings chosen);
  ~Region();

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::minutes(1));
  // For a condition that is costly to test. Throws the complaint at the limit.
  void await(std::string_view complaint, const std::function<bool()>& done,
             Duration limit = std::chrono::minutes(2));
  // Whether a commit is acknowledged that no member has yet been sent.
  bool commits_within(Duration limit);
  void start(Machine& machine);
  void stop(Machine& machine, Stop how);
  void restart(Machine& machine, Stop how, Duration downtime);
  Stop any_stop() {
    return random.pick(std::array{Stop::kClean, Stop::kKill, Stop::kPowerLoss, Stop::kPowerLoss});
  }
  // Stops it, and replaces all of its disk so that it cannot tell.
  void put_back(Machine& machine, const SimDisk& snapshot);
  // It has the original's name. If any hosts are `fooled`, it has its address too, and they reach it there.
  Machine& start_clone(const Machine& original, const SimDisk& snapshot,
                       const std::vector<std::string>& fooled);
  void stop_clone(Machine& clone);
  // Until the network is healed.
  void split(const std::vector<Machine*>& one_side, const std::vector<Machine*>& other_side);
  // The operations that are chosen wait until that time has passed, or the machine stops.
  void hang_disk(Machine& machine, Duration duration, std::function<bool(const DiskOperation&)> chosen);
  // Its disk is about to be replaced by an empty or an old one.
  void forget_shown(const Machine& machine) { shown_.erase(&machine); }

  // The one that serves reads as the primary, or null.
  [[nodiscard]] Machine* primary();
  [[nodiscard]] std::vector<Machine*> standbys();
  // Whether all members are up, count, and know it.
  [[nodiscard]] bool all_count();
  // Besides, each can sync and has caught up.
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
  WatchedNetwork network;
  SimCoordinator coordinator;
  std::deque<Machine> members;
  std::deque<Machine> followers;
  std::deque<Machine> clones;  // also those that have been stopped
  Tally tally;
  size_t empty_commits = 0;  // that members have tried after rotations, or a test has made

 private:
  // Sends one commit again and again, with the same id, until it has an answer.
  struct Client {
    std::string token;  // empty between commits
    Commit commit;
    uint64_t attempt = 0;
    Machine* member = nullptr;
    bool running = false;
  };

  // What has come of the last message, and of the last parcel, from one member to another.
  struct Arriving {
    std::string message;
    group::ArrivingParcel parcel;
  };

  struct Run {
    const Machine* machine = nullptr;
    uint64_t life = 0;
    group::Index seated_at = UINT64_MAX;
  };

  Machine& add(std::deque<Machine>& machines, char letter);
  void make_member(Machine& machine);
  // With the clones that run.
  std::vector<Machine*> all_members();
  void observe(Machine& machine);
  void watch(const std::string& from, const std::string& to, Bytes piece);
  void watch_entries(const Machine& receiver, group::Index previous,
                     const std::vector<group::EntryPtr>& entries);
  void watch_config(const Machine& receiver, group::Index index, const group::Config& config);
  void trace_restore_id(const Machine& member, uint64_t id);
  void check_primary_reads();
  void check_read_after_role(Machine& machine, Version least);
  void check_content(const Snapshot& snapshot);
  void begin_commit(Client& client);
  void send(Client& client);
  void take(Client& client, const CommitResult& result);
  static SnapshotPtr view(Machine& machine);

  std::vector<Machine*> ran_;
  std::deque<Client> clients_;
  bool clients_paused_ = true;
  uint64_t tokens_ = 0;
  uint64_t newest_made_ = 0;  // of the tokens
  uint64_t counter_ = 0;      // as last read
  std::map<Version, std::string> acknowledged_;
  std::set<std::string> conflicted_;
  std::map<Version, Digest> roots_;
  std::map<const Machine*, Version> shown_;
  std::set<const Machine*> rebooted_;  // by a power loss, as in each rollback
  std::map<std::pair<const Machine*, const Machine*>, Arriving> arriving_;
  std::map<group::RunId, Run> runs_;
  std::map<std::pair<const Machine*, uint64_t>, uint64_t> empty_commits_seen_;  // by life
  // The names that have had cause for a new restore id, and the ids that they have shown since.
  std::set<std::string> unseated_;
  std::set<uint64_t> ids_of_unseated_;
  Instant next_read_;
};

}  // namespace tidemark::sim
