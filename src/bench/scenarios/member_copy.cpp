// A member of a group loses its disk, and copies the whole database from a primary at full load.
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {

void copy_to_member(Rig& rig) {
  Report& report = rig.report;
  if (rig.options.members < 3)
    fail(Code::kInvalid, "commits go on without a member only in a group of 3 or 5");
  rig.load();
  rig.deployment.lead_from_first_member();
  NodeUnderTest& member = *rig.deployment.members().back();
  member.kill();
  std::filesystem::remove_all(member.directory);
  rig.committer.start(rig.rate());
  rig.pass_time(1);

  report.step("{} starts on an empty directory", member.name());
  const Meter before = rig.primary().meter();
  rig.committer.take_latencies();
  const double seconds = timed([&] {
    member.start();
    member.await_serving(rig.options.give_up_seconds);
    rig.deployment.await_whole_group();
  });
  const Meter primary = rig.primary().meter() - before;
  const Meter own = member.meter();
  report.figure("counts again after", "{:.1f} s, in which it took {:.2f} cores and the primary {:.2f}",
                seconds, own.cpu_seconds / seconds, primary.cores());
  report.figure("commits meanwhile", "{}", rig.committer.take_latencies().summary());
  report.headline("seconds", seconds);
  report.headline("member_core_s", own.cpu_seconds);
  report.headline("primary_core_s", primary.cpu_seconds);
}

}  // namespace tidemark::bench
