#pragma once

#include <cstdint>
#include <string>

namespace tidemark {

// One direction of a link, as the sender's TCP sees it.
struct LinkFigures {
  uint64_t bytes_per_second = 0;  // sent in the last second, which may be less than the link could carry
  uint64_t round_trip_ms = 0;     // with queues
  uint32_t loss_permille = 0;     // packets sent again, over about ten seconds
  uint32_t connections = 0;       // 0 if nothing is known
  std::string congestion_control;
};

}  // namespace tidemark
