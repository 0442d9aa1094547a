#include "fleet/uplink/allowance.h"

namespace tidemark {
namespace {

// When a follower that has nothing left of its budget has a link, counted from its start.
constexpr Duration kCallEvery = std::chrono::hours(6);
constexpr Duration kCallLength = std::chrono::minutes(1);
// Pulses need no credit, and go on while the next count is being saved.
constexpr uint64_t kKeptForPulses = 4 << 10;

}  // namespace

void Allowance::review(bool awaits_list) {
  meter_.tick(limits_.monthly_bytes);
  ration_ = rationer_.decide(limits_, meter_.bytes(), meter_.time_left(), context_.now());
  ration_.awaits_list = awaits_list;
  if (context_.now() < unpaced_until_ && ration_.spending == Spending::kWithin) ration_.pace = {};
}

bool Allowance::forbids_a_link(Duration uptime) const {
  return ration_.spending == Spending::kOverdrawn && uptime % kCallEvery > kCallLength;
}

std::optional<uint64_t> Allowance::headroom() const {
  return meter_.headroom().transform([](uint64_t bytes) { return bytes - std::min(bytes, kKeptForPulses); });
}

// A quarter is left for the packets' own bytes, and for those that go the other way.
std::optional<uint64_t> Allowance::credit(uint64_t received) const {
  return headroom().transform([&](uint64_t bytes) { return received + bytes / 4 * 3; });
}

// Each telling costs a quiet link a packet.
bool Allowance::told_credit_will_do(uint64_t received) const {
  const std::optional<uint64_t> headroom = this->headroom();
  if (!headroom || !told_.credit) return !headroom && !told_.credit;
  const uint64_t left = *told_.credit - std::min(*told_.credit, received);
  return left >= *headroom / 8 * 5 && left <= *headroom / 8 * 7;
}

void Allowance::tell(const Call& call) {
  const NewLimits limits{to_millis(ration_.pace), ration_.max_bytes_per_second, credit(call.received_bytes)};
  if (limits.pace_ms != told_.pace_ms || limits.max_bytes_per_second != told_.max_bytes_per_second ||
      !told_credit_will_do(call.received_bytes))
    call.link->send(encode_frame(told_ = limits));
}

}  // namespace tidemark
