#include "fleet/uplink/allowance.h"

namespace tidemark {
namespace {

// When a follower that has nothing left of its budget has a link, counted from its start.
constexpr Duration kCallEvery = std::chrono::hours(6);
constexpr Duration kCallLength = std::chrono::minutes(1);

}  // namespace

void Allowance::review() {
  meter_.tick(limits_.monthly_bytes);
  ration_ = rationer_.decide(limits_, meter_.bytes(), meter_.time_left(), context_.now());
}

bool Allowance::forbids_a_link(Duration uptime) const {
  return ration_.spending == Spending::kOverdrawn && uptime % kCallEvery > kCallLength;
}

bool Allowance::tell(Link& link) {
  const NewLimits limits{to_millis(ration_.pace), ration_.max_bytes_per_second};
  const auto [low, high] = std::minmax(limits.max_bytes_per_second, told_.max_bytes_per_second);
  const bool same_pace = limits.pace_ms == told_.pace_ms;
  if (same_pace && low == high) return true;
  // Such a source reads them only in a hello, which a slightly different rate is not worth.
  if (link.speaks_0_3()) return same_pace && high - low <= high / 4;
  link.send(encode_frame(told_ = limits));
  return true;
}

}  // namespace tidemark
