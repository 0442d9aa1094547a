// How an Uplink keeps to its pace, rate and budget as they change.
#include <spdlog/spdlog.h>

#include "fleet/uplink/uplink.h"

namespace tidemark {
namespace {

// When a follower that has nothing left of its budget has a link, counted from its start.
constexpr Duration kCallEvery = std::chrono::hours(6);
constexpr Duration kCallLength = std::chrono::minutes(1);

}  // namespace

void Uplink::set_limits(const LinkLimits& limits) {
  const bool had_any = std::exchange(options_.limits, limits).any();
  // Copies for others would pass by every limit.
  if (call_ && had_any != limits.any()) source_.copier().attach(limits.any() ? nullptr : call_->link.get());
  review_ration();
}

void Uplink::review_ration() {
  meter_.tick(options_.limits.monthly_bytes);
  const Ration before = std::exchange(
      ration_, rationer_.decide(options_.limits, meter_.bytes(), meter_.time_left(), context_.now()));
  if (ration_.pace != before.pace || !ration_.takes_data()) watch_.excuse();
  if (ration_.takes_data() != before.takes_data()) {
    receiver_.abstain(!ration_.takes_data());
    if (!ration_.takes_data()) spdlog::warn("{}", ration_.reason());
  }
  if (call_ && !ration_.takes_data() && receiver_.taking() && !receiver_.holding()) ask_again();

  const FleetTuning& tuning = context_.tuning;
  // A relay's followers need their pulses.
  const bool feeds = source_.counts().followers != 0;
  chatter_.set_pace(feeds && ration_.spending == Spending::kWithin ? Duration() : ration_.pace,
                    !feeds && receiver_.trickling());
  // Its source falls quiet as soon as it hears of a longer pace.
  if (Instant& until = view_.hears_primary_until; context_.now() <= until)
    until = std::max(until, heartbeat_due_ + chatter_.quiet());
  const Duration between_visits = stretched(tuning.drop_limit, ration_.pace);
  rival_probe_.set_pauses(
      {std::max(between_visits, ration_.pace), std::max(3 * between_visits, ration_.pace)});
  const bool mute =
      ration_.spending == Spending::kOverdrawn && (context_.now() - view_.started) % kCallEvery > kCallLength;
  finder_.restrain(ration_.pace, mute);
  if (call_ && mute) drop_source("nothing is left of its budget, so it calls only every six hours", false);
  if (call_) tell_limits();
}

void Uplink::tell_limits() {
  const NewLimits limits{to_millis(ration_.pace), ration_.max_bytes_per_second};
  const auto [low, high] = std::minmax(limits.max_bytes_per_second, told_.max_bytes_per_second);
  const bool same_pace = limits.pace_ms == told_.pace_ms;
  if (same_pace && low == high) return;
  if (!call_->link->speaks_0_3()) return call_->link->send(encode_frame(told_ = limits));
  // Such a source reads them only in a hello, which a slightly different rate is not worth.
  if (!same_pace || high - low > high / 4) drop_source("it takes new limits only on a new link", false);
}

}  // namespace tidemark
