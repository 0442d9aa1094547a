#include "bench/disk_space.h"

#include <sys/stat.h>

namespace tidemark::bench {

double directory_bytes(const std::filesystem::path& directory) {
  double bytes = 0;
  std::error_code vanished;
  for (std::filesystem::recursive_directory_iterator entry(directory, vanished), end; entry != end;
       entry.increment(vanished)) {
    struct stat status{};
    if (stat(entry->path().c_str(), &status) == 0) bytes += static_cast<double>(status.st_blocks) * 512;
  }
  return bytes;
}

}  // namespace tidemark::bench
