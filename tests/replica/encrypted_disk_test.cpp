#include "replica/offline/encrypted_disk.h"

#include <gtest/gtest.h>

#include "support/sim_environment.h"

namespace tidemark {
namespace {

TEST(EncryptedDisk, ReadsBackAnyWritesAndLeavesNoneOfThemReadable) {
  SimEnvironment machine;
  machine.disk.make_directory("/temp");
  const auto disk = make_encrypted_disk(machine.disk, machine.random);
  auto file = disk->open("/temp/first", Open::kCreate);
  std::string model;
  for (int round = 0; round < 500; ++round) {
    const size_t offset = machine.random.skewed(0, 20'000);
    if (round % 10 == 0) {
      file->truncate(offset);
      model.resize(offset);
    } else {
      const std::string bytes = machine.random.bytes(machine.random.skewed(1, 3000));
      file->write(offset, bytes);
      model.resize(std::max(model.size(), offset + bytes.size()));
      model.replace(offset, bytes.size(), bytes);
    }
    const size_t from = std::min<size_t>(machine.random.skewed(0, 20'000), model.size());
    std::string part(1500, 'x');
    part.resize(file->read(from, part));
    ASSERT_EQ(part, model.substr(from, 1500)) << round;
  }
  file->write(model.size(), "a secret record");
  disk->rename("/temp/first", "/temp/second");
  EXPECT_EQ(read_file(*disk, "/temp/second"), model + "a secret record");
  EXPECT_FALSE(read_file(machine.disk, "/temp/second").contains("secret"));
}

}  // namespace
}  // namespace tidemark
