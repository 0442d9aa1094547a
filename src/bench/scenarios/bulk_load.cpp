// A load as plain commits, and the disk space that it and later churn take.
#include "bench/scan.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

void report_space(Rig& rig, const std::string& moment) {
  Client client = rig.primary().endpoint.connect();
  const double live = Scan(Scan::kLargeLimit, false).finish(client).bytes();
  const double size = directory_bytes(rig.primary().directory);
  rig.report.figure("directory after " + moment, "{:.0f} MB, {:.2f} times the {:.0f} MB of keys and values",
                    size / kMb, size / live, live / kMb);
  rig.report.headline("size_after_" + moment, size / live);
  const auto data = static_cast<double>(std::filesystem::file_size(rig.primary().directory / "data"));
  rig.report.figure("data file after " + moment, "{:.0f} MB long, {:.2f} times", data / kMb, data / live);
  rig.report.headline("file_after_" + moment, data / live);
}

}  // namespace

void bulk_load(Rig& rig) {
  const double start = now();
  const double bytes = rig.load();
  rig.report.headline("mb_per_second", bytes / kMb / (now() - start), 0);
  if (!rig.primary().process) return;
  report_space(rig, "load");
  if (rig.commits_away() == 0) return;
  rig.report.step("churning: {} commits", rig.commits_away());
  const double seconds = timed([&] {
    rig.committer.start(Committer::kFlatOut, rig.commits_away());
    rig.committer.finish();
  });
  const double per_second = static_cast<double>(rig.commits_away()) / seconds;
  rig.report.figure("churn", "{:.0f} pipelined commits a second", per_second);
  rig.report.headline("commits_per_second", per_second, 0);
  report_space(rig, "churn");
}

}  // namespace tidemark::bench
