// How a Source answers pings: at once for the round trip, and with a Proof when it has a heartbeat that was
// made after the ping came. Only waits are added, so a relay whose clock stands still makes nobody look
// fresher.
#include "fleet/source/source.h"

namespace tidemark {
namespace {

constexpr size_t kMaxWaitingPings = 32;
constexpr size_t kHeartbeatsKept = 64;
// A large fleet's list changes all the time, and a ship needs it only when its own addresses fail.
constexpr uint64_t kListBytesPerPing = 80;

}  // namespace

void Source::handle(Child& child, Ping& ping) {
  if (child.follower.quiet_ms == 0) {
    send_unless_stalled(*child.link, encode_frame(ping));
  } else {
    child.list_credit += kListBytesPerPing;
    send_list(child);
  }
  child.pinged = true;
  if (child.pings.size() == kMaxWaitingPings) child.pings.pop_front();
  child.pings.push_back({ping.stamp, context_.now()});
  upstream_.seek_proof();
}

void Source::handle(Child& child, NewLimits& limits) {
  child.link->set_limits(limits.max_bytes_per_second, limits.credit);
  child.feed->set_cap(limits.max_bytes_per_second);
  set_pace(child, from_millis(limits.pace_ms));
  child.feed->pump();
}

void Source::prove(const Heartbeat& heartbeat, Instant asked, Duration waited) {
  for (auto& [serial, child] : children_) {
    std::optional<WaitingPing> latest;
    for (; !child.pings.empty() && child.pings.front().came <= asked; child.pings.pop_front())
      latest = child.pings.front();
    if (!latest || child.closing || is_stalled(*child.link)) continue;
    std::vector frames{encode_frame(
        Proof{latest->stamp, heartbeat, to_millis(asked - latest->came + waited), child.link->figures()})};
    if (child.follower.quiet_ms != 0 && pulse_.heartbeat && std::exchange(child.pinged, false))
      frames.push_back(pulse_for(child, encode_frame(full_pulse())));
    child.link->send_together(std::move(frames));
  }
}

// A quiet follower's pulse waits a moment, to go in the same packet.
bool Source::awaits_proof(const Child& child) const {
  return child.follower.quiet_ms != 0 && pulse_.heartbeat && !child.pings.empty() &&
         context_.now() - child.pings.back().came < context_.tuning.heartbeat;
}

void Source::remember(const Heartbeat& heartbeat) {
  if (heartbeats_.size() == kHeartbeatsKept) heartbeats_.pop_back();
  heartbeats_.push_front(heartbeat);
}

// It has heard none of the heartbeats just before the version that it is sent, and they tell its lag.
void Source::date_data(Child& child) {
  const Version sent = child.feed->version_sent();
  if (child.follower.quiet_ms == 0 || std::exchange(child.dated, sent) == sent) return;
  const auto found =
      std::ranges::find_if(heartbeats_, [&](const Heartbeat& each) { return each.newest.version <= sent; });
  if (found != heartbeats_.end()) send_unless_stalled(*child.link, encode_frame(Dating{*found}));
}

}  // namespace tidemark
