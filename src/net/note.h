// What the two ends of a link say to each other below its messages, to spread them over several connections.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tidemark {

constexpr size_t kMaxSideConnections = 47;

struct Note {
  enum class Kind : uint8_t {
    kSegment,  // of the stream of messages, numbered from 0. An empty one ends it.
    kInvite,   // to open side connections, as many as its one byte says, and join them with this number
    kJoin,     // a side connection's first words
    kRetire,   // a side connection's last
    kFiller,   // means nothing. Its packet shows TCP that the one before it was lost.
  };

  // Throws kCorrupt. It points into `message`.
  static Note decode(Bytes message);
  // With its length in front.
  void append_to(std::string& out) const;

  // What append_to adds to the bytes.
  static constexpr size_t kOverhead = 13;

  Kind kind = Kind::kSegment;
  uint64_t number = 0;
  Bytes bytes;
};

}  // namespace tidemark
