// Little-endian encoding, and bounds-checked decoding, for every stored and sent format.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/error.h"

namespace tidemark {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::string_view;

template <class T>
concept Plain = std::has_unique_object_representations_v<T>;

template <Plain T>
T load_fixed(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <Plain T>
void store_fixed(char* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

template <Plain T>
Bytes bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <Plain T>
void put_fixed(std::string& out, const T& value) {
  out.append(bytes_of(value));
}

inline void put_varint(std::string& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

// The length as a varint, then the bytes.
inline void put_sized(std::string& out, Bytes bytes) {
  put_varint(out, bytes.size());
  out.append(bytes);
}

// Throws Error(kCorrupt) instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(Bytes bytes) : rest_(bytes) {}

  Bytes take(uint64_t size) {
    if (size > rest_.size()) fail(Code::kCorrupt, "a record ends early");
    const Bytes taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  template <Plain T>
  T fixed() {
    return load_fixed<T>(take(sizeof(T)).data());
  }
  uint64_t varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = fixed<uint8_t>();
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    fail(Code::kCorrupt, "a number in a record is too long");
  }
  Bytes sized() { return take(varint()); }
  [[nodiscard]] Bytes rest() const { return rest_; }
  [[nodiscard]] bool done() const { return rest_.empty(); }

 private:
  Bytes rest_;
};

inline size_t common_prefix(Bytes a, Bytes b) {
  const size_t limit = std::min(a.size(), b.size());
  size_t length = 0;
  for (; length + sizeof(uint64_t) <= limit; length += sizeof(uint64_t)) {
    const uint64_t differing =
        load_fixed<uint64_t>(a.data() + length) ^ load_fixed<uint64_t>(b.data() + length);
    if (differing != 0) return length + std::countr_zero(differing) / 8;
  }
  while (length < limit && a[length] == b[length]) ++length;
  return length;
}

// As a.compare(b), without a call: keys in a page mostly differ within their first bytes.
inline int compare(Bytes a, Bytes b) {
  const size_t shared = common_prefix(a, b);
  if (shared == a.size() || shared == b.size())
    return static_cast<int>(a.size() > shared) - static_cast<int>(b.size() > shared);
  return static_cast<uint8_t>(a[shared]) - static_cast<uint8_t>(b[shared]);
}

std::string to_hex(Bytes bytes);

}  // namespace tidemark
