// What a job that inserts keys all over the database costs commits whose pages are in the cache.
#include "bench/commit_stream.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kAccounts = 5000;
constexpr size_t kJobCommitsInFlight = 3;

CommitStream::Make account_updates(uint64_t seed) {
  return [random = workload::SplitMix{seed}](workload::Batch& batch) mutable {
    for (uint64_t puts = 1 + random.below(2); puts > 0; --puts) {
      batch.put(fmt::format("~account/{:06}", random.skewed(kAccounts)),
                fmt::format("{:{}x}", random.next(), 40 + random.below(80)));
    }
  };
}

// Each new key lies beside an old one.
CommitStream::Make scattered_inserts(const std::vector<Ledger::Key>& keys, uint64_t count, uint64_t seed) {
  return [&keys, count, random = workload::SplitMix{seed}](workload::Batch& batch) mutable {
    for (uint64_t i = 0; i < count; ++i) {
      batch.put(fmt::format("{}/note/{:x}", keys[random.below(keys.size())].bytes, random.next()),
                fmt::format("{:60x}", random.next()));
    }
  };
}

Histogram take_all(std::deque<CommitStream>& streams) {
  Histogram latencies;
  for (CommitStream& stream : streams) latencies.merge(stream.take_latencies());
  return latencies;
}

}  // namespace

void batch_job(Rig& rig) {
  const Options& options = rig.options;
  rig.load();
  const std::vector<Ledger::Key> keys = rig.ledger.keys();
  workload::SplitMix seeds{options.trace.seed};
  std::deque<CommitStream> ordinary;
  for (unsigned client = 0; client < options.clients; ++client) {
    ordinary.emplace_back(rig.primary().endpoint, rig.ledger,
                          CommitStream::Plan{rig.rate() / options.clients}, account_updates(seeds.next()));
  }
  const auto measure = [&](std::string_view phase) {
    take_all(ordinary);
    const Meter before = rig.primary().meter();
    rig.pass_time(options.seconds);
    const Histogram latencies = take_all(ordinary);
    const Meter used = rig.primary().meter() - before;
    const double per_second = static_cast<double>(latencies.count()) / used.time;
    rig.report.figure("cached commits", "{:.0f} a second; {}", per_second, latencies.summary());
    rig.report.figure("the primary", "{:.2f} cores, {:.0f} reads and {:.0f} writes a second", used.cores(),
                      used.device.reads / used.time, used.device.writes / used.time);
    rig.report.headline(fmt::format("{}_per_second", phase), per_second, 0);
    rig.report.headline(fmt::format("{}_p99_ms", phase), latencies.p99_ms(), 1);
    rig.report.headline(fmt::format("{}_reads_s", phase), used.device.reads / used.time, 0);
  };
  rig.pass_time(5);
  for (const NodeUnderTest* member : rig.deployment.members())
    member->computer->limit_disk(
        {options.disk_iops, options.disk_mb_per_second * 1'000'000, options.free_writes});
  rig.report.step("cached commits alone, from {} connections", options.clients);
  measure("alone");

  rig.report.step("beside {} jobs, whose commits each insert {} scattered keys", options.jobs,
                  options.job_keys);
  std::deque<CommitStream> jobs;
  for (unsigned job = 0; job < options.jobs; ++job) {
    jobs.emplace_back(rig.primary().endpoint, rig.ledger,
                      CommitStream::Plan{.most_in_flight = kJobCommitsInFlight},
                      scattered_inserts(keys, options.job_keys, seeds.next()));
  }
  measure("beside");
  const double inserted = static_cast<double>(take_all(jobs).count() * options.job_keys) / options.seconds;
  rig.report.figure("the jobs", "{:.0f} keys a second", inserted);
  rig.report.headline("job_keys_s", inserted, 0);

  for (const NodeUnderTest* member : rig.deployment.members()) member->computer->limit_disk({});
  for (CommitStream& stream : jobs) stream.stop();
  for (CommitStream& stream : ordinary) stream.stop();
}

void wide_commits(Rig& rig) {
  constexpr double kLightRate = 100;
  const Options& options = rig.options;
  rig.load();
  const std::vector<Ledger::Key> keys = rig.ledger.keys();
  workload::SplitMix seeds{options.trace.seed};
  rig.report.step("{} jobs, whose commits each insert {} scattered keys", options.jobs, options.job_keys);
  const Meter before = rig.primary().meter();
  CommitStream light(rig.primary().endpoint, rig.ledger, {kLightRate}, account_updates(seeds.next()));
  std::deque<CommitStream> jobs;
  for (unsigned job = 0; job < options.jobs; ++job) {
    jobs.emplace_back(rig.primary().endpoint, rig.ledger, CommitStream::Plan{.most_in_flight = 2},
                      scattered_inserts(keys, options.job_keys, seeds.next()));
  }
  rig.pass_time(options.seconds);
  for (CommitStream& stream : jobs) stream.request_stop();
  for (CommitStream& stream : jobs) stream.stop();
  const Meter used = rig.primary().meter() - before;
  light.stop();
  rig.report.headline("job_keys_s",
                      static_cast<double>(take_all(jobs).count() * options.job_keys) / used.time, 0);
  rig.report.headline("cores", used.cores(), 1);
  rig.report.headline("peak_mib", rig.primary().peak_memory() / (1 << 20), 0);
  rig.report.headline("light_p99_ms", light.take_latencies().p99_ms(), 1);
}

}  // namespace tidemark::bench
