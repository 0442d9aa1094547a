// Carries out one chunk's instructions. Every one is checked, since a chunk may come from anyone.
#pragma once

#include "transfer/holdings.h"
#include "transfer/instruction.h"
#include "transfer/patch.h"

namespace tidemark {

class ChunkBuilder {
 public:
  ChunkBuilder(Draft& draft, RebuildState& state, const ChunkParts& chunk);
  // Advances the state, which then views the chunk. After an Error the state is unusable.
  void run();

 private:
  void execute(const Instruction& instruction);
  void begin(const Instruction& instruction);
  void open(const Instruction& instruction);
  void close(Version birth);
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
  uint64_t pages_ = 0;
  uint64_t written_age_ = 0;  // from kWritten, for the next cell
  uint64_t key_prefix_ = 0;   // from kKeyPrefix, likewise
  std::vector<Cells> spare_cells_;
};

}  // namespace tidemark
