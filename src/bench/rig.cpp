#include "bench/rig.h"

#include <unistd.h>

#include <random>

#include "bench/slice_check.h"
#include "workload/voyages.h"
#include "workload/yardstick.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kKeysPerMb = 7000;  // as in freight
constexpr uint64_t kFewestSampledKeys = 20'000;
constexpr size_t kListedOfEachGroup = 3;
constexpr size_t kFinalReads = 100'000;
constexpr size_t kKeysPerFinalRead = 64;
constexpr uint64_t kLeastFolded = 5000;  // the feed has made nearly as many ahead
constexpr double kSettleSeconds = 30;
constexpr double kLeastSetUpSeconds = 120;

uint64_t one_key_in(const Options& options) {
  if (options.workload == "large-values" || options.workload == "documents") return 1;
  const uint64_t keys = options.trace.size_mb * kKeysPerMb;
  return std::max<uint64_t>(
      1, keys / std::max(kFewestSampledKeys, options.trace.size_mb * options.sampled_keys));
}

bool resends(const Options& options) {
  return options.outlasts_primary || options.follows_primary || options.kill_primary;
}

// False if a member is loading, as it is for a moment when its group changes primary.
bool try_reads(const NodeUnderTest& node, bool is_member, std::span<const Ledger::Key> keys, Ledger& ledger) {
  try {
    Client client = node.endpoint.connect();
    AnswerLog(node.name(), ledger).read_all(client, keys, kKeysPerFinalRead);
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kLoading || !is_member) throw;
    return false;
  }
}

}  // namespace

Rig::Rig(const Options& options, Report& report, Machines& machines)
    : options(options),
      report(report),
      machines(machines),
      deployment(options, machines),
      ledger(one_key_in(options), options.workload.contains("voyage") ? workload::kPortsPrefix.size() : 0),
      feed(workload::make(options.workload, options.trace), ledger, timeline,
           resends(options) ? fmt::format("{}-", getpid()) : "", primary().version().value_or(0)),
      committer(primary().endpoint, feed, ledger, timeline, resends(options)),
      primary_size(primary().directory) {
  committer.give_up_with([&machines] { machines.check(); });
}

Rig::~Rig() {
  for (Watcher& watcher : watchers_) watcher.request_stop();
}

void Rig::follow_the_group() {
  std::vector<Endpoint> members;
  for (const NodeUnderTest* member : deployment.members()) members.push_back(member->endpoint);
  committer.follow(finder.emplace(std::move(members)));
  await(options.give_up_seconds, [&] { return finder->latest().term > 0; });
}

uint64_t Rig::commits_away() const { return static_cast<uint64_t>(shift_commits() * options.shifts); }

double Rig::load() {
  if (options.loaded) {
    committer.assume_loaded(options.skip);
    return 0;
  }
  if (!primary().endpoint.connect().call({"RANGE", "", "", "LIMIT", "1"}).at(2).elements.empty()) {
    fail(Code::kInvalid, "the primary holds data, which the benchmark would overwrite; give it an empty one");
  }
  report.step("loading {} MB of {}, seed {}", options.trace.size_mb, options.workload, options.trace.seed);
  if (works_in_bulk()) {
    report.shortcut("the load went in key order");
    feed.sort_load();
  } else if (options.shortcuts) {
    report.step("{} can be neither loaded in key order nor folded, so it takes longer", options.workload);
  }
  const double start = now();
  const auto bytes = static_cast<double>(committer.load());
  loaded_version = timeline.version_at(now());
  report.figure("load", "{:.0f} MB of keys and values at {:.0f} MB/s", bytes / kMb,
                bytes / kMb / (now() - start));
  return bytes;
}

void Rig::hurry(uint64_t commits) {
  if (!works_in_bulk() || commits < kLeastFolded) {
    committer.start(Committer::kFlatOut, commits);
    return committer.finish();
  }
  report.shortcut("hurried commits were folded into their net effect, and sent in key order");
  for (const uint64_t end = committer.steps() + commits; committer.steps() < end;)
    committer.fold(std::min(workload::kMostFoldedSteps, end - committer.steps()));
}

std::vector<NodeUnderTest*> Rig::seed(unsigned count, const std::string& group, Route route) {
  if (count > 0) report.step("seeding {} {}{} by snapshot", count, group, count == 1 ? "" : "s");
  std::vector<NodeUnderTest*> followers;
  for (unsigned index = 0; index < count; ++index) {
    followers.push_back(&deployment.add_follower(group, route));
    followers.back()->start();
  }
  await_caught_up(followers);
  return followers;
}

double Rig::set_up_limit() const {
  return std::max(options.give_up_seconds, kLeastSetUpSeconds) +
         static_cast<double>(options.trace.size_mb) / 10;
}

void Rig::await_caught_up(const std::vector<NodeUnderTest*>& followers) {
  const uint64_t target = timeline.version_at(now());
  const double limit = set_up_limit();
  for (const NodeUnderTest* follower : followers) {
    const auto caught_up = [&] {
      primary().check_alive();
      machines.check();
      return follower->version() >= target;
    };
    if (!await(limit, caught_up)) {
      auto info = follower->info();
      fail(Code::kTimeout, "{} has not reached version {} after {} s; its state is '{}': {}",
           follower->name(), target, limit, info["state"], info["state_reason"]);
    }
  }
}

Watcher& Rig::watch(const NodeUnderTest& follower, double interval) {
  return watchers_.emplace_back(follower.endpoint, timeline, stalls_, ledger, interval);
}

void Rig::check_health() {
  machines.check();
  for (const NodeUnderTest& node : deployment.nodes()) node.check_alive();
  if (!committer.running()) committer.finish();
}

void Rig::pass_time(double seconds) {
  const double end = now() + seconds;
  do {
    sleep_until(std::min(end, now() + 0.25));
    check_health();
  } while (now() < end);
}

void Rig::wait_until(double limit, std::string_view what, const std::function<bool()>& done) {
  for (const double deadline = now() + limit; !done(); pass_time(0.1)) {
    if (now() > deadline) fail(Code::kTimeout, "gave up after {:.0f} s of waiting for {}", limit, what);
  }
}

void Rig::meet(std::string_view phase) {
  machines.meet(phase, set_up_limit(), [&] { check_health(); });
}

std::vector<std::optional<double>> Rig::await_in_step(const std::vector<Watcher*>& watchers,
                                                      const std::vector<double>& starts) {
  std::vector<std::optional<double>> seconds(watchers.size());
  for (bool settled = false; !settled;) {
    pass_time(0.25);
    settled = true;
    for (size_t index = 0; index < watchers.size(); ++index) {
      const double from = starts[index];
      const auto since = watchers[index]->in_step_since(from, now());
      const bool in_time = since && *since - from <= options.give_up_seconds;
      seconds[index] = in_time ? std::optional(*since - from) : std::nullopt;
      settled &= now() - from >= (in_time ? *seconds[index] + options.hold_seconds : options.give_up_seconds);
    }
  }
  for (size_t index = 0; index < watchers.size(); ++index) {
    const double from = starts[index];
    const auto since = watchers[index]->in_step_since(from, now());
    if (seconds[index] || !since) continue;
    report.step("{} was last late {:.1f} s after its return; since --give-up its lag was {}",
                watchers[index]->name(), *since - from,
                watchers[index]->lags(from + options.give_up_seconds, now()).summary());
  }
  return seconds;
}

std::future<uint64_t> Rig::yardstick(uint64_t first_step, uint64_t last_step) const {
  return std::async(std::launch::async, [=, this] {
    return yardstick_bytes(*workload::make(options.workload, options.trace), first_step, last_step);
  });
}

void Rig::compare_roots() {
  const std::string newest = std::to_string(primary().version().value_or(0));
  const double deadline = now() + kSettleSeconds;
  const auto root_of = [&](const NodeUnderTest& node) {
    std::map<std::string, std::string> info;
    const bool there =
        await(deadline - now(), [&] { return (info = node.info())["sealed_version"] == newest; });
    return there ? info["root_hash"] : "";
  };
  const std::string root = root_of(primary());
  std::vector<Ledger::Key> keys;
  std::ranges::sample(ledger.keys(), std::back_inserter(keys),
                      static_cast<ptrdiff_t>(kFinalReads / deployment.nodes().size()),
                      std::mt19937_64(options.trace.seed));
  const std::vector<NodeUnderTest*> members = deployment.members();
  size_t same = 0;
  size_t slices = 0;
  for (const NodeUnderTest& node : deployment.nodes()) {
    const std::string own = root_of(node);
    if (own.empty()) {
      report.problem(fmt::format("{} never reached the last version, {}", node.name(), newest));
      continue;
    }
    if (!node.endpoint.slice.empty()) {
      node.await_serving(kSettleSeconds);  // One that has just started has its root before it answers reads.
      Client client = node.endpoint.connect();
      workload::SplitMix random{slices};
      AnswerLog(node.name(), ledger).read_some(client, kKeysPerFinalRead, random, node.endpoint.slice);
      if (const auto fault = find_slice_fault(node.endpoint, primary().endpoint))
        ledger.submit_violation(*fault);
      ++slices;
      continue;
    }
    if (own != root)
      ledger.submit_violation(fmt::format("{} has the root {}, not {}", node.name(), own, root));
    same += own == root ? 1 : 0;
    const bool is_member = members.size() > 1 && std::ranges::find(members, &node) != members.end();
    if (!await(kSettleSeconds, [&] { return try_reads(node, is_member, keys, ledger); }))
      report.problem(fmt::format("{} kept answering LOADING", node.name()));
  }
  report.figure("root hash", "{:.16} at version {}, on {} of {} nodes", root, newest, same,
                deployment.nodes().size() - slices);
  if (slices > 0) report.figure("slices", "{} compared with the primary, record by record", slices);
}

void Rig::report_resources() {
  std::map<std::string, size_t> listed;
  for (const NodeUnderTest& node : deployment.nodes()) {
    if (!node.process || ++listed[node.group] > kListedOfEachGroup) continue;
    const Usage usage = node.process->usage();
    const std::string peak =
        &node == &primary() ? fmt::format(" (peak {:.0f})", primary_size.bytes() / kMb) : "";
    report.figure(node.name(),
                  "directory {:.0f} MB{}, peak memory {:.0f} MB, {:.0f} CPU s, {:.0f} MB written",
                  directory_bytes(node.directory) / kMb, peak, node.peak_memory() / kMb, usage.cpu_seconds,
                  usage.written_bytes / kMb);
  }
}

void Rig::conclude() {
  committer.stop();
  for (NodeUnderTest& node : deployment.nodes()) {
    if (node.link) node.link->set_shape({});
  }
  if (machines.drives()) judge();
  report_resources();
  if (!report.failed()) meet("the end");  // or else the others end with the reason
}

void Rig::judge() {
  report.step("checking every node against the trace, after {} commits of the run", committer.steps());
  for (Watcher& watcher : watchers_) watcher.request_stop();
  watchers_.clear();
  compare_roots();
  const Ledger::Verdict verdict = ledger.judge();
  report.figure("answers", "{} checked, {} wrong", verdict.checked, verdict.wrong);
  if (verdict.too_old > 0)
    report.figure("not checked", "{} answers at versions of an earlier run", verdict.too_old);
  if (const double stalled = stalls_.seconds_since(0); stalled > 0)
    report.figure("the benchmark stalled", "for {:.1f} s, which counts as no node's lag", stalled);
  report.headline("wrong", static_cast<double>(verdict.wrong), 0);
  if (verdict.wrong > 0) report.problem(verdict.first_wrong);
}

}  // namespace tidemark::bench
