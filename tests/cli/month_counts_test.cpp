#include "cli/followers/month_counts.h"

#include <gtest/gtest.h>

namespace tidemark::cli {
namespace {

TEST(MonthCounts, ACopyFromLastMonthForgetsNothingOfThisOne) {
  for (const uint64_t in_the_copy : {100, 900}) {
    const Path file = Path(testing::TempDir()) / fmt::format("month-counts-{}", getpid());
    {
      MonthCounts counts(file);
      counts.set_month(7);
      counts.note("north", 7, 500, true);
      counts.note("north", 6, in_the_copy, true);
      counts.note("north", 7, 20);
      EXPECT_EQ(counts.total(), 520);
    }
    std::filesystem::remove(file);
  }
}

}  // namespace
}  // namespace tidemark::cli
