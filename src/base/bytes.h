// Little-endian encoding, and bounds-checked decoding, for every stored and sent format.
#pragma once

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

size_t common_prefix(Bytes a, Bytes b);
std::string to_hex(Bytes bytes);

}  // namespace tidemark
