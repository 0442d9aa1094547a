#include "io/environment.h"

#include <openssl/rand.h>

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
    if (RAND_bytes_ex(nullptr, reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), 0) != 1) {
      fail(Code::kIo, "the system gives no random numbers");
    }
  }
};

}  // namespace

Environment system_environment() {
  static SystemClock clock;
  static SystemRandom random;
  return {posix_disk(), clock, random};
}

}  // namespace tidemark
