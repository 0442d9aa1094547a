// One seeded run: faults of some kinds, drawn at random, then calm, after which every node must be exact.
#pragma once

#include "sim/cluster/cluster.h"
#include "sim/cluster/lag_check.h"
#include "sim/cluster/leak_check.h"
#include "sim/cluster/tunnel_check.h"

namespace tidemark::sim {

class Nemesis {
 public:
  explicit Nemesis(uint64_t seed);
  static Nemesis with_returns(uint64_t seed);
  static Nemesis with_starts(uint64_t seed);
  // Adds followers of slices, and changes their slices during the run.
  void launch_ships();
  Tally run();

 private:
  using Fault = void (Nemesis::*)(Machine&);
  struct Plan {
    Settings settings;
    std::vector<Fault> faults;
  };
  // What has been done to one machine.
  struct Record {
    std::unique_ptr<SimDisk> copy;  // of its whole disk, some time ago
    bool clock_jumped = false;
    bool clock_stopped = false;
    Instant clock_stopped_until;
    bool copy_is_of_primary = false;
    bool copy_is_damaged = false;
    bool copy_is_durable =
        false;  // or else its last versions may since have been lost, and their numbers reused
  };

  static Plan draw_plan(uint64_t seed);
  Nemesis(uint64_t seed, Plan plan);

  // Processes and links.
  void stop(Machine& machine);
  void hand_over_and_stop(Machine& machine);
  void crash_in_a_write(Machine& machine);
  void crash_everything(Machine& machine);
  void pause(Machine& machine);
  void cut(Machine& machine);
  void partition(Machine& machine);
  void slow_link(Machine& machine);
  void garble(Machine& machine);
  // Stops a follower for long enough to need a body, and draws another fault once that is arriving.
  void strike_a_return(Machine& machine);
  // Crashes a follower, and draws another fault once it serves from the lists in its log.
  void strike_a_start(Machine& machine);
  // Clocks.
  void jump_clock(Machine& machine);
  void freeze(Machine& machine);
  void drift_clock(Machine& machine);
  // Disks.
  void fail_a_write(Machine& machine);
  void fill_disk(Machine& machine);
  void damage_pages(Machine& machine);
  void fail_reads(Machine& machine);
  void damage_any_file(Machine& machine);
  void damage_what_a_follower_holds(Machine& holder);
  void damage_what_no_follower_holds(Machine& machine);
  // People.
  void load(Machine& machine);
  // While a follower is away, for long enough to need a body.
  void reload(Machine& machine);
  void pin(Machine& machine);
  void wait_for_version(Machine& machine);
  void reconfigure(Machine& machine);
  void carry_a_delta(Machine& machine);
  void use_an_old_disk(Machine& machine);
  void fool_the_primary(const SimDisk& copy);
  void copy_the_primary_back(Machine& machine);
  void wipe(Machine& machine);
  void restore_a_backup(Machine& machine);
  void replace_primary(Machine& machine);
  void lose_a_restored_primary(Machine& machine);
  void rotate_key(Machine& machine);
  // Slices.
  void change_a_slice(Machine& machine);
  void move_on_board(Machine& machine);
  void restore_a_ship(Machine& ship);
  bool define_slice(const std::string& name);
  bool replace_lost_tokens();
  void settle_slices();

  // Stops the machine and ends the faults of its disk, so that it can be worked on.
  void take_down(Machine& machine);
  void bring_back(Machine& machine);
  void retire(Machine& old, const Machine& successor);
  void rescue_primary();
  bool fenced_by_a_rival();
  bool has_a_rival_of_a_retired_key();
  void verify_a_copy(Machine& machine);
  void calm();
  void settle();
  void verify(Machine& machine);
  Stop draw_stop() {
    return random_.pick(std::array{Stop::kClean, Stop::kKill, Stop::kPowerLoss, Stop::kPowerLoss});
  }
  Duration draw_span() { return std::chrono::milliseconds(random_.skewed(1, 8000)); }

  std::vector<Fault> faults_;
  Cluster cluster_;
  LagCheck lag_check_{cluster_};
  SeededRandom& random_ = cluster_.random;
  std::map<const Machine*, Record> records_;
  std::vector<std::string> backups_;
  std::optional<LeakCheck> leak_check_;
  std::optional<TunnelCheck> tunnel_check_;
  std::map<std::string, SliceRanges> slices_;  // as last asked for
  bool calm_ = false;
  bool snapshots_excused_ = false;
};

}  // namespace tidemark::sim
