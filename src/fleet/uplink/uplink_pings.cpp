// An Uplink's pings, and what their answers say of the link and of this node's lag.
#include "fleet/uplink/uplink.h"

namespace tidemark {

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

void Uplink::handle(const Dating& dating) {
  check_signature(dating.heartbeat);
  freshness_.take_earlier(dating.heartbeat, moment());
  share_view();
}

void Uplink::check_signature(const Heartbeat& heartbeat) const {
  if (!heartbeat.signed_by(follower_.database_key()))
    fail(Code::kCorrupt, "a heartbeat is not signed by the primary");
}

}  // namespace tidemark
