// Codes a series of numbers that lie scattered through the records, as what is left after a guess at each.
// A guess uses the latest number of some series, which the reader has since it goes in the records' order.
#pragma once

#include <deque>
#include <span>

#include "transfer/pack/columns/coder.h"

namespace tidemark::columns {

// Orders all numbers of a chunk. Its lowest bit says whether the record's key is a sibling of the one before,
// which can change what is best to guess.
using Position = uint32_t;

struct Series {
  uint32_t index = 0;
  bool labels = false;  // the numbers only name things, from 0 in the order of their first use
  bool varies = false;
  std::vector<uint64_t> numbers;
  std::vector<Position> positions;

  void reserve(size_t count) {
    numbers.reserve(count);
    positions.reserve(count);
  }
  void add(uint64_t number, Position position) {
    numbers.push_back(number);
    positions.push_back(position);
  }
};

class SeriesSet {
 public:
  Series& add(bool labels) {
    return all_.emplace_back(Series{.index = static_cast<uint32_t>(all_.size()), .labels = labels});
  }
  [[nodiscard]] std::deque<Series>& all() { return all_; }

 private:
  std::deque<Series> all_;
};

// `sources` are those to guess from, apart from itself. They all vary.
void put_series(Writer& out, const Series& series, std::span<const Series* const> sources);

}  // namespace tidemark::columns
