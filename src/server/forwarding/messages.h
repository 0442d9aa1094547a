// What a follower's server and the primary's tell each other beside a client's requests and replies.
// docs/internals/fleet-protocol.md has the encoding. Each decode() throws Error(kCorrupt).
#pragma once

#include "history/lineage.h"
#include "server/last_read.h"
#include "server/user.h"

namespace tidemark::server {

enum class Dialect : uint8_t { kHttp, kResp2, kResp3 };

// What a connection's reads must see.
struct OwnWrites {
  Point newest;           // or a later version that it has read since
  bool in_doubt = false;  // a later one may have been made, and only the primary can tell

  [[nodiscard]] bool any() const { return in_doubt || !newest.none(); }
  bool operator==(const OwnWrites&) const = default;
};

// Opens a channel.
struct Greeting {
  Dialect dialect = Dialect::kResp2;
  User user;
  OwnWrites own_writes;

  [[nodiscard]] std::string encode() const;
  static Greeting decode(Bytes bytes);
};

// Comes before each run of whole replies, and describes the connection after the last of them.
struct RepliesHead {
  uint64_t bytes = 0;
  OwnWrites own_writes;
  Point last_commit;
  LastRead last_read;  // none unless it is in this run

  // After a byte for its length.
  [[nodiscard]] std::string encode() const;
  // Nothing if the input is too short.
  static std::optional<RepliesHead> take(Bytes& input);
};

}  // namespace tidemark::server
