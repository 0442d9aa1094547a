// How a number is guessed from the latest one of some series. Only integers, so that all machines agree.
#pragma once

#include <vector>

#include "transfer/pack/columns/coder.h"

namespace tidemark::columns {

// No packed chunk has more records, more numbers, nor more series of those.
constexpr size_t kMostRows = size_t{1} << 20;
constexpr size_t kMostNumbers = size_t{1} << 22;
constexpr size_t kMostSeries = size_t{1} << 14;
// What an entry of a dictionary counts for, and each of its slots.
constexpr size_t kNumbersPerEntry = 4;

// Takes from what is left of such a limit. Throws Error(kCorrupt).
inline void spend(size_t& left, uint64_t amount) {
  if (amount > left) malformed();
  left -= amount;
}

// As written. The series follow these, by their indexes.
enum SourceCode : uint8_t {
  kNoGuess,
  kZero,        // so that a memo gives the number before
  kLastOfPart,  // the series' own number, the last time that it came from the same part
  kFirstSeries,
};

// A multiple, as a time is of a version.
struct Line {
  int64_t slope = 0;
  unsigned shift = 0;

  [[nodiscard]] uint64_t at(uint64_t source) const {
    return static_cast<uint64_t>(static_cast<__int128>(static_cast<int64_t>(source)) * slope >> (shift & 63));
  }
};

// What came last time that the source had the same number, as a customer's street does after the name.
class Memo {
 public:
  struct Item {
    uint64_t source = 0;
    uint64_t number = 0;
  };

  Memo() = default;
  // An item that was never written has a source that leads elsewhere.
  explicit Memo(size_t rows) : shift_(64 - bits_for(rows)), items_(size_t{1} << bits_for(rows)) {
    items_[0].source = 1;
  }
  // What it counts for against kMostNumbers.
  static size_t numbers_for(size_t rows) { return size_t{2} << bits_for(rows); }

  // It holds another source if this one is new or forgotten.
  Item& at(uint64_t source) { return items_[source * 0x9e3779b97f4a7c15 >> shift_]; }

 private:
  static unsigned bits_for(size_t rows) { return std::clamp<unsigned>(std::bit_width(rows), 1, 12); }

  unsigned shift_ = 0;
  std::vector<Item> items_;
};

}  // namespace tidemark::columns
