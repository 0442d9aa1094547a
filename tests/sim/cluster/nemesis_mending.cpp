// Damage to a primary that its fleet can make up for. No operator comes, and no commit may be lost.
#include "sim/cluster/nemesis.h"
#include "sim/model/data_file.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

void Nemesis::damage_what_a_follower_holds(Machine& holder) {
  Machine& primary = cluster_.primary();
  const auto fit = [&](Machine& machine) {
    return !machine.damaged && !machine.failing && !machine.full && cluster_.version(machine) != 0;
  };
  if (holder.is_primary || !holder.options.source.empty() || !fit(primary) || !fit(holder)) return;
  const Version logged = cluster_.version(primary);
  std::map<Path, std::string> log;
  for (const Path& file : primary.disk.files(kDataDirectory)) {
    if (file.stem() == "log") log[file] = read_file(primary.disk, file);
  }
  // The log has commits that are not shown yet, and the holder must get those too.
  cluster_.writer.pause();
  const bool held = cluster_.run_until(
      [&] {
        return cluster_.writer.idle() &&
               cluster_.version(holder) >= std::max(logged, cluster_.version(primary));
      },
      5s);
  cluster_.writer.resume();
  cluster_.run_for(random_.between(0ms, 200ms));
  if (!held || !fit(primary) || !fit(holder)) return;

  primary.flush(kStateDirectory);
  cluster_.stop(primary, Stop::kKill);
  // By its disk and not its status, since it may have been killed with a later header half written.
  const bool holds_the_pages = cluster_.version(holder) >= saved_version(primary.disk, kDataDirectory);
  for (const auto& [file, content] : log) {
    if (!primary.disk.exists(file) || random_.chance(0.4)) continue;
    const std::string now = read_file(primary.disk, file);
    const auto unchanged = static_cast<uint64_t>(std::ranges::mismatch(content, now).in1 - content.begin());
    const uint64_t written = Bytes(content).substr(0, unchanged).find_last_not_of('\0') + 1;
    if (written <= 16) continue;
    cluster_.note("logs ruined where a follower has it", file.native());
    cluster_.auditor.log_harmed();
    primary.disk.ruin(file, random_.below(written - 16));
  }
  if (holds_the_pages && random_.chance(0.4)) {
    cluster_.note("pages ruined under a replay", primary.name);
    primary.damaged = true;
    const Path data = kDataDirectory / "data";
    for (size_t left = random_.skewed(1, 8); left > 0; --left)
      primary.disk.ruin(data, draw_stored_byte(primary.disk, kDataDirectory, random_));
  }

  cluster_.network.heal();
  for (const Machine* each : {&primary, &holder}) cluster_.network.set_conditions(each->name, {});
  cluster_.start(primary);
  const bool mended = cluster_.run_until([&] { return cluster_.version(primary) != 0; }, 5min);
  expect(mended, "the primary did not mend itself:{}", mended ? "" : cluster_.describe());
}

void Nemesis::damage_what_no_follower_holds(Machine& /*machine*/) {
  Machine& primary = cluster_.primary();
  const auto fit = [&](Machine& machine) {
    return !machine.damaged && !machine.failing && !machine.full && machine.options.source.empty() &&
           cluster_.version(machine) != 0;
  };
  const auto all_fit = [&] { return std::ranges::all_of(cluster_.machines, fit); };
  if (!all_fit()) return;
  // So that the followers' version is of this run, and the primary has heard of it.
  const Version before = cluster_.version(primary);
  cluster_.run_for(2s);
  const bool level = cluster_.converge(5s) && cluster_.version(primary) > before + 1;
  cluster_.run_for(3s);
  cluster_.writer.resume();
  if (!level || !all_fit()) return;
  const uint64_t life = primary.life();
  for (Machine& each : cluster_.machines) {
    if (!each.is_primary) cluster_.stop(each, draw_stop());
  }
  cluster_.run_for(draw_span() / 2);
  if (primary.life() == life && fit(primary)) {
    cluster_.note("pages ruined before any follower had them", primary.name);
    cluster_.stop(primary, Stop::kClean);
    primary.damaged = true;
    const Path data = kDataDirectory / "data";
    for (size_t left = random_.skewed(1, 4); left > 0; --left)
      primary.disk.ruin(data, draw_stored_byte(primary.disk, kDataDirectory, random_));
  }
  cluster_.network.heal();
  for (Machine& each : cluster_.machines) {
    cluster_.network.set_conditions(each.name, {});
    cluster_.start(each);
  }
  const bool converged = cluster_.converge_under_stalls(5min);
  expect(converged, "a damaged page holds up the fleet:{}", converged ? "" : cluster_.describe());
  cluster_.writer.resume();
}

}  // namespace tidemark::sim
