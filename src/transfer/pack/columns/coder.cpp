#include "transfer/pack/columns/coder.h"

#include <memory>
#include <ranges>

namespace tidemark::columns {

void malformed() { fail(Code::kCorrupt, "a packed chunk is malformed"); }

// The width of the width in unary, then the width and the value, each without its top bit.
void Writer::put_number(uint64_t value) {
  const unsigned width = std::bit_width(value);
  const unsigned order = std::bit_width(width);
  put_bits((uint64_t{1} << order) - 1, order + 1);
  if (order > 0) put_bits(width - std::bit_floor(width), order - 1);
  if (width > 0) put_bits(value - std::bit_floor(value), width - 1);
}

void Writer::put_signed(uint64_t value) { put_number(value << 1 ^ (0 - (value >> 63))); }

void Writer::finish(std::string& out) {
  put_sized(out, bits_.append(bytes_of(pending_).substr(0, (used_ + 7) / 8)));

  uint64_t state = uint64_t{1} << 32;
  uint64_t other_state = state;
  size_t count = 0;
  for (const std::vector<Choice>& run : choices_) count += run.size();
  const auto words = std::make_unique_for_overwrite<uint32_t[]>(count);
  uint32_t* const end = words.get() + count;
  uint32_t* word = end;
  for (const std::vector<Choice>& run : choices_ | std::views::reverse) {
    for (const auto& [first, slots] : run | std::views::reverse) {
      std::swap(state, other_state);
      const size_t full = state >> (64 - kSlotBits) >= slots ? 1 : 0;
      word[-1] = static_cast<uint32_t>(state);
      word -= full;
      state >>= 32 * full;
      state = (state / slots << kSlotBits) + state % slots + first;
    }
  }
  put_fixed(out, state);
  put_fixed(out, other_state);
  put_sized(out, {reinterpret_cast<const char*>(word), reinterpret_cast<const char*>(end)});
}

Reader::Reader(ByteReader& packed) {
  const Bytes bits = packed.sized();
  bits_ = bits.data();
  bit_count_ = 8 * bits.size();
  state_ = packed.fixed<uint64_t>();
  other_state_ = packed.fixed<uint64_t>();
  const Bytes words = packed.sized();
  words_ = words.data();
  words_end_ = words_ + words.size();
  if (packed.rest().size() < 8) malformed();
}

uint64_t Reader::number(uint64_t most) {
  const auto with_width = [this](uint64_t width) -> uint64_t {
    if (width > 64) malformed();
    return width == 0 ? 0 : uint64_t{1} << (width - 1) | bits(width - 1);
  };
  unsigned order = 0;
  while (order < 8 && flag()) ++order;
  const uint64_t value = with_width(with_width(order));
  if (value > most) malformed();
  return value;
}

uint64_t Reader::signed_number() {
  const uint64_t folded = number();
  return folded >> 1 ^ (0 - (folded & 1));
}

}  // namespace tidemark::columns
