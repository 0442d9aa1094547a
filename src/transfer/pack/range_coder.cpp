#include "transfer/pack/range_coder.h"

namespace tidemark {
namespace {

uint64_t below_top_bit(unsigned width) { return width == 0 ? 0 : (uint64_t{1} << (width - 1)) - 1; }

}  // namespace

// The width of the width in unary, then the width and the value, each without its top bit.
void RangeEncoder::put_number(uint64_t value) {
  const unsigned width = std::bit_width(value);
  const unsigned order = std::bit_width(width);
  for (unsigned i = 0; i <= order; ++i) put_uniform(i < order ? 1 : 0, 1);
  put_uniform(width & below_top_bit(order), below_top_bit(order));
  put_uniform(value & below_top_bit(width), below_top_bit(width));
}

void RangeEncoder::put_signed(int64_t value) {
  put_number(static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
}

std::string RangeEncoder::finish() {
  shift();
  shift();
  return {reinterpret_cast<const char*>(words_.data()), words_.size() * sizeof(uint32_t)};
}

RangeDecoder::RangeDecoder(Bytes bytes) : words_(bytes) {
  offset_ = uint64_t{words_.fixed<uint32_t>()} << 32;
  offset_ |= words_.fixed<uint32_t>();
}

uint64_t RangeDecoder::number(uint64_t most) {
  const auto with_width = [this](uint64_t width) -> uint64_t {
    if (width > 64) malformed();
    return width == 0 ? 0 : uint64_t{1} << (width - 1) | uniform(below_top_bit(width));
  };
  unsigned order = 0;
  while (order < 8 && uniform(1) == 1) ++order;
  const uint64_t value = with_width(with_width(order));
  if (value > most) malformed();
  return value;
}

int64_t RangeDecoder::signed_number() {
  const uint64_t folded = number();
  return static_cast<int64_t>(folded >> 1 ^ (0 - (folded & 1)));
}

void RangeDecoder::malformed() { fail(Code::kCorrupt, "a packed chunk is malformed"); }

}  // namespace tidemark
