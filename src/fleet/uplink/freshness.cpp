#include "fleet/uplink/freshness.h"

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr size_t kMaxSightings = 64;
constexpr int kClockDriftDivisor = 1000;  // two steady clocks differ in rate by less than one part in this

}  // namespace

bool Freshness::take(const Heartbeat& heartbeat, Instant now) {
  const bool same_run = last_ && last_->run == heartbeat.run;
  if (same_run && heartbeat.uptime_ms <= last_->uptime_ms) return false;
  const Duration uptime = from_millis(heartbeat.uptime_ms);
  const Duration drift =
      same_run ? (uptime - from_millis(last_->uptime_ms)) / kClockDriftDivisor : Duration();
  primary_start_ = same_run ? std::min(primary_start_ + drift, now - uptime) : now - uptime;
  last_ = heartbeat;
  if (ahead_.size() == kMaxSightings) ahead_.pop_front();
  ahead_.push_back({heartbeat.newest, primary_start_ + uptime});
  settle(now);
  return true;
}

void Freshness::reach(const Position& held, Instant now) {
  // What was current to the primary before a jump says nothing of the one after it.
  if (held_ && held_->lineage->latest_jump() != held.lineage->latest_jump()) current_at_.reset();
  held_ = held;
  settle(now);
}

void Freshness::settle(Instant now) {
  if (!held_ || !last_ || last_->newest.version < held_->lineage->latest_jump()) return;
  const auto was_current = [&](Instant at) { current_at_ = std::max(current_at_.value_or(at), at); };
  // A version was the newest when it was committed, as well as whenever a heartbeat named it.
  const Instant beat = primary_start_ + from_millis(last_->uptime_ms);
  const uint64_t committed_ms = held_->header.commit_time_ms;
  if (committed_ms <= last_->unix_ms) {
    was_current(beat - from_millis(last_->unix_ms - committed_ms));
  } else if (held_->version() > last_->newest.version) {
    was_current(std::min(now, beat + from_millis(committed_ms - last_->unix_ms)));
  }
  for (; !ahead_.empty() && ahead_.front().newest.version <= held_->version(); ahead_.pop_front()) {
    const auto& [newest, at] = ahead_.front();
    if (newest.version >= held_->lineage->latest_jump() && held_->includes(newest)) was_current(at);
  }
}

}  // namespace tidemark
