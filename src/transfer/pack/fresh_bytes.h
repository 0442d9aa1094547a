// The new bytes of a blind delta's patches. They are scraps of records, with no names to sort them by, so
// their numbers go in columns by their lengths and what comes just before, and only the rest goes to zstd.
#pragma once

#include "transfer/pack/columns/bins.h"
#include "transfer/pack/streams.h"

namespace tidemark {

// Numbers in columns, each coded by its own distribution.
class NumberColumnsWriter {
 public:
  explicit NumberColumnsWriter(size_t count) : columns_(count) {}
  void add(size_t column, uint64_t number) { columns_[column].push_back(number); }
  void put(columns::Writer& out) const;

 private:
  std::vector<std::vector<uint64_t>> columns_;
};

// Throws Error(kCorrupt).
class NumberColumnsReader {
 public:
  NumberColumnsReader(columns::Reader& in, size_t count);
  uint64_t next(size_t column) {
    auto& [next, end] = columns_[column];
    if (next == end) columns::malformed();
    return numbers_[next++];
  }

 private:
  std::vector<uint64_t> numbers_;
  std::vector<std::pair<size_t, size_t>> columns_;
};

class FreshWriter {
 public:
  FreshWriter();
  // Returns their form, which the reader must be given: a small number, and 0 if they are empty.
  uint64_t add(Bytes fresh, bool after_long_copy);
  void put(columns::Writer& out, PackedWriter& text) const;

 private:
  NumberColumnsWriter numbers_;
  std::string text_;
};

// Throws Error(kCorrupt).
class FreshReader {
 public:
  FreshReader(columns::Reader& in, PackedReader& text);
  void append(uint64_t form, bool after_long_copy, std::string& out);

 private:
  NumberColumnsReader numbers_;
  ByteReader text_;
};

}  // namespace tidemark
