// Tells whether part of a file is in the system's cache. RWF_NOWAIT starts to read what it does not find, and
// overlayfs and tmpfs refuse it. This maps the file only to ask mincore(2), and never touches the mapping.
// Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <shared_mutex>

namespace tidemark {

class Residency {
 public:
  explicit Residency(int descriptor) : descriptor_(descriptor) {}
  Residency(const Residency&) = delete;
  ~Residency();

  // False also if it cannot tell.
  bool in_memory(uint64_t offset, uint64_t size);

 private:
  // Null if it cannot be mapped.
  char* window(uint64_t index);

  const int descriptor_;
  std::shared_mutex mutex_;
  std::map<uint64_t, char*> windows_;
};

}  // namespace tidemark
