// What clients and operators do.
#include "sim/cluster/nemesis.h"
#include "sim/cluster/operator.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

namespace {

// Once the two primaries can reach each other, with no follower's help.
void expect_fenced(Cluster& cluster, Machine& old) {
  for (const Machine* each : {&old, &cluster.primary()}) cluster.network.set_conditions(each->name, {});
  cluster.network.heal();
  const auto one_serves = [&] {
    return cluster.version(old) == 0 || cluster.version(cluster.primary()) == 0;
  };
  expect(cluster.run_until(one_serves), "two primaries serve:{}", cluster.describe());
  if (old.node() != nullptr && old.status().state == NodeState::kFenced) cluster.note("old primaries fenced");
}

}  // namespace

void Nemesis::load(Machine& /*machine*/) { cluster_.writer.plan_load(0.5); }

void Nemesis::reload(Machine& machine) {
  cluster_.note("reloads", machine.name);
  const Duration away = std::chrono::milliseconds(random_.between(300, 1500));
  if (!machine.is_primary) cluster_.restart(machine, draw_stop(), away);
  cluster_.writer.plan_reload(random_.pick(std::array{0.5, 1.0}));
  cluster_.run_for(away / 2);
  // It forgets its steps.
  if (random_.chance(0.7)) cluster_.restart(cluster_.primary(), Stop::kClean, {});
}

void Nemesis::pin(Machine& machine) {
  if (!cluster_.view(machine)) return;
  const Duration span = draw_span();
  // No run comes near the default budget.
  const uint64_t budget = cluster_.settings.replica.hold_budget_bytes;
  Version version = 0;
  try {
    version = machine.node()->replica().pin(span)->version();
  } catch (const Error& error) {
    return expect(error.code() == Code::kNoSpace && (budget != 0 || machine.full), "PIN failed: {}",
                  error.what());
  }
  const Instant expiry = machine.clock.now() + span;
  const auto peak = std::make_shared<uint64_t>(machine.status().store.held_disk_bytes);
  machine.held_peaks.push_back(peak);
  cluster_.scheduler.after(random_.between({}, span - Duration(1)), [=, this, &machine,
                                                                     life = machine.life()] {
    if (machine.life() != life) return;
    try {
      const SnapshotPtr pinned = machine.node()->replica().pinned(version);
      expect(pinned->version() == version, "AT {} read version {}", version, pinned->version());
      cluster_.note("pins read", machine.name);
      cluster_.audit(machine, *pinned, true);
    } catch (const Error& error) {
      if (error.code() == Code::kFenced && !cluster_.view(machine)) return;
      // The node's clock may run fast.
      if (error.code() == Code::kExpired && machine.clock.now() >= expiry) return;
      const bool costly = (budget != 0 && *peak > budget) || (machine.full && *peak > 0);
      expect(error.code() == Code::kExpired && costly,
             "a pin of {} ended early, with at most {} bytes held: {}", machine.name, *peak, error.what());
      cluster_.note("pins ended by the budget", machine.name);
    }
  });
}

void Nemesis::wait_for_version(Machine& machine) {
  if (machine.node() == nullptr) return;
  const Version wanted = cluster_.auditor.newest_acknowledged();
  machine.node()->replica().wait_version(
      wanted, draw_span(), [=, this, &machine, life = machine.life()](std::expected<Label, Error> result) {
        cluster_.scheduler.after({}, [=, this, &machine] {
          if (!result || machine.life() != life || machine.disk.halted()) return;
          cluster_.note("versions waited for", machine.name);
          const Version now = cluster_.version(machine);
          expect(result->version >= wanted && (now == 0 || now >= result->version),
                 "WAITVERSION {} ended at {}, and {} then read {}", wanted, result->version, machine.name,
                 now);
        });
      });
}

void Nemesis::reconfigure(Machine& machine) {
  if (machine.is_primary) return;
  const Machine& source = random_.pick(cluster_.machines);
  FollowerNodeOptions& options = machine.options;
  options.source = &source != &machine && !source.options.fleet_listen.empty() ? source.address() : "";
  options.pace = random_.chance(0.5) ? draw_span() / 4 : Duration();
  options.max_bytes_per_second = random_.chance(0.3) ? random_.skewed(2000, 100'000) : 0;
  cluster_.note("followers reconfigured",
                fmt::format("{} source {} pace {} ms rate {}", machine.name, options.source,
                            options.pace / 1ms, options.max_bytes_per_second));
  stop(machine);
}

void Nemesis::carry_a_delta(Machine& machine) {
  Machine& source = random_.pick(cluster_.machines);
  if (machine.is_primary || &source == &machine) return;
  if (random_.chance(0.7)) {
    partition(machine);
    cluster_.run_for(draw_span() / 8);
  }
  // A ticket from an empty follower asks for a snapshot, and one may come over the network as well.
  snapshots_excused_ |= !machine.has_copy;
  carry_delta(cluster_, source, machine);
}

void Nemesis::use_an_old_disk(Machine& machine) {
  Record& record = records_[&machine];
  if (!record.copy || record.copy_is_of_primary != machine.is_primary) {
    if (cluster_.version(machine) == 0) return;
    record.copy_is_durable = !machine.failing && !machine.full && random_.chance(0.6);
    if (record.copy_is_durable) machine.flush(kDataDirectory);
    record.copy = std::make_unique<SimDisk>();
    record.copy->copy_tree(machine.disk, "/", "/");
    record.copy_is_of_primary = machine.is_primary;
    record.copy_is_damaged = machine.damaged;
    cluster_.run_for(draw_span() / 4);
  }
  take_down(machine);
  machine.damaged |= record.copy_is_damaged;
  machine.may_hold_lost_commits |= machine.is_primary && !record.copy_is_durable;
  if (machine.is_primary && record.copy_is_durable && random_.chance(0.3)) {
    return fool_the_primary(*record.copy);
  }
  replace_data(cluster_, machine, *record.copy);
  if (!machine.is_primary && random_.chance(0.3)) {
    cluster_.note("whole machines rolled back", machine.name);
    machine.disk.copy_tree(*record.copy, "/", "/");
    cluster_.auditor.follower_rolled_back(machine.name);
  }
  if (random_.chance(0.5)) partition(machine);
  if (!machine.is_primary) return bring_back(machine);
  cluster_.start(machine);
  cluster_.run_for(draw_span() / 4);
  if (cluster_.version(machine) == 0) rescue_primary();
}

// Its witness goes back too, so only a follower can tell. Commits wait: they would take numbers that are in
// use.
void Nemesis::fool_the_primary(const SimDisk& copy) {
  Machine& primary = cluster_.primary();
  cluster_.note("primaries rolled back with their witness", primary.name);
  primary.disk.copy_tree(copy, "/", "/");
  primary.audited = false;
  cluster_.writer.pause();
  // It may vouch for an old version as current.
  for (const Machine& each : cluster_.machines) cluster_.auditor.forget_floor(each.name);
  if (primary.rotated_key) cluster_.auditor.rotated_primary_rolled_back();
  cluster_.start(primary);
  cluster_.run_for(draw_span());
  if (primary.node() != nullptr && primary.status().state == NodeState::kFenced)
    cluster_.note("primaries fenced by a follower");
  take_down(primary);
  cluster_.auditor.forget(primary.name, 0);
  primary.audited = true;
  rescue_primary();
  cluster_.writer.resume();
}

// File by file, at once or after more commits. A restore that has them all must cost the followers nothing.
void Nemesis::copy_the_primary_back(Machine& /*machine*/) {
  Machine& primary = cluster_.primary();
  if (primary.damaged || cluster_.version(primary) == 0) return;
  take_down(primary);
  for (const Path& directory : {kDataDirectory, kStateDirectory}) primary.flush(directory);
  SimDisk copy;
  copy.copy_tree(primary.disk, "/", "/");
  if (random_.chance(0.6)) {
    cluster_.start(primary);
    cluster_.run_for(draw_span() / 4);
    cluster_.writer.pause();
    cluster_.run_for(draw_span());
    take_down(primary);
    cluster_.writer.resume();
  }
  const Version shown = primary.newest_held();
  primary.disk.copy_tree(copy, "/", "/");
  primary.disk.touch_tree("/");
  if (vouch_for_primary(cluster_).value_or(0) < shown) {
    // To a second restore in the same microsecond, the clock would seem to have stopped.
    cluster_.run_for(2us);
    rescue_primary();
  } else {
    cluster_.start(primary);
  }
  for (int tries = 0; tries < 20 && !confirm_tokens(cluster_); ++tries) cluster_.run_for(1s);
}

void Nemesis::wipe(Machine& machine) {
  if (machine.is_primary) return;
  take_down(machine);

  const uint64_t part = random_.below(3);
  if (part == 0) wipe_data(cluster_, machine);
  if (part == 1) wipe_machine(cluster_, machine);
  if (part == 2) {
    cluster_.note("lost witnesses", machine.name);
    machine.disk.remove_tree(kStateDirectory);
    cluster_.auditor.forget(machine.name, cluster_.auditor.newest_acknowledged());
  }
  // The auditor has forgotten the node, but its machine's clock may still stand still.
  if (const Duration left = records_[&machine].clock_stopped_until - cluster_.clock.now();
      part != 0 && left > Duration())
    cluster_.auditor.follower_froze(machine.name, left, FleetTuning().least_lost_time);
  bring_back(machine);
}

void Nemesis::restore_a_backup(Machine& machine) {
  if (machine.slice_token) return restore_a_ship(machine);
  Machine& source = random_.pick(cluster_.machines);
  if (auto backup = source.slice_token ? std::nullopt : take_backup(cluster_, source))
    backups_.push_back(std::move(*backup));
  if (backups_.empty()) return;
  cluster_.run_for(draw_span() / 8);
  const bool in_place = cluster_.version(machine) != 0 && !machine.damaged && random_.chance(0.2);
  const std::optional<std::string> backup = in_place ? std::nullopt : std::optional(random_.pick(backups_));
  take_down(machine);
  if (backup && random_.chance(0.3)) {
    machine.failing = true;
    machine.disk.fault_after(random_.between(5, 60), DiskFault::kHalt);
    if (!restore(cluster_, machine, backup)) cluster_.note("restores cut short", machine.name);
    cluster_.stop(machine, Stop::kPowerLoss);
    cluster_.run_for(10ms);
  }
  expect(restore(cluster_, machine, backup), "{} cannot be restored", machine.name);
  bring_back(machine);
}

void Nemesis::replace_primary(Machine& machine) {
  Machine& old = cluster_.primary();
  if (machine.is_primary || machine.slice_token || cluster_.version(machine) == 0) return;
  take_down(old);
  // Time for the followers to notice, as an operator usually leaves them.
  if (random_.chance(0.7)) cluster_.run_for(3 * cluster_.settings.fleet.silence_limit);
  take_down(machine);

  const bool ask_peers = random_.chance(0.75);
  const bool gather = ask_peers && random_.chance(0.6);
  std::vector<std::string> peers;
  if (gather) cluster_.network.heal();
  for (Machine& peer : cluster_.machines) {
    if (!gather || &peer == &old || &peer == &machine) continue;
    take_down(peer);
    peer.options.fleet_listen = peer.address();
    cluster_.network.set_conditions(peer.name, {});
    cluster_.start(peer);
    peers.push_back(peer.address());
  }
  if (ask_peers) cluster_.network.set_conditions(machine.name, {});
  if (!promote(cluster_, machine, ask_peers ? std::optional(peers) : std::nullopt)) {
    bring_back(machine);
    return bring_back(old);
  }

  machine.options.fleet_listen = machine.address();
  cluster_.start(machine);
  retire(old, machine);
  confirm_tokens(cluster_);
}

// Its jump is above its successor's, which has taken a commit by the time that it comes back.
void Nemesis::lose_a_restored_primary(Machine& machine) {
  Machine& old = cluster_.primary();
  if (machine.is_primary || machine.slice_token || machine.damaged || old.damaged) return;
  if (cluster_.version(machine) == 0 || cluster_.version(old) == 0 || cluster_.auditor.has_jumped()) return;
  take_down(old);
  take_down(machine);
  old.clock.wall_error += 24h * 1000;
  const bool restored = restore(cluster_, old, {});
  old.clock.wall_error -= 24h * 1000;
  if (!restored || !promote(cluster_, machine, std::nullopt)) {
    bring_back(machine);
    return bring_back(old);
  }
  machine.options.fleet_listen = machine.address();
  for (Machine& each : cluster_.machines) each.options.primaries = {old.address(), machine.address()};
  cluster_.start(machine);
  const Version before = cluster_.auditor.newest_acknowledged();
  if (cluster_.run_until([&] { return cluster_.auditor.newest_acknowledged() > before; }, 10s)) {
    cluster_.note("restored primaries that came back too late", old.name);
    for (Machine& each : cluster_.machines) {
      if (!each.is_primary) stop(each);
    }
    cluster_.start(old);
    cluster_.run_for(draw_span());
    expect(machine.node() == nullptr || machine.status().state != NodeState::kFenced,
           "a primary with no commit fenced its successor:{}", cluster_.describe());
    take_down(old);
  }
  wipe_machine(cluster_, old);
  for (Machine& each : cluster_.machines) {
    if (!each.is_primary) stop(each);
  }
  bring_back(old);
}

// The old primary may first come back, unaware, and offer its history to followers that know both addresses.
void Nemesis::retire(Machine& old, const Machine& successor) {
  const bool knows_old =
      successor.options.source.empty() && std::ranges::count(successor.options.primaries, old.address()) > 0;
  for (Machine& each : cluster_.machines) {
    each.options.primaries = {old.address(), successor.address()};
    if (!each.is_primary) stop(each);
  }
  if (!old.damaged && random_.chance(0.5)) {
    cluster_.note("old primaries that came back", old.name);
    cluster_.start(old);
    cluster_.run_for(draw_span());
    if (knows_old && random_.chance(0.5)) expect_fenced(cluster_, old);
    take_down(old);
  }
  wipe_machine(cluster_, old);
  bring_back(old);
}

}  // namespace tidemark::sim
