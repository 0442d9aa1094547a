// How long a primary that is killed takes to serve again, which is mostly the replay of its log.
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

double crash_and_serve(Rig& rig, const std::string& moment) {
  NodeUnderTest& primary = rig.primary();
  const double log_bytes = std::stod(primary.info().at("store_log_bytes"));
  primary.kill();
  const double seconds = timed([&] {
    primary.start();
    primary.await_serving(rig.options.give_up_seconds);
  });
  rig.report.figure("serving " + moment, "{:.2f} s, {:.1f} CPU s, with {:.0f} MB of log", seconds,
                    primary.meter().cpu_seconds, log_bytes / kMb);
  rig.committer.connect_again();
  return seconds;
}

}  // namespace

void crash(Rig& rig) {
  rig.load();
  rig.report.headline("after_load_s", crash_and_serve(rig, "after the load"));
  rig.report.step("committing {:.0f} a second for {} s", rig.rate(), rig.options.seconds);
  rig.committer.start(rig.rate());
  rig.pass_time(rig.options.seconds);
  rig.committer.stop();
  rig.report.headline("after_commits_s", crash_and_serve(rig, "after commits"));
}

}  // namespace tidemark::bench
