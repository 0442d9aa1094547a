#include "bench/status_log.h"

#include <algorithm>

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

StatusSample sample_of(std::map<std::string, std::string>& info) {
  const auto number = [&](const char* field) { return std::strtod(info[field].c_str(), nullptr); };
  return {.time = now(),
          .source = info["source"],
          .is_primary = info["role"] == "primary",
          .in_transfer = info["transfer_kind"] != "none",
          .depth = number("depth"),
          .version = number("version"),
          .lag_seconds = number("lag_ms") / 1e3,
          .transfer_target = number("transfer_target"),
          .transfer_bytes = number("transfer_bytes_done"),
          .transfer_total = number("transfer_bytes_total"),
          .transfer_permille = number("transfer_permille"),
          .cpu_seconds = number("processor_ms") / 1e3,
          .bytes_received = number("fleet_bytes_received"),
          .bytes_sent = number("fleet_bytes_sent"),
          .snapshots = number("snapshots_applied"),
          .bodies_encoded = number("bodies_encoded"),
          .bodies_copied = number("bodies_copied"),
          .pages_read = number("store_pages_read"),
          .checkpoints = number("store_checkpoints"),
          .pages_moved = number("store_pages_moved")};
}

}  // namespace

StatusLog::StatusLog(Endpoint node, double interval)
    : node_(std::move(node)),
      interval_(interval),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void StatusLog::run(const std::stop_token& stop) {
  node_.options.timeout = std::chrono::seconds(5);
  while (!stop.stop_requested()) {
    try {
      for (Client client = node_.connect(); !stop.stop_requested(); sleep_for(interval_)) {
        auto info = client.info();
        const std::scoped_lock lock(mutex_);
        samples_.push_back(sample_of(info));
      }
    } catch (const Error&) {
      sleep_for(std::min(interval_, 0.25));  // it is not running
    }
  }
}

StatusSample StatusLog::at(double time) const {
  const std::scoped_lock lock(mutex_);
  const auto after = std::ranges::upper_bound(samples_, time, {}, &StatusSample::time);
  return after == samples_.begin() ? StatusSample() : *std::prev(after);
}

std::optional<StatusSample> StatusLog::first(double from, const Condition& holds) const {
  const std::scoped_lock lock(mutex_);
  const auto found =
      std::find_if(std::ranges::lower_bound(samples_, from, {}, &StatusSample::time), samples_.end(), holds);
  return found == samples_.end() ? std::nullopt : std::optional(*found);
}

std::vector<StatusSample> StatusLog::between(double from, double to) const {
  const std::scoped_lock lock(mutex_);
  auto begin = std::ranges::upper_bound(samples_, from, {}, &StatusSample::time);
  auto end = std::ranges::upper_bound(samples_, std::max(from, to), {}, &StatusSample::time);
  if (begin != samples_.begin()) --begin;
  if (end != samples_.end()) ++end;
  return {begin, end};
}

double StatusLog::growth(Field counter, double from, double to) const {
  const std::vector<StatusSample> samples = between(from, to);
  double sum = 0;
  for (size_t i = 1; i < samples.size(); ++i) {
    const bool restarted = samples[i].bytes_received < samples[i - 1].bytes_received;
    sum += samples[i].*counter - (restarted ? 0 : samples[i - 1].*counter);
  }
  return sum;
}

double StatusLog::cores(double from, double to) const {
  const std::vector<StatusSample> samples = between(from, to);
  if (samples.size() < 2) return 0;
  return growth(&StatusSample::cpu_seconds, from, to) / (samples.back().time - samples.front().time);
}

double StatusLog::highest(Field field, double from, double to) const {
  double most = 0;
  for (const StatusSample& sample : between(from, to)) most = std::max(most, sample.*field);
  return most;
}

unsigned StatusLog::changes_of_source(double from, double to) const {
  unsigned changes = 0;
  std::string last;
  for (const StatusSample& sample : between(from, to)) {
    if (sample.source.empty()) continue;
    changes += !last.empty() && last != sample.source ? 1 : 0;
    last = sample.source;
  }
  return changes;
}

}  // namespace tidemark::bench
