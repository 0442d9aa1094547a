// The faults of processes, links and disks.
#include "sim/cluster/nemesis.h"
#include "sim/model/data_file.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

void Nemesis::stop(Machine& machine) { cluster_.restart(machine, draw_stop(), draw_span()); }

// Each connected follower has every acknowledged commit when the primary stops, or is named.
void Nemesis::hand_over_and_stop(Machine& /*machine*/) {
  Machine& primary = cluster_.primary();
  const Version last = cluster_.version(primary);
  if (last == 0) return;
  cluster_.writer.pause();
  const uint64_t life = primary.life();
  const auto lacking = std::make_shared<std::optional<std::vector<std::string>>>();
  primary.node()->hand_over([lacking](std::vector<std::string> names) { *lacking = std::move(names); });
  const auto ended = [&] { return lacking->has_value() || primary.life() != life; };
  expect(cluster_.run_until(ended, 1min), "a stopping primary waits for ever");
  if (primary.life() == life && cluster_.version(primary) != 0) {
    cluster_.note("hand-overs", primary.name);
    const std::vector<FollowerRow> rows = primary.node()->status(true).fleet;
    for (const Machine& each : cluster_.machines) {
      const auto row = std::ranges::find(rows, each.name, &FollowerRow::name);
      const bool connected = row != rows.end() && row->state == NodeState::kInStep;
      expect(!connected || each.newest_held() >= last || std::ranges::count(**lacking, each.name) > 0,
             "{} lacks version {}, and the stopping primary did not say so", each.name, last);
    }
  }
  cluster_.restart(primary, Stop::kClean, draw_span());
  cluster_.writer.resume();
}

void Nemesis::crash_in_a_write(Machine& machine) {
  // Half the time, in one of the first writes after a start.
  if (random_.chance(0.5)) cluster_.restart(machine, draw_stop(), draw_span() / 4);
  machine.failing = true;
  machine.disk.fault_after(random_.skewed(0, 100), DiskFault::kHalt);
}

void Nemesis::crash_everything(Machine& /*machine*/) {
  for (Machine& each : cluster_.machines) cluster_.restart(each, Stop::kPowerLoss, draw_span() / 2);
}

void Nemesis::pause(Machine& machine) {
  cluster_.note("pauses", machine.name);
  machine.pause_for(draw_span());
}

void Nemesis::cut(Machine& machine) {
  for (size_t left = random_.skewed(1, 8); left > 0; --left) {
    cluster_.note("cuts", machine.name);
    cluster_.network.cut(machine.name);
    cluster_.run_for(draw_span() / 16);
  }
}

void Nemesis::partition(Machine& machine) {
  const std::string other = random_.chance(0.6) ? "*" : random_.pick(cluster_.machines).name;
  const Duration span = random_.chance(0.05) ? 25s : draw_span();
  const uint64_t directions = random_.between(1, 4);
  const auto block = [&](const std::string& from, const std::string& to) {
    cluster_.note("blocked routes", from + " to " + to);
    cluster_.network.block(from, to);
    cluster_.scheduler.after(span, [=, this] { cluster_.network.unblock(from, to); });
  };
  if (directions != 1) block(machine.name, other);
  if (directions != 2) block(other, machine.name);
}

// It stays current, and gives its followers too little, at times in bursts.
static void slow_source(Cluster& cluster, const Machine& machine) {
  const LinkConditions slow{.bytes_sent_per_second = cluster.random.skewed(1000, 30'000)};
  const bool stutters = cluster.random.chance(0.5);
  cluster.note(stutters ? "sources that stutter" : "sources that send slowly", machine.name);
  for (const Instant end = cluster.clock.now() + cluster.random.between(4s, 15s);
       cluster.clock.now() < end;) {
    cluster.network.set_conditions(machine.name, slow);
    cluster.run_for(cluster.random.between(500ms, 3s));
    if (!stutters) continue;
    cluster.network.set_conditions(machine.name, {});
    cluster.run_for(cluster.random.between(1ms, 100ms));
  }
}

void Nemesis::slow_link(Machine& machine) {
  if (random_.chance(0.4)) return slow_source(cluster_, machine);
  const LinkConditions conditions{random_.skewed(3000, 1'000'000),
                                  std::chrono::milliseconds(random_.skewed(0, 300)),
                                  std::chrono::milliseconds(random_.skewed(0, 100))};
  cluster_.note("slow links", fmt::format("{} {} bytes/s", machine.name, conditions.bytes_per_second));
  cluster_.network.set_conditions(machine.name, conditions);
}

void Nemesis::garble(Machine& machine) {
  cluster_.excuses_refusals = true;
  const bool corrupts = random_.chance(0.6);
  if (corrupts) lag_check_.give_up();
  cluster_.note(corrupts ? "senders that corrupt" : "senders that repeat", machine.name);
  snapshots_excused_ = true;
  const double chance = random_.pick(std::array{0.02, 0.2});
  cluster_.network.set_conditions(
      machine.name, {.duplicate_chance = corrupts ? 0 : chance, .corrupt_chance = corrupts ? chance : 0});
  cluster_.scheduler.after(draw_span(),
                           [this, &machine] { cluster_.network.set_conditions(machine.name, {}); });
}

void Nemesis::fail_a_write(Machine& machine) {
  machine.failing = true;
  const auto kind = random_.chance(0.6) ? std::optional(DiskOperation::Kind::kSync) : std::nullopt;
  machine.disk.set_fault_hook(
      [=, this, &machine, left = random_.skewed(1, 50)](const DiskOperation& operation) mutable {
        const bool counts = kind ? operation.kind == kind : operation.kind != DiskOperation::Kind::kRead;
        if (!counts || left == 0 || --left > 0) return DiskFault::kNone;
        cluster_.note("failed writes and syncs", operation.path);
        // A restart trusts the page cache if anything does, and only a power loss after it shows that.
        const Duration noticed = draw_span() / 4;
        const auto later = [&](Duration delay, uint64_t lives, Stop how) {
          cluster_.scheduler.after(delay, [=, this, &machine, life = machine.life() + lives] {
            if (machine.life() == life && !machine.held && !calm_) cluster_.restart(machine, how, 1ms);
          });
        };
        later(noticed, 0, draw_stop());
        if (random_.chance(0.7)) later(noticed + draw_span() / 8 + 2ms, 2, Stop::kPowerLoss);
        return DiskFault::kError;
      });
}

void Nemesis::fill_disk(Machine& machine) {
  cluster_.note("full disks", machine.name);
  machine.full = true;
  if (random_.chance(0.3)) {
    const Instant end = cluster_.clock.now() + draw_span();
    return machine.disk.set_fault_hook(
        [this, end, chance = random_.pick(std::array{0.1, 0.5, 1.0})](const DiskOperation&) {
          return cluster_.clock.now() < end && random_.chance(chance) ? DiskFault::kFull : DiskFault::kNone;
        });
  }
  machine.first_short_life = std::min(machine.first_short_life, machine.life());
  machine.disk.set_capacity(machine.disk.bytes_in_use() +
                            random_.skewed(0, 100 * cluster_.settings.geometry.page_size));
  cluster_.scheduler.after(draw_span(), [this, &machine] {
    cluster_.note("disks given room", machine.name);
    machine.disk.set_capacity(UINT64_MAX);
  });
}

void Nemesis::damage_pages(Machine& machine) {
  const Path data = kDataDirectory / "data";
  if (!store_exists(machine.disk, kDataDirectory)) return;
  machine.damaged = true;
  snapshots_excused_ = true;
  if (random_.chance(0.5)) {
    cluster_.note("rotten pages", machine.name);
    for (size_t left = random_.skewed(1, 8); left > 0; --left)
      machine.disk.rot(data, draw_stored_byte(machine.disk, kDataDirectory, random_));
    return;
  }
  machine.disk.set_fault_hook(
      [this, &machine, data, left = random_.skewed(1, 3)](const DiskOperation& operation) mutable {
        if (left == 0 || operation.kind != DiskOperation::Kind::kWrite || operation.path != data.native() ||
            random_.chance(0.7))
          return DiskFault::kNone;
        --left;
        cluster_.note("lost or misdirected writes", machine.name);
        cluster_.scheduler.after(draw_span() / 8, [&machine] { machine.disk.evict_cache(); });
        return random_.chance(0.5) ? DiskFault::kLostWrite : DiskFault::kMisdirectedWrite;
      });
}

void Nemesis::fail_reads(Machine& machine) {
  cluster_.note("spells of failed reads", machine.name);
  if (machine.is_primary) cluster_.auditor.log_harmed();
  machine.failing = machine.damaged = snapshots_excused_ = true;
  machine.disk.set_fault_hook([this, end = cluster_.clock.now() + draw_span(),
                               chance = random_.pick(std::array{0.01, 0.2})](const DiskOperation& operation) {
    const bool fails =
        operation.kind == DiskOperation::Kind::kRead && cluster_.clock.now() < end && random_.chance(chance);
    return fails ? DiskFault::kError : DiskFault::kNone;
  });
}

void Nemesis::damage_any_file(Machine& machine) {
  take_down(machine);
  // Before its first header, a data file with a rotten mark is rightly taken for a stranger's.
  if (!store_exists(machine.disk, kDataDirectory)) return bring_back(machine);
  const std::vector<Path> files = machine.disk.files(kDataDirectory);
  const auto start = [&] { return replay_start(machine.disk, kDataDirectory, kStateDirectory); };
  const auto start_before = start();
  for (size_t left = random_.between(1, 3); left > 0 && !files.empty(); --left) {
    const Path file = random_.pick(files);
    cluster_.note("rotten files", machine.name + " " + file.native());
    machine.damaged = snapshots_excused_ = true;
    const uint64_t size = machine.disk.open(file, Open::kRead)->size();
    if (file.extension() == ".key") continue;
    // A log corrects a single bad byte by itself.
    const bool corrects = file.stem() == "log" || file.stem() == "ids";
    if (corrects && machine.is_primary) cluster_.auditor.log_harmed();
    const uint64_t offset = random_.below(size + 1);
    corrects&& offset % 4 != 0 ? machine.disk.ruin(file, offset) : machine.disk.rot(file, offset);
  }
  // The spare header is from an earlier checkpoint, whose log the last one has let go of.
  if (const auto now = start();
      machine.is_primary && now && start_before && now->by_spare && now->offset < start_before->offset) {
    cluster_.note("starts from an older spare header", machine.name);
    cluster_.auditor.log_harmed();
  }
  bring_back(machine);
}

}  // namespace tidemark::sim
