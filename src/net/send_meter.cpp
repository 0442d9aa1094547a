#include "net/send_meter.h"

#include <utility>

namespace tidemark {

// The kernel's round trip is smoothed over many packets, and its least is minutes old, so writes are timed
// here.
void SendMeter::read(Instant now, LinkWindow::Progress& progress) {
  const TcpReading before = std::exchange(reading_, read_tcp(socket_));
  const Duration unwatched = now - std::exchange(read_at_, now);
  progress.delivered += reading_.packets_delivered - before.packets_delivered;
  progress.resent += reading_.packets_resent - before.packets_resent;
  const uint64_t delivered =
      reading_.bytes_acknowledged + reading_.packets_behind_a_gap * reading_.packet_bytes;
  progress.bytes_delivered += delivered - std::min(delivered, delivered_);
  delivered_ = std::max(delivered_, delivered);
  // Those behind a loss are acknowledged late.
  if (reading_.packets_resent != before.packets_resent) writes_.clear();
  for (; !writes_.empty() && writes_.front().first < reading_.bytes_acknowledged; writes_.pop_front()) {
    const Duration taken = now - writes_.front().second;
    if (unwatched < taken / 8 + std::chrono::milliseconds(2))
      progress.least_round_trip = std::min(progress.least_round_trip.value_or(taken), taken);
  }
}

size_t SendMeter::wrote(size_t bytes) {
  writes_.emplace_back(reading_.bytes_sent + reading_.bytes_unsent, read_at_);
  const size_t packets = (bytes - 1) / std::max<size_t>(reading_.packet_bytes, 1) + 1;
  reading_.packets_in_flight += packets;
  reading_.packets_allowed -= std::min(reading_.packets_allowed, packets);
  reading_.drained = false;
  return packets;
}

}  // namespace tidemark
