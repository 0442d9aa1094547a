// A stopping primary's wait for its followers to hold its last version, so that a promotion loses nothing.
#pragma once

#include <map>

#include "fleet/source/source.h"

namespace tidemark {

class HandOver {
 public:
  // `done` is called once, within FleetTuning::hand_over_limit, with the names of the followers that are
  // connected and lack the version.
  using Lacking = std::vector<std::string>;
  HandOver(const FleetContext& context, Source& source, std::move_only_function<void(Lacking)> done);

  void hear(const FollowerProgress& progress) { held_[progress.follower_id] = progress.held.version; }

 private:
  void check();

  const FleetContext& context_;
  Source& source_;
  const Instant deadline_;
  Version sealed_ = 0;
  std::move_only_function<void(Lacking)> done_;
  std::map<uint64_t, Version> held_;  // by follower; sooner than the roster has it
};

}  // namespace tidemark
