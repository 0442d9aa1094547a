#include "tidemark/database.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <set>
#include <thread>

#include "library/database_fixture.h"

namespace tidemark {
namespace {

using testing::ElementsAre;

std::vector<std::string> keys_of(const View& view, bool backward = false) {
  std::vector<std::string> keys;
  const auto collect = [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return true;
  };
  backward ? view.scan_backward("", "", collect) : view.scan("", "", collect);
  return keys;
}

// While it lives, this process's writes to files fail as on a full disk.
class NoFileMayGrow {
 public:
  NoFileMayGrow() {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit none{0, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &none);
  }
  NoFileMayGrow(const NoFileMayGrow&) = delete;
  ~NoFileMayGrow() {
    setrlimit(RLIMIT_FSIZE, &before_);
    static_cast<void>(std::signal(SIGXFSZ, handler_));
  }

 private:
  rlimit before_{};
  sighandler_t handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

TEST_F(DatabaseTest, CommitsSurviveReopening) {
  const uint64_t version =
      Database(directory_).commit(Batch().put("a", "1").put("b", "2").put("c", "3").erase("b"));
  const View view = Database(directory_).view();
  EXPECT_EQ(view.version(), version);
  EXPECT_EQ(view.get("a"), "1");
  EXPECT_THAT(keys_of(view), ElementsAre("a", "c"));
  EXPECT_THAT(keys_of(view, true), ElementsAre("c", "a"));
}

TEST_F(DatabaseTest, AViewKeepsItsVersion) {
  Database database(directory_);
  database.commit(Batch().put("a", "1"));
  const View before = database.view();
  database.commit(Batch().erase_range("", ""));
  EXPECT_EQ(before.get("a"), "1");
  EXPECT_EQ(database.view().get("a"), std::nullopt);
}

TEST_F(DatabaseTest, AFailedConditionChangesNothing) {
  Database database(directory_);
  database.commit(Batch().put("a", "1"));
  EXPECT_THAT([&] { database.commit(Batch().put("b", "2").require("a", "0")); }, fails_with(Kind::kConflict));
  EXPECT_THAT(keys_of(database.view()), ElementsAre("a"));
}

TEST_F(DatabaseTest, ARepeatedIdCommitsOnce) {
  const uint64_t first = Database(directory_).commit(Batch().set_id("x", 1).put("a", "1"));
  Database database(directory_);
  const uint64_t last = database.commit(Batch().set_id("y", first).put("a", "2"));
  EXPECT_EQ(database.commit(Batch().set_id("x", 1).put("a", "1")), first);
  EXPECT_THAT([&] { database.commit(Batch().set_id("x", 1).put("a", "3")); }, fails_with(Kind::kIdReused));
  EXPECT_THAT([&] { database.commit(Batch().set_id("z", last + 1).put("a", "4")); },
              fails_with(Kind::kUnknown));
  EXPECT_EQ(database.view().get("a"), "2");
}

TEST_F(DatabaseTest, RefusesBadUse) {
  EXPECT_THAT([&] { Database(directory_, {.create_if_missing = false}); }, fails_with(Kind::kInvalid));
  EXPECT_THAT([] { const Database remote("s3://bucket/db"); }, fails_with(Kind::kInvalid));
  EXPECT_THAT([&] { Database(directory_, {.state_directory = "s3://bucket"}); }, fails_with(Kind::kInvalid));
  const Database holder(directory_);
  EXPECT_THAT([&] { const Database second(directory_); }, fails_with(Kind::kInvalid));
  EXPECT_THAT([] { Batch().put("", "value"); }, fails_with(Kind::kInvalid));
}

TEST_F(DatabaseTest, ThreadsCommitMoreThanTheCacheHolds) {
  constexpr int kThreads = 4;
  constexpr int kCommits = 100;
  const std::string value(20'000, 'v');
  Database database(directory_, {.cache_bytes = size_t{1} << 20});
  std::vector<uint64_t> versions(kThreads * kCommits);
  {
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < kThreads; ++thread) {
      threads.emplace_back([&, thread] {
        for (int index = thread; index < kThreads * kCommits; index += kThreads) {
          versions[index] = database.commit(Batch().put(std::to_string(index), value));
          EXPECT_EQ(database.view().get(std::to_string(index)), value);
        }
      });
    }
  }
  EXPECT_EQ(std::set(versions.begin(), versions.end()).size(), versions.size());
  EXPECT_EQ(keys_of(database.view()).size(), versions.size());
}

TEST_F(DatabaseTest, ThreadsThatShareASyncEachGetTheirOwnResult) {
  constexpr size_t kThreads = 16;
  constexpr size_t kClaims = 60;
  // Each thread's version for each claim, or 0 if it lost.
  std::vector versions(kClaims, std::vector<uint64_t>(kThreads));
  {
    Database database(directory_);
    const auto claim_all = [&](size_t thread) {
      const std::string padding(thread == 0 ? 300'000 : 1, 'p');  // too large for a group, or not
      for (size_t claim = 0; claim < kClaims; ++claim) {
        const std::string key = std::to_string(claim);
        try {
          versions[claim][thread] = database.commit(
              Batch().require_absent(key).put(key, std::to_string(thread)).put("padding", padding));
        } catch (const DatabaseError& error) {
          EXPECT_EQ(error.kind(), Kind::kConflict);
        }
        EXPECT_EQ(database.view().get(key) == std::to_string(thread), versions[claim][thread] != 0);
        EXPECT_NE(database.view().get(key), std::nullopt);
      }
    };
    std::vector<std::jthread> threads;
    for (size_t thread = 0; thread < kThreads; ++thread) threads.emplace_back(claim_all, thread);
  }
  for (size_t claim = 0; claim < kClaims; ++claim) {
    EXPECT_THAT(versions[claim], testing::Contains(0).Times(kThreads - 1));
    EXPECT_THAT(versions[claim], testing::Contains(claim + 2));
  }
}

TEST_F(DatabaseTest, AFullDiskFailsEveryThreadsCommitUntilThereIsRoom) {
  Database database(directory_);
  const uint64_t version = database.commit(Batch().put("a", "1"));
  {
    const NoFileMayGrow full;
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < 16; ++thread) {
      threads.emplace_back([&] {
        for (int round = 0; round < 20; ++round)
          EXPECT_THAT([&] { database.commit(Batch().put("a", "2")); }, fails_with(Kind::kNoSpace));
      });
    }
  }
  EXPECT_EQ(database.commit(Batch().require("a", "1").put("a", "3")), version + 1);
}

}  // namespace
}  // namespace tidemark
