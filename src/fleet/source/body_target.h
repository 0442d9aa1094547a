// The version that some bodies end at, for as long as they are being encoded.
#pragma once

#include "fleet/context.h"
#include "fleet/source/charge.h"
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
  // Whether it is being measured or spilled.
  [[nodiscard]] bool busy() const { return busy_; }
  // The size of its file, once it has been measured.
  [[nodiscard]] std::optional<uint64_t> size() const { return size_; }
  // A guess at that, for until then.
  [[nodiscard]] uint64_t likely_size() const { return size_.value_or(unsaved_bytes_); }
  [[nodiscard]] uint64_t spilled_bytes() const { return file_ ? file_->bytes() : 0; }
  void begin_measuring();
  // Moves the pages that it keeps in memory to a file without a name in that directory. Needs size().
  void begin_spill(const Path& directory, const Account& account);

 private:
  const FleetContext& context_;
  const Position position_;
  SnapshotPtr snapshot_;  // until it is spilled
  TargetTree tree_;
  Instant next_spill_;
  const uint64_t unsaved_bytes_;  // of the store, when it began
  bool busy_ = false;
  std::optional<uint64_t> size_;
  std::shared_ptr<const Charge> file_;
};

}  // namespace tidemark
