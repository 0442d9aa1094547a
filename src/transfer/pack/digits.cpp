#include "transfer/pack/digits.h"

namespace tidemark {

char* write_long_number(char* out, uint64_t number, Radix radix, size_t least_digits) {
  const uint64_t high =
      radix == Radix::kDecimal ? number / first_of_nine_digits(Radix::kDecimal) : number >> 32;
  out = write_number(out, high, radix, std::max<size_t>(least_digits, 9) - 8);
  return write_up_to_eight(out, number - high * first_of_nine_digits(radix), radix, 8);
}

}  // namespace tidemark
