// Arithmetic coding: a choice among `total` equally likely slots takes log2(total / slots chosen) bits.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace tidemark {

constexpr uint64_t kMaxRangeTotal = uint64_t{1} << 24;

class RangeEncoder {
 public:
  void put_slots(uint64_t first, uint64_t count, uint64_t total) {
    const uint64_t unit = range_ / total;
    advance(first * unit);
    range_ = count * unit;
    if (range_ >> 32 == 0) shift();
  }
  // Any of 0 to `most`, equally likely.
  void put_uniform(uint64_t value, uint64_t most) {
    for (; most >= kMaxRangeTotal; value >>= 20, most >>= 20) put_slots(value & 0xfffff, 1, 1 << 20);
    if (most != 0) put_slots(value, 1, most + 1);
  }
  // Any number, with smaller ones cheaper.
  void put_number(uint64_t value);
  void put_signed(int64_t value);
  std::string finish();

 private:
  void advance(uint64_t distance) {
    low_ += distance;
    if (low_ >= distance) return;
    for (auto word = words_.rbegin(); ++*word == 0;) ++word;
  }
  void shift() {
    words_.push_back(static_cast<uint32_t>(low_ >> 32));
    low_ <<= 32;
    range_ <<= 32;
  }

  uint64_t low_ = 0;
  uint64_t range_ = ~uint64_t{0};
  std::vector<uint32_t> words_;
};

// For a total that many choices share. Divisions are most of a decoder's time, and this saves every other.
class SharedTotal {
 public:
  explicit SharedTotal(uint64_t total = 1) : total_(total), inverse_(~uint64_t{0} / total) {}
  operator uint64_t() const { return total_; }  // NOLINT(*-explicit-*): it stands in for a number
  friend uint64_t operator/(uint64_t range, const SharedTotal& by) {
    const auto nearly = static_cast<uint64_t>(static_cast<unsigned __int128>(range) * by.inverse_ >> 64);
    return nearly + (range - nearly * by.total_ >= by.total_ ? 1 : 0);
  }

 private:
  uint64_t total_;
  uint64_t inverse_;
};

// Bad input gives arbitrary choices within the totals asked for, or Error(kCorrupt).
class RangeDecoder {
 public:
  explicit RangeDecoder(Bytes bytes);

  // The slot chosen. Follow it with take_slots for the run of slots that holds it.
  uint64_t peek_slot(const auto& total) {
    unit_ = range_ / total;
    const uint64_t slot = offset_ / unit_;
    if (slot >= total) malformed();
    return slot;
  }
  void take_slots(uint64_t first, uint64_t count) {
    offset_ -= first * unit_;
    range_ = count * unit_;
    if (range_ >> 32 != 0) return;
    offset_ = offset_ << 32 | words_.fixed<uint32_t>();
    range_ <<= 32;
  }
  uint64_t one_of(const auto& total) {
    const uint64_t slot = peek_slot(total);
    take_slots(slot, 1);
    return slot;
  }
  // From bad input, a result can pass a `most` of kMaxRangeTotal or more.
  uint64_t uniform(uint64_t most) {
    uint64_t value = 0;
    unsigned shift = 0;
    for (; most >= kMaxRangeTotal; shift += 20, most >>= 20) value |= one_of(uint64_t{1} << 20) << shift;
    return most == 0 ? value : value | one_of(most + 1) << shift;
  }
  uint64_t number(uint64_t most = ~uint64_t{0});
  int64_t signed_number();

  [[noreturn]] static void malformed();

 private:
  ByteReader words_;
  uint64_t offset_ = 0;
  uint64_t range_ = ~uint64_t{0};
  uint64_t unit_ = 0;
};

}  // namespace tidemark
