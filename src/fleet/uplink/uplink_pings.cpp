// An Uplink's pings, and what their answers say of the link and of this node's lag.
#include "fleet/uplink/uplink.h"

namespace tidemark {

// A long pace is chosen to save bytes. But a relay's followers need their pulses.
Duration Uplink::quiet() const {
  const bool allowed = options_.listen.empty() && (!call_ || call_->link->protocol() > 1);
  return allowed && options_.pace > 10 * context_.tuning.report_interval
             ? std::min(options_.pace / 4, kLongestQuiet)
             : Duration();
}

void Uplink::ping() {
  proof_wanted_ = false;
  const uint64_t stamp = freshness_.stamp(moment());
  call_->send(Ping{stamp});
  // A relay of protocol 1 echoes pings itself, but passes a challenge on to the primary. The primary keeps
  // only one challenge for each follower while it starts.
  if (call_->link->protocol() == 1 && !call_->link->peer().is_primary && !follower_.challenge())
    call_->send(Question{.challenge = Challenge{run_ ^ stamp, context_.id}});
}

bool Uplink::take_as_echo(const Voucher& voucher) {
  const uint64_t stamp = run_ ^ voucher.nonce;
  if (!freshness_.awaits(stamp) || !voucher.signed_by(follower_.database_key())) return false;
  echoed_ = {stamp, voucher.current.version};
  return true;
}

// A link keeps its order, so a new heartbeat that follows the primary's own answer was made after it.
void Uplink::prove_by_echo(const Heartbeat& heartbeat) {
  const std::optional<Echo> echo = std::exchange(echoed_, std::nullopt);
  if (echo && heartbeat.newest.version >= echo->version) prove({echo->stamp, heartbeat});
}

void Uplink::handle(const Ping& echo) {
  const Duration taken = context_.now().time_since_epoch() - from_millis(echo.stamp);
  call_->round_trip = std::clamp(taken, Duration::zero(), call_->round_trip);
  if (call_->link->protocol() == 1 && call_->link->peer().is_primary) echoed_ = {echo.stamp, 0};
  if (on_echo_) on_echo_();
}

void Uplink::handle(const Proof& proof) {
  check_signature(proof.heartbeat);
  view_.figures = proof.link;
  prove(proof);
  share_view();
}

void Uplink::prove(const Proof& proof) {
  if (const auto asked = freshness_.take(proof, moment()))
    source_.prove(proof.heartbeat, *asked, from_millis(proof.waited_ms));
}

void Uplink::check_signature(const Heartbeat& heartbeat) const {
  if (!heartbeat.signed_by(follower_.database_key()))
    fail(Code::kCorrupt, "a heartbeat is not signed by the primary");
}

}  // namespace tidemark
