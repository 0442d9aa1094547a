// SHA-256 of many messages at once. One message is a chain in which each round waits for the last, so a
// processor with 512-bit vectors is two or three times as fast with sixteen side by side.
#pragma once

#include <span>

#include "base/hash.h"

namespace tidemark {

constexpr size_t kHashLanes = 16;

// Takes up to kHashLanes messages, best of like sizes, and gives sha256() of each.
std::array<Digest, kHashLanes> sha256_each(std::span<const Bytes> messages);

}  // namespace tidemark
