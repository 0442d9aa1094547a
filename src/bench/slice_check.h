#pragma once

#include <optional>

#include "bench/endpoint.h"

namespace tidemark::bench {

// What is wrong with a ship's slice, if anything. Fails unless both nodes rest at one version.
std::optional<std::string> find_slice_fault(const Endpoint& ship, const Endpoint& primary);

}  // namespace tidemark::bench
