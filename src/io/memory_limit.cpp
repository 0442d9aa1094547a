#include "io/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "io/control_groups.h"

namespace tidemark {

uint64_t usable_memory_bytes(const std::filesystem::path& root) {
  uint64_t least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * static_cast<uint64_t>(getpagesize());
  for (const std::filesystem::path& group : control_groups(root, "memory")) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      // "max" stands for no limit.
      if (uint64_t limit = 0; std::ifstream(group / name) >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

uint64_t resident_bytes() {
  uint64_t size = 0;
  uint64_t resident = 0;
  uint64_t of_files = 0;
  std::ifstream("/proc/self/statm") >> size >> resident >> of_files;
  return (resident - of_files) * static_cast<uint64_t>(getpagesize());
}

}  // namespace tidemark
