// A run is a pure function of its seed. Each throws Violation if a promise is broken.
#pragma once

#include "sim/model/expect.h"

namespace tidemark::sim {

Tally run_store_seed(uint64_t seed);
Tally run_cluster_seed(uint64_t seed);
Tally run_group_seed(uint64_t seed);
Tally run_returns_seed(uint64_t seed);
Tally run_ships_seed(uint64_t seed);
Tally run_slices_seed(uint64_t seed);
Tally run_starts_seed(uint64_t seed);

}  // namespace tidemark::sim
