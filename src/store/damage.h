#pragma once

#include <string>
#include <vector>

#include "store/snapshot.h"

namespace tidemark {

// A page of the current version that cannot be read, or a leaf with large values that cannot.
struct Damage {
  KeyRange range;
  Version birth = 0;
  Digest hash{};
  std::vector<Damage> values{};  // if the leaf itself is sound
  bool is_value = false;         // it is one of those, and its range holds its key alone
  uint64_t where = 0;            // as in the Ref
  bool read_failed = false;      // so its bytes may be sound
};

// In the place of the page's birth, this lets Commit::clear_page clear any part of its range. What lies on
// either side of that part becomes a lost page of its own. No version is so high.
inline Version name_for_parts(const Digest& page) {
  return load_fixed<uint64_t>(bytes_of(page).data()) | uint64_t{1} << 63;
}

// With the bad values in the place of each sound leaf: just what cannot be read.
std::vector<Damage> unreadable_parts(const std::vector<Damage>& damage);

struct VerifyReport {
  uint64_t pages = 0;
  uint64_t keys = 0;
  uint64_t key_value_bytes = 0;
  std::vector<std::string> problems;  // empty if the store is sound
};

}  // namespace tidemark
