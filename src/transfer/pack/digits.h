// Writes numbers as text, eight digits at a time.
#pragma once

#include "base/bytes.h"

namespace tidemark {

enum class Radix : uint8_t { kDecimal, kLowerHex, kUpperHex };

constexpr uint64_t first_of_nine_digits(Radix radix) {
  return radix == Radix::kDecimal ? 100'000'000 : uint64_t{1} << 32;
}

// Both give the value of one digit in each byte, the first digit in the lowest.
inline uint64_t eight_decimal_digits(uint64_t number) {
  const uint64_t fours = number / 10'000 | number % 10'000 << 32;
  const uint64_t hundreds = fours * 10'486 >> 20 & 0x0000007f0000007f;
  const uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
  const uint64_t tens = twos * 103 >> 10 & 0x000f000f000f000f;
  return tens | (twos - 10 * tens) << 8;
}

inline uint64_t eight_hex_digits(uint64_t number) {
  number = (number | number << 16) & 0x0000ffff0000ffff;
  number = (number | number << 8) & 0x00ff00ff00ff00ff;
  return std::byteswap((number | number << 4) & 0x0f0f0f0f0f0f0f0f);
}

inline char* write_up_to_eight(char* out, uint64_t number, Radix radix, size_t least_digits) {
  constexpr uint64_t kEachByte = 0x0101010101010101;
  const uint64_t digits = radix == Radix::kDecimal ? eight_decimal_digits(number) : eight_hex_digits(number);
  uint64_t text = digits + '0' * kEachByte;
  if (radix != Radix::kDecimal)
    text +=
        ((digits + 6 * kEachByte) >> 4 & kEachByte) * ((radix == Radix::kLowerHex ? 'a' : 'A') - '0' - 10);
  const size_t zeros = std::min<size_t>(std::countr_zero(digits) / 8, 8 - least_digits);
  store_fixed(out, text >> 8 * zeros);
  return out + 8 - zeros;
}

char* write_long_number(char* out, uint64_t number, Radix radix, size_t least_digits);

// With zeros in front up to `least_digits`, which is not 0. Returns its end, and may spoil the next 7 bytes.
inline char* write_number(char* out, uint64_t number, Radix radix, size_t least_digits) {
  return number < first_of_nine_digits(radix) && least_digits <= 8
             ? write_up_to_eight(out, number, radix, least_digits)
             : write_long_number(out, number, radix, least_digits);
}

}  // namespace tidemark
