// A page that the disk does not read throws kCorrupt as one with wrong bytes does, since both are mended
// alike. But it may be read later, so whoever is about to give something up for it must tell them apart.
#pragma once

#include <chrono>
#include <cstdint>

namespace tidemark {

// How long reads must have failed before that.
constexpr std::chrono::seconds kPatienceWithDisk(30);

// Watches the reads of this thread.
class FailedReads {
 public:
  static void note() { ++count(); }
  [[nodiscard]] bool any() const { return count() != before_; }

 private:
  static uint64_t& count() {
    thread_local constinit uint64_t failed = 0;
    return failed;
  }

  uint64_t before_ = count();
};

}  // namespace tidemark
