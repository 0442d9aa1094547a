// Work that leaves an event loop for one of the pools.
#pragma once

#include "server/context.h"
#include "server/forwarding/token_share.h"
#include "server/reader.h"

namespace tidemark::server {

using Job = std::move_only_function<void(Reader&)>;
using ReaderPtr = std::unique_ptr<Reader>;

// A job that turns out too long for its tier runs again in the next. `done` gets the job's reader, which
// keeps the memory of the result claimed on its way back. Only a guest has a `share`.
void post_job(Context& context, ReadTier tier, UserPtr user, TokenSharePtr share, Job job,
              Done<ReaderPtr> done);

}  // namespace tidemark::server
