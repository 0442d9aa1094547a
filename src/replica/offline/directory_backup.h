// A backup of a stopped node, which therefore has every commit.
#pragma once

#include "replica/file_lists.h"
#include "replica/options.h"
#include "transfer/body_file.h"

namespace tidemark {

// Changes nothing in the directory. `approve` may throw before the first byte. Throws kInvalid for a node
// that runs, and for a member.
Version back_up_directory(Environment environment, const ReplicaOptions& options,
                          const std::function<void(const FileLists&)>& approve, const ByteSink& sink,
                          const std::function<void(uint32_t permille)>& progress);

}  // namespace tidemark
