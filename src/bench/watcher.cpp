#include "bench/watcher.h"

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr Bytes kWaitMs = "250";
constexpr size_t kKeysPerRead = 8;
constexpr double kRetryInterval = 0.05;

}  // namespace

Watcher::Watcher(Endpoint follower, const Timeline& timeline, const OwnStalls& stalls, Ledger& ledger,
                 double interval)
    : follower_(std::move(follower)),
      timeline_(timeline),
      stalls_(stalls),
      random_{std::hash<std::string>{}(follower_.address)},
      answers_(follower_.name, ledger),
      record_(now() + interval * random_.unit(), interval,
              follower_.slice.empty() ? LagRecord::kInStepLag : LagRecord::kInStepLagAtSea),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Histogram Watcher::lags(double from, double to) const {
  const std::lock_guard lock(mutex_);
  return record_.lags(from, to, now());
}

std::optional<double> Watcher::in_step_since(double from, double to) const {
  const std::lock_guard lock(mutex_);
  return record_.in_step_since(from, to, present_for_next_tick());
}

double Watcher::present_for_next_tick() const {
  const double present = now();
  return present - stalls_.seconds_since(record_.next_tick());
}

LagRecord Watcher::record() const {
  const std::lock_guard lock(mutex_);
  return record_;
}

void Watcher::run(const std::stop_token& stop) {
  follower_.options.timeout = std::chrono::seconds(5);
  while (!stop.stop_requested()) {
    try {
      for (Client client = follower_.connect(); !stop.stop_requested();) {
        await_next_tick(client);
        read_latencies_.add(
            timed([&] { answers_.read_some(client, kKeysPerRead, random_, follower_.slice); }));
      }
    } catch (const Error&) {
      // The follower is stopped or still loading, which shows as lag.
      sleep_for(std::max(kRetryInterval, record_.interval()));
    }
  }
}

void Watcher::await_next_tick(Client& client) {
  sleep_until(record_.next_tick());
  client.send({"WAITVERSION", std::to_string(timeline_.version_at(record_.next_tick())), kWaitMs});
  const Reply reply = client.receive();
  if (reply.is_error() && reply.text.starts_with("TIMEOUT")) return;
  reply.throw_if_error();
  const double seen = now();
  answers_.add_version(reply.at(0).integer);
  const auto version = static_cast<uint64_t>(reply.at(0).integer);
  const std::lock_guard lock(mutex_);
  while (record_.next_tick() <= seen && timeline_.version_at(record_.next_tick()) <= version) {
    record_.see_next_tick(std::max(record_.next_tick(), present_for_next_tick()));
  }
}

}  // namespace tidemark::bench
