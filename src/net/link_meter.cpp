#include "net/link_meter.h"

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(1);
constexpr double kKeptEachPeriod = 0.9;

}  // namespace

void LinkMeter::add(WireBytes bytes) {
  const std::scoped_lock lock(mutex_);
  bytes_.sent += bytes.sent;
  bytes_.received += bytes.received;
  if (!stalled_) mailbox_->set_wire_bytes(bytes_);
}

void LinkMeter::set_stalled(bool stalled) {
  const std::scoped_lock lock(mutex_);
  stalled_ = stalled;
  mailbox_->set_wire_bytes(bytes_);
}

void LinkMeter::set_connections(size_t count) {
  const std::scoped_lock lock(mutex_);
  connections_ = count;
}

void LinkMeter::add(const TcpReading& before, const TcpReading& now, const std::string& congestion_control) {
  const std::scoped_lock lock(mutex_);
  const bool first = packets_ == 0;
  packets_ += now.packets - before.packets;
  packets_resent_ += now.packets_resent - before.packets_resent;
  const Duration passed = std::chrono::steady_clock::now() - period_start_;
  if (passed < kPeriod && !first) return;
  const auto sent = static_cast<double>(bytes_.sent - std::exchange(sent_before_period_, bytes_.sent));
  mailbox_->set_figures(
      {.bytes_per_second = static_cast<uint64_t>(sent / to_seconds(std::max(passed, kPeriod))),
       .round_trip_ms = to_millis(now.round_trip),
       .loss_permille = static_cast<uint32_t>(1000 * packets_resent_ / std::max(packets_, 1.0)),
       .connections = static_cast<uint32_t>(connections_),
       .congestion_control = congestion_control});
  period_start_ += passed;
  packets_ *= kKeptEachPeriod;
  packets_resent_ *= kKeptEachPeriod;
}

}  // namespace tidemark
