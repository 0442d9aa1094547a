// An archive of a primary at full load: its age, its room, what it costs commits, and the time to restore it.
#include <csignal>

#include "archive/directory.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

using archive::Points;

constexpr double kLongestCalm = 60;
constexpr size_t kPointsRestored = 3;
constexpr double kLookEvery = 0.2;

struct Stretch {
  Histogram commits;
  Meter primary;
};

Stretch measure(Rig& rig, std::string_view label, const std::function<void()>& pass) {
  const Meter before = rig.primary().meter();
  rig.committer.take_latencies();
  pass();
  Stretch stretch{rig.committer.take_latencies(), rig.primary().meter() - before};
  rig.report.figure(label, "{}; {:.2f} cores", stretch.commits.summary(), stretch.primary.cores());
  return stretch;
}

// Since the last commit of the newest point, if there is one.
std::optional<double> age_of(const Path& directory) {
  const Environment system = system_environment();
  std::optional<archive::FileName> newest;
  for (const std::string& text : system.disk.list(directory)) {
    if (const auto name = archive::FileName::parse(text)) newest = name;
  }
  if (!newest) return std::nullopt;
  const uint64_t committed_ms =
      archive::read_point(system.disk, directory, *newest).position.header.commit_time_ms;
  return system.clock.unix_micros() / 1e6 - committed_ms / 1e3;
}

void report_room(Report& report, const Points& points, double log_bytes) {
  double delta_bytes = 0;
  double base_bytes = 0;
  for (const auto& [id, point] : points) {
    if (id != points.begin()->first) (point.is_base ? base_bytes : delta_bytes) += point.bytes;
  }
  report.figure("room", "{} points: a base of {:.1f} MB, then {:.1f} MB of deltas and {:.1f} of bases",
                points.size(), points.begin()->second.bytes / kMb, delta_bytes / kMb, base_bytes / kMb);
  report.figure("yardstick", "{:.1f} MB as a compressed log", log_bytes / kMb);
  report.headline("deltas_to_log", delta_bytes / log_bytes);
  report.headline("with_bases_to_log", (delta_bytes + base_bytes) / log_bytes);
}

// The points whose deltas make the most pages, each in turn with a plain backup.
void time_restores(Rig& rig, const Path& directory, const Points& points) {
  const Path backup = rig.deployment.scratch() / "plain.backup";
  rig.deployment.run_tool({"backup", rig.primary().endpoint.address, backup});
  const auto restore = [&](std::vector<std::string> arguments) {
    const Path copy = rig.deployment.scratch() / "restored";
    arguments.insert(arguments.begin(), {"restore", copy, rig.deployment.state_option(), "--from"});
    const double seconds = timed([&] { rig.deployment.run_tool(arguments); });
    std::filesystem::remove_all(copy);
    return seconds;
  };
  std::multimap<uint64_t, archive::Chain, std::greater<>> by_pages;
  for (const auto& [id, point] : points) {
    const archive::Chain chain = archive::chain_of(points, id);
    uint64_t pages = 0;
    for (const auto* file : chain) pages += file->is_base ? 0 : file->pages;
    by_pages.emplace(pages, chain);
    if (by_pages.size() > kPointsRestored) by_pages.erase(std::prev(by_pages.end()));
  }
  double worst = 0;
  for (const auto& [pages, chain] : by_pages) {
    const double plain = restore({backup});
    const double seconds = restore({directory, "--at", fmt::to_string(chain.back()->version)});
    rig.report.figure("restore",
                      "{:.2f} s for {} pages and {} deltas of {} more; {:.2f} s for a plain backup", seconds,
                      chain.front()->pages, chain.size() - 1, pages, plain);
    worst = std::max(worst, seconds / plain);
  }
  rig.report.headline("restore_ratio", worst);
}

}  // namespace

void keep_archive(Rig& rig) {
  Report& report = rig.report;
  const Path directory = rig.deployment.scratch() / "archive";
  const Path log = rig.deployment.scratch() / "archive.log";
  const auto calm = [&] { rig.pass_time(std::min(rig.options.seconds / 2, kLongestCalm)); };
  rig.load();
  report.step("committing {:.0f} a second, with an archive for {} s", rig.rate(), rig.options.seconds);
  rig.committer.start(rig.rate());
  Stretch without = measure(rig, "commits before", calm);

  std::filesystem::create_directory(directory);
  Process archiver({rig.options.binary, "archive", rig.primary().endpoint.address, directory}, log);
  const uint64_t first_step = rig.committer.steps();
  const auto look = [&] {
    rig.pass_time(kLookEvery);
    if (archiver.poll()) fail(Code::kIo, "the archive has stopped: {}", tail_of(log));
    return age_of(directory);
  };
  for (const double end = now() + rig.options.give_up_seconds; !look();) {
    if (now() > end) fail(Code::kTimeout, "the archive has no base: {}", tail_of(log));
  }
  double oldest = 0;
  const Stretch with = measure(rig, "commits with the archive", [&] {
    for (const double end = now() + rig.options.seconds; now() < end;)
      oldest = std::max(oldest, look().value_or(0));
  });
  archiver.signal(SIGTERM);
  archiver.wait();
  without.commits.merge(measure(rig, "commits after", calm).commits);
  rig.committer.stop();

  report.figure("newest point", "at most {:.1f} s old", oldest);
  report.headline("age_s", oldest);
  report.headline("commit_p99_ratio", with.commits.p99_ms() / without.commits.p99_ms());
  rig.deployment.run_tool({"verify", directory});
  const Points points = archive::read_points(system_environment().disk, directory);
  const uint64_t commits = points.rbegin()->second.version - points.begin()->second.version;
  report_room(report, points, std::max<double>(rig.yardstick(first_step, first_step + commits).get(), 1));
  time_restores(rig, directory, points);
}

}  // namespace tidemark::bench
