// etcd's own rate of writes, to compare a group's with.
#pragma once

#include "bench/crowd.h"

namespace tidemark::bench {

// Clients that each put 256 bytes under a random key and wait for the reply. Returns the latencies.
Histogram run_etcd_puts(const std::string& address, const CrowdPlan& plan);

}  // namespace tidemark::bench
