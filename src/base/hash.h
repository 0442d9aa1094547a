#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

#include "base/bytes.h"

namespace tidemark {

using Digest = std::array<uint8_t, 32>;

// The SHA-256 of the parts, joined.
Digest sha256(std::initializer_list<Bytes> parts);

// Pass an earlier result as `seed` to continue it.
uint32_t crc32c(Bytes bytes, uint32_t seed = 0);

// CRC-64/XZ, which takes the lowest bit first. The seed is as above.
constexpr uint64_t kCrc64Polynomial = 0xC96C5795D7870F42;
uint64_t crc64(Bytes bytes, uint64_t seed = 0);

}  // namespace tidemark
