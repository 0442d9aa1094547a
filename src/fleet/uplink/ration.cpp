#include "fleet/uplink/ration.h"

#include <bit>

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr Duration kLongestMonth = std::chrono::days(31);
// From a pace of a second to one of an hour, as the share of the month left grows to twice that of the
// budget. At whatever pace this settles, the two run out together.
constexpr double kDoublingsPerPressure = 12;
constexpr double kMostDoublings = 16;
constexpr double kQuietBytesPerSecond = 30;
constexpr uint64_t kBudgetPerReserve = 10;
// What is left never goes faster than this, so that little is in flight when it ends.
constexpr uint64_t kLeastSecondsToSpend = 10;
constexpr uint64_t kLeastRate = 2048;

}  // namespace

Ration ration_of(const LinkLimits& limits, uint64_t month_bytes, Duration month_left) {
  Ration ration{limits.pace, limits.max_bytes_per_second};
  const uint64_t budget = limits.monthly_bytes;
  if (budget == 0) return ration;
  const uint64_t left = budget - std::min(budget, month_bytes);
  const uint64_t reserve = std::min(budget / kBudgetPerReserve,
                                    static_cast<uint64_t>(2 * kQuietBytesPerSecond * to_seconds(month_left)));
  const uint64_t for_data = left - std::min(left, reserve);

  // Both move in powers of two, so that the source seldom has to be told.
  const uint64_t rate = std::bit_floor(std::max(for_data / kLeastSecondsToSpend, kLeastRate));
  if (ration.max_bytes_per_second == 0 || rate < ration.max_bytes_per_second)
    ration.max_bytes_per_second = rate;
  const double pressure = to_seconds(month_left) / to_seconds(kLongestMonth) * static_cast<double>(budget) /
                          static_cast<double>(std::max<uint64_t>(left, 1));
  const auto doublings = static_cast<int>(
      for_data == 0 ? kMostDoublings : std::min(kDoublingsPerPressure * (pressure - 1), kMostDoublings));
  if (doublings > 0) ration.pace = std::max<Duration>(limits.pace, std::chrono::seconds(1 << doublings));

  if (ration.pace > limits.pace) ration.spending = Spending::kAhead;
  if (for_data == 0) ration.spending = left > reserve / 2 ? Spending::kSpent : Spending::kOverdrawn;
  return ration;
}

std::string Ration::reason() const {
  if (spending == Spending::kWithin) return {};
  if (takes_data())
    return fmt::format("its monthly budget has lengthened its pace to {} s", to_millis(pace) / 1000);
  return "its monthly budget is spent, so it takes no data until the month ends or --monthly-budget is "
         "raised";
}

}  // namespace tidemark
