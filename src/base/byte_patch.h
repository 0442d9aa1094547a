// Bytes encoded against older ones: new bytes, and copies from anywhere in the old.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace tidemark {

// False if the patch would have more than `most_bytes`.
bool make_byte_patch(Bytes old_value, Bytes new_value, size_t most_bytes, std::string& patch);
struct ByteCopy {
  uint64_t at = 0;    // in the new value
  uint64_t from = 0;  // in the old
  uint64_t size = 0;
};
// For one who knows what the two have in common. The copies ascend in the new value, and do not overlap
// there.
std::string byte_patch_with(std::span<const ByteCopy> copies, Bytes new_value);
// Appends it, or lengthens the last one.
void add_copy(std::vector<ByteCopy>& copies, const ByteCopy& copy);
// Searches only a part of each value, which begin at `from` and `at`.
void find_copies(Bytes old_part, uint64_t from, Bytes new_part, uint64_t at, std::vector<ByteCopy>& copies);
// As common_prefix(), and faster where that is hundreds of bytes.
size_t long_common_prefix(Bytes old_rest, Bytes rest);
// False if the patch does not fit the old value, or makes more than `most_bytes`. Throws kCorrupt if it is
// cut.
[[nodiscard]] bool apply_byte_patch(Bytes old_value, Bytes patch, size_t most_bytes, std::string& value);
// One patch that has the effect of `first` and then `second`. Throws kCorrupt if they do not fit each other.
std::string join_byte_patches(Bytes first, Bytes second);

}  // namespace tidemark
