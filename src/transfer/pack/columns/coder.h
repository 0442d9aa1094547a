// Two streams of numbers: plain bits, and choices by their likelihood (rANS), which decode without a
// division.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace tidemark::columns {

// A choice is a run of these slots, and takes log2(all slots / its slots) bits.
constexpr unsigned kSlotBits = 28;

struct Choice {
  uint32_t first;
  uint32_t slots;
};

[[noreturn]] void malformed();

class Writer {
 public:
  // `value` has no higher bits.
  void put_bits(uint64_t value, unsigned count) {
    pending_ |= value << used_;
    used_ += count;
    if (used_ < 64) return;
    put_fixed(bits_, pending_);
    used_ -= 64;
    pending_ = used_ == 0 ? 0 : value >> (count - used_);
  }
  void put_flag(bool flag) { put_bits(flag ? 1 : 0, 1); }
  // Any number, with smaller ones cheaper.
  void put_number(uint64_t value);
  void put_signed(uint64_t value);
  // Room for that many, which the caller fills.
  Choice* add_choices(size_t count) { return choices_.emplace_back(count).data(); }

  void finish(std::string& out);

 private:
  std::string bits_;
  uint64_t pending_ = 0;
  unsigned used_ = 0;
  std::vector<std::vector<Choice>> choices_;  // they must be coded last to first
};

// Throws Error(kCorrupt) at the end of either stream.
class Reader {
 public:
  // Both streams must be followed by 8 more bytes, which it makes sure of.
  explicit Reader(ByteReader& packed);

  uint64_t bits(unsigned count) {
    if (count <= 56) return few_bits(count);
    const uint64_t low = few_bits(32);
    return low | few_bits(count - 32) << 32;
  }
  bool flag() { return few_bits(1) != 0; }
  uint64_t number(uint64_t most = ~uint64_t{0});
  uint64_t signed_number();

  // The slot chosen. Follow it with take_choice, which is told how far into the choice's run it lay.
  [[nodiscard]] uint32_t slot() const { return state_ & ((1U << kSlotBits) - 1); }
  void take_choice(uint32_t slots, uint32_t within) {
    if (words_ > words_end_) malformed();
    const uint64_t state = (state_ >> kSlotBits) * slots + within;
    const uint64_t low = state >> 32 == 0 ? ~uint64_t{0} : 0;  // a branch here could not be foreseen
    state_ = other_state_;
    other_state_ = state << (low & 32) | (load_fixed<uint32_t>(words_) & low);
    words_ += low & 4;
  }

 private:
  uint64_t few_bits(unsigned count) {
    if (bit_ > bit_count_) malformed();
    const uint64_t word = load_fixed<uint64_t>(bits_ + bit_ / 8) >> bit_ % 8;
    bit_ += count;
    return word & ((uint64_t{1} << count) - 1);
  }

  const char* bits_ = nullptr;
  size_t bit_ = 0;
  size_t bit_count_ = 0;
  const char* words_ = nullptr;
  const char* words_end_ = nullptr;
  // They take turns, so that the processor works on two choices at once.
  uint64_t state_ = 0;
  uint64_t other_state_ = 0;
};

}  // namespace tidemark::columns
