// How old a follower's report is at most, however long it was on the link. Only the lengths of the two
// clocks' seconds need agree.
#pragma once

#include <optional>

#include "fleet/frames.h"

namespace tidemark {

class ReportClock {
 public:
  // For each report of one link, in order.
  Duration age(const ReportDate& date, Instant now);

 private:
  // The least by which this node's clock is ahead of the follower's. It is kept from report to report, since
  // pulses that queue behind a body make no report late.
  std::optional<Duration> lead_;
  Instant last_;
};

}  // namespace tidemark
