// The version that some bodies end at, for as long as they are being encoded.
#pragma once

#include "fleet/context.h"
#include "transfer/target_tree.h"

namespace tidemark {

class BodyTarget : public std::enable_shared_from_this<BodyTarget> {
 public:
  BodyTarget(const FleetContext& context, const Sealed& sealed);

  [[nodiscard]] const Position& position() const { return position_; }
  // It changes once a spill has ended.
  [[nodiscard]] const TargetTree& tree() const { return tree_; }
  // Whether it has been held for long enough that a spill is worth its writes.
  [[nodiscard]] bool may_spill() const { return snapshot_ && context_.now() >= next_spill_; }
  [[nodiscard]] bool spilling() const { return spilling_; }
  [[nodiscard]] uint64_t spilled_bytes() const { return spilled_bytes_; }
  // Moves the pages that it keeps in memory to a file without a name in that directory, if they fit.
  void begin_spill(const Path& directory, uint64_t most_bytes);

 private:
  const FleetContext& context_;
  const Position position_;
  SnapshotPtr snapshot_;  // until it is spilled
  TargetTree tree_;
  Instant next_spill_;
  bool spilling_ = false;
  uint64_t spilled_bytes_ = 0;
};

}  // namespace tidemark
