// The memory and the disk that a source may take for all its transfers. What links are waiting for comes
// first: chunks, and the prints, edits and joins that they are made from. Steps and patches take the rest.
#pragma once

#include "fleet/source/charge.h"
#include "fleet/source/step_room.h"

namespace tidemark {

class CacheBudget {
 public:
  // What the bodies would take if there were room.
  struct Demand {
    uint64_t tree_bytes = 0;
    uint64_t whole_bytes = 0;       // of them all, to their ends
    uint64_t next_spill_bytes = 0;  // of one that waits for chunks to leave the disk
    bool was_cut = false;           // the disk has taken chunks back, and no body has lost its target since
  };

  explicit CacheBudget(const FleetContext& context) : context_(context) {}
  CacheBudget(const CacheBudget&) = delete;

  // In memory
  const Account chunks, packing, prints, edits, joins, steps, patches;
  const Account chains;  // how many keep steps
  // On the disk. The first is the part of `packing` that will go there.
  const Account packing_for_files, chunk_files, spills, unreturned;

  // As ChunkMemory's unit.
  [[nodiscard]] uint64_t memory_for_chunks() const;
  [[nodiscard]] uint64_t memory_for_prints() const { return context_.tuning.memory_bytes / 2; }
  [[nodiscard]] uint64_t memory_for_edits() const { return context_.tuning.memory_bytes / 8; }
  // Beyond this, a blind delta's encoder frees its blocks of patches after each chunk.
  [[nodiscard]] uint64_t memory_for_joins() const { return context_.tuning.memory_bytes / 4; }
  // Beyond this the oldest steps go to files, and beyond twice this they are dropped.
  [[nodiscard]] uint64_t memory_for_steps() const;
  [[nodiscard]] uint64_t memory_for_each_chain() const;
  [[nodiscard]] uint64_t memory_for_patches() const;

  // Looks at the disk again.
  void review(const Demand& demand);
  // Fits the files of steps into their part of it.
  void trim_files();
  // Each set of files has what those that were opened before it leave.
  StepRoom& open_files() { return files_.emplace_back(context_); }
  // The most that the disk can spare for bodies.
  [[nodiscard]] uint64_t spare() const { return spare_; }
  // For chunks, wherever they are. Beyond it they are made only just ahead of their links.
  [[nodiscard]] uint64_t for_bodies() const { return for_bodies_; }
  [[nodiscard]] bool spent(uint64_t more = 0) const {
    return chunk_bytes() + unreturned.bytes() + packing.bytes() + more >= for_bodies_;
  }
  // Whether a chunk that a link is waiting for may go to a file all the same.
  [[nodiscard]] bool files_take(uint64_t bytes) const;
  [[nodiscard]] uint64_t left_for_spills() const;
  // Whether --spool-mb has room for that one now.
  [[nodiscard]] bool takes_spill(uint64_t bytes) const;

  [[nodiscard]] uint64_t chunk_bytes() const { return chunks.bytes() + chunk_files.bytes(); }
  // As status shows them.
  [[nodiscard]] uint64_t spool_bytes() const {
    return chunks.bytes() + body_file_bytes() + spills.bytes() + step_file_bytes();
  }

 private:
  [[nodiscard]] uint64_t input_bytes() const { return prints.bytes() + edits.bytes() + joins.bytes(); }
  [[nodiscard]] uint64_t memory_left() const;
  [[nodiscard]] uint64_t body_file_bytes() const { return chunk_files.bytes() + unreturned.bytes(); }
  [[nodiscard]] uint64_t step_file_bytes() const;

  const FleetContext& context_;
  const uint64_t chosen_ = context_.tuning.spool_budget_bytes;
  std::deque<StepRoom> files_;
  uint64_t most_ = 0;  // the chosen budget, or else the size of the tree
  uint64_t spare_ = 0;
  uint64_t for_bodies_ = 0;
};

}  // namespace tidemark
