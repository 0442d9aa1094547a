// The same expectations hold for the real disk and the simulated one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/statvfs.h>

#include "io/posix_disk.h"
#include "support/sim_disk.h"
#include "support/temp_directory.h"

namespace tidemark {
namespace {

class DiskTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { disk.make_directory(root); }

  TempDirectory temporary;
  SimDisk simulated;
  Disk& disk = GetParam() ? system_environment().disk : simulated;
  Path root = disk.canonical(temporary / "a/b");
};

TEST_P(DiskTest, ReadsWhatWasWrittenAndStopsAtTheEnd) {
  const auto file = disk.open(root / "f", Open::kCreate);
  file->write(3, "abc");
  std::string bytes(10, 'x');
  EXPECT_EQ(file->read(1, bytes), 5);
  EXPECT_EQ(bytes.substr(0, 5), std::string("\0\0abc", 5));
  EXPECT_EQ(file->read(100, bytes), 0);
  file->truncate(4);
  EXPECT_EQ(disk.open(root / "f", Open::kCreate)->size(), 4);
}

TEST_P(DiskTest, DiscardKeepsTheSizeAndTheNeighbours) {
  const auto file = disk.open(root / "f", Open::kCreate);
  file->write(0, std::string(3 * 4096, 'x'));
  file->discard(4096, 4096);
  const std::string bytes = read_file(disk, root / "f");
  ASSERT_EQ(bytes.size(), 3 * 4096);
  EXPECT_EQ(bytes.substr(0, 4096) + bytes.substr(8192), std::string(8192, 'x'));
}

TEST_P(DiskTest, ALockHasOneHolder) {
  auto first = disk.open(root / "f", Open::kCreate);
  const auto second = disk.open(root / "f", Open::kExisting);
  EXPECT_TRUE(first->try_lock());
  EXPECT_FALSE(second->try_lock());
  first.reset();
  EXPECT_TRUE(second->try_lock());
}

TEST_P(DiskTest, NamesFiles) {
  replace_file(disk, root / "z", "old");
  replace_file(disk, root / "z", "new");
  disk.make_directory(root / "d");
  disk.remove(root / "missing");
  EXPECT_THAT(disk.list(root), testing::ElementsAre("d", "z"));
  EXPECT_EQ(read_file(disk, root / "z"), "new");
  EXPECT_EQ(disk.canonical(root / "d/../later/"), root / "later");
  EXPECT_GT(disk.free_bytes(root), 0);
}

TEST_P(DiskTest, RefusesWhatIsMissingOrReadOnly) {
  EXPECT_THROW(disk.open(root / "missing", Open::kExisting), Error);
  EXPECT_THROW(disk.open(root / "missing/f", Open::kCreate), Error);
  EXPECT_THROW(disk.list(root / "missing"), Error);
  replace_file(disk, root / "f", "x");
  EXPECT_THROW(disk.open(root / "f", Open::kRead)->write(0, "y"), Error);
}

INSTANTIATE_TEST_SUITE_P(Disks, DiskTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Real" : "Simulated"; });

TEST(SimDisk, PowerLossKeepsSyncedBytesAndAnyMixOfTheRest) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimDisk disk(seed);
    replace_file(disk, "/f", std::string(1536, 'o'));
    disk.open("/f", Open::kExisting)->write(512, std::string(1024, 'n'));
    disk.crash();
    const std::string bytes = read_file(disk, "/f");
    ASSERT_EQ(bytes.substr(0, 512), std::string(512, 'o'));
    outcomes.insert({bytes[512], bytes[1023], bytes[1024]});
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"ooo", "nnn", "oon", "nno", "non"}));
}

TEST(SimDisk, ANameNeedsItsDirectorySynced) {
  SimDisk disk;
  disk.open("/f", Open::kCreate)->sync();
  disk.crash(0);
  EXPECT_FALSE(disk.exists("/f"));
}

TEST(SimDisk, BytesOfAFailedSyncAreReadableButMayNeverLast) {
  int lost = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SimDisk disk(seed);
    replace_file(disk, "/f", "old");
    const auto file = disk.open("/f", Open::kExisting);
    file->write(0, "new");
    disk.fault_after(0, DiskFault::kError);
    EXPECT_THROW(file->sync(), Error);
    file->sync();
    EXPECT_EQ(read_file(disk, "/f"), "new");
    disk.crash(1);
    lost += read_file(disk, "/f") == "old" ? 1 : 0;
  }
  EXPECT_GT(lost, 0);
}

TEST(SimDisk, FillsUpAndGetsRoomBack) {
  SimDisk disk;
  disk.set_capacity(2048);
  const auto file = disk.open("/f", Open::kCreate);
  EXPECT_THROW(file->write(0, std::string(4096, 'x')), Error);
  EXPECT_EQ(disk.bytes_in_use(), 2048);
  file->discard(0, 1024);
  file->write(2048, std::string(1024, 'x'));
  EXPECT_EQ(disk.free_bytes("/"), 0);
}

TEST(ReplaceFile, LeavesTheOldContentOrTheNewAtEveryCrash) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SimDisk disk(seed);
    replace_file(disk, "/f", "old");
    disk.fault_after(seed % 5, DiskFault::kHalt);
    EXPECT_THROW(replace_file(disk, "/f", "new"), Error);
    disk.crash();
    EXPECT_THAT(read_file(disk, "/f"), testing::AnyOf("old", "new"));
  }
}

TEST(PosixDisk, TakesNoErrorAndNoNonsenseForAFullDisk) {
  const auto free_bytes = [](uint64_t block_bytes, uint64_t blocks, uint64_t free) {
    struct statvfs figures{};
    figures.f_frsize = block_bytes;
    figures.f_blocks = blocks;
    figures.f_bavail = free;
    return free_bytes_by(figures);
  };
  EXPECT_EQ(free_bytes(4096, 1000, 2), 8192);
  EXPECT_EQ(free_bytes(4096, 1000, 0), 0);
  EXPECT_EQ(free_bytes(4096, 0, 0), std::nullopt);
  EXPECT_EQ(free_bytes(4096, 1, 0), std::nullopt);
  EXPECT_EQ(free_bytes(0, 1000, 2), std::nullopt);
  EXPECT_EQ(free_bytes(4096, 1000, uint64_t{1} << 52), std::nullopt);
  EXPECT_EQ(free_bytes(4096, UINT64_MAX, 0), std::nullopt);
  EXPECT_EQ(posix_disk().free_bytes("/no/such/directory"), std::nullopt);
}

}  // namespace
}  // namespace tidemark
