// A group's primary must hand over if it alone is slow, and neither for overload nor if all are slow.
#include "bench/scenarios/scenarios.h"
#include "bench/slowdown.h"

namespace tidemark::bench {

void slow_primary(Rig& rig) {
  const Options& options = rig.options;
  const Shortage shortage = Shortage::parse(options.shortage);
  if (shortage.of == Shortage::Of::kLink) fail(Code::kInvalid, "a member can lack a processor or a disk");
  rig.load();
  rig.follow_the_group();
  rig.committer.expect_no_freeze();
  const std::vector<NodeUnderTest*> members = rig.deployment.members();
  const auto changes_under = [&](double rate) {
    const uint64_t term = rig.finder->latest().term;
    const uint64_t steps = rig.committer.steps();
    rig.committer.start(rate);
    rig.pass_time(options.seconds);
    rig.report.figure("commits", "{:.0f} a second",
                      static_cast<double>(rig.committer.steps() - steps) / options.seconds);
    return static_cast<double>(rig.finder->latest().term - term);
  };
  rig.report.step("more commits than the group can take");
  rig.report.headline("changes_in_overload", changes_under(Committer::kFlatOut), 0);
  rig.committer.stop();

  rig.report.step("every member has {}", options.shortage);
  std::deque<Slowdown> slowdowns;
  const auto end_slowdowns = [&] {
    slowdowns.clear();
    for (const NodeUnderTest* member : members) member->computer->limit_disk({});
  };
  for (const NodeUnderTest* member : members) slowdowns.emplace_back(*member, shortage);
  rig.report.headline("changes_while_all_slow", changes_under(rig.rate()), 0);
  end_slowdowns();
  rig.committer.stop();
  rig.deployment.await_whole_group();

  rig.report.step("only the primary has that");
  const PrimaryFinder::Sighting old = rig.finder->latest();
  rig.committer.start(rig.rate());
  slowdowns.emplace_back(*members[old.member], shortage);
  rig.report.headline("hand_over_s", timed([&] {
                        rig.wait_until(options.give_up_seconds, "the slow primary to hand over",
                                       [&] { return rig.finder->latest().term > old.term; });
                      }));
  rig.pass_time(options.seconds / 2);  // for the commits that were due meanwhile
  rig.committer.take_latencies();
  rig.pass_time(options.seconds / 4);
  const Histogram latencies = rig.committer.take_latencies();
  rig.report.figure("commits afterwards", "{}", latencies.summary());
  rig.report.headline("after_p99_ms", latencies.p99_ms());
  end_slowdowns();
  rig.committer.stop();
  rig.await_caught_up(members);
}

}  // namespace tidemark::bench
