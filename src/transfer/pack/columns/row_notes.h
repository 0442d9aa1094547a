// What a chunk's other sections say of each of its records. Both ends have those before the records.
#pragma once

#include "transfer/instruction.h"

namespace tidemark::columns {

struct RowNote {
  Op op = Op::kLiteral;
  // How long before its stamp the value was written. It is that version which a value's times follow.
  uint64_t age = 0;
};

// Throws Error(kCorrupt).
std::vector<RowNote> note_rows(const ChunkParts& parts);

}  // namespace tidemark::columns
