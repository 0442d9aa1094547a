#include "transfer/pack/columns/row_notes.h"

#include "transfer/pack/columns/coder.h"
#include "transfer/pack/columns/guess.h"

namespace tidemark::columns {

std::vector<RowNote> note_rows(const ChunkParts& parts) {
  std::vector<RowNote> notes;
  notes.reserve(std::min<size_t>(parts.sections[kOps].size(), 1 << 16));
  ByteReader numbers(parts.sections[kNumbers]);
  uint64_t age = 0;
  for (const char byte : parts.sections[kOps]) {
    const auto op = static_cast<Op>(byte);
    if (op >= Op::kCount || notes.size() > kMostRows) malformed();
    const Operands& operands = operands_for(op);
    const uint64_t number = operands.number == kNumbers ? numbers.varint() : 0;
    if (op == Op::kWritten) age = number;
    if (operands.record) notes.push_back({op, std::exchange(age, 0)});
  }
  return notes;
}

}  // namespace tidemark::columns
