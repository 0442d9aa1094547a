// Leaves that travel compressed one by one, as a data file holds them. They take two or three times the bytes
// of packed instructions, but the receiver need neither unpack nor compress them.
//
// The source does not send its own records. Their dictionaries may hold text that has since been deleted, or
// that is outside a slice. It trains new ones on the very leaves that it sends.
#pragma once

#include <bitset>

#include "store/disk/page_codec.h"
#include "store/draft.h"

namespace tidemark {

inline bool can_go_stored(const Page& leaf) { return leaf.count() > 0 && leaf.ref_count() == 0; }

// For one body.
class StoredLeafWriter {
 public:
  explicit StoredLeafWriter(Geometry geometry) : codec_(geometry) {}

  // Its method, and then its content. Thread-safe.
  std::string record_of(const Page& leaf);
  // The record goes into the present chunk.
  void note_sent(Bytes record) { used_.set(static_cast<PageCodec::Method>(record.front())); }
  // Those that the chunk needs, with an empty one in place of each other. Another chunk then begins.
  std::string take_dictionaries();

 private:
  PageCodec codec_;
  std::bitset<256> used_;  // by method
};

// For one chunk, which may come from anyone. Thread-safe. Throws Error(kCorrupt).
class StoredLeafReader {
 public:
  StoredLeafReader(Geometry geometry, Bytes dictionaries);

  // Appends the leaf's cells, which view `flat`. Their order is not checked.
  StoredLeaf read(Bytes record, std::string& flat, Cells& cells) const;

 private:
  PageCodec codec_;
};

}  // namespace tidemark
