#include "io/memory_limit.h"

#include <gtest/gtest.h>

#include "fake_root.h"

namespace tidemark {
namespace {

uint64_t memory_with(FakeRoot::Files files) { return usable_memory_bytes(FakeRoot(files).path()); }

TEST(MemoryLimit, TheTightestLimitOfAGroupAndItsParentsCounts) {
  EXPECT_EQ(memory_with({{"proc/self/cgroup", "0::/a/b/c\n"},
                         {"sys/fs/cgroup/a/memory.max", "90000000\n"},
                         {"sys/fs/cgroup/a/b/memory.high", "70000000\n"},
                         {"sys/fs/cgroup/a/b/c/memory.max", "max\n"}}),
            70'000'000U);
}

TEST(MemoryLimit, AContainerOnVersion1SeesItsGroupAsTheRoot) {
  EXPECT_EQ(memory_with({{"proc/self/cgroup", "4:memory:/docker/abc\n3:cpu,cpuacct:/docker/abc\n"},
                         {"sys/fs/cgroup/memory/memory.limit_in_bytes", "50000000\n"}}),
            50'000'000U);
}

TEST(MemoryLimit, WithoutALimitItIsTheMachines) {
  std::string name;
  uint64_t kilobytes = 0;
  std::ifstream("/proc/meminfo") >> name >> kilobytes;
  ASSERT_EQ(name, "MemTotal:");
  const uint64_t machine = memory_with({});
  // A container may be shown less there.
  EXPECT_GE(machine, kilobytes * 1000);
  EXPECT_EQ(memory_with({{"proc/self/cgroup", "1:memory:/\n0::/\n"},
                         {"sys/fs/cgroup/memory.max", "max\n"},
                         {"sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n"}}),
            machine);
}

}  // namespace
}  // namespace tidemark
