// The patched leaves of a blind delta's chunk, in columns. Like changes to like records make like pieces, so
// each number of a patch goes in a column that the piece before chooses, and new bytes go by their length.
// journal/blind-deltas.md has the other ways that were tried.
#pragma once

#include <deque>

#include "transfer/pack/histogram.h"
#include "transfer/pack/streams.h"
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
  struct Column {
    Numbers numbers;
    size_t next = 0;
  };

  uint64_t number(size_t column);
  std::string next_patch(Version birth);

  const Version target_;
  ByteReader hashes_;
  PackedReader in_;
  std::vector<Column> columns_;
  std::vector<ByteReader> texts_;
  std::deque<std::string> patches_;
};

}  // namespace tidemark
