// Codes a chunk's records in columns by the names of their fields. docs/internals/packing.md has the format.
#pragma once

#include <span>

#include "transfer/pack/columns/coder.h"
#include "transfer/pack/columns/row_notes.h"
#include "transfer/pack/streams.h"

namespace tidemark::columns {

// With `whole`, values are not cut into fields. False if the records have more numbers than a reader accepts.
[[nodiscard]] bool put_rows(Writer& out, PackedWriter& text, Bytes records, std::span<const RowNote> notes,
                            bool whole);
// Appends `size` bytes of them to `out`. Throws Error(kCorrupt).
void read_rows(Reader& in, PackedReader& text, std::span<const RowNote> notes, size_t size, std::string& out);

}  // namespace tidemark::columns
