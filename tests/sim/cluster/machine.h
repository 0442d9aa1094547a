// A simulated computer with one production node on it.
#pragma once

#include "io/speed_trial.h"
#include "node/succession.h"
#include "sim/cluster/settings.h"
#include "simnet/sim_network.h"
#include "status/node_status.h"
#include "support/faulty_clock.h"
#include "support/sim_disk.h"

namespace tidemark::sim {

inline const Path kDataDirectory = "/data";
inline const Path kStateDirectory = "/state";

// The database that every run begins with. Making keys and tokens is slow, so it is made once for each page
// size.
struct Founding {
  static const Founding& of(Geometry geometry);
  // As if `init` had run there.
  void install(SimDisk& on) const;

  std::unique_ptr<SimDisk> disk;
  PrimaryKey key;
  Token primary_token;
  Token follower_token;
};

enum class Stop : uint8_t { kClean, kKill, kPowerLoss };

class Machine {
 public:
  // `ran` is called after each of the node's tasks.
  Machine(std::string name, const Settings& settings, SimScheduler& scheduler, SimNetwork& network,
          uint64_t seed, std::function<void(Machine&)> ran);
  ~Machine();

  // Throws what opening the node throws.
  void start();
  // For a command on its directory, until stop().
  FleetAccess start_command(std::function<void(const std::function<bool()>&)> wait_until);
  void stop(Stop how);
  void pause_for(Duration duration) { process_->pause_for(duration); }

  // Null while it is stopped.
  [[nodiscard]] Node* node() const { return node_.get(); }
  [[nodiscard]] NodeStatus status() const { return node_->status(false); }
  // Counts its starts and stops, so that a late callback can tell that its process is gone.
  [[nodiscard]] uint64_t life() const { return life_; }
  // The snapshots that its processes have applied, apart from those that gave it its first copy.
  [[nodiscard]] bool has_listed_pages() const { return node_ && status().store.has_listed_pages; }
  [[nodiscard]] uint64_t extra_snapshots() const;
  // Shown or not, by any of its processes.
  [[nodiscard]] Version newest_held() const {
    return std::max(earlier_version_, node_ ? status().label.version : 0);
  }
  [[nodiscard]] std::string address() const { return name + ":7401"; }
  Environment environment() { return {disk, clock, random_}; }
  [[nodiscard]] ReplicaOptions replica_options() const {
    return {kDataDirectory, kStateDirectory, settings_.store, settings_.replica};
  }
  [[nodiscard]] const PrimaryKey& primary_key() const;
  // As an operator would, where an old copy of the directory has brought a retired one back.
  void put_key_back();
  // As when the kernel has had time to write everything out.
  void flush(const Path& directory);

  const std::string name;
  SimDisk disk;
  FaultyClock clock;
  bool is_primary = false;
  bool has_been_primary = false;
  // With either, it is a member of a group, and has the primary's key.
  Coordinator* coordinator = nullptr;
  std::vector<std::string> members;
  std::optional<Token> slice_token;       // in place of the usual follower's
  std::optional<PrimaryKey> rotated_key;  // the operator's copy, in place of the founding one
  GroupTuning group_tuning;
  MachineSpeed speed{.sync_micros = 500};  // that a trial finds
  FollowerNodeOptions options;             // the directories, sizes and intervals come from the settings

  // The faults that it is under, which excuse some errors.
  bool failing = false;  // until it next stops
  bool full = false;
  bool damaged = false;
  uint64_t first_short_life = UINT64_MAX;  // the life() in which its disk first had little room
  // Whether it is being kept from starting by itself.
  bool held = false;
  bool audited = true;
  uint64_t first_restore_id = 0;  // if it began as a follower
  // Whether it has shown a version since its data was last wiped.
  bool has_copy = false;
  // Whether its data is from a copy of a running primary that had not synced it.
  bool may_hold_lost_commits = false;

  // For each pin that is watched, the most disk that old versions have held since it was taken.
  std::vector<std::weak_ptr<uint64_t>> held_peaks;

  // Released when it stops, as a client's would be.
  std::vector<SnapshotPtr> snapshots;
  std::unique_ptr<Download> download;
  std::unique_ptr<Upload> upload;

 private:
  void boot();

  const Settings& settings_;
  SimScheduler& scheduler_;
  SimNetwork& network_;
  SeededRandom random_;
  std::function<void(Machine&)> ran_;
  uint64_t life_ = 0;
  uint64_t earlier_snapshots_ = 0;
  Version earlier_version_ = 0;
  bool began_with_copy_ = false;
  std::optional<SimProcess> process_;
  std::unique_ptr<Network> attachment_;
  std::unique_ptr<Node> node_;
};

}  // namespace tidemark::sim
