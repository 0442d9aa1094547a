#include "sim/cluster/nemesis.h"

#include "replica/offline/offline.h"
#include "sim/cluster/operator.h"
#include "sim/model/data_file.h"
#include "sim/seeds.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

// Each run leaves out most kinds of fault, so that rare ones are not always masked by common ones.
Nemesis::Plan Nemesis::draw_plan(uint64_t seed) {
  SeededRandom random(~seed);
  Plan plan{Settings::draw(random), {&Nemesis::stop}};
  const double share = random.pick(std::array{0.1, 0.25, 0.5});
  const auto add_some = [&](std::initializer_list<Fault> faults) {
    for (const Fault fault : faults) {
      if (random.chance(share)) plan.faults.push_back(fault);
    }
  };
  add_some({&Nemesis::fail_a_write, &Nemesis::fill_disk, &Nemesis::damage_pages, &Nemesis::fail_reads,
            &Nemesis::damage_any_file});
  plan.settings.guarded_commits = plan.faults.size() > 1 || random.chance(0.2);
  add_some({&Nemesis::crash_in_a_write,
            &Nemesis::crash_in_a_write,
            &Nemesis::crash_everything,
            &Nemesis::pause,
            &Nemesis::jump_clock,
            &Nemesis::cut,
            &Nemesis::partition,
            &Nemesis::slow_link,
            &Nemesis::garble,
            &Nemesis::load,
            &Nemesis::pin,
            &Nemesis::wait_for_version,
            &Nemesis::reconfigure,
            &Nemesis::carry_a_delta,
            &Nemesis::use_an_old_disk,
            &Nemesis::use_an_old_disk,
            &Nemesis::wipe,
            &Nemesis::restore_a_backup,
            &Nemesis::replace_primary,
            &Nemesis::hand_over_and_stop});
  add_some({&Nemesis::freeze, &Nemesis::drift_clock});
  if (plan.settings.guarded_commits)
    add_some({&Nemesis::damage_what_a_follower_holds, &Nemesis::damage_what_no_follower_holds});
  if (std::ranges::count(plan.faults, &Nemesis::damage_what_no_follower_holds) > 0)
    plan.settings.replica.unshipped_log_share = 1e6;
  add_some({&Nemesis::copy_the_primary_back, &Nemesis::lose_a_restored_primary});
  add_some({&Nemesis::rotate_key, &Nemesis::rotate_key});
  add_some({&Nemesis::reload, &Nemesis::reload});
  return plan;
}

void Nemesis::rotate_key(Machine& /*machine*/) { sim::rotate_key(cluster_, /*abandon=*/random_.chance(0.3)); }

Nemesis::Nemesis(uint64_t seed) : Nemesis(seed, draw_plan(seed)) {}

Nemesis::Nemesis(uint64_t seed, Plan plan)
    : faults_(std::move(plan.faults)), cluster_(seed, std::move(plan.settings)) {
  if (seed % 3 != 0) return;
  tunnel_check_.emplace(cluster_.scheduler, seed, cluster_.tally, [this] {
    std::vector<Machine*> all;
    for (Machine& machine : cluster_.machines) all.push_back(&machine);
    return all;
  });
}

Tally Nemesis::run() try {
  if (random_.chance(0.8)) cluster_.writer.load(0.8);
  const auto backup = take_backup(cluster_, cluster_.primary());
  if (backup) backups_.push_back(*backup);
  const Duration longest_gap = std::chrono::milliseconds(random_.between(100, 1500));
  for (size_t left = random_.between(3, 16); left > 0; --left) {
    cluster_.run_for(random_.between({}, longest_gap));
    Machine& machine = random_.pick(cluster_.machines);
    (this->*random_.pick(faults_))(machine);
    if (random_.chance(0.2)) verify_a_copy(random_.pick(cluster_.machines));
  }
  cluster_.run_for(random_.between({}, longest_gap));
  settle();
  if (leak_check_) settle_slices();
  expect(!tunnel_check_ || cluster_.run_until([this] { return tunnel_check_->all_are_answered(); }),
         "a follower cannot reach the primary through a tunnel");
  for (Machine& machine : cluster_.machines) {
    const uint64_t taken = machine.extra_snapshots();
    expect(snapshots_excused_ || cluster_.auditor.has_jumped() || taken == 0,
           "{} took {} snapshots, though its base was an ancestor", machine.name, taken);
    if (!machine.is_primary) verify(machine);
  }
  verify(cluster_.primary());
  cluster_.tally["simulated seconds"] = (cluster_.clock.now() - SimClock().now()) / 1s;
  return std::move(cluster_.tally);
} catch (const JumpedBelowUnheard& known) {
  // Only a primary's clock goes into versions, and while those are right no version is ahead of one.
  const auto led_with_wrong_clock = [](const auto& each) {
    return each.first->has_been_primary && each.second.clock_jumped;
  };
  if (std::ranges::none_of(records_, led_with_wrong_clock)) throw;
  cluster_.note("runs ended by the known issue version-given-twice", known.what());
  return std::move(cluster_.tally);
}

void Nemesis::take_down(Machine& machine) {
  cluster_.stop(machine, draw_stop());
  machine.disk.set_capacity(UINT64_MAX);
  machine.full = false;
}

void Nemesis::bring_back(Machine& machine) { cluster_.restart(machine, Stop::kKill, draw_span() / 4); }

void Nemesis::calm() {
  cluster_.note("calm");
  calm_ = true;
  cluster_.network.heal();
  for (Machine& machine : cluster_.machines) {
    cluster_.network.set_conditions(machine.name, {});
    machine.disk.set_capacity(UINT64_MAX);
    machine.disk.set_fault_hook({});
    if (machine.failing || !machine.options.source.empty() || machine.options.max_bytes_per_second != 0) {
      machine.options.source.clear();
      machine.options.max_bytes_per_second = 0;
      cluster_.stop(machine, Stop::kKill);
    }
    cluster_.start(machine);
  }
}

// What an operator must do for a primary that is fenced, or damaged past repair.
void Nemesis::rescue_primary() {
  Machine& primary = cluster_.primary();
  take_down(primary);
  if (!primary.damaged && restore(cluster_, primary, {})) return cluster_.start(primary);
  // With no backup, it begins again from the empty database.
  if (backups_.empty())
    primary.disk.copy_tree(*Founding::of(cluster_.settings.geometry).disk, kDataDirectory, kDataDirectory);
  expect(restore(cluster_, primary, backups_.empty() ? std::nullopt : std::optional(backups_.back())),
         "a damaged primary cannot be restored from a backup");
  cluster_.start(primary);
}

bool Nemesis::fenced_by_a_rival() {
  Machine& primary = cluster_.primary();
  return cluster_.auditor.may_have_a_rival() && primary.node() != nullptr &&
         primary.status().state == NodeState::kFenced;
}

// Such a rival cannot fence the primary, and shows only as a follower that has diverged.
bool Nemesis::has_a_rival_of_a_retired_key() {
  if (!cluster_.auditor.may_have_a_rival()) return false;
  return std::ranges::any_of(cluster_.machines, [](const Machine& machine) {
    if (machine.node() == nullptr || machine.status().state != NodeState::kDiverged) return false;
    Replica& replica = machine.node()->replica();
    return replica.newest() && !replica.newest()->position.authentic(replica.keys());
  });
}

void Nemesis::settle() {
  calm();
  for (Machine& machine : cluster_.machines) {
    if (!machine.damaged || machine.is_primary || machine.node() != nullptr) continue;
    cluster_.note("followers too damaged to start", machine.name);
    cluster_.stop(machine, Stop::kKill);
    wipe_data(cluster_, machine);
    cluster_.start(machine);
  }
  // A fault may have cut a confirmation short.
  confirm_tokens(cluster_);
  const auto commits = [&](Duration limit) {
    const StateId newest = cluster_.history.size();
    cluster_.writer.resume();
    return cluster_.run_until([&] { return cluster_.writer.acknowledged() >= newest; }, limit);
  };
  if (cluster_.primary().damaged) {
    if (commits(20s) && cluster_.converge(20s)) return;
    cluster_.note("primaries damaged past repair", cluster_.describe());
    rescue_primary();
  }
  const auto settles = [&] { return commits(2min) && cluster_.converge_under_stalls(2min); };
  bool settled = settles();
  for (int choices = 0; !settled && choices < 3 && fenced_by_a_rival(); ++choices) {
    cluster_.note("choices between rival histories", cluster_.describe());
    rescue_primary();
    confirm_tokens(cluster_);
    settled = settles();
  }
  if (!settled && has_a_rival_of_a_retired_key()) {
    sim::rotate_key(cluster_, /*abandon=*/true);
    settled = settles();
  }
  if (!settled && replace_lost_tokens()) settled = settles();
  expect(settled, "the fleet did not settle:{}", settled ? "" : cluster_.describe());
  lag_check_.expect_all_in_step();
}

// Whatever a node is in the middle of, its tree must be sound and each place used or free exactly once.
void Nemesis::verify_a_copy(Machine& machine) {
  if (!machine.has_copy || machine.damaged) return;
  SimDisk disk;
  disk.copy_tree(machine.disk, "/", "/");
  const auto problems = verify_directory({disk, cluster_.clock, random_}, machine.replica_options()).problems;
  cluster_.note("directories verified in mid-run", machine.name);
  expect(problems.empty(), "verify {}: {}", machine.name, fmt::join(problems, "; "));
}

void Nemesis::verify(Machine& machine) {
  std::vector<std::string> problems = cluster_.verify(machine, draw_stop());
  tally_stored_forms(machine.disk, kDataDirectory, cluster_.tally);
  // The cache can hide a bad page until the scrub comes by. A primary may have nobody to mend it from.
  if (machine.damaged && machine.is_primary) return;
  if (machine.damaged && !problems.empty()) {
    cluster_.start(machine);
    cluster_.run_for(30s);
    problems = cluster_.verify(machine);
    if (cluster_.primary().damaged) return;
  }
  expect(problems.empty(), "verify {}: {}", machine.name, fmt::join(problems, "; "));
}

Tally run_cluster_seed(uint64_t seed) { return Nemesis(seed).run(); }

Tally run_slices_seed(uint64_t seed) {
  Nemesis nemesis(seed);
  nemesis.launch_ships();
  return nemesis.run();
}

}  // namespace tidemark::sim
