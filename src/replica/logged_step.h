// A small body as a follower's log holds it, so that its pages can wait for a checkpoint.
#pragma once

#include <span>

#include "history/position.h"
#include "store/store.h"

namespace tidemark {

// The lineage is left out if the base has the same.
std::string encode_step(const PublicKey& key, const Position& target, bool new_lineage, uint64_t restore_id,
                        std::span<const std::string> chunks);

// Builds the step's tree. It compares no hash: a root is checked before its step is logged, and after
// recovery only the last one need be.
Target build_step(Draft& draft, Bytes step, SpareThreads threads = {});

// Throws kCorrupt unless the root is the one that the header names.
void require_signed_root(const Ref& root, const SignedHeader& header);

SignedHeader header_of_step(Bytes step);

// The options with which a node's store must be opened, whatever its role, since it may hold such steps.
StoreOptions with_step_replay(StoreOptions options);

// Applies every chunk of a body, and returns its root. Throws as Rebuilder::apply.
Ref rebuild_whole(Draft& draft, std::span<const Bytes> chunks, SpareThreads threads = {});

}  // namespace tidemark
