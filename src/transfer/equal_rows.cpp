#include "transfer/equal_rows.h"

#include <algorithm>

#include "base/hash.h"

namespace tidemark {

void EqualRows::add(KeyRange range, Version version, std::vector<uint32_t> exceptions) {
  constexpr uint64_t kMemoryPerRange = 192;
  std::ranges::sort(exceptions);
  exceptions.shrink_to_fit();
  newest_ = std::max(newest_, version);
  memory_bytes_ +=
      kMemoryPerRange + range.low.size() + range.high.size() + exceptions.size() * sizeof(uint32_t);
  ranges_[std::move(range.low)] = {std::move(range.high), version, std::move(exceptions)};
}

// If the key before it has gone since, the cell has a newer stamp, or else is the first of its leaf. The
// cursor is then past that key.
bool EqualRows::comes_next(Bytes cursor, Bytes key, Version stamp) const {
  const auto after = ranges_.upper_bound(cursor);
  if (after == ranges_.begin()) return false;
  const auto& [high, version, exceptions] = std::prev(after)->second;
  return (high.empty() || key < high) && stamp <= version &&
         !std::ranges::binary_search(exceptions, crc32c(key));
}

}  // namespace tidemark
