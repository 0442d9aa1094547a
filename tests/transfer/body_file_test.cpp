#include "transfer/body_file.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string sample_file() {
  std::string file;
  BodyFileWriter writer([&](Bytes bytes) { file.append(bytes); }, BodyFileKind::kBackup, "header");
  writer.append("first");
  writer.append("other");
  writer.finish();
  return file;
}

std::vector<std::string> read_all(Bytes file, BodyFileKind kind = BodyFileKind::kBackup) {
  BodyFileReader reader(
      [&](std::span<char> into) {
        const size_t size = file.copy(into.data(), into.size());
        file.remove_prefix(size);
        return size;
      },
      kind);
  std::vector records{reader.header()};
  while (auto chunk = reader.next()) records.push_back(*chunk);
  return records;
}

TEST(BodyFile, ReadsWhatWasWritten) {
  EXPECT_THAT(read_all(sample_file()), testing::ElementsAre("header", "first", "other"));
}

TEST(BodyFile, RefusesEveryCutAndEveryChangedByte) {
  const std::string file = sample_file();
  for (size_t at = 0; at < file.size(); ++at) {
    EXPECT_THROW(read_all(file.substr(0, at)), Error) << at;
    std::string changed = file;
    changed[at] ^= 1;
    EXPECT_THROW(read_all(changed), Error) << at;
  }
}

TEST(BodyFile, RefusesAMissingRecord) {
  std::string file = sample_file();
  file.erase(file.find("first") - 4, 13);
  EXPECT_THAT([&] { read_all(file); }, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST(BodyFile, NamesAWrongKindOrFormat) {
  std::string file = sample_file();
  EXPECT_THAT([&] { read_all(file, BodyFileKind::kDelta); }, ThrowsMessage<Error>(HasSubstr("is a backup")));
  file[8] = 9;
  EXPECT_THAT([&] { read_all(file); }, ThrowsMessage<Error>(HasSubstr("format 9")));
}

}  // namespace
}  // namespace tidemark
