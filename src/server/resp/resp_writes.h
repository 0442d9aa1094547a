// The RESP requests that write: COMMIT, SET, MSET and DEL.
#pragma once

#include "server/resp_arguments.h"
#include "store/commit.h"

namespace tidemark::server {

// How to answer one request from the result of the commit that it is part of.
struct WriteReply {
  enum class Kind : uint8_t { kVersion, kOk, kErasedCount };
  Kind kind = Kind::kOk;
  uint32_t erases = 0;
};

// Adds the request's operations. If it throws, some may have been added.
WriteReply add_write(Commit& commit, Arguments request);

// `erased` is what is left of CommitResult::erased; the request's part is taken from it.
void put_write_reply(std::string& out, WriteReply reply, Version version, Bytes& erased);

}  // namespace tidemark::server
