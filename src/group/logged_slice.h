// A slice's definition rides in a config entry, and so has the order and durability of a commit. It lies in
// one slot of Config::revoked, which members of release 0.4.0 keep and pass over, since no token has such a
// name. Those go by position, so the slot stays where it is, and the next entry only empties it.
#pragma once

#include <algorithm>

#include "group/config.h"

namespace tidemark::group {

constexpr Bytes kSliceSlot = "slice:";

inline bool is_slice_slot(Bytes name) { return name.starts_with(kSliceSlot); }

// A SignedSlice's encoding, or empty.
inline Bytes logged_slice(const Config& config) {
  const auto slot = std::ranges::find_if(config.revoked, is_slice_slot);
  return slot == config.revoked.end() ? Bytes() : Bytes(*slot).substr(kSliceSlot.size());
}

inline Config with_logged_slice(Config config, Bytes definition) {
  const auto slot = std::ranges::find_if(config.revoked, is_slice_slot);
  (slot == config.revoked.end() ? config.revoked.emplace_back() : *slot)
      .assign(kSliceSlot)
      .append(definition);
  return config;
}

}  // namespace tidemark::group
