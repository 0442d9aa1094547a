// The signature scheme, on raw bytes.
#pragma once

#include <array>

#include "base/bytes.h"

namespace tidemark::ed25519 {

using Key = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;

Signature sign(const Key& secret, const Key& public_key, Bytes message);
bool verify(const Key& public_key, Bytes message, const Signature& signature);

}  // namespace tidemark::ed25519
