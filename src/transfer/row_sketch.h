// A sketch of a set of rows: an endless series of sums of their hashes. From the first sums of two sets, one
// can list the rows that only one set has. That takes about 1.4 sums for each such row, however many the sets
// share. It is the rateless invertible Bloom table of Yang, Gilad and Alizadeh (SIGCOMM 2024).
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace tidemark {

constexpr size_t kMostRowSums = size_t{1} << 17;

// 40 bits of a row's checksum, above 24 that tell such a hash from a sum of several.
uint64_t row_hash(uint64_t checksum);

// The sums from `first` up to `end`, which is at most kMostRowSums.
std::vector<uint64_t> row_sums(std::span<const uint64_t> hashes, size_t first, size_t end);

// The hashes, sorted, that are in only one of `own` and the set whose first sums these are. Nothing if the
// sums are too few.
std::optional<std::vector<uint64_t>> rows_apart(std::span<const uint64_t> own,
                                                std::span<const uint64_t> sums);

}  // namespace tidemark
