#include "bench/scenarios/field_set_up.h"

#include <fmt/ranges.h>

#include "bench/kept.h"

namespace tidemark::bench {
namespace {

// A follower fills its cache when it starts, which is quick while its disk is fast.
void await_warm_cache(const NodeUnderTest& ship) {
  constexpr double kLeastGrowth = 4e6;  // in a second, which is more than the benchmark's own reads add
  for (double before = -INFINITY, cached = 0; cached > before + kLeastGrowth;) {
    sleep_for(1);
    before = std::exchange(cached, std::strtod(ship.info()["store_cached_bytes"].c_str(), nullptr));
  }
}

NodeUnderTest& start_as_a_copy(Rig& rig) {
  NodeUnderTest& ship = rig.deployment.add_follower("ship", Route::kLinkToPrimary);
  copy_the_primary(rig, {&ship});
  rig.report.step("waiting for the follower's cache to fill");
  ship.start();
  rig.await_caught_up({&ship});
  await_warm_cache(ship);
  return ship;
}

void start_while_away(Rig& rig, NodeUnderTest& ship) {
  rig.report.shortcut(
      "both nodes started from kept disks while the follower was away, and warmed their own caches");
  ship.link->set_state(LinkState::kCut);
  if (rig.options.away == "kill") return;
  ship.start();
  ship.await_serving(rig.set_up_limit());
  await_warm_cache(ship);
}

}  // namespace

void describe_computers(Rig& rig) {
  for (const NodeUnderTest& node : rig.deployment.nodes()) {
    const std::filesystem::space_info disk = std::filesystem::space(node.directory.parent_path());
    rig.report.figure(node.name(), "a disk of {:.0f} MB, with {:.0f} MB free",
                      static_cast<double>(disk.capacity) / kMb, static_cast<double>(disk.available) / kMb);
  }
  if (rig.options.shortcuts && rig.primary().cache_mib > 0)
    rig.report.shortcut(
        fmt::format("the primary may take {} MiB beyond its cache", rig.options.primary_spare_mib));
  if (!rig.options.primary_directory.empty())
    rig.report.shortcut(fmt::format("the primary's disk lies in {}", rig.options.primary_directory.string()));
}

void end_memory_phase(Rig& rig, const std::string& phase) {
  std::vector<std::string> peaks;
  for (NodeUnderTest& node : rig.deployment.nodes()) {
    const size_t earlier = node.phase_peaks.size();
    node.end_phase(phase);
    if (node.cache_mib == 0 || node.phase_peaks.size() == earlier) continue;
    peaks.push_back(fmt::format("{} {:.0f}", node.name(),
                                node.phase_peaks.back().resident_bytes / (1 << 20) - node.cache_mib));
  }
  if (!peaks.empty()) rig.report.figure("MiB beyond the cache", "{}: {}", phase, fmt::join(peaks, ", "));
}

void report_memory(Rig& rig) {
  for (const NodeUnderTest& node : rig.deployment.nodes()) {
    if (node.cache_mib == 0) continue;
    const double peak_mib = node.peak_memory() / (1 << 20);
    rig.report.figure(node.name() + "'s memory", "at most {:.0f} MiB resident, with a cache of {:.0f}",
                      peak_mib, node.cache_mib);
    rig.report.headline(node.group + "_beyond_cache_mib", peak_mib - node.cache_mib, 0);
    if (node.phase_peaks.empty()) continue;
    rig.report.headline(node.group + "_peak_phase",
                        std::ranges::max(node.phase_peaks, {}, &PhasePeak::resident_bytes).phase);
  }
}

void replace_by_a_backup(Rig& rig, NodeUnderTest& ship) {
  const std::filesystem::path backup = rig.deployment.scratch() / "backup";
  const auto time_tool = [&](const std::vector<std::string>& words) {
    const double seconds = timed([&] { rig.deployment.run_tool(words); });
    rig.report.figure(words.front(), "{:.0f} s", seconds);
    rig.report.headline(words.front() + "_s", seconds, 0);
  };
  rig.report.step("{} is replaced by a restored backup", ship.name());
  ship.kill();
  std::filesystem::remove_all(ship.directory);
  std::filesystem::remove_all(ship.directory.parent_path() / "state");
  time_tool({"backup", rig.primary().endpoint.address, backup});
  rig.report.headline("backup_mb", static_cast<double>(std::filesystem::file_size(backup)) / kMb, 0);
  time_tool({"restore", ship.directory, "--from", backup, rig.deployment.state_option(ship)});
  std::filesystem::remove(backup);
  ship.computer->disk().remount();
}

void start_primary_again(Rig& rig) {
  rig.primary().start();
  rig.primary().await_serving(rig.set_up_limit());
  rig.committer.connect_again();
}

void age_nodes(Rig& rig) {
  const auto commits = static_cast<uint64_t>(rig.options.age_shifts * rig.shift_commits());
  if (commits == 0) return;
  rig.report.step("ageing by {} commits", commits);
  rig.hurry(commits);
}

void copy_the_primary(Rig& rig, const std::vector<NodeUnderTest*>& followers) {
  rig.report.shortcut("each follower began as a copy of the primary's files");
  rig.primary().stop();
  rig.report.step("copying the primary's files");
  for (const NodeUnderTest* follower : followers) {
    copy_sparse(rig.primary().directory, follower->directory, rig.deployment.scratch() / "cp.log");
    std::filesystem::remove(follower->directory / "primary.key");
  }
  // Or they would read from the cache that the copy has filled, which is outside their caps.
  for (const NodeUnderTest& node : rig.deployment.nodes()) {
    if (node.computer) node.computer->disk().remount();
  }
  start_primary_again(rig);
}

NodeUnderTest& set_up_field(Rig& rig) {
  rig.load();
  end_memory_phase(rig, "load");
  const bool copies = rig.options.shortcuts;
  if (copies) age_nodes(rig);
  NodeUnderTest& ship = copies ? start_as_a_copy(rig) : *rig.seed(1, "ship", Route::kLinkToPrimary).front();
  if (!copies) age_nodes(rig);
  rig.await_caught_up({&ship});
  end_memory_phase(rig, "ageing");
  describe_computers(rig);
  return ship;
}

void end_absence_set_up(Rig& rig, NodeUnderTest& ship) {
  if (rig.options.kept.empty()) {
    if (!rig.works_in_bulk() || rig.options.paced) return;
    // Or it might send the fold's few large steps, where it would have forgotten a real shift's.
    rig.report.shortcut("the primary was restarted after the fold");
    rig.primary().stop();
    return start_primary_again(rig);
  }
  rig.report.step("keeping the set-up in {}", rig.options.kept.string());
  if (ship.process) ship.stop();
  rig.primary().stop();
  keep_set_up(rig);
  start_primary_again(rig);
  start_while_away(rig, ship);
}

NodeUnderTest& recall_field(Rig& rig) {
  rig.report.step("taking the set-up from {}", rig.options.kept.string());
  auto recalled = std::async(std::launch::async, [&] { recall_set_up(rig); });
  NodeUnderTest& ship = rig.deployment.add_follower("ship", Route::kLinkToPrimary);
  describe_computers(rig);
  start_while_away(rig, ship);
  recalled.get();
  return ship;
}

}  // namespace tidemark::bench
