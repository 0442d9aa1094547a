#include "fleet/uplink/freshness.h"

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr size_t kMaxPings = 256;
constexpr size_t kMaxSightings = 64;
// The most that a clock is believed when nothing bears it out.
constexpr Duration kTolerance = std::chrono::milliseconds(250);
// A heartbeat that seems older than this on arrival may come from a clock that was set back.
constexpr Duration kLongestWay = std::chrono::seconds(3);
// Of the primary's uptime after an anchor, which is taken to run this much too fast.
constexpr Duration kAnchorReach = std::chrono::minutes(10);
constexpr int kDriftOneIn = 1000;
// What an anchor may add to the lag before it is renewed, and a hundredth of the time between quiet pings.
constexpr Duration kAnchorSlack = std::chrono::milliseconds(50);

uint64_t stamp_of(const Moment& moment) { return to_millis(moment.steady.time_since_epoch()); }

}  // namespace

uint64_t Freshness::stamp(Moment now) {
  if (pings_.size() == kMaxPings) pings_.pop_front();
  pings_.push_back(now);
  return stamp_of(now);
}

std::optional<Instant> Freshness::take(const Proof& proof, bool from_primary, Moment now) {
  check_clocks(proof.heartbeat, now);
  const auto ping = std::ranges::find(pings_, proof.stamp, stamp_of);
  if (ping == pings_.end()) return std::nullopt;
  const Moment sent = *ping;
  pings_.erase(pings_.begin(), ping + 1);
  note_next_run(proof.heartbeat, now);
  if (proof_ && proof_->heartbeat.run != proof.heartbeat.run) change_run(proof.heartbeat, now);
  proof_before_ = proof_;
  proof_ = {proof.heartbeat, sent.after(std::min(from_millis(proof.waited_ms), now.steady - sent.steady))};
  if (from_primary) anchor(*proof_);
  if (const auto date = anchored(proof.heartbeat, proof_->at, now)) sight(proof.heartbeat, *date, now);
  return sent.steady;
}

bool Freshness::needs_anchor(Instant asked, Duration quiet, Moment now) const {
  if (!proof_ || last_challenge_ >= asked) return false;
  const auto date = anchored(proof_->heartbeat, proof_->at, now);
  return !date || !anchor_ || anchor_->at.age_at(now) > kAnchorReach / 2 ||
         date->age_at(now) - proof_->at.age_at(now) > kAnchorSlack + quiet / 100;
}

Challenge Freshness::challenge(uint64_t random, Moment now) {
  if (challenges_.size() == kMaxPings) challenges_.pop_front();
  last_challenge_ = now.steady;
  return {.nonce = challenges_.emplace_back(nonce_that(Asks::kUptime, random), now).nonce};
}

bool Freshness::awaits(const Voucher& voucher) const {
  return std::ranges::count(challenges_, voucher.nonce, &Asked::nonce) != 0;
}

std::optional<Instant> Freshness::take(const Voucher& voucher, Moment now) {
  const std::optional<Heartbeat> heartbeat = voucher.heartbeat();
  if (!heartbeat) return std::nullopt;
  check_clocks(*heartbeat, now);
  if (const auto& known = proof_ ? proof_ : anchor_; known && known->heartbeat.run != heartbeat->run)
    change_run(*heartbeat, now);
  const auto found = std::ranges::find(challenges_, voucher.nonce, &Asked::nonce);
  if (found == challenges_.end()) return std::nullopt;
  const Asked asked = *found;
  challenges_.erase(challenges_.begin(), found + 1);
  anchor({*heartbeat, asked.at});
  sight(*heartbeat, asked.at, now);
  return asked.at.steady;
}

std::optional<Moment> Freshness::anchored(const Heartbeat& heartbeat, Moment at, Moment now) const {
  const std::optional<Sighting>& anchor = date_of(heartbeat, anchor_) ? anchor_ : anchor_before_;
  const auto date = date_of(heartbeat, anchor);
  if (!anchor || !date) return std::nullopt;
  const Duration since = date->steady - anchor->at.steady;
  if (since > kAnchorReach) return std::nullopt;
  const Moment latest = date->after(-since / kDriftOneIn);
  return latest.age_at(now) > at.age_at(now) ? latest : at;
}

bool Freshness::take(const Heartbeat& heartbeat, Moment now) {
  if (last_ && last_->heartbeat.run == heartbeat.run && heartbeat.uptime_ms <= last_->heartbeat.uptime_ms)
    return false;
  last_ = {heartbeat, now};
  note_next_run(heartbeat, now);
  check_clocks(heartbeat, now);
  const auto date =
      date_of(heartbeat, proof_).and_then([&](Moment at) { return anchored(heartbeat, at, now); });
  if (date) sight(heartbeat, *date, now);
  return true;
}

void Freshness::take_earlier(const Heartbeat& heartbeat, Moment now) {
  check_clocks(heartbeat, now);
  const auto date = date_of(heartbeat, proof_)
                        .or_else([&] { return date_of(heartbeat, proof_before_); })
                        .and_then([&](Moment at) { return anchored(heartbeat, at, now); });
  if (!date || ahead_.size() == kMaxSightings) return;
  const auto later = std::ranges::find_if(
      ahead_, [&](const Sighting& each) { return each.heartbeat.uptime_ms > heartbeat.uptime_ms; });
  ahead_.insert(later, {heartbeat, *date});
  settle(now);
}

// If the primary's clock has stood still, the date is too early, which is safe.
std::optional<Moment> Freshness::date_of(const Heartbeat& heartbeat, const std::optional<Sighting>& proof) {
  if (!proof || proof->heartbeat.run != heartbeat.run || heartbeat.uptime_ms < proof->heartbeat.uptime_ms)
    return std::nullopt;
  return proof->at.after(from_millis(heartbeat.uptime_ms - proof->heartbeat.uptime_ms));
}

// A heartbeat from the future means that this node's clocks stood still, or that the primary's ran ahead.
void Freshness::check_clocks(const Heartbeat& heartbeat, Moment now) {
  const auto date = date_of(heartbeat, proof_ ? proof_ : anchor_);
  if (!date || date->age_at(now) >= -kTolerance) return;
  forget_dates();
  pings_.clear();
  challenges_.clear();
}

void Freshness::note_next_run(const Heartbeat& heartbeat, Moment now) {
  if (!proof_ || proof_->heartbeat.run == heartbeat.run || heartbeat.unix_ms <= proof_->heartbeat.unix_ms)
    return;
  const Moment date = proof_->at.after(from_millis(heartbeat.unix_ms - proof_->heartbeat.unix_ms));
  next_run_.reset();
  if (date.age_at(now) <= kLongestWay) next_run_ = {heartbeat, date};
}

// Uptimes cannot show whether this node's clocks have stood still since it heard another run. So its version
// keeps its date only if the primary's wall clock has counted the same time.
void Freshness::change_run(const Heartbeat& answer, Moment now) {
  const auto date = date_of(answer, next_run_);
  const auto kept = date && date->age_at(now) >= -kTolerance ? current_at_ : std::nullopt;
  forget_dates();
  current_at_ = kept;
}

void Freshness::forget_dates() {
  next_run_.reset();
  proof_.reset();
  proof_before_.reset();
  anchor_.reset();
  anchor_before_.reset();
  ahead_.clear();
  current_at_.reset();
}

void Freshness::sight(const Heartbeat& heartbeat, Moment at, Moment now) {
  // Thinned out, since the target of a long transfer is among the oldest.
  if (ahead_.size() == kMaxSightings)
    std::erase_if(ahead_, [keep = false](const Sighting&) mutable { return !(keep = !keep); });
  ahead_.push_back({heartbeat, at});
  settle(now);
}

void Freshness::reach(const Position& held, Moment now) {
  // What was current to the primary before a jump says nothing of the one after it.
  if (held_ && held_->lineage->latest_jump() != held.lineage->latest_jump()) current_at_.reset();
  held_ = held;
  settle(now);
}

void Freshness::settle(Moment now) {
  if (!held_) return;
  const auto was_current = [&](Moment at) {
    if (at.age_at(now) < Duration::zero()) at = now;
    if (!current_at_ || at.age_at(now) <= current_at_->age_at(now)) current_at_ = at;
  };
  for (; !ahead_.empty() && ahead_.front().heartbeat.newest.version <= held_->version(); ahead_.pop_front()) {
    const Point& newest = ahead_.front().heartbeat.newest;
    if (newest.version < held_->lineage->latest_jump() || !held_->includes(newest)) continue;
    was_current(ahead_.front().at);
  }
}

std::optional<Moment> Freshness::committed_at() const {
  if (!held_ || !last_ || last_->heartbeat.newest.version < held_->lineage->latest_jump() ||
      last_->heartbeat.unix_ms < held_->header.commit_time_ms) {
    return std::nullopt;
  }
  return last_->at.after(-from_millis(last_->heartbeat.unix_ms - held_->header.commit_time_ms));
}

}  // namespace tidemark
