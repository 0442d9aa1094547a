// How long a group's commits pause when it changes its primary, and how soon its followers have them again.
#include <csignal>

#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

// Lets the commits that were due meanwhile go through, and shows a second takeover as a part of this one.
constexpr double kTakeoverSettleSeconds = 1;

class Trials {
 public:
  explicit Trials(Rig& rig) : rig_(rig), options_(rig.options), finder_(*rig.finder) {
    for (const NodeUnderTest* node : rig.deployment.followers()) {
      if (node->group != "member") watchers_.push_back(&rig.watch(*node, 0.02));
    }
  }

  void run_calm() {
    const uint64_t term = finder_.latest().term;
    rig_.pass_time(1);
    rig_.committer.take_latencies();
    rig_.pass_time(options_.seconds);
    const Histogram latencies = rig_.committer.take_latencies();
    rig_.report.figure("commits without faults", "{}", latencies.summary());
    rig_.report.headline("calm_p99_ms", latencies.p99_ms());
    if (finder_.latest().term != term) rig_.report.problem("the primary changed without a fault");
  }

  void run_one(unsigned number) {
    if (options_.fault == "outside") return_to_first_member();
    const PrimaryFinder::Sighting old = finder_.latest();
    NodeUnderTest& victim = *rig_.deployment.members()[old.member];
    EtcdCluster* etcd = options_.with_etcd_leader ? rig_.deployment.etcd() : nullptr;
    const size_t etcd_leader = etcd != nullptr ? etcd->leader() : 0;
    const double from = now();
    if (etcd != nullptr) etcd->signal(etcd_leader, options_.fault == "freeze" ? SIGSTOP : SIGKILL);
    inflict(victim);
    if ((options_.fault == "kill" || options_.fault == "freeze") && rig_.deployment.etcd() == nullptr)
      order_takeover(old.member);
    if (!await(options_.give_up_seconds, [&] { return finder_.latest().term > old.term; }))
      fail(Code::kTimeout, "no member took over in {} s", options_.give_up_seconds);
    const uint64_t steps = rig_.committer.steps();
    await(options_.give_up_seconds, [&] { return rig_.committer.steps() > steps; });
    rig_.pass_time(kTakeoverSettleSeconds);
    measure(number, rig_.timeline.longest_gap(from, now()));

    if (options_.fault == "kill") victim.start();
    if (options_.fault == "freeze") victim.process->signal(SIGCONT);
    if (etcd != nullptr) etcd->restart(etcd_leader);
    rig_.deployment.await_whole_group();
    rig_.pass_time(kTakeoverSettleSeconds);
  }

  void report() {
    if (pauses_.count() == 0) return;
    rig_.report.figure("pause in commits", "{}", pauses_.summary());
    rig_.report.headline("trials", static_cast<double>(pauses_.count()), 0);
    rig_.report.headline("pause_p50_ms", pauses_.quantile(0.5) * 1e3, 0);
    rig_.report.headline("pause_worst_ms", pauses_.max() * 1e3, 0);
    rig_.report.headline("followers_worst_ms", delays_.max() * 1e3, 0);
  }

 private:
  // So that a script can make the same machine fail in every trial.
  void return_to_first_member() {
    if (finder_.latest().member == 0) return;
    rig_.deployment.lead_from_first_member();
    await(options_.give_up_seconds, [&] { return finder_.latest().member == 0; });
    const uint64_t steps = rig_.committer.steps();
    await(options_.give_up_seconds, [&] { return rig_.committer.steps() > steps; });
  }

  void inflict(NodeUnderTest& victim) const {
    if (options_.fault == "switchover") victim.endpoint.connect().call({"GROUP", "SWITCHOVER"});
    if (options_.fault == "outside")
      rig_.report.step("NOW: make {} fail, and bring it back later", victim.endpoint.address);
    if (options_.fault == "kill") victim.kill();
    if (options_.fault == "freeze") victim.process->signal(SIGSTOP);
  }

  // As an operator who needs no time to notice or to decide.
  void order_takeover(size_t lost) const {
    const std::vector<NodeUnderTest*> members = rig_.deployment.members();
    std::string refusal;
    const auto takes_over = [&](const NodeUnderTest* member) {
      try {
        if (member != members[lost]) member->endpoint.connect().call({"GROUP", "TAKEOVER"});
        return member != members[lost];
      } catch (const Error& error) {
        refusal = error.what();
        return false;
      }
    };
    if (std::ranges::none_of(members, takes_over)) fail(Code::kReadOnly, "no member took over: {}", refusal);
  }

  void measure(unsigned number, Timeline::Gap gap) {
    // From just after the pause, so that a follower must show a commit of the new primary's.
    const double resumed = gap.end + 0.01;
    double slowest = 0;
    for (const auto& seconds : rig_.await_in_step(watchers_, resumed)) {
      if (!seconds) rig_.report.problem("a follower did not get in step");
      slowest = std::max(slowest, seconds.value_or(options_.give_up_seconds) + resumed - gap.end);
    }
    pauses_.add(gap.end - gap.start);
    delays_.add(slowest);
    rig_.report.figure(fmt::format("{} {}", options_.fault, number),
                       "commits paused for {:.0f} ms, and the slowest follower took {:.0f} ms more; term {}",
                       (gap.end - gap.start) * 1e3, slowest * 1e3, finder_.latest().term);
  }

  Rig& rig_;
  const Options& options_;
  const PrimaryFinder& finder_;
  std::vector<Watcher*> watchers_;
  Histogram pauses_;
  Histogram delays_;
};

double snapshots_of_followers(Rig& rig) {
  double count = 0;
  for (const NodeUnderTest* node : rig.deployment.followers())
    count += node->group != "member" ? node->meter().snapshots : 0;
  return count;
}

}  // namespace

void takeover(Rig& rig) {
  const Options& options = rig.options;
  if (rig.deployment.members().size() == 1)
    fail(Code::kInvalid, "this needs a group: give --members 3, or --member for each running standby");
  const bool signals = options.fault == "kill" || options.fault == "freeze" || options.with_etcd_leader;
  if (signals && !options.primary.empty())
    fail(Code::kInvalid, "running members can only be given --fault switchover or outside");
  rig.load();
  if (options.primary.empty()) rig.seed(options.followers, "follower", Route::kRelay);
  rig.await_caught_up(rig.deployment.followers());
  rig.follow_the_group();
  const double snapshots = snapshots_of_followers(rig);
  rig.committer.start(rig.rate());
  rig.report.step("{:.0f} commits a second; {} s of calm, then {} trials", rig.rate(), options.seconds,
                  options.trials);
  Trials trials(rig);
  trials.run_calm();
  for (unsigned number = 1; number <= options.trials; ++number) trials.run_one(number);
  trials.report();
  rig.committer.stop();
  rig.await_caught_up(rig.deployment.members());
  if (snapshots_of_followers(rig) != snapshots) rig.report.problem("a follower took a snapshot");
}

}  // namespace tidemark::bench
