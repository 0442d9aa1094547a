// Small bodies as a follower's log holds them, so that their pages can wait for a checkpoint. One record may
// hold several, each on the one before. Only the last one's version is hashed, checked or ever current.
#pragma once

#include <span>

#include "history/position.h"
#include "store/store.h"

namespace tidemark {

struct LoggedChunks {
  std::vector<Bytes> chunks;  // any patched leaves in them are trusted
  bool packed = false;
  // Packed leaf patches, for each chunk or for none. They are trusted.
  std::vector<Bytes> patches{};
};

// Without `new_lineage`, the lineage and the slice are left out, as the base has the same.
std::string encode_step(const PublicKey& key, const Position& target, bool new_lineage, uint64_t restore_id,
                        const LoggedChunks& bodies);

// For a step whose root is about to be checked.
struct StepHashing {
  // Threads hash what they build, so they help only with the last body's chunks, if those have that many
  // pages.
  SpareThreads threads;
  uint64_t shared_pages = 0;
};

// Builds the step's tree. It computes no hash that it can avoid: a root is checked before its step is logged,
// and after recovery only the last one need be.
// If the step has no leaf patches, `made` gets those with which a restart could do without reading its
// leaves, not yet packed, or stays empty if that is of no use.
Target build_step(Draft& draft, Bytes step, const StepHashing& hashing, std::vector<std::string>& made);

// Where the replay of that log should end. Nothing unless it is all steps, of at least that many bytes.
std::optional<Position> end_of_steps(const LogPreview& log, uint64_t least_bytes);

// Throws kCorrupt unless the root is the one that the header names.
void require_signed_root(const Ref& root, const SignedHeader& header);

// The options with which a node's store must be opened, whatever its role, since it may hold such steps.
// Only a `blind` replay uses their leaf patches, and only its store logs steps as lists.
StoreOptions with_step_replay(StoreOptions options, bool blind = false);

// Applies every chunk of a body, and returns its root. Throws as Rebuilder::apply.
Ref rebuild_whole(Draft& draft, std::span<const Bytes> chunks);

}  // namespace tidemark
