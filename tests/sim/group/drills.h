// The faults after which a group must go on by itself, or must wait and then go on for an operator: one drill
// for each row of the table in docs/internals/group-protocol.md. Each begins and ends with a whole group
// under load, and draws its details. "C" is a minority, and so two members of five.
#pragma once

#include "sim/group/suspects.h"

namespace tidemark::sim {

// What it takes for commits to go on.
enum class Help : uint8_t { kNone, kTakeover, kForce };

class Drills {
 public:
  Drills(Region& region, Suspects& suspects) : region_(region), suspects_(suspects), random_(region.random) {}

  // One of those below that suits the group.
  void run_any();

  void restart_any();
  void split_with_a_clone();
  void empty_one();
  // With etcd.
  void restart_while_etcd_is_down();
  // Of three or more.
  void lose_c();
  void restart_while_c_is_away();
  void restart_before_c_is_away();
  // Of three.
  void lose_b_while_c_is_away();
  void tell_a_and_then_b();
  // Of a pair.
  void lose_one_of_two();
  void restart_the_survivor();

  // Gives the least help after which commits go on, and fails if that is more than `most`.
  void expect_to_go_on(Help most);
  // What a majority needs whose runs are all confirmed, or that has restarted.
  [[nodiscard]] Help help_to_elect(bool restarted) const;
  // Starts every member, and waits until none is suspect.
  void recover();

 private:
  using Machines = std::vector<Machine*>;

  Machines shuffled();
  // Stops a minority, and gives the rest.
  Machines stop_c();
  void await_away(const Machines& rest);
  void restart_some(const Machines& machines);
  // As the manual says for a group that has a stranger and no confirmed majority.
  void help_past_strangers();
  void expect_to_wait();
  void expect_refusal(Machine& machine);
  std::expected<void, Error> take_over(Machine& machine, bool force);

  Region& region_;
  Suspects& suspects_;
  SeededRandom& random_;
};

}  // namespace tidemark::sim
