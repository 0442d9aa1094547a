// What two nodes that hold the whole database tell each other of their slices: see fleet/slice_exchange.h.
#pragma once

#include "history/slice_catalog.h"

namespace tidemark {

struct SliceNews {
  // Checking so many signatures holds a node's loop up for about 10 ms.
  static constexpr size_t kMostDefinitions = 100;

  enum class Answer : uint8_t { kNone, kPart, kAll };

  uint64_t digest = 0;                      // of the sender's catalog
  uint64_t saved = 0;                       // of one of the receiver's, all of which the sender has on disk
  std::optional<SliceCatalog::Ranks> asks;  // for all that is later than these
  std::vector<std::string> definitions;     // SignedSlice::encode()
  Answer answer = Answer::kNone;            // how much they are of what was asked for

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static SliceNews decode(ByteReader& reader);
};

}  // namespace tidemark
