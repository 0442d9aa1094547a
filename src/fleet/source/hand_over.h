// A stopping primary's wait for its followers to hold its last version.
#pragma once

#include "fleet/source/source.h"

namespace tidemark {

class HandOver {
 public:
  // `done` is called once, within FleetTuning::hand_over_limit, with the names of the followers that are
  // connected and lack the version.
  using Lacking = std::vector<std::string>;
  HandOver(const FleetContext& context, Source& source, std::move_only_function<void(Lacking)> done);

 private:
  void check();

  const FleetContext& context_;
  Source& source_;
  const Instant deadline_;
  Version sealed_ = 0;
  std::move_only_function<void(Lacking)> done_;
};

}  // namespace tidemark
