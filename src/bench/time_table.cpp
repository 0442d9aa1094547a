#include "bench/time_table.h"

#include <algorithm>

namespace tidemark::bench {
namespace {

// More than a handshake.
constexpr double kFirstBytes = 32'000;

std::string percentages(Shares shares) {
  return fmt::format("{:.0f}, {:.0f}, {:.0f}", 100 * shares.computing, 100 * shares.disk,
                     std::max(0.0, 100 * (1 - shares.computing - shares.disk)));
}

std::optional<double> time_of_version(const StatusLog& status, double from, double version) {
  const auto sample = status.first(from, [&](const StatusSample& each) { return each.version >= version; });
  return sample ? std::optional(sample->time) : std::nullopt;
}

double print_link_limit(Report& report, const LinkShape& link, double bytes, std::string_view what) {
  if (link.mbit_per_second == 0) return 0;
  const double rate = link.payload_bytes_per_second();
  report.figure("limit, by the link", "{:.1f} s: {:.1f} MB {}, at {:.2f} MB/s after headers and losses",
                bytes / rate, bytes / kMb, what, rate / kMb);
  return bytes / rate;
}

void print_computer_limits(Report& report, const Options& options, const Stretch& whole) {
  if (options.cores > 0) {
    report.figure("limit, by the cores", "{:.1f} s: the follower's {:.1f} core-seconds on {} cores",
                  whole.follower_cpu_seconds / options.cores, whole.follower_cpu_seconds, options.cores);
  }
  const auto seconds = [](double amount, uint64_t rate) {
    return rate == 0 ? 0 : amount / static_cast<double>(rate);
  };
  const DeviceTraffic& disk = whole.disk;
  report.figure(
      "limit, by the disk",
      "{:.1f} s: the slowest of {:.0f} reads, {:.0f} MB read, {:.0f} writes and {:.0f} MB written",
      std::max(seconds(std::max(disk.reads, disk.writes), options.disk_iops),
               seconds(std::max(disk.read_bytes, disk.written_bytes) / kMb, options.disk_mb_per_second)),
      disk.reads, disk.read_bytes / kMb, disk.writes, disk.written_bytes / kMb);
}

}  // namespace

void print_time_table(const Activity& activity, double start, const std::vector<PhaseEnd>& phases) {
  Report::print(
      "\n| Phase | Ends, s | Link, Mbit/s | Follower's cores, others on them | Reads/s, MB/s | Writes/s, "
      "MB/s "
      "| Computing, disk, waiting, % | The busiest thread's | Primary's cores |\n"
      "|---|---:|---:|---:|---:|---:|---:|---:|---:|");
  double from = start;
  for (const auto& [name, end] : phases) {
    const Stretch used = activity.between(from, end);
    from = std::max(from, end);
    if (used.seconds <= 0) {
      Report::print(fmt::format("| {} | {:.1f} | | | | | | | |", name, end - start));
      continue;
    }
    const auto traffic = [&](double operations, double bytes) {
      return fmt::format("{:.0f}, {:.1f}", operations / used.seconds, bytes / kMb / used.seconds);
    };
    Report::print(fmt::format(
        "| {} | {:.1f} | {:.1f} | {:.2f}, {:.2f} | {} | {} | {} | {} {} | {:.2f} |", name, end - start,
        mbit_per_second(used.link_bytes, used.seconds), used.follower_cpu_seconds / used.seconds,
        used.others_cpu_seconds / used.seconds, traffic(used.disk.reads, used.disk.read_bytes),
        traffic(used.disk.writes, used.disk.written_bytes), percentages(used.follower), used.busiest_thread,
        percentages(used.busiest), used.primary_cpu_seconds / used.seconds));
  }
  Report::print("");
}

double print_comeback(Report& report, const Options& options, const Activity& activity, Comeback comeback) {
  const auto [start, serving, end, in_step, missed_version] = comeback;
  const StatusLog& status = activity.status();
  const std::vector<StatusSample> samples = status.between(start, end);
  const auto size_of = [](const StatusSample& sample) {
    return std::max(sample.transfer_bytes, sample.transfer_total);
  };
  const StatusSample body = samples.empty() ? StatusSample() : std::ranges::max(samples, {}, size_of);
  const bool by_body = size_of(body) >= kLeastBodyBytes;

  std::vector<PhaseEnd> phases;
  const auto add = [&](const char* name, std::optional<double> time) {
    // A sample may come just after the end.
    if (time && (in_step || *time < end)) phases.push_back({name, std::min(*time, end)});
  };
  add("Serves", serving);
  // After a restart, the first bytes may be meant for the process before it.
  if (!serving) add("First bytes", activity.time_of_link_bytes(kFirstBytes));
  const auto applied =
      time_of_version(status, start, by_body ? body.transfer_target : static_cast<double>(missed_version));
  if (by_body) add("Body received", activity.time_of_link_bytes(size_of(body)));
  add(by_body ? "Body applied" : "Missed steps applied", applied);
  std::ranges::stable_sort(phases, {}, &PhaseEnd::time);
  phases.push_back({in_step ? "In step" : "Given up", end});
  print_time_table(activity, start, phases);

  print_computer_limits(report, options, activity.between(start, end));
  const LinkShape link = parse_link_shape(options.link);
  if (by_body) return print_link_limit(report, link, size_of(body), "of the largest body");
  return print_link_limit(report, link, activity.between(start, applied.value_or(end)).link_bytes,
                          "of steps");
}

}  // namespace tidemark::bench
