// What the primary keeps of each step, so that it can later join the patches of a leaf: for each changed
// leaf, the leaf that it was made from and the patch between them. None of it leaves the process.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "page/geometry.h"
#include "page/ref.h"

namespace tidemark {

// No two leaves of one history have the same.
struct LeafName {
  Bytes low;  // of its range
  Version birth = 0;

  friend bool operator==(const LeafName&, const LeafName&) = default;
  friend bool operator<(const LeafName& a, const LeafName& b) {
    const int order = compare(a.low, b.low);
    return order != 0 ? order < 0 : a.birth < b.birth;
  }
};

struct LeafChange {
  LeafName leaf;
  LeafName source;
  bool same_high = false;  // their ranges end together
  Bytes patch;             // empty if it has more than most_joined_bytes()
};

// A leaf with a longer patch travels whole. A follower can stack any shorter one on records that it has not
// read.
constexpr size_t kMostJoinedBytes = 1000;
inline size_t most_joined_bytes(Geometry geometry) {
  return std::min<size_t>(geometry.page_size / 4, kMostJoinedBytes);
}
// So does one that has changed more often. That bounds the work for a leaf, whose ancestors many others may
// share, and so few can change this often that it costs little.
constexpr size_t kMostPatchesJoined = 256;

// A block is changes in the order of their leaves' names. A step's are one block.
using ChangeBlock = std::shared_ptr<const std::string>;
void put_change(std::string& block, const LeafChange& change);
// They view the block. Throws Error(kCorrupt).
void read_changes(Bytes block, std::vector<LeafChange>& changes);

// The changes of some steps, in one order.
struct ChangeRun {
  struct Step {
    Version base = 0;
    Version target = 0;
  };
  struct Start {
    std::string low;
    Version birth = 0;
  };

  std::vector<Step> steps;    // ascending
  std::vector<Start> starts;  // of each block but the first
  // From any thread. Throws Error if that block has been lost.
  std::function<ChangeBlock(size_t index)> read;

  static ChangeRun of_step(Version base, Version target, ChangeBlock block);
};
using ChangeRuns = std::vector<std::shared_ptr<const ChangeRun>>;  // in the order of their versions

struct MergedChanges {
  ChangeRun run;                    // without `read`
  std::vector<std::string> packed;  // its blocks
};
// The runs are each of one step. Blocks end once they have that many bytes.
MergedChanges merge_changes(const ChangeRuns& steps, size_t block_bytes);
// Throws Error(kCorrupt).
ChangeBlock unpack_changes(Bytes packed);

}  // namespace tidemark
