// Where a program may keep a Database. The run under AddressSanitizer is the strict one.
#include <csignal>
#include <thread>

#include "library/database_fixture.h"

namespace tidemark {
namespace {

using Lifetime = DatabaseTest;
using testing::ExitedWithCode;

void book(Database& database, const std::string& customer) {
  Batch batch;
  for (int slot = 0; slot < 500; ++slot) batch.put("slot/" + std::to_string(slot), customer);
  database.commit(batch.erase_range("z", "").require_absent("z1"));
}

int slots_of(const Path& directory, const std::string& customer) {
  int slots = 0;
  Database(directory).view().scan("", "",
                                  [&](auto, auto value) { return (slots += value == customer) >= 0; });
  return slots;
}

// Commits once more from its destructor, after everything that was made later has gone.
struct LastWord {
  ~LastWord() {
    if (database) book(*database, "last");
  }
  std::unique_ptr<Database> database;
};

LastWord global;

TEST_F(Lifetime, AGlobalCommitsAndClosesDuringExit) {
  const auto program = [&] {
    global.database = std::make_unique<Database>(directory_);
    book(*global.database, "first");
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  // The second run patches the pages that the first has saved.
  EXPECT_EXIT(program(), ExitedWithCode(0), "");
  EXPECT_EXIT(program(), ExitedWithCode(0), "");
  EXPECT_EQ(slots_of(directory_, "last"), 500);
}

TEST_F(Lifetime, AProgramThatBlocksASignalAfterOpeningGetsItFromSigwait) {
  const auto program = [&] {
    Database database(directory_);
    book(database, "first");
    sigset_t awaited;
    sigemptyset(&awaited);
    sigaddset(&awaited, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &awaited, nullptr);
    kill(getpid(), SIGTERM);
    book(database, "second");
    int got = 0;
    sigwait(&awaited, &got);
    std::_Exit(got);
  };
  EXPECT_EXIT(program(), ExitedWithCode(SIGTERM), "");
}

TEST_F(Lifetime, AThreadLocalCommitsAndClosesAsItsThreadEnds) {
  for (int run = 0; run < 2; ++run) {
    std::jthread([&] {
      thread_local LastWord own;
      own.database = std::make_unique<Database>(directory_);
      book(*own.database, "first");
    }).join();
  }
  EXPECT_EQ(slots_of(directory_, "last"), 500);
}

TEST_F(Lifetime, AForkedChildNeitherUsesNorClosesItsParentsDatabase) {
  std::optional<Database> database(std::in_place, directory_);
  book(*database, "first");
  const auto size = std::filesystem::file_size(directory_ / "data");
  const auto child = [&] {
    const bool refused = testing::Value([&] { book(*database, "child"); }, fails_with(Kind::kInvalid));
    database.reset();
    _exit(refused && std::filesystem::file_size(directory_ / "data") == size ? 0 : 1);
  };
  EXPECT_EXIT(child(), ExitedWithCode(0), "");
  book(*database, "parent");
  database.reset();
  EXPECT_EQ(slots_of(directory_, "parent"), 500);
}

TEST_F(Lifetime, ACacheOfAnySizeWorks) {
  for (const size_t bytes : {size_t{0}, size_t{8}, SIZE_MAX}) {
    Database database(directory_, {.cache_bytes = bytes});
    book(database, std::to_string(bytes));
    EXPECT_EQ(database.view().get("slot/7"), std::to_string(bytes));
  }
}

}  // namespace
}  // namespace tidemark
