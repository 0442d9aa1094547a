// How an Uplink keeps to its pace, rate and budget as they change.
#include <spdlog/spdlog.h>

#include "fleet/uplink/uplink.h"

namespace tidemark {

void Uplink::set_limits(const LinkLimits& limits) {
  const bool had_any = std::exchange(options_.limits, limits).any();
  // Copies for others would pass by every limit.
  if (call_ && had_any != limits.any()) source_.copier().attach(limits.any() ? nullptr : call_->link.get());
  review_ration();
}

void Uplink::review_ration() {
  meter_.tick(options_.limits.monthly_bytes);
  const Ration before =
      std::exchange(ration_, ration_of(options_.limits, meter_.bytes(), meter_.time_left()));
  if (ration_.pace != before.pace || !ration_.takes_data()) excused_ = context_.now();
  if (ration_.takes_data() != before.takes_data()) {
    receiver_.abstain(!ration_.takes_data());
    if (!ration_.takes_data()) spdlog::warn("{}", ration_.reason());
  }
  if (call_ && !ration_.takes_data() && receiver_.taking() && !receiver_.holding()) ask_again();
  if (call_) tell_limits();
}

void Uplink::tell_limits() {
  const NewLimits limits{to_millis(ration_.pace), ration_.max_bytes_per_second};
  const auto [low, high] = std::minmax(limits.max_bytes_per_second, told_.max_bytes_per_second);
  const bool same_pace = limits.pace_ms == told_.pace_ms;
  if (same_pace && low == high) return;
  if (!call_->link->speaks_0_3() && same_pace) return call_->link->send(encode_frame(told_ = limits));
  // Such a source reads them only in a hello, which a slightly different rate is not worth.
  if (!same_pace || high - low > high / 4) drop_source("it takes new limits only on a new link", false);
}

}  // namespace tidemark
