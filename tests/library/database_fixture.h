#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temp_directory.h"
#include "tidemark/database.h"

namespace tidemark {

using Kind = DatabaseError::Kind;

inline auto fails_with(Kind kind) {
  return testing::Throws<DatabaseError>(testing::Property(&DatabaseError::kind, kind));
}

class DatabaseTest : public testing::Test {
 protected:
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread reads the environment
  DatabaseTest() { setenv("STATE_DIRECTORY", (scratch_ / "state").c_str(), 1); }

  TempDirectory scratch_;
  Path directory_ = scratch_ / "db";
};

}  // namespace tidemark
