#include "fleet/uplink/ration.h"

#include <bit>

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr Duration kLongestMonth = std::chrono::days(31);
constexpr Duration kFirstPace = std::chrono::seconds(2);
constexpr Duration kLongestPace = std::chrono::days(1);
constexpr int kPacesPerTrial = 4;
constexpr double kQuietBytesPerSecond = 30;
constexpr uint64_t kBudgetPerReserve = 10;
// What is left never goes faster than this, so that little is in flight when it ends.
constexpr uint64_t kLeastSecondsToSpend = 10;
constexpr uint64_t kLeastRate = 2048;

}  // namespace

Ration Rationer::decide(const LinkLimits& limits, uint64_t month_bytes, Duration month_left, Instant now) {
  Ration ration{limits.pace, limits.max_bytes_per_second};
  const uint64_t budget = limits.monthly_bytes;
  if (budget == 0) return ration;
  const uint64_t left = budget - std::min(budget, month_bytes);
  const uint64_t reserve = std::min(budget / kBudgetPerReserve,
                                    static_cast<uint64_t>(2 * kQuietBytesPerSecond * to_seconds(month_left)));
  const uint64_t for_data = left - std::min(left, reserve);

  // In powers of two, so that the source seldom has to be told.
  const uint64_t rate = std::bit_floor(std::max(for_data / kLeastSecondsToSpend, kLeastRate));
  if (ration.max_bytes_per_second == 0 || rate < ration.max_bytes_per_second)
    ration.max_bytes_per_second = rate;

  const double affordable = static_cast<double>(for_data) / to_seconds(month_left);
  const double even = static_cast<double>(budget) / to_seconds(kLongestMonth);
  const Duration tried = now - since_;
  const double rate_tried = static_cast<double>(month_bytes - std::min(month_bytes, bytes_then_)) /
                            std::max(to_seconds(tried), 1.0);
  const auto try_pace = [&](Duration pace) {
    pace_ = pace < kFirstPace ? Duration() : std::min(pace, kLongestPace);
    since_ = now;
    bytes_then_ = month_bytes;
  };
  const Duration pace = std::max({limits.pace, pace_, kFirstPace / 2});
  if (since_ == Instant() || for_data == 0 || affordable > even * 1.05) {
    try_pace({});
  } else if (tried >= kPacesPerTrial * pace) {
    try_pace(rate_tried > affordable && affordable < even ? 2 * pace
             : rate_tried < affordable * 0.9              ? pace_ / 2
                                                          : pace_);
  }
  ration.pace = std::max(limits.pace, for_data == 0 ? kLongestPace : pace_);

  if (ration.pace > limits.pace) ration.spending = Spending::kAhead;
  if (for_data == 0) ration.spending = left > reserve / 2 ? Spending::kSpent : Spending::kOverdrawn;
  return ration;
}

Duration Ration::between_data() const {
  // A piece has at least 512 bytes, and half of such a rate is left for pulses.
  constexpr uint64_t kBytesPerPiece = 1200;
  return pace + from_millis(max_bytes_per_second == 0 ? 0 : 1000 * kBytesPerPiece / max_bytes_per_second);
}

std::string Ration::reason() const {
  if (awaits_list) return "it cannot save the revoked tokens, and takes no data until it has";
  if (spending == Spending::kWithin) return {};
  if (takes_data())
    return fmt::format("its monthly budget has lengthened its pace to {} s", to_millis(pace) / 1000);
  return "its monthly budget is spent, so it takes no data until the month ends or --monthly-budget is "
         "raised";
}

}  // namespace tidemark
