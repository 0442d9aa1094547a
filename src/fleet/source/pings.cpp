// How a Source answers pings: at once for the round trip, and with a Proof when it has a heartbeat that was
// made after the ping came. Only waits are added, so a relay whose clock stands still makes nobody look
// fresher.
#include "fleet/source/source.h"

namespace tidemark {
namespace {

constexpr size_t kMaxWaitingPings = 32;

}  // namespace

void Source::handle(Child& child, Ping& ping) {
  send_unless_stalled(*child.link, encode_frame(ping));
  child.pinged = true;
  if (child.pings.size() == kMaxWaitingPings) child.pings.pop_front();
  child.pings.push_back({ping.stamp, context_.now()});
  upstream_.seek_proof();
}

void Source::handle(Child& child, NewLimits& limits) {
  child.feed->set_cap(limits.max_bytes_per_second);
  set_pace(child, from_millis(limits.pace_ms));
  child.feed->pump();
}

void Source::prove(const Heartbeat& heartbeat, Instant asked, Duration waited) {
  for (auto& [serial, child] : children_) {
    std::optional<WaitingPing> latest;
    for (; !child.pings.empty() && child.pings.front().came <= asked; child.pings.pop_front())
      latest = child.pings.front();
    if (!latest || child.closing) continue;
    send_unless_stalled(*child.link,
                        encode_frame(Proof{latest->stamp, heartbeat, to_millis(asked - latest->came + waited),
                                           child.link->figures()}));
  }
}

}  // namespace tidemark
