// A slice's definition rides in a config entry, and so has the order and durability of a commit. It lies in
// one slot of Config::revoked, as release 0.5.0 has it. Members go through that list by position, so the slot
// stays where it is, and the next entry only empties it.
#pragma once

#include <algorithm>

#include "group/config.h"

namespace tidemark::group {

constexpr Bytes kFullSlot = "slice:";
constexpr Bytes kEmptySlot = ".no-slice";

inline bool is_slice_slot(Bytes name) { return name.starts_with(kFullSlot) || name == kEmptySlot; }

// A SignedSlice's encoding, or empty.
inline Bytes logged_slice(const Config& config) {
  const auto slot = std::ranges::find_if(config.revoked, is_slice_slot);
  return slot == config.revoked.end() || *slot == kEmptySlot ? Bytes()
                                                             : Bytes(*slot).substr(kFullSlot.size());
}

inline Config with_logged_slice(Config config, Bytes definition) {
  const auto found = std::ranges::find_if(config.revoked, is_slice_slot);
  std::string& slot = found == config.revoked.end() ? config.revoked.emplace_back() : *found;
  slot.assign(definition.empty() ? kEmptySlot : kFullSlot).append(definition);
  return config;
}

}  // namespace tidemark::group
