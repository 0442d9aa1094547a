// A quick hash for the short texts that a packer looks up. It is not part of any format.
#pragma once

#include "base/bytes.h"

namespace tidemark::columns {

inline uint64_t mix(uint64_t hash, uint64_t word) {
  const auto product = static_cast<unsigned __int128>(hash ^ word) * 0x9e3779b97f4a7c15;
  return static_cast<uint64_t>(product >> 64) + static_cast<uint64_t>(product) + 1;
}

// As a == b, but with no call, which would cost more than comparing most of them.
inline bool same_text(Bytes a, Bytes b) {
  const size_t size = a.size();
  if (size != b.size()) return false;
  const auto differ = [&]<class Word>(Word, size_t at) {
    return load_fixed<Word>(a.data() + at) ^ load_fixed<Word>(b.data() + at);
  };
  if (size > 16) return a == b;
  if (size >= 8) return (differ(uint64_t{}, 0) | differ(uint64_t{}, size - 8)) == 0;
  if (size >= 4) return (differ(uint32_t{}, 0) | differ(uint32_t{}, size - 4)) == 0;
  return size == 0 || (differ(uint8_t{}, 0) | differ(uint8_t{}, size / 2) | differ(uint8_t{}, size - 1)) == 0;
}

struct SameText {
  bool operator()(Bytes a, Bytes b) const { return same_text(a, b); }
};

struct TextHash {
  using is_avalanching = void;

  uint64_t operator()(Bytes text) const {
    const char* at = text.data();
    const size_t size = text.size();
    uint64_t hash = size << 56;
    if (size >= 8) {
      for (const char* const last = at + size - 8; at < last; at += 8)
        hash = mix(hash, load_fixed<uint64_t>(at));
      return mix(mix(hash, load_fixed<uint64_t>(text.data() + size - 8)), 0);
    }
    uint64_t word = 0;
    if (size >= 4) {
      word = load_fixed<uint32_t>(at) | uint64_t{load_fixed<uint32_t>(at + size - 4)} << 8 * (size - 4);
    } else {
      for (const char byte : text) word = word << 8 | static_cast<uint8_t>(byte);
    }
    return mix(mix(hash, word), 0);
  }
};

}  // namespace tidemark::columns
