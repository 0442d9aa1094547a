// How fast a group takes hurried commits, and what a member's return costs the others. A pair loses its
// primary, and a larger group a standby.
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {

void rejoin(Rig& rig) {
  const Options& options = rig.options;
  const std::vector<NodeUnderTest*> members = rig.deployment.members();
  if (members.size() == 1) fail(Code::kInvalid, "this needs a pair or a group");
  rig.load();
  rig.follow_the_group();
  rig.committer.expect_no_freeze();
  rig.report.step("{} hurried commits", rig.commits_away());
  const double seconds = timed([&] { rig.hurry(rig.commits_away()); });
  rig.report.headline("hurried_per_second", static_cast<double>(rig.commits_away()) / seconds, 0);
  rig.deployment.await_whole_group();

  const bool is_pair = members.size() == 2;
  NodeUnderTest& lost = *members[(rig.finder->latest().member + (is_pair ? 0 : 1)) % members.size()];
  rig.report.step("{} is killed, and misses as many", lost.name());
  rig.committer.start(rig.rate());
  rig.pass_time(1);
  lost.kill();
  if (is_pair) members[&lost == members[0] ? 1 : 0]->endpoint.connect().call({"GROUP", "TAKEOVER"});
  rig.hurry(rig.commits_away());
  rig.committer.start(rig.rate());
  const auto report_commits = [&](std::string_view phase) {
    rig.committer.await_those_due();
    const Histogram latencies = rig.committer.take_latencies();
    rig.report.figure(fmt::format("commits, {}", phase), "{}", latencies.summary());
    rig.report.headline(fmt::format("{}_p99_ms", phase), latencies.p99_ms());
  };
  rig.pass_time(options.seconds / 2);
  rig.committer.take_latencies();
  rig.pass_time(options.seconds / 2);
  report_commits("away");

  rig.report.step("it returns, under {:.0f} commits a second", rig.rate());
  lost.start();
  rig.report.headline("return_s", timed([&] { rig.deployment.await_whole_group(); }));
  report_commits("return");
  rig.committer.stop();
  rig.await_caught_up(members);
}

}  // namespace tidemark::bench
