#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "io/descriptor.h"
#include "io/disk.h"

namespace tidemark::fuzz {

// For parsers that take the path of a real file.
class MemoryFile {
 public:
  explicit MemoryFile(Bytes content) {
    TIDEMARK_CHECK(::write(memory_.get(), content.data(), content.size()) == std::ssize(content));
  }
  [[nodiscard]] Path path() const { return fmt::format("/proc/self/fd/{}", memory_.get()); }

 private:
  Descriptor memory_{::memfd_create("fuzz", MFD_CLOEXEC)};
};

}  // namespace tidemark::fuzz
