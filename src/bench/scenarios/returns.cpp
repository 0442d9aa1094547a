// A running primary and one follower, on machines and disks of the operator's choosing. The benchmark starts
// and stops nothing: it reports each time that the follower gets back in step, until it is told to end.
#include <csignal>

#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr double kPollSeconds = 0.1;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): a signal handler can reach no other
std::atomic<bool> told_to_end = false;

class Returns {
 public:
  explicit Returns(Rig& rig) : rig_(rig), report_(rig.report), ship_(*rig.deployment.followers().front()) {}

  void run() {
    rig_.load();
    for (const int number : {SIGINT, SIGTERM})
      static_cast<void>(std::signal(number, [](int) { told_to_end = true; }));
    if (rig_.options.skip == 0) await_departure();
    commit_while_away();
    report_.step("NOW: bring {} back", ship_.name());
    if (!wait_until([&] { return has_returned(); })) return;

    rig_.committer.connect_again();
    rig_.committer.take_latencies();
    rig_.committer.start(rig_.rate());
    const Watcher& watcher = rig_.watch(ship_, kSlowDiskWatchInterval);
    ReadTimer reads(ship_.endpoint, rig_.ledger, kSlowDiskReadInterval);
    rig_.pass_time(kSlowDiskWatchInterval);  // Before its first tick, any follower would pass for in step.
    for (std::optional<double> late = now(); late;) late = follow_a_return(watcher, reads, *late);
  }

 private:
  // Returns false if it was told to end first.
  template <class Condition>
  bool wait_until(Condition done) {
    for (; !done(); rig_.pass_time(kPollSeconds)) {
      if (told_to_end) return false;
    }
    return true;
  }

  [[nodiscard]] bool has_returned() const { return ship_.meter().fleet_bytes_received > 0; }

  void await_departure() {
    report_.step("NOW: seed {}", ship_.name());
    wait_until([&] { return ship_.version() && ship_.version() == rig_.primary().version(); });
    report_.step("NOW: stop {}", ship_.name());
    wait_until([&] { return !ship_.version(); });
  }

  void commit_while_away() {
    const uint64_t before = rig_.committer.steps();
    const double seconds = timed([&] {
      rig_.committer.connect_again();
      rig_.committer.start(Committer::kFlatOut, rig_.commits_away());
      wait_until([&] { return !rig_.committer.running(); });
      rig_.committer.stop();
    });
    const auto commits = static_cast<double>(rig_.committer.steps() - before);
    report_.figure("missed", "{} commits, or {:.2f} shifts, at {:.0f} a second", commits,
                   commits / rig_.shift_commits(), commits / seconds);
  }

  // Returns when the follower next fell behind.
  std::optional<double> follow_a_return(const Watcher& watcher, ReadTimer& reads, double from) {
    std::optional<double> since;
    const bool back = wait_until([&] { return (since = watcher.in_step_since(from, now())).has_value(); });
    if (!back) {
      report_.problem(fmt::format("{} is not in step after {:.0f} s", ship_.name(), now() - from));
      return std::nullopt;
    }
    const Meter arrived = ship_.meter();
    report_.step("in step after {:.1f} s, with {:.1f} MB received since it started", *since - from,
                 arrived.fleet_bytes_received / kMb);
    if (++count_ == 1) report_.headline("seconds", *since - from);
    report_requests(reads);

    std::optional<double> late;
    Meter last = arrived;
    wait_until([&] {
      // A follower that was restarted counts from zero.
      if (const Meter meter = ship_.meter(); meter.cpu_seconds >= last.cpu_seconds) last = meter;
      return (late = watcher.record().first_late(*since, now(), now())).has_value();
    });
    const double until = late.value_or(now());
    const Meter used = last - arrived;
    report_.step("stayed in step for {:.1f} s", until - *since);
    report_.figure("lag", "{}", watcher.lags(*since, until).summary());
    if (used.time > 0) {
      report_.figure("its cost", "{:.2f} cores, {:.1f} MB/s of pages", used.cores(),
                     used.page_bytes_written / kMb / used.time);
    }
    report_requests(reads);
    return late;
  }

  void report_requests(ReadTimer& reads) {
    report_.figure("reads", "{}", reads.take_latencies().summary());
    report_.figure("commits", "{}", rig_.committer.take_latencies().summary());
  }

  Rig& rig_;
  Report& report_;
  const NodeUnderTest& ship_;
  unsigned count_ = 0;
};

}  // namespace

void returns(Rig& rig) {
  if (rig.deployment.followers().size() != 1) fail(Code::kInvalid, "give --primary and one --follower");
  Returns(rig).run();
}

}  // namespace tidemark::bench
