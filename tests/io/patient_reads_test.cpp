// The real file, over a made-up device and clock. CMakeLists.txt has the linker divert the calls below.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "io/posix_disk.h"
#include "io/read_pace.h"
#include "support/temp_directory.h"

namespace tidemark {

using namespace std::chrono_literals;

namespace {

// It caches nothing, so a hint and the read that follows it both reach it.
struct Device {
  Instant now{1h};
  Duration read_time{};
  Duration slept{};
  uint64_t bytes_read = 0;
};

// Without one, as in every other test, the calls go to the system.
thread_local std::optional<Device> device;

}  // namespace

ssize_t real_pread(int, void*, size_t, off_t) asm("__real_pread");
ssize_t fake_pread(int descriptor, void* into, size_t size, off_t offset) asm("__wrap_pread");
ssize_t fake_pread(int descriptor, void* into, size_t size, off_t offset) {
  if (!device) return real_pread(descriptor, into, size, offset);
  device->now += device->read_time;
  device->bytes_read += size;
  return static_cast<ssize_t>(size);
}

int real_fadvise(int, off_t, off_t, int) asm("__real_posix_fadvise");
int fake_fadvise(int descriptor, off_t offset, off_t size, int advice) asm("__wrap_posix_fadvise");
int fake_fadvise(int descriptor, off_t offset, off_t size, int advice) {
  if (!device) return real_fadvise(descriptor, offset, size, advice);
  device->bytes_read += static_cast<uint64_t>(size);
  return 0;
}

int real_getrusage(int, rusage*) asm("__real_getrusage");
int fake_getrusage(int who, rusage* usage) asm("__wrap_getrusage");
int fake_getrusage(int who, rusage* usage) {
  if (!device) return real_getrusage(who, usage);
  usage->ru_inblock = static_cast<long>(device->bytes_read / 512);  // NOLINT(*-union-access): glibc's layout
  return 0;
}

int real_nanosleep(const timespec*, timespec*) asm("__real_nanosleep");
int fake_nanosleep(const timespec* time, timespec* left) asm("__wrap_nanosleep");
int fake_nanosleep(const timespec* time, timespec* left) {
  if (!device) return real_nanosleep(time, left);
  const Duration pause = std::chrono::seconds(time->tv_sec) + std::chrono::nanoseconds(time->tv_nsec);
  device->now += pause;
  device->slept += pause;
  return 0;
}

Instant real_steady_now() asm("__real_" STEADY_NOW);
Instant fake_steady_now() asm("__wrap_" STEADY_NOW);
Instant fake_steady_now() { return device ? device->now : real_steady_now(); }

namespace {

class WalkWithoutHints : public testing::Test {
 protected:
  static constexpr size_t kReads = 20;
  static constexpr size_t kReadBytes = 4096;

  void SetUp() override { device.emplace(); }
  void TearDown() override { device.reset(); }

  // The walk and somebody else read by turns.
  void walk_beside_reads_of(Duration time) {
    for (size_t turn = 0; turn < kReads; ++turn) {
      read(time);
      const PatientReads patient;
      read(100us);
    }
  }

 private:
  void read(Duration time) {
    device->read_time = time;
    std::array<char, kReadBytes> bytes{};
    ASSERT_EQ(file_->read(0, bytes), kReadBytes);
  }

  TempDirectory directory_;
  // It is empty, so the system has none of it in memory.
  std::unique_ptr<File> file_ = posix_disk().open(directory_.path() / "file", Open::kCreate);
};

// Only hints used to count, so such a walk was never taken for the cause of a jam.
TEST_F(WalkWithoutHints, IsPacedOnceOthersWait) {
  walk_beside_reads_of(100us);
  EXPECT_EQ(device->slept, 0s);
  walk_beside_reads_of(50ms);
  walk_beside_reads_of(100us);
  EXPECT_GT(device->slept, 100ms);
}

TEST_F(WalkWithoutHints, ReadsEachByteOnceWhileNobodyWaits) {
  walk_beside_reads_of(100us);
  EXPECT_EQ(device->bytes_read, 2 * kReads * kReadBytes);
}

}  // namespace
}  // namespace tidemark
