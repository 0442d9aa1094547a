#include "io/residency.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>

#include "io/descriptor_reserve.h"
#include "io/posix_disk.h"
#include "support/temp_directory.h"

namespace tidemark {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;

TEST(Residency, KnowsWhatWasJustWrittenFromWhatWasNeverRead) {
  const TempDirectory directory;
  const auto file = posix_disk().open(directory.path() / "file", Open::kCreate);
  const Descriptor descriptor = open_descriptor(directory.path() / "file", O_RDWR);
  Residency residency(descriptor.get());
  EXPECT_FALSE(residency.in_memory(kGiB - 100, 200));
  file->write(kGiB - 100, std::string(200, 'x'));
  EXPECT_TRUE(residency.in_memory(kGiB - 100, 200));
  EXPECT_FALSE(residency.in_memory(kGiB / 2, 4096));
  EXPECT_FALSE(residency.in_memory(2 * kGiB, 4096));
}

TEST(Residency, DoesNotKeepTheFileLocked) {
  const TempDirectory directory;
  const auto file = posix_disk().open(directory.path() / "file", Open::kCreate);
  file->write(0, "x");
  Descriptor locked = open_descriptor(directory.path() / "file", O_RDWR);
  ASSERT_EQ(::flock(locked.get(), LOCK_EX), 0);
  Residency residency(locked.get());
  EXPECT_TRUE(residency.in_memory(0, 1));
  locked = Descriptor();
  EXPECT_TRUE(file->try_lock());
}

TEST(Residency, AFileSystemWithoutPromptReadsStillGivesWhatItHolds) {
  const Path path = fmt::format("/dev/shm/tidemark-residency-{}", getpid());
  const auto file = posix_disk().open(path, Open::kCreate);
  posix_disk().remove(path);
  file->write(5000, "cargo");
  std::string found(5, '\0');
  EXPECT_TRUE(file->read_if_in_memory(5000, found));
  EXPECT_EQ(found, "cargo");
  EXPECT_FALSE(file->read_if_in_memory(5001, found));
}

}  // namespace
}  // namespace tidemark
