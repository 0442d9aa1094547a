#include "io/environment.h"

#include <sys/random.h>
#include <unistd.h>

#include <ctime>

#include "io/posix_disk.h"

namespace tidemark {
namespace {

class SystemClock final : public Clock {
 public:
  // std::chrono::steady_clock stands still while the machine is suspended.
  Instant now() override {
    timespec time{};
    TIDEMARK_CHECK(::clock_gettime(CLOCK_BOOTTIME, &time) == 0);
    return Instant(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  }
  uint64_t unix_micros() override {
    const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
    return static_cast<uint64_t>(std::chrono::duration_cast<std::chrono::microseconds>(since_epoch).count());
  }
};

class SystemRandom final : public Random {
 public:
  void fill(std::span<char> bytes) override {
    while (!bytes.empty()) {
      const ssize_t got = TEMP_FAILURE_RETRY(::getrandom(bytes.data(), bytes.size(), 0));
      if (got < 0) fail(Code::kIo, "the system gives no random numbers");
      bytes = bytes.subspan(got);
    }
  }
};

}  // namespace

Environment system_environment() {
  // Like the disk and the scheduler, never destroyed: a store may live until the process exits.
  static auto& clock = *new SystemClock;
  static auto& random = *new SystemRandom;
  return {posix_disk(), clock, random};
}

}  // namespace tidemark
