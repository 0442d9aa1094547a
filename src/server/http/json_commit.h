#pragma once

#include "store/commit.h"

namespace tidemark::server {

// The body of POST /v1/commit. It builds no tree of the JSON, so memory follows the size of the commit.
// Throws Error(kInvalid) naming what is wrong.
Commit parse_json_commit(Bytes body);

}  // namespace tidemark::server
