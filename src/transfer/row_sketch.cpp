#include "transfer/row_sketch.h"

#include <algorithm>
#include <numeric>

namespace tidemark {
namespace {

constexpr unsigned kRowCheckBits = 24;

// A step of SplitMix64.
uint64_t scrambled(uint64_t bits) {
  bits += 0x9E3779B97F4A7C15;
  bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ bits >> 27) * 0x94D049BB133111EB;
  return bits ^ bits >> 31;
}

uint64_t with_check(uint64_t id) { return id << kRowCheckBits | scrambled(id) >> (64 - kRowCheckBits); }

bool is_one_row(uint64_t sum) { return sum != 0 && sum == with_check(sum >> kRowCheckBits); }

// A row is in sum i with a chance of about 2 / (i + 2). So the index grows by the inverse of the square root
// of a uniform number. The larger of two has that distribution, and needs no floating point.
void for_each_sum_of(uint64_t hash, size_t end, const auto& each) {
  for (uint64_t index = 0; index < end;) {
    each(index);
    hash = scrambled(hash);
    const uint64_t root = std::max(hash >> 32, hash & UINT32_MAX) + 1;
    index = std::max(index + 1, (((2 * index + 3) << 32) / root - 1) / 2);
  }
}

}  // namespace

uint64_t row_hash(uint64_t checksum) { return with_check(scrambled(checksum) >> kRowCheckBits); }

std::vector<uint64_t> row_sums(std::span<const uint64_t> hashes, size_t first, size_t end) {
  std::vector<uint64_t> sums(end - first);
  for (const uint64_t hash : hashes) {
    for_each_sum_of(hash, end, [&](size_t index) {
      if (index >= first) sums[index - first] ^= hash;
    });
  }
  return sums;
}

std::optional<std::vector<uint64_t>> rows_apart(std::span<const uint64_t> own,
                                                std::span<const uint64_t> sums) {
  std::vector<uint64_t> left = row_sums(own, 0, sums.size());
  std::ranges::transform(left, sums, left.begin(), std::bit_xor());
  std::vector<size_t> to_try(left.size());
  std::iota(to_try.begin(), to_try.end(), 0);
  std::vector<uint64_t> apart;
  // Each row that is found empties a sum for good, unless the sums are made up.
  while (!to_try.empty() && apart.size() < left.size()) {
    const uint64_t hash = left[to_try.back()];
    to_try.pop_back();
    if (!is_one_row(hash)) continue;
    apart.push_back(hash);
    for_each_sum_of(hash, left.size(), [&](size_t index) {
      left[index] ^= hash;
      if (is_one_row(left[index])) to_try.push_back(index);
    });
  }
  if (left.empty() || std::ranges::any_of(left, std::identity())) return std::nullopt;
  std::ranges::sort(apart);
  return apart;
}

}  // namespace tidemark
