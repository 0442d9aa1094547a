// Carries out one chunk's instructions. Every one is checked, since a chunk may come from anyone.
#pragma once

#include <atomic>

#include "io/spare_threads.h"
#include "transfer/branches.h"
#include "transfer/patch.h"

namespace tidemark {

class ChunkBuilder {
 public:
  // Advances the state, which then views the chunk. After an Error the state is unusable.
  static void run(Draft& draft, RebuildState& state, const ChunkParts& chunk, SpareThreads threads);

 private:
  // What the threads that build one chunk share.
  struct Job {
    const ChunkParts& chunk;
    std::span<const Remnant> remnants;
    std::atomic<uint64_t> pages = 0;
  };

  ChunkBuilder(Draft& draft, Job& job, RebuildState& state);
  void build_bough(Bough& bough);
  void begin_branch(const Subtree& subtree);
  void build_trunk(std::span<const Bough> boughs);
  void execute(const Instruction& instruction);
  void begin(const Instruction& instruction);
  void open(const Instruction& instruction);
  void close(Version birth);
  // Ends the top page, which has become `ref`.
  void attach(const Ref& ref);
  void copy(uint64_t count);
  Bytes whole_key(Bytes rest);
  void change_held_cell(Op op, const Record& record);
  void add_cell(Bytes key, Bytes value, Version stamp);
  void finish();

  OpenPage& top();
  // The top page, which must be of this kind and able to take another entry.
  OpenPage& open_parent();
  OpenPage& open_leaf();
  [[nodiscard]] bool filled(const OpenPage& parent) const;
  void count_pages(uint64_t pages);

  Draft& draft_;
  Geometry geometry_;
  RebuildState& state_;
  const ChunkParts& chunk_;
  Holdings holdings_;
  FieldPatcher field_patcher_;
  std::atomic<uint64_t>& pages_;
  uint64_t written_age_ = 0;  // from kWritten, for the next cell
  uint64_t key_prefix_ = 0;   // from kKeyPrefix, likewise
  std::vector<Cells> spare_cells_;
};

}  // namespace tidemark
