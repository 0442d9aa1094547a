#include <fstream>

#include "library/database_fixture.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

class LostCommits : public DatabaseTest {
 protected:
  void put_back() {
    fs::remove_all(directory_);
    fs::copy(old_, directory_);
  }
  uint64_t put(const std::string& key, const DatabaseOptions& options = {}) {
    return Database(directory_, options).commit(Batch().put(key, "1"));
  }

  Path old_ = scratch_ / "old";
};

TEST_F(LostCommits, AnOlderCopyIsRefusedUntilItIsAcceptedAndThenReusesNoVersion) {
  const uint64_t first = put("a");
  fs::copy(directory_, old_);
  const uint64_t lost = put("b");
  put_back();
  for (int tries = 0; tries < 2; ++tries) EXPECT_THAT([&] { put("c"); }, fails_with(Kind::kCorrupt));
  EXPECT_GT(put("c", {.accept_loss = true}), lost);
  Database database(directory_);
  EXPECT_EQ(database.view().get("a"), "1");
  EXPECT_THAT([&] { database.commit(Batch().put("b", "1").set_id("b", first)); }, fails_with(Kind::kUnknown));
}

TEST_F(LostCommits, AConflictThatAnOlderCopyLacksIsNotTakenForANewCommit) {
  // In one run, since the skip of another would be a version that the copy lacks.
  std::optional<Database> database(std::in_place, directory_);
  const uint64_t since = database->commit(Batch().put("a", "1"));
  fs::copy(directory_, old_);
  const auto claim = [&] { database->commit(Batch().require_absent("a").put("a", "2").set_id("x", since)); };
  EXPECT_THAT(claim, fails_with(Kind::kConflict));
  database.reset();
  put_back();
  Database(directory_).commit(Batch().erase("a"));
  database.emplace(directory_);
  EXPECT_THAT(claim, fails_with(Kind::kUnknown));
}

TEST_F(LostCommits, MovingCopyingAndStartingAnewRaiseNoAlarm) {
  const uint64_t version = put("a");
  fs::copy(directory_, old_);
  const uint64_t later = put("b");
  EXPECT_GT(later, version);
  EXPECT_EQ(Database(old_).view().version(), version);
  fs::rename(directory_, scratch_ / "moved");
  EXPECT_EQ(Database(scratch_ / "moved").view().version(), later);
  EXPECT_EQ(put("c"), version);
  put("d");
  fs::remove_all(directory_);
  EXPECT_EQ(put("e"), version);
}

// A folder with a database and its state directory, of which one is in place and the other aside.
class TwoFolders : public LostCommits {
 protected:
  TwoFolders() {
    directory_ = folder_ / "db";
    commit("a");
    fs::rename(folder_, old_);
    fs::create_directory(folder_);
    fs::copy(old_ / "db", directory_);
  }
  void swap() {
    fs::rename(folder_, scratch_ / "swapping");
    fs::rename(old_, folder_);
    fs::rename(scratch_ / "swapping", old_);
  }
  uint64_t commit(const std::string& key, bool accept_loss = false) {
    return put(key, {.state_directory = folder_ / "state", .accept_loss = accept_loss});
  }
  void only_open() { Database(directory_, {.state_directory = folder_ / "state"}); }

  Path folder_ = scratch_ / "app";
};

TEST_F(TwoFolders, EachIsRefusedOnceTheOtherHasCommitted) {
  only_open();
  const uint64_t lost = commit("b");
  swap();
  for (int tries = 0; tries < 2; ++tries) EXPECT_THAT([&] { only_open(); }, fails_with(Kind::kCorrupt));
  EXPECT_GT(commit("c", true), lost);
  EXPECT_NO_THROW(commit("d"));
  swap();
  EXPECT_THAT([&] { only_open(); }, fails_with(Kind::kCorrupt));
}

TEST_F(TwoFolders, ACopyThatOnlyReadsStopsNothingAndIsRefusedLater) {
  only_open();
  swap();
  EXPECT_NO_THROW(commit("b"));
  swap();
  EXPECT_THAT([&] { only_open(); }, fails_with(Kind::kCorrupt));
}

TEST_F(TwoFolders, AnOlderCopyWithANewWitnessOpensAgainAndHidesNoLoss) {
  commit("b");
  fs::remove_all(folder_);
  fs::create_directory(folder_);
  fs::copy(old_ / "db", directory_);
  for (int tries = 0; tries < 2; ++tries) EXPECT_NO_THROW(only_open());
  swap();
  EXPECT_THAT([&] { only_open(); }, fails_with(Kind::kCorrupt));
}

TEST_F(LostCommits, TwoStateDirectoriesTakeTurnsAndOneLeavesNoNote) {
  const auto has_note = [&] {
    return std::ranges::any_of(fs::directory_iterator(directory_.parent_path()),
                               [](const auto& entry) { return entry.path().extension() == ".version"; });
  };
  put("a");
  put("b");
  fs::rename(directory_, old_);
  Database(old_).commit(Batch().put("c", "1"));
  fs::rename(old_, directory_);
  EXPECT_FALSE(has_note());
  for (int turn = 0; turn < 6; ++turn)
    EXPECT_NO_THROW(put("d", {.state_directory = scratch_ / (turn % 2 == 0 ? "second" : "state")}));
  EXPECT_TRUE(has_note());
}

TEST_F(LostCommits, AProgramWithNoPlaceForAWitnessStillOpens) {
  std::ofstream(scratch_ / "state") << "not a directory";
  const uint64_t version = put("a");
  EXPECT_GT(put("b"), version);
  EXPECT_THROW(put("c", {.state_directory = scratch_ / "state"}), DatabaseError);
}

TEST_F(LostCommits, APlaceThatCannotBeLookedAtIsNotTakenForNone) {
  put("a");
  fs::rename(scratch_ / "state", scratch_ / "aside");
  fs::create_symlink("state", scratch_ / "state");
  EXPECT_THROW(put("b"), DatabaseError);
  fs::remove(scratch_ / "state");
  fs::rename(scratch_ / "aside", scratch_ / "state");
  EXPECT_NO_THROW(put("b"));
}

TEST_F(LostCommits, AFileOfAnotherProgramIsLeftAloneAndItsDirectoryUnchanged) {
  for (const char* name : {"data", "staging", "staging.new", "scrub", "path", "header.0.new"}) {
    fs::create_directory(directory_);
    std::ofstream(directory_ / name) << "somebody's notes";
    EXPECT_THAT([&] { put("a"); }, fails_with(Kind::kInvalid)) << name;
    EXPECT_EQ(fs::file_size(directory_ / name), 16);
    EXPECT_EQ(fs::remove_all(directory_), 2);
  }
}

}  // namespace
}  // namespace tidemark
