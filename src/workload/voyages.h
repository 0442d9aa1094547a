// The layout of the workload `voyages`, in which each ship's cargo lies under one prefix.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tidemark::workload {

constexpr unsigned kVoyages = 200;
// Every ship holds these keys too.
constexpr Bytes kPortsPrefix = "ports/";

// As "v/017/", which is as long as the ports' prefix. The first voyage is the busiest.
std::string voyage_prefix(unsigned voyage);

}  // namespace tidemark::workload
