// What a follower may take of its link. Each can change while it runs, and 0 is no limit.
#pragma once

#include "io/environment.h"

namespace tidemark {

struct LinkLimits {
  Duration pace{};  // the least time between steps
  uint64_t max_bytes_per_second = 0;
  uint64_t monthly_bytes = 0;

  bool operator==(const LinkLimits&) const = default;
  [[nodiscard]] bool any() const { return *this != LinkLimits(); }
};

}  // namespace tidemark
