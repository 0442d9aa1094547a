// Why a follower is behind, and when it will be in step.
#pragma once

#include <cstdint>
#include <string_view>

namespace tidemark {

// The values of both are sent between nodes.
enum class Cause : uint8_t { kUnknown, kFollower, kLink, kSource, kMaxRate, kBudget };

enum class Forecast : uint8_t {
  kUnknown,
  kAbout,
  kAtLeast,  // the time is that of the transfer under way, and more will follow
  kNever,    // at the present rates
};

constexpr std::string_view forecast_name(Forecast forecast) {
  constexpr std::string_view kNames[] = {"unknown", "about", "at_least", "never"};
  return kNames[static_cast<size_t>(forecast)];
}

// All zero for a follower that is in step within its budget, or that has not said.
struct Outlook {
  Cause cause = Cause::kUnknown;
  Forecast forecast = Forecast::kUnknown;
  uint64_t time_left_ms = 0;
  uint64_t bytes_per_second = 0;  // of data, on average
  uint32_t permille = 0;          // of the whole way; it only grows until the follower is in step
  uint64_t monthly_budget = 0;    // if that is the cause

  bool operator==(const Outlook&) const = default;
};

}  // namespace tidemark
