#pragma once

#include <cstdint>

namespace tidemark {

// Of changes to leaves that were not read.
struct BlindCount {
  void add(const BlindCount& more) {
    changes += more.changes;
    scattered += more.scattered;
  }

  uint64_t changes = 0;
  uint64_t scattered = 0;  // so long after the leaf's last change that no warm cache would have had it either
};

}  // namespace tidemark
