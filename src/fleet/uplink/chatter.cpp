#include "fleet/uplink/chatter.h"

namespace tidemark {

void Chatter::set_pace(Duration pace, bool trickling) {
  const FleetTuning& tuning = context_.tuning;
  if (pace / 2 < tuning.report_interval) pace = {};
  quiet_by_pace_ = pace != Duration::zero();
  beat_ = std::clamp(pace / 2, trickling ? tuning.report_interval : Duration(), kLongestQuiet);
  quiet_ = std::clamp(pace, trickling ? tuning.absent_after / 2 : Duration(), kLongestQuiet);
  acknowledge_after_ = trickling ? tuning.absent_after / 2 : tuning.report_interval;
  allowed_silence_ = std::max(allowed_silence_, beat_);
}

void Chatter::begin_link() {
  last_report_ = last_round_ = context_.now() - 2 * kLongestQuiet;
  proof_wanted_ = false;
  rouse();
}

Chatter::Due Chatter::take_due(const Summary& summary, Instant last_contact, bool lacking) {
  const FleetTuning& tuning = context_.tuning;
  const Instant now = context_.now();
  const auto passed = [&](Instant since, Duration time) { return now - since >= time - tuning.tick / 2; };
  // One more round follows, for a proof.
  const bool eager = (lacking || was_lacking_) && now < roused_until_;
  const Duration interval = std::max(tuning.report_interval, eager ? Duration() : quiet_);
  const bool round = passed(last_round_, interval) ||
                     (beat_ != Duration::zero() && passed(std::max(last_round_, last_contact), beat_));
  // The report of a paced step serves for that pace.
  const bool stale = round ? quiet_ == Duration::zero() || passed(last_report_, interval * 3 / 4)
                           : passed(last_report_, interval + tuning.report_interval);
  const Due due{.report = std::exchange(reported_, summary) != summary || stale,
                .ping = std::exchange(proof_wanted_, false) || round,
                .question = round};
  if (due.report) last_report_ = now;
  if (due.report || due.ping) owed_since_.reset();
  if (round) {
    last_round_ = now;
    was_lacking_ = lacking;
  }
  return due;
}

bool Chatter::time_to_acknowledge() {
  owed_since_ = owed_since_.value_or(context_.now());
  if (quiet_ != Duration::zero() && context_.now() - *owed_since_ < acknowledge_after_) return false;
  owed_since_.reset();
  return true;
}

}  // namespace tidemark
