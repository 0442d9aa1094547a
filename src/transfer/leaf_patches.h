// What may come beside a chunk, so that its leaves need no reading: for each leaf that it opens, in order,
// either nothing or the leaf's hash and a byte patch on the flat form of one leaf of the exact base.
//
// The root proves those hashes, but only reading a leaf proves its patch. So patches count only if the
// primary has signed them, or this node has made them.
#pragma once

#include <optional>

#include "transfer/held_tree.h"
#include "transfer/leaf_changes.h"

namespace tidemark {

struct LeafPatch {
  uint64_t source = 0;  // counted among the base's leaves that overlap this one
  Version birth = 0;
  Digest hash{};
  Bytes bytes;
};

class LeafPatchWriter {
 public:
  explicit LeafPatchWriter(Version target) : target_(target) {}

  // One of these for each leaf. The first finds the patch itself, if there is one. Throws LocalDamage.
  void add(HeldTree& base, const Page& leaf, const KeyRange& range, Version birth);
  void add(const std::optional<LeafPatch>& patch);
  // Those of one chunk.
  std::string take() { return std::exchange(out_, {}); }
  // The patches that it found itself, as the primary keeps them.
  std::string take_changes() { return std::exchange(changes_, {}); }

 private:
  Version target_;
  std::string changes_;
  std::string out_;
  std::string patch_;
};

// Throws Error(kCorrupt).
class LeafPatchReader {
 public:
  explicit LeafPatchReader(Bytes patches = {}, Version target = 0) : reader_(patches), target_(target) {}

  [[nodiscard]] bool done() const { return reader_.done(); }
  // Nothing, too, once it is done.
  std::optional<LeafPatch> next();

 private:
  ByteReader reader_;
  Version target_;
};

// As LeafPatch::source, the leaf that has most of this one's keys in its range. It reads no leaf.
uint64_t choose_source(HeldTree& base, const Page& leaf, const KeyRange& range);
// Null if fewer leaves overlap the range. As with HeldTree::find, base.page(0) then reads it.
const Subtree* find_source(HeldTree& base, const KeyRange& range, uint64_t source);
// Neither leaf has a large value.
void make_leaf_patch(const Page& source, const Page& leaf, std::string& patch);

// With their chunk they become smaller by a sixth, and unpacking needs it too.
std::string pack_leaf_patches(Bytes patches, Bytes raw_chunk = {});
// Throws Error(kCorrupt).
std::string unpack_leaf_patches(Bytes packed, Bytes raw_chunk = {});
// Without unpacking them. Throws Error(kCorrupt).
uint64_t count_leaf_patches(Bytes packed);

}  // namespace tidemark
