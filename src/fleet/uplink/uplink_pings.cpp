// An Uplink's pings, and what their answers say of the link and of this node's lag.
#include "fleet/uplink/uplink.h"

namespace tidemark {

// A long pace is chosen to save bytes. But a relay's followers need their pulses.
Duration Uplink::quiet() const {
  return (options_.listen.empty() || ration_.spending != Spending::kWithin) &&
                 ration_.pace > 10 * context_.tuning.report_interval
             ? std::min(ration_.pace / 4, kLongestQuiet)
             : Duration();
}

void Uplink::ping() {
  proof_wanted_ = false;
  call_->send(Ping{freshness_.stamp(moment())});
}

void Uplink::handle(const Ping& echo) {
  const Duration taken = context_.now().time_since_epoch() - from_millis(echo.stamp);
  call_->round_trip = std::clamp(taken, Duration::zero(), call_->round_trip);
}

void Uplink::handle(const Proof& proof) {
  check_signature(proof.heartbeat);
  view_.figures = proof.link;
  meter_.note_loss(proof.link.loss_permille);
  if (const auto asked = freshness_.take(proof, moment())) {
    meter_.hear_date(proof.heartbeat.unix_ms);
    source_.prove(proof.heartbeat, *asked, from_millis(proof.waited_ms));
  }
  share_view();
}

void Uplink::check_signature(const Heartbeat& heartbeat) const {
  if (!heartbeat.signed_by(follower_.database_key()))
    fail(Code::kCorrupt, "a heartbeat is not signed by the primary");
}

}  // namespace tidemark
