// What a follower's limits come to, given how much of its monthly budget it has used.
#pragma once

#include <string>

#include "fleet/link_limits.h"

namespace tidemark {

enum class Spending : uint8_t {
  kWithin,
  kAhead,      // of the month, so the pace is longer than was asked for
  kSpent,      // it takes no data. What is left keeps the link open for revocations and vouchers.
  kOverdrawn,  // that has gone too, so it only calls now and then
};

struct Ration {
  Duration pace{};
  uint64_t max_bytes_per_second = 0;
  Spending spending = Spending::kWithin;
  bool awaits_list = false;  // of revocations, which a relay cannot save

  bool operator==(const Ration&) const = default;
  [[nodiscard]] bool spent() const { return spending >= Spending::kSpent; }
  [[nodiscard]] bool takes_data() const { return !spent() && !awaits_list; }
  // The pace, and the wait that a low rate puts between a source's smallest pieces.
  [[nodiscard]] Duration between_data() const;
  // What holds the follower back, if anything.
  [[nodiscard]] std::string reason() const;
};

// While spending is ahead of the month, the pace doubles until the follower takes no more than it can afford
// for the rest of it. It halves again when that leaves room.
class Rationer {
 public:
  // Call it often.
  Ration decide(const LinkLimits& limits, uint64_t month_bytes, Duration month_left, Instant now);

 private:
  Duration pace_{};
  Instant since_;            // that pace has been tried...
  uint64_t bytes_then_ = 0;  // ...from this count
};

}  // namespace tidemark
