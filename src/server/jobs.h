// Work that leaves an event loop for one of the pools.
#pragma once

#include "server/context.h"
#include "server/reader.h"

namespace tidemark::server {

using Job = std::move_only_function<void(Reader&)>;
using ReaderPtr = std::unique_ptr<Reader>;

// A job that turns out too long for its tier runs again in the next. `done` gets the job's reader, which
// keeps the memory of the result claimed on its way back.
void post_job(Context& context, ReadTier tier, UserPtr user, Job job, Done<ReaderPtr> done);

}  // namespace tidemark::server
