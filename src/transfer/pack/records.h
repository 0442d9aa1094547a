// Codes a chunk's records. Those whose keys and values have the same punctuation form a table, in which
// what never varies is written once and each other field is a column.
#pragma once

#include "transfer/pack/streams.h"

namespace tidemark {

enum class Split : uint8_t { kIntoFields, kKeysOnly };

void put_records(PackedWriter& out, Bytes records, Split split);
// Appends them to `out`. Throws Error(kCorrupt).
void read_records(PackedReader& in, std::string& out);

}  // namespace tidemark
