// Joins a leaf's kept patches, from the newest back to the leaves that given bases have. It reads no page.
// It holds two blocks of each run, so asking in key order reads each block about once. One thread at a time
// uses a joiner.
#pragma once

#include <array>

#include "transfer/base_range.h"
#include "transfer/leaf_changes.h"

namespace tidemark {

struct JoinedPatch {
  enum class Kind : uint8_t {
    kNone,  // a change of the leaf was not kept, as with large values
    kTooMuchChanged,
    kPatch,
  };

  // As a PatchLink.
  struct Link {
    Version birth = 0;
    std::string patch;
    std::string source_low;
    bool same_high = true;  // if so, the source's range ends where that of the newest leaf does
  };

  Kind kind = Kind::kNone;
  std::vector<Link> links{};
};

class PatchJoiner {
 public:
  PatchJoiner(const ChangeRuns& runs, BaseRange bases, Geometry geometry);

  [[nodiscard]] BaseRange bases() const { return bases_; }
  // For a leaf that was born after the first base, in the history that the runs are of.
  JoinedPatch join(LeafName leaf);
  // Frees the blocks that it holds.
  void rest();
  // Of those blocks.
  [[nodiscard]] uint64_t memory_bytes() const;

 private:
  struct Block {
    size_t index = SIZE_MAX;
    ChangeBlock bytes;
    std::vector<LeafChange> changes;
  };
  struct Run {
    std::shared_ptr<const ChangeRun> kept;
    std::array<Block, 2> blocks{};  // the last to be used first
    bool lost = false;
  };

  // Null if there is none. Valid until the next call.
  const LeafChange* find(LeafName leaf);
  static const Block& block_for(Run& run, LeafName leaf);

  const BaseRange bases_;
  const size_t most_bytes_;
  // The first step that begins at the first base or later. An earlier one may pass over the leaf that the
  // base has.
  Version first_step_ = kVersionLimit;
  std::vector<Version> targets_;  // of the runs
  std::vector<Run> runs_;
};

}  // namespace tidemark
