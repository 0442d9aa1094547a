// The patched leaves of a blind delta's chunk, in columns. Like changes to like records make like pieces, so
// each number of a patch goes in a column that the piece before chooses.
// journal/blind-deltas.md has the other ways that were tried.
#pragma once

#include <deque>

#include "transfer/pack/fresh_bytes.h"
#include "transfer/patched_leaf.h"

namespace tidemark {

void put_patch_columns(std::string& out, std::span<const PatchRecord> leaves, Version target, Effort effort);

// Throws Error(kCorrupt).
class PatchColumnReader {
 public:
  PatchColumnReader(ByteReader packed, uint64_t leaves, Version target);

  // Valid until the next call.
  PatchRecord next();

 private:
  std::string next_patch(Version birth);

  const Version target_;
  ByteReader hashes_;
  columns::Reader in_;
  PackedReader text_;
  NumberColumnsReader numbers_;
  ByteReader sources_;
  FreshReader fresh_;
  std::string piece_;
  std::deque<std::string> patches_;
};

}  // namespace tidemark
