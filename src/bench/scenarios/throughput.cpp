// How many commits or reads a node answers, from clients that each wait for their reply.
#include <fcntl.h>
#include <unistd.h>

#include "bench/crowd.h"
#include "bench/etcd_puts.h"
#include "bench/point_reads.h"
#include "bench/scenarios/scenarios.h"
#include "bench/valkey.h"

namespace tidemark::bench {
namespace {

constexpr double kWarmUpSeconds = 3;
// Short, so that two servers meet the same moods of a shared disk or machine.
constexpr double kTurnSeconds = 0.2;

using MakeClient = std::function<std::unique_ptr<Conversation>(unsigned)>;

class Committing final : public Conversation {
 public:
  Committing(FeedCursor& cursor, Ledger& ledger) : cursor_(cursor), ledger_(ledger) {}

  Bytes next_request() override {
    commit_ = *cursor_.next();
    return commit_.request;
  }
  void hear(const resp::Reply& reply) override {
    ledger_.acknowledge(commit_.ticket, static_cast<uint64_t>(reply.integer));
  }

 private:
  FeedCursor& cursor_;
  Ledger& ledger_;
  Feed::Commit commit_;
};

void report_rate(Rig& rig, const std::string& server, std::string_view what, const Histogram& latencies,
                 double cores, const std::string& prefix = "") {
  const double per_second = static_cast<double>(latencies.count()) / rig.options.seconds;
  rig.report.figure(what, "{:.0f} a second; {}", per_second, latencies.summary());
  rig.report.figure(server, "{:.2f} cores", cores);
  rig.report.headline(prefix + "per_second", per_second, 0);
  rig.report.headline(prefix + "p50_ms", latencies.quantile(0.5) * 1e3, 3);
  rig.report.headline(prefix + "p99_ms", latencies.p99_ms(), 3);
  rig.report.headline(prefix + "cores", cores, 1);
}

void measure(Rig& rig, const NodeUnderTest& node, std::string_view what, const MakeClient& make) {
  const Options& options = rig.options;
  rig.report.step("{} from {} clients for {} s", what, options.clients, options.seconds);
  const Meter before = node.meter();
  const CrowdPlan plan{options.clients, options.threads, std::min(kWarmUpSeconds, options.seconds),
                       options.seconds};
  const Histogram latencies = run_crowd(node.endpoint, plan, make);
  report_rate(rig, node.name(), what, latencies, (node.meter() - before).cores());
}

void take_turns_with_valkey(Rig& rig, const MakeClient& make) {
  const Options& options = rig.options;
  rig.report.step("loading the same into Valkey");
  Valkey valkey(options, rig.deployment.scratch());
  rig.report.step("durable commits from {} clients for {} s each, in turns", options.clients,
                  options.seconds);
  const int turns = std::max(1, static_cast<int>(options.seconds / kTurnSeconds));
  const CrowdPlan plan{options.clients, options.threads, kTurnSeconds / 4, options.seconds / turns};
  const auto own_turn = [&] { return run_crowd(rig.primary().endpoint, plan, make); };
  const auto valkeys_turn = [&] {
    Histogram latencies = run_crowd(valkey.endpoint(), plan, [&](unsigned) { return valkey.make_client(); });
    valkey.prepare(2 * latencies.count());
    return latencies;
  };
  for (int turn = 0; turn < std::min<double>(turns, kWarmUpSeconds / kTurnSeconds); ++turn) {
    own_turn();
    valkeys_turn();
  }

  const Meter before = rig.primary().meter();
  const double valkey_before = valkey.cpu_seconds();
  Histogram own;
  Histogram valkeys;
  for (int turn = 0; turn < turns; ++turn) {
    own.merge(own_turn());
    valkeys.merge(valkeys_turn());
  }
  const double busy = turns * (plan.warm_up_seconds + plan.seconds);
  report_rate(rig, rig.primary().name(), "durable commits", own,
              (rig.primary().meter() - before).cpu_seconds / busy);
  report_rate(rig, "Valkey", "Valkey's durable commits", valkeys,
              (valkey.cpu_seconds() - valkey_before) / busy, "valkey_");
  rig.report.headline("over_valkey", static_cast<double>(own.count()) / static_cast<double>(valkeys.count()),
                      2);
}

// The least that a lone client could wait: a sync of space already written, and a round trip.
void report_floor(Rig& rig) {
  constexpr size_t kBlocks = 2000;
  const std::string block(4096, 'x');
  const int file =
      open((rig.deployment.scratch() / "sync-probe").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  Client client = rig.primary().endpoint.connect();
  Histogram syncs;
  Histogram round_trips;
  for (size_t index = 0; index < 2 * kBlocks; ++index) {
    const auto offset = static_cast<off_t>(index % kBlocks * block.size());
    const double start = now();
    if (pwrite(file, block.data(), block.size(), offset) < 0 || fdatasync(file) != 0) break;
    if (index < kBlocks) continue;
    syncs.add(now() - start);
    round_trips.add(timed([&] { client.call({"PING"}); }));
  }
  close(file);
  rig.report.figure("bare fdatasync", "{}", syncs.summary());
  rig.report.figure("round trip", "{}", round_trips.summary());
  rig.report.headline("floor_p50_ms", (syncs.quantile(0.5) + round_trips.quantile(0.5)) * 1e3, 3);
}

void compare_with_etcd(Rig& rig, const std::string& leader) {
  const Options& options = rig.options;
  const Histogram latencies = run_etcd_puts(
      leader, {options.clients, options.threads, std::min(kWarmUpSeconds, options.seconds), options.seconds});
  const double per_second = static_cast<double>(latencies.count()) / options.seconds;
  rig.report.figure("puts to etcd's leader", "{:.0f} a second; {}", per_second, latencies.summary());
  rig.report.headline("etcd_per_second", per_second, 0);
}

}  // namespace

void commit_rate(Rig& rig) {
  rig.load();
  rig.seed(rig.options.followers, "follower", Route::kDirect);
  std::vector<FeedCursor> cursors(rig.options.threads, FeedCursor(rig.feed));
  const MakeClient make = [&](unsigned thread) {
    return std::make_unique<Committing>(cursors[thread], rig.ledger);
  };
  if (rig.options.valkey_threads > 0) {
    take_turns_with_valkey(rig, make);
  } else {
    measure(rig, rig.primary(), "durable commits", make);
  }
  if (rig.options.clients == 1) report_floor(rig);
  if (const EtcdCluster* etcd = rig.deployment.etcd()) compare_with_etcd(rig, etcd->leader_address());
  if (!rig.options.etcd_leader.empty()) compare_with_etcd(rig, rig.options.etcd_leader);
}

void measure_commits_through(Rig& rig, const NodeUnderTest& follower) {
  std::vector<FeedCursor> cursors(rig.options.threads, FeedCursor(rig.feed));
  const Meter before = rig.primary().meter();
  measure(rig, follower, "forwarded commits",
          [&](unsigned thread) { return std::make_unique<Committing>(cursors[thread], rig.ledger); });
  rig.report.figure(rig.primary().name(), "{:.2f} cores", (rig.primary().meter() - before).cores());
}

void point_reads(Rig& rig) {
  rig.load();
  if (rig.deployment.followers().empty()) rig.seed(1, "follower", Route::kDirect);
  const NodeUnderTest& follower = *rig.deployment.followers().front();
  rig.await_caught_up(rig.deployment.followers());
  const std::vector<Ledger::Key> keys = rig.ledger.keys();
  rig.committer.start(rig.rate());
  const Watcher& watcher = rig.watch(follower, 0.05);
  const double start = now();
  workload::SplitMix seeds{rig.options.trace.seed};
  measure(rig, follower, "point reads", [&](unsigned) {
    return std::make_unique<PointReads>(follower.name(), rig.ledger, keys, seeds.next());
  });
  rig.report.figure("keys drawn from", "{}, spread over the database", keys.size());
  const Histogram lags = watcher.lags(start, now());
  rig.report.figure("lag meanwhile", "{}", lags.summary());
  rig.report.headline("lag_p99_ms", lags.p99_ms(), 0);
}

}  // namespace tidemark::bench
