#include "sim/cluster/cluster.h"

#include <spdlog/spdlog.h>

#include <set>

#include "replica/offline/offline.h"
#include "replica/stored_history.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

namespace {

constexpr Duration kSlice = 10s;  // of a wait under stalls

void raise_held_peaks(Machine& machine) {
  std::erase_if(machine.held_peaks, [](const auto& peak) { return peak.expired(); });
  if (machine.held_peaks.empty()) return;
  const uint64_t held = machine.status().store.held_disk_bytes;
  for (const auto& weak : machine.held_peaks) {
    if (const auto peak = weak.lock()) *peak = std::max(*peak, held);
  }
}

}  // namespace

Cluster::Cluster(uint64_t seed, Settings chosen)
    : settings(std::move(chosen)),
      random(seed),
      scheduler(clock, random.bits()),
      network(scheduler, random.bits()),
      history(random.bits(), settings.geometry, settings.keys) {
  scheduler.set_timing(settings.timing);
  if (!settings.large_values) history.do_without_large_values();
  for (size_t index = 0; index <= settings.followers; ++index) {
    Machine& machine = add_machine();
    if (index <= settings.relays) machine.options.fleet_listen = machine.address();
  }
  set_primary(machines.front());
  primary().is_primary = true;
  Founding::of(settings.geometry).install(primary().disk);
  for (Machine& machine : machines) start(machine);
  writer.resume();
  if (settings.readers_keep_versions) read_at_random();
}

Machine& Cluster::add_machine() {
  Machine& machine = machines.emplace_back(fmt::format("m{}", machines.size()), settings, scheduler, network,
                                           random.bits(), [this](Machine& ran) { ran_.push_back(&ran); });
  machine.options.primaries = {machines.front().address()};
  return machine;
}

Cluster::~Cluster() {
  for (Machine& machine : machines) machine.stop(Stop::kKill);
}

void Cluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Cluster::run_until(const std::function<bool()>& done, Duration limit) {
  return scheduler.run_until(
      [&] {
        after_step();
        return done();
      },
      limit);
}

void Cluster::after_step() {
  // A commit on the writer's own thread uses the disk outside any task.
  notice_crash(primary());
  while (!ran_.empty()) {
    Machine& machine = *ran_.back();
    ran_.pop_back();
    // A delta file can overtake what the source has sent.
    excuses_refusals |= machine.failing || machine.full || machine.damaged || machine.upload;
    notice_crash(machine);
    if (machine.node() == nullptr) continue;
    observe(machine);
    raise_held_peaks(machine);
  }
}

void Cluster::notice_crash(Machine& machine) {
  if (machine.node() == nullptr || !machine.disk.halted()) return;
  note("crashes inside a disk operation", machine.name);
  restart(machine, random.chance(0.7) ? Stop::kPowerLoss : Stop::kKill,
          std::chrono::milliseconds(random.skewed(1, 2000)));
}

// A follower gets over a bad body by asking again, so nothing else would show that one was made.
void Cluster::expect_no_refusal(const Machine& machine, const NodeStatus& status) const {
  expect(excuses_refusals || status.transfers_refused == 0, "{} refused a transfer from a sound node",
         machine.name);
}

std::optional<StateId> Cluster::identify(const Snapshot& snapshot) const {
  return slice_in(snapshot.label()) ? auditor.state_at(snapshot.version()) : history.identify(snapshot);
}

void Cluster::observe(Machine& machine) {
  const SnapshotPtr snapshot = view(machine);
  if (!snapshot || !machine.audited) return;
  const Label& label = snapshot->label();
  const Seen now{machine.life(), label.version, label.restore_id};
  const Seen before = std::exchange(seen_[&machine], now);
  if (before == now) return;
  if (before.life != now.life) excuses_refusals |= lineage_in(label) && lineage_in(label)->latest_jump() != 0;
  std::optional<StateId> state;
  excusing(machine, [&] { state = identify(*snapshot); });
  if (spdlog::should_log(spdlog::level::debug)) {
    note("shown", fmt::format("{} version {} restore {} commit {}", machine.name, label.version,
                              label.restore_id, state.value_or(0)));
  }
  auditor.shown(machine.name, label, state);
  if (&machine == primary_) auditor.primary_serves(label.version, before.life != now.life);
  machine.has_copy = true;
  if (settings.store.large_file_bytes == 0 && !machine.is_primary && machine.has_listed_pages())
    note(before.life != now.life ? "starts from lists" : "steps onto listed pages", machine.name);
  if (before.life != now.life || random.chance(0.3))
    audit(machine, *snapshot, before.life != now.life || random.chance(0.1));
}

bool Cluster::audit(Machine& machine, const Snapshot& snapshot, bool whole) {
  ++tally["reads checked"];
  return excusing(machine, [&] {
    const SlicePtr slice = slice_in(snapshot.label());
    expect(
        slice_id_of(slice) == (machine.slice_token ? machine.slice_token->identity().slice : kWholeDatabase),
        "{} shows other keys than its token is for", machine.name);
    if (slice) {
      const auto known = identify(snapshot);
      ++tally[known ? "slices checked" : "slices of unknown versions"];
      if (known) history.check_slice(snapshot, *known, slice->ranges());
      return;
    }
    const StateId state = history.identify(snapshot);
    auditor.found(snapshot.version(), state);
    whole ? history.check_all(snapshot, state) : history.check_some(snapshot, state);
    if (whole) auditor.found_root(snapshot.version(), snapshot.root_hash());
  });
}

// Readers that keep old versions while the node moves on.
void Cluster::read_at_random() {
  scheduler.after(random.between(0ms, 400ms), [this] { read_at_random(); });
  Machine& machine = random.pick(machines);
  const SnapshotPtr now = view(machine);
  if (!now || !machine.audited) return;
  std::vector<SnapshotPtr>& kept = machine.snapshots;
  if (kept.size() < 2 && random.chance(0.5)) return kept.push_back(now);
  if (kept.empty()) return;
  std::swap(random.pick(kept), kept.back());
  audit(machine, *kept.back(), true);
  if (random.chance(0.7)) kept.pop_back();
}

SnapshotPtr Cluster::view(Machine& machine) {
  if (machine.node() == nullptr || machine.disk.halted()) return nullptr;
  try {
    return machine.node()->replica().view();
  } catch (const Error& error) {
    expect(error.code() == (machine.is_primary ? Code::kFenced : Code::kLoading) ||
               error.code() == Code::kLoading,
           "{} answers {}", machine.name, error.what());
    return nullptr;
  }
}

Version Cluster::version(Machine& machine) {
  const SnapshotPtr snapshot = view(machine);
  return snapshot ? snapshot->version() : 0;
}

bool Cluster::excusing(const Machine& machine, const std::function<void()>& action) {
  try {
    action();
    return true;
  } catch (const Error& error) {
    const Code code = error.code();
    expect((code == Code::kIo && (machine.failing || machine.disk.halted())) ||
               (code == Code::kNoSpace && machine.full) ||
               (code == Code::kCorrupt && (machine.damaged || machine.disk.halted())),
           "{} failed with no cause: {} {}", machine.name, code_name(code), error.what());
    note(fmt::format("errors: {}", code_name(code)), error.what());
    return false;
  }
}

void Cluster::start(Machine& machine) {
  machine.held = false;
  if (machine.node() != nullptr) return;
  note("starts", machine.name);
  if (excusing(machine, [&] { machine.start(); }) && !machine.disk.halted()) return observe(machine);
  note("starts that failed", machine.name);
  restart(machine, random.chance(0.5) ? Stop::kPowerLoss : Stop::kKill, random.between(0ms, 1s));
}

void Cluster::stop(Machine& machine, Stop how) {
  constexpr std::array kEvents{"clean stops", "kills", "power losses"};
  note(kEvents[static_cast<size_t>(how)], machine.name);
  // First, since asking for the status can let its tasks run on.
  if (how != Stop::kClean) machine.disk.halt();
  if (machine.node() != nullptr) {
    const NodeStatus status = machine.node()->status(true);
    expect_no_refusal(machine, status);
    tally["deltas applied"] += status.deltas_applied;
    tally["blind steps"] += status.blind_steps;
    tally["blind deltas"] += status.blind_deltas;
    tally["snapshots applied"] += status.snapshots_applied;
    tally["repairs applied"] += status.repairs_applied;
    tally["transfers refused"] += status.transfers_refused;
    tally["bodies encoded"] += status.bodies_encoded;
    tally["checkpoints"] += status.store.checkpoints;
    tally["pages moved"] += status.store.pages_moved;
    tally["followers stopped below a relay"] += status.depth > 1 ? 1 : 0;
  }
  machine.stop(how);
  if (how == Stop::kPowerLoss && !machine.is_primary) auditor.follower_rebooted(machine.name);
  machine.held = true;
}

void Cluster::restart(Machine& machine, Stop how, Duration downtime) {
  stop(machine, how);
  machine.held = false;
  scheduler.after(downtime, [this, &machine, life = machine.life()] {
    if (machine.life() == life) start(machine);
  });
}

bool Cluster::converge(Duration limit) {
  writer.pause();
  const auto in_step = [&](Machine& machine) {
    if (machine.held) return true;
    const SnapshotPtr snapshot = view(machine);
    return snapshot && snapshot->version() == version(primary()) && audit(machine, *snapshot, true);
  };
  for (const Instant end = clock.now() + limit; clock.now() < end;) {
    run_for(100ms);
    if (writer.idle() &&
        std::ranges::all_of(
            machines, [&](Machine& each) { return each.held || version(each) == version(primary()); }) &&
        std::ranges::all_of(machines, in_step)) {
      for (const Machine& machine : machines) {
        if (machine.node() != nullptr) expect_no_refusal(machine, machine.status());
      }
      return true;
    }
  }
  return false;
}

bool Cluster::converge_under_stalls(Duration limit) {
  return wait_under_stalls([&](Duration slice) { return converge(slice); }, limit);
}

bool Cluster::run_under_stalls_until(const std::function<bool()>& done, Duration limit) {
  const SimScheduler::Timing timing = scheduler.timing();
  const bool in_time = wait_under_stalls([&](Duration slice) { return run_until(done, slice); }, limit);
  scheduler.set_timing(timing);
  return in_time;
}

// Stalls are a fault too, and with tiny chunks they slow a transfer to a few KB/s, so that no fixed limit
// suits every size. They end only if each follower has gained ground in every ten seconds up to half the
// limit. One that hangs under them, or keeps starting over, meets them to the end.
bool Cluster::wait_under_stalls(const std::function<bool(Duration)>& wait, Duration limit) {
  Furthest furthest;
  bool steady = true;
  for (Duration spent{}; spent < limit; spent += kSlice) {
    if (steady && spent >= limit / 2) {
      note("transfers that outlasted the stalls");
      scheduler.end_stalls();
      return wait(limit - spent);
    }
    if (wait(std::min(kSlice, limit - spent))) return true;
    // At first a follower may rightly wait for a link or a seat that the faults left behind to time out.
    steady &= each_gained_since(furthest) || spent <= settings.fleet.drop_limit;
  }
  return false;
}

// A follower that is in step need not gain, nor one that is waiting for a relay that gains, or for a turn
// while followers that gain have all of its source's. But one must gain, or the wait is not for a transfer.
bool Cluster::each_gained_since(Furthest& furthest) {
  std::set<std::string> gaining;
  std::map<std::string, std::string> waiting_for;
  std::set<std::string> without_body;
  std::map<std::string, unsigned> turns_taken;  // at each source
  for (Machine& machine : machines) {
    if (machine.held || machine.is_primary) continue;
    const NodeStatus status = machine.node() != nullptr ? machine.status() : NodeStatus();
    const std::pair reached(status.label.version, status.transfer.bytes_done);
    Ground& ground = furthest[&machine];
    // Rot in its staged pages rightly costs it the transfer so far, once.
    const bool refused =
        std::exchange(ground.transfers_refused, status.transfers_refused) < status.transfers_refused;
    if (machine.damaged && refused && reached < ground.reached && !std::exchange(ground.started_over, true))
      ground.reached.second = 0;
    if (reached > ground.reached) {
      ground.reached = reached;
      gaining.insert(machine.address());
      if (status.transfer.kind != TransferKind::kNone) ++turns_taken[status.source];
    } else if (version(machine) != version(primary())) {
      waiting_for[machine.address()] = status.source;
      // One that hangs, or has lost its link, is in no queue.
      const bool linked = !status.source.empty() && 1ms * status.last_contact_ms < kSlice;
      if (linked && status.transfer.kind == TransferKind::kNone) without_body.insert(machine.address());
    }
  }
  const auto served = [&](const auto& waiter) {
    const bool queued =
        without_body.contains(waiter.first) && turns_taken[waiter.second] >= settings.fleet.max_encoders;
    return (queued || gaining.contains(waiter.second)) && gaining.insert(waiter.first).second;
  };
  while (std::erase_if(waiting_for, served) > 0) {
  }
  return waiting_for.empty() && !gaining.empty();
}

std::vector<std::string> Cluster::verify(Machine& machine, Stop how) {
  stop(machine, how);
  try {
    return verify_directory(machine.environment(), machine.replica_options()).problems;
  } catch (const Error& error) {
    return {error.what()};
  }
}

std::string Cluster::describe() {
  std::string text;
  for (Machine& machine : machines) {
    if (machine.node() == nullptr) {
      text += fmt::format(" [{} down]", machine.name);
      continue;
    }
    const NodeStatus status = machine.status();
    text += fmt::format(" [{} {} at {} from {} damage {} {}]", machine.name, state_name(status.state),
                        status.label.version, status.source, status.damaged_ranges, status.state_reason);
  }
  return text;
}

void Cluster::note(const std::string& event, std::string_view subject) {
  ++tally[event];
  spdlog::debug("{:.4f} {}: {}", std::chrono::duration<double>(clock.now() - SimClock().now()).count(), event,
                subject);
}

}  // namespace tidemark::sim
