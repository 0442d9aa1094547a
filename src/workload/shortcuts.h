// Quick ways to a large database: a load in key order, and many steps as their net effect. Both give records
// of the same kind as the workload's own commits do, but from other random numbers.
#pragma once

#include <functional>
#include <optional>

#include "workload/batch.h"
#include "workload/random.h"

namespace tidemark::workload {

// Calls `make` for each index below `count`, on any threads, and commits the batches in that order. It
// returns once all are made.
using BulkSender =
    std::function<void(uint64_t count, const std::function<void(uint64_t index, Batch& batch)>& make)>;

class Shortcuts {
 public:
  // Instead of the load.
  virtual void load_sorted(const BulkSender& send) const = 0;
  // Instead of that many steps, which must be at most kMostFoldedSteps. With an empty `send` it only moves
  // on.
  virtual void fold(uint64_t steps, const BulkSender& send) = 0;

 protected:
  ~Shortcuts() = default;
};

// A fold's tables grow with its steps. This is a shift at 200 GB, and takes about 1 GB.
constexpr uint64_t kMostFoldedSteps = 324'000'000;

using AddItem = std::function<void(Batch& batch, uint64_t item)>;

// Adds each item below `count` to a commit, `per_commit` at a time.
void send_each(const BulkSender& send, uint64_t count, uint64_t per_commit, const AddItem& add);

// The same in the order of their ranks, and without those that have none. It holds about twice `per_pass`
// items at a time, and ranks all of them again for each pass.
void send_ranked(const BulkSender& send, uint64_t count,
                 const std::function<std::optional<uint64_t>(uint64_t item)>& rank, const AddItem& add,
                 uint64_t per_pass = 32'000'000);

// For a record that is made out of turn.
inline SplitMix noise_of(uint64_t seed, uint64_t step, uint64_t id) {
  return {SplitMix{SplitMix{~seed + step}.next() + id}.next()};
}

}  // namespace tidemark::workload
