// Notices followers that return together, so that one body is made for them all.
#pragma once

#include <map>
#include <vector>

#include "fleet/context.h"

namespace tidemark {

class Crowd {
 public:
  explicit Crowd(const FleetContext& context) : context_(context) {}

  // A follower at that version has asked for a long delta, here or through a relay.
  void note(Version base);
  // Those of the last moments.
  [[nodiscard]] std::vector<Version> bases() const;

 private:
  const FleetContext& context_;
  std::map<Version, Instant> counts_until_;
};

}  // namespace tidemark
