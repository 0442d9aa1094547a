// One field of many records. Each is an entry of the column's dictionary: a text, or a pattern with numbers.
#pragma once

#include "transfer/pack/columns/pattern.h"
#include "transfer/pack/columns/series_writer.h"
#include "transfer/pack/streams.h"

namespace tidemark::columns {

// A field's numbers take the positions that follow its own.
constexpr Position kPositionsPerField = 32;

struct Field {
  const char* data = nullptr;
  uint32_t size = 0;
  Position position = 0;

  [[nodiscard]] Bytes bytes() const { return {data, size}; }
};

struct Column {
  enum Content : uint8_t { kKeys, kText, kSized, kOpaque, kVarints, kFixed };

  Content content = kText;
  uint64_t name = 0;  // a hash
  std::vector<Field> fields;
  std::vector<const Series*> series;  // once it is written
};

// Writes the dictionary, and leaves the series in `set`. Returns the number of entries.
size_t put_column(Writer& out, PackedWriter& text, Column& column, SeriesSet& set);

}  // namespace tidemark::columns
