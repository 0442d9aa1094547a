// How a primary that is offered more than it can take shares itself among its connections.
#include <fmt/ranges.h>

#include <numeric>

#include "bench/commit_stream.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr double kLightPerSecond = 300;
constexpr double kJoiningSeconds = 2;
constexpr double kSettlingSeconds = 3;

CommitStream::Make overwrites(const std::vector<Ledger::Key>& keys, uint64_t seed) {
  return [&keys, random = workload::SplitMix{seed}](workload::Batch& batch) mutable {
    batch.put(fmt::format("{}/seen", keys[random.skewed(keys.size())].bytes),
              fmt::format("{:{}x}", random.next(), 60 + random.below(120)));
  };
}

}  // namespace

void prepare_overload(Options& options) {
  if (options.cores == 0) return;
  options.wrapper.insert(options.wrapper.begin(),
                         {"taskset", "-c", fmt::to_string(fmt::join(set_cores_aside(options.cores), ","))});
}

void overload(Rig& rig) {
  const Options& options = rig.options;
  rig.load();
  const std::vector<Ledger::Key> keys = rig.ledger.keys();
  workload::SplitMix seeds{options.trace.seed};
  rig.report.step("{} connections that send all they can, and one of {:.0f} commits a second",
                  options.clients, kLightPerSecond);
  std::deque<CommitStream> floods;
  // Neither coming early nor a deeper pipeline should earn a connection more.
  for (unsigned client = 0; client < options.clients; ++client) {
    floods.emplace_back(rig.primary().endpoint, rig.ledger,
                        CommitStream::Plan{.most_in_flight = size_t{8000} >> client % 4},
                        overwrites(keys, seeds.next()));
    sleep_for(kJoiningSeconds / options.clients);
  }
  CommitStream light(rig.primary().endpoint, rig.ledger, {kLightPerSecond}, overwrites(keys, seeds.next()));
  rig.pass_time(kSettlingSeconds);
  for (CommitStream& flood : floods) flood.take_latencies();
  light.take_latencies();
  const double seconds = timed([&] { rig.pass_time(options.seconds); });
  std::vector<double> rates;
  for (CommitStream& flood : floods)
    rates.push_back(static_cast<double>(flood.take_latencies().count()) / seconds);
  for (CommitStream& flood : floods) flood.request_stop();
  // With those that are still waiting, which may be the slowest.
  light.stop();
  const Histogram waits = light.take_latencies();
  for (CommitStream& flood : floods) flood.stop();

  const auto [least, most] = std::ranges::minmax(rates);
  const double total = std::reduce(rates.begin(), rates.end());
  rig.report.figure("commits a second", "{:.0f} in all; {:.0f} to {:.0f} for each connection", total, least,
                    most);
  rig.report.figure("the light client", "{}", waits.summary());
  rig.report.headline("per_second", total, 0);
  rig.report.headline("most_over_least", most / least);
  rig.report.headline("light_p99_ms", waits.p99_ms(), 1);
}

}  // namespace tidemark::bench
