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

TEST_F(Restore, OneThatIsRefusedLeavesATailThatLooksTorn) {
  commit(head, put("last", "the mark" + std::string(100, '.')));
  head.kill();
  const auto files = [&] {
    std::map<Path, std::string> contents;
    for (const Path& each : head.disk.files("/m")) contents[each] = read_file(head.disk, each);
    return contents;
  };
  for (const auto& [path, content] : files()) {
    if (const size_t at = content.find("the mark"); at != std::string::npos) head.disk.ruin(path, at);
  }
  const auto before = files();
  const RestoreChecks refuse{.approve = [&](const JumpPlan& plan) -> Approval {
    EXPECT_EQ(plan.kept.version, lost);
    fail(Code::kConflict, "a follower has more");
  }};
  EXPECT_EQ(code_thrown_by([&] { restore_directory(head.environment, head.options, {}, {}, refuse); }),
            Code::kConflict);
  EXPECT_TRUE(files() == before);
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
