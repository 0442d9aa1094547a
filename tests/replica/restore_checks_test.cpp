// A restore verifies before it gives anything up.
#include "replica/restore_rig.h"
#include "transfer/body_file.h"

namespace tidemark {
namespace {

TEST_F(Restore, ATornCopyKeepsItsLogWhenItIsRefused) {
  head.stop();
  const std::string early = read_file(head.disk, "/m/db/data");
  start_primary(head);
  write(600);
  head.stop();
  start_primary(head);
  const Version last = write(10);
  head.kill();
  const std::string whole = read_file(head.disk, "/m/db/data");
  replace_file(head.disk, "/m/db/data", early);
  EXPECT_EQ(code_thrown_by([&] { restore(head); }), Code::kCorrupt);
  replace_file(head.disk, "/m/db/data", whole);
  start_primary(head);
  EXPECT_EQ(head.shown().version, last);
}

TEST_F(Restore, ABackupWithSoundChecksumsAndOtherPagesLeavesTheDataAlone) {
  const auto chunks_of = [](const std::string& content, const std::function<void(BodyFileReader&)>& use) {
    BodyFileReader reader(
        [rest = Bytes(content)](std::span<char> into) mutable {
          const size_t size = rest.copy(into.data(), into.size());
          rest.remove_prefix(size);
          return size;
        },
        BodyFileKind::kBackup);
    use(reader);
  };
  std::string header;
  chunks_of(file, [&](BodyFileReader& reader) { header = reader.header(); });
  std::string mixed;
  BodyFileWriter writer([&](Bytes bytes) { mixed += bytes; }, BodyFileKind::kBackup, header);
  chunks_of(backup(head), [&](BodyFileReader& reader) {
    while (const auto chunk = reader.next()) writer.append(*chunk);
  });
  writer.finish();
  head.stop();
  EXPECT_EQ(code_thrown_by([&] { restore(head, mixed); }), Code::kCorrupt);
  start_primary(head);
  EXPECT_EQ(head.shown().version, lost);
}

TEST_F(Restore, ADamagedCopyIsRefusedAndLeftAsItWas) {
  rot_leaf(head, 100);
  EXPECT_EQ(code_thrown_by([&] { restore(head); }), Code::kCorrupt);
  start_primary(head);
  EXPECT_EQ(head.shown().version, lost);
  head.stop();
  EXPECT_EQ(restore_directory(head.environment, head.options, {}, {}, {.accept_damaged_pages = true}).from,
            lost);
}

}  // namespace
}  // namespace tidemark
