#include "io/cores.h"

#include <gtest/gtest.h>

#include "fake_root.h"

namespace tidemark {
namespace {

std::optional<unsigned> quota_with(FakeRoot::Files files) { return quota_in_cores(FakeRoot(files).path()); }

TEST(Cores, TheTightestQuotaOfAGroupAndItsParentsCounts) {
  EXPECT_EQ(quota_with({{"proc/self/cgroup", "0::/a/b/c\n"},
                        {"sys/fs/cgroup/a/cpu.max", "150000 100000\n"},
                        {"sys/fs/cgroup/a/b/cpu.max", "800000 100000\n"},
                        {"sys/fs/cgroup/a/b/c/cpu.max", "max 100000\n"}}),
            2U);
}

TEST(Cores, AContainerOnVersion1SeesItsGroupAsTheRoot) {
  EXPECT_EQ(quota_with({{"proc/self/cgroup", "4:cpuset:/x\n3:cpu,cpuacct:/docker/abc\n"},
                        {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "20000\n"},
                        {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}}),
            1U);
}

TEST(Cores, ThereMayBeNoQuota) {
  EXPECT_EQ(quota_with({}), std::nullopt);
  EXPECT_EQ(quota_with({{"proc/self/cgroup", "1:cpu:/\n0::/\n"},
                        {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n"},
                        {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}}),
            std::nullopt);
}

}  // namespace
}  // namespace tidemark
