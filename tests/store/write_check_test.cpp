#include "io/posix_disk.h"
#include "store/disk/manifest.h"
#include "store/procedures.h"
#include "store/store_fixture.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;

Version make(TestStore& store, const Operation& operation) {
  Commit commit;
  commit.add(operation);
  return store.commit(commit).version;
}

Written written(TestStore& store, Bytes key, Version version) {
  Written found = Written::kNo;
  store.commit(decided_by({}, [&](Decision& decision) { found = decision.written_after(key, version); }));
  return found;
}

TEST(RecentErases, NeverDeniesAnEraseAndStaysSmall) {
  SeededRandom random(1);
  const auto key = [&] {
    const uint64_t number = random.below(300'000);
    return std::string(number % 5 == 0 ? 200 : 0, number % 2 == 0 ? '\xff' : 'a') + std::to_string(number);
  };
  RecentErases erases;
  std::map<std::string, Version> erased;
  for (Version version = 1; version < 300; ++version) {
    RecentErases own;
    for (int left = version == 100 ? 160'000 : 300; left > 0; --left) {
      const std::string low = key();
      const bool range = random.chance(0.05);
      own.note({range ? Kind::kEraseRange : Kind::kErase, low, low + "/z"}, version);
      erased[low] = version;
      if (range) erased[low + "/a"] = version;
    }
    erases.add(own);
  }
  const std::string saved = erases.outline().encode();
  EXPECT_LT(saved.size(), 4096);
  const EraseOutline outline = EraseOutline::decode(saved, 0);
  for (const auto& [each, version] : erased) {
    ASSERT_TRUE(erases.has_erased(each, version - 1) || erases.may_have_forgotten(each, version - 1));
    ASSERT_FALSE(erases.has_erased(each, version));
    ASSERT_FALSE(erases.may_have_forgotten(each, 250));
    ASSERT_GE(outline.last_erase(each), version);
  }
}

TEST(WriteCheck, ARangeDeleteCanBeUndoneAfterOtherDeletesAndARestart) {
  TestStore store;
  store.fill(500, "v");
  const Version bad = make(store, {Kind::kEraseRange, "key", "kez"});
  make(store, {Kind::kPut, TestStore::key(7), "again"});
  make(store, {Kind::kErase, TestStore::key(7)});
  for (int i = 0; i < 2000; ++i) {
    const std::string session = fmt::format("session/{}", i * 7919 % 10'007);
    make(store, {Kind::kPut, session, "v"});
    make(store, {Kind::kErase, session});
  }
  store->checkpoint();
  store.crash();
  for (int i = 0; i < 500; ++i) {
    ASSERT_EQ(written(store, TestStore::key(i), bad - 1), Written::kForgotten);
    ASSERT_EQ(written(store, TestStore::key(i), bad), i == 7 ? Written::kForgotten : Written::kNo) << i;
    make(store, {Kind::kPut, TestStore::key(i), "v"});
  }
}

TEST(WriteCheck, AVersionThatIsAheadFailsAndARehearsedEraseDoesNot) {
  TestStore store;
  const Version version = make(store, {Kind::kPut, "a", "v"});
  EXPECT_EQ(written(store, "a", version + 1), Written::kOffHistory);
  Commit erase;
  erase.erase_range("", "");
  store->rehearse({&erase, 1}, {});
  EXPECT_EQ(written(store, "b", version), Written::kNo);
}

TEST(WriteCheck, AGoldenHeaderHasItsOutline) {
  const Manifest header = read_manifest(posix_disk(), Path(TIDEMARK_GOLDEN) / "0.5.0-erases");
  const EraseOutline outline = EraseOutline::decode(header.erases, header.label.version);
  EXPECT_EQ(outline.last_erase("key"), header.label.version - 1);
  EXPECT_EQ(outline.last_erase("range/1"), header.label.version);
  EXPECT_LT(outline.last_erase("other"), header.label.version - 1);
}

// The file has the commit's operations, as the log does, after the root hash that they led to.
TEST(WriteCheck, AGoldenRebuildGivesItsRootAndIsNoWrite) {
  TestStore store;
  const std::string large(2000, 'x');
  const Version small_put = make(store, {Kind::kPut, "a", "1"});
  const Version large_put = make(store, {Kind::kPut, "b", large});
  Commit rebuild;
  rebuild.clear_page({}, name_for_parts(store->current()->root_hash()));
  rebuild.put_back("a", "1", small_put);
  rebuild.put_back("b", large, large_put);
  rebuild = rebuild.kept_apart();
  ASSERT_FALSE(store.commit(rebuild).error);
  for (int run = 0; run < 2; ++run, store.crash()) {
    const std::string made = std::string(bytes_of(store->current()->root_hash())).append(rebuild.encoded());
    EXPECT_TRUE(made == read_file(posix_disk(), Path(TIDEMARK_GOLDEN) / "0.5.0" / "rebuild.commit"));
    EXPECT_EQ(written(store, "a", small_put), Written::kNo);
    EXPECT_EQ(written(store, "b", small_put), Written::kYes);
    EXPECT_EQ(written(store, "b", large_put), Written::kNo);
    EXPECT_EQ(written(store, "absent", small_put), Written::kNo);
    store.expect_sound();
  }
}

TEST(Refusal, SaysThatNothingChangedOnlyIfNoSendOfTheIdDid) {
  TestStore store;
  const auto with_id = [](Bytes id) {
    Commit commit;
    commit.put("a", "v");
    commit.set_id(id);
    commit.set_since(1);
    return commit;
  };
  const Commit shown = with_id("shown");
  const Commit unshown = with_id("unshown");
  const Version version = store.commit(shown).version;
  store->commit({&unshown, 1});
  const auto refuse = [&](const Commit& commit, InDoubt doubt) {
    const CommitResult result = store->refuse(commit, {Code::kNoSpace, "full"}, doubt);
    return result.error ? std::string(code_name(result.error->code()))
                        : std::to_string(result.version - version);
  };
  for (const InDoubt doubt : {InDoubt::kNothing, InDoubt::kUnshown, InDoubt::kAllButShown}) {
    EXPECT_EQ(refuse(shown, doubt), "0");
    EXPECT_EQ(refuse(unshown, doubt), doubt == InDoubt::kNothing ? "1" : "TIMEOUT");
    EXPECT_EQ(refuse(with_id("new"), doubt), doubt == InDoubt::kAllButShown ? "TIMEOUT" : "NOSPACE");
    EXPECT_EQ(refuse({}, doubt), "NOSPACE");
  }
}

}  // namespace
}  // namespace tidemark
