// The RESP requests that write.
#pragma once

#include "server/resp/answering.h"
#include "server/user.h"

namespace tidemark::server {

// How to answer one request from the result of the commit that it is part of.
struct WriteReply {
  enum class Kind : uint8_t {
    kVersion,
    kOk,
    kErasedCount,
    // These depend on what the request reads, so compute_write() makes them.
    kComputed,
    kValue,
  };
  Kind kind = Kind::kOk;
  uint32_t erases = 0;

  [[nodiscard]] bool computed() const { return kind >= Kind::kComputed; }
};

// Adds the request's operations, or for a computed one those that name what it may do. If it throws, some may
// have been added. Of the user's rights it checks only those that the reply takes beyond the operations.
WriteReply add_write(Commit& commit, Arguments request, const User& user);

// `erased` is what is left of CommitResult::erased; the request's part is taken from it.
void put_write_reply(std::string& out, WriteReply reply, Version version, Bytes& erased);

// Both are in resp_computed.cpp. The second makes the edits and appends the reply; `to` reads from
// `decision`.
WriteReply add_computed_write(Commit& commit, Arguments request, const User& user);
void compute_write(Decision& decision, const Answering& to, Arguments request);
// Whether its reply holds its key's value.
bool write_gives_value(Arguments request);

}  // namespace tidemark::server
