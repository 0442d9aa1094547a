// Walks the pages of a target that were born after the floors, and yields a body one chunk at a time.
// A body with floor F serves every base from F up to its target. Its memory does not depend on the body's
// size. One thread at a time uses an encoder; destroying it releases its snapshots.
#pragma once

#include <memory>
#include <optional>

#include "io/spare_threads.h"
#include "store/store.h"
#include "transfer/chunk.h"
#include "transfer/floors.h"
#include "transfer/leaf_changes.h"
#include "transfer/lender.h"
#include "transfer/value_edits.h"

namespace tidemark {

// A chunk ends soon after it reaches either limit.
struct ChunkLimits {
  size_t bytes = size_t{1} << 20;  // before packing
  size_t pages = 4096;
  // If it is less than `bytes`, chunks begin this small, and grow to an eighth of those before them.
  size_t first_bytes = SIZE_MAX;
};

class Encoder {
 public:
  Encoder(const SnapshotPtr& target, Floors floors, ChunkLimits limits = {});
  Encoder(TargetTree target, Floors floors, ChunkLimits limits = {});
  // A smaller body, with values encoded against their old bytes, which serves exactly this base.
  // The base is an earlier snapshot of the same history.
  Encoder(const SnapshotPtr& target, const SnapshotPtr& base, ChunkLimits limits = {});
  // Likewise. If they are clipped, both are clipped to the same ranges.
  Encoder(TargetTree target, const TargetTree& base, ChunkLimits limits = {});
  // A body for the subtree that another node has lost, whose rebuilt root suits Repairs::graft.
  // Empty if `source` has no page with that range and hash. Throws LocalDamage.
  static std::optional<Encoder> for_damage(const SnapshotPtr& source, const Damage& damage,
                                           ChunkLimits limits = {});

  Encoder(Encoder&& other) noexcept;
  Encoder& operator=(Encoder&& other) noexcept;
  ~Encoder();

  // Before the first chunk. The body then serves only the lender's base.
  void borrow_from(Lender lender);
  // Likewise. The body then serves only a receiver that has exactly its floors, where those are not below
  // the first of the series.
  void patch_with(EditSeries edits);
  // Likewise, with an exact base. See transfer/leaf_patches.h.
  void make_leaf_patches();
  // Likewise, with one floor. It makes a blind delta, which serves only the bases from that to `last_base`: a
  // leaf goes unread, as its hash and patches, wherever the runs have all its changes.
  void join_patches(const ChangeRuns& runs, Version last_base);
  // Between any two chunks of a body that has neither an exact base nor patched leaves. While it is on,
  // leaves go as transfer/stored_leaves.h describes, and the chunks depend on how the threads ran.
  void send_stored_leaves(bool on);
  // Every body has at least one chunk. After an Error, such as LocalDamage, the encoder is spent.
  // The threads read pages, and do not change the chunk.
  Chunk next(SpareThreads threads = {});
  // Frees its buffers and the pages that it has read ahead, which are some megabytes. No chunk changes.
  void rest();
  // What rest() would free of the runs' blocks.
  [[nodiscard]] uint64_t joining_bytes() const;
  // Releases its target, and reads the same version from `copy` instead. No chunk changes. Not for the body
  // of a subtree.
  void move_to(TargetTree copy);
  [[nodiscard]] bool done() const;
  // Of its chunks so far.
  [[nodiscard]] uint64_t raw_bytes() const { return raw_bytes_; }
  // What they would have had beyond that, with whole values in place of patches.
  [[nodiscard]] uint64_t spared_bytes() const;
  // An estimate, from 0 to 1, of how much of the tree has been passed.
  [[nodiscard]] double progress() const;

 private:
  class Walk;
  explicit Encoder(std::unique_ptr<Walk> walk);
  std::unique_ptr<Walk> walk_;
  uint64_t raw_bytes_ = 0;
};

}  // namespace tidemark
