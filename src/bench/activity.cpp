#include "bench/activity.h"

#include <algorithm>

#include "bench/clock.h"
#include "workload/random.h"

namespace tidemark::bench {

Activity::Activity(const NodeUnderTest& follower, const NodeUnderTest& primary, double interval)
    : follower_(follower), primary_(primary), status_(follower.endpoint, interval) {
  take_sample();
  thread_ = std::jthread([this, interval](const std::stop_token& stop) {
    // At uneven times, or they could keep step with a node's timers.
    for (workload::SplitMix random{1}; !stop.stop_requested(); take_sample())
      sleep_for(interval * (0.5 + random.unit()));
  });
}

void Activity::stop() {
  status_.request_stop();
  thread_ = {};
}

void Activity::take_sample() {
  samples_.push_back({now(), static_cast<double>(follower_.link->bytes_down()),
                      follower_.process->usage().cpu_seconds, follower_.computer->busy_core_seconds(),
                      primary_.process->usage().cpu_seconds, follower_.computer->disk().traffic(),
                      active_threads(follower_.process->pid())});
}

Stretch Activity::between(double from, double to) const {
  const auto sample_at = [&](double time) {
    return std::min(std::ranges::lower_bound(samples_, time, {}, &Sample::time), std::prev(samples_.end()));
  };
  const auto first = sample_at(from);
  const auto last = sample_at(to);
  Stretch stretch{.seconds = last->time - first->time,
                  .link_bytes = last->link_bytes - first->link_bytes,
                  .follower_cpu_seconds = last->follower_cpu_seconds - first->follower_cpu_seconds,
                  .primary_cpu_seconds = last->primary_cpu_seconds - first->primary_cpu_seconds,
                  .disk = last->disk - first->disk};
  stretch.others_cpu_seconds =
      std::max(0.0, last->busy_core_seconds - first->busy_core_seconds - stretch.follower_cpu_seconds);
  const auto count = [&](Shares& shares, ThreadState state) {
    if (state != ThreadState::kWaiting)
      (state == ThreadState::kOnDisk ? shares.disk : shares.computing) +=
          1 / static_cast<double>(last - first);
  };
  std::map<std::string, Shares> by_thread;
  for (auto sample = first; sample < last; ++sample) {
    ThreadState most = ThreadState::kWaiting;
    for (const auto& [name, state] : sample->threads) {
      count(by_thread[name], state);
      most = std::max(most, state);
    }
    count(stretch.follower, most);
  }
  const auto busiest = std::ranges::max_element(
      by_thread, {}, [](const auto& thread) { return thread.second.computing + thread.second.disk; });
  if (busiest != by_thread.end()) std::tie(stretch.busiest_thread, stretch.busiest) = *busiest;
  return stretch;
}

std::optional<double> Activity::time_of_link_bytes(double bytes) const {
  const auto found =
      std::ranges::lower_bound(samples_, samples_.front().link_bytes + bytes, {}, &Sample::link_bytes);
  return found == samples_.end() ? std::nullopt : std::optional(found->time);
}

}  // namespace tidemark::bench
