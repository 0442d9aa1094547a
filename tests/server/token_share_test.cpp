#include "server/forwarding/token_share.h"

#include <gtest/gtest.h>

#include <latch>

namespace tidemark::server {
namespace {

TEST(PoolShares, LeaveThePoolToOthersAndRunEveryTask) {
  constexpr int kTasks = 100;
  std::atomic<int> begun = 0;
  std::latch both_run(2);
  std::latch other_ran(1);
  std::latch may_end(1);
  std::latch all_ended(kTasks);
  PoolShare share(2);
  const auto pool = system_scheduler().make_executor("test", 3);
  for (int task = 0; task < kTasks; ++task) {
    share.post(*pool, [&] {
      if (++begun <= 2) both_run.count_down();
      may_end.wait();
      all_ended.count_down();
    });
  }
  both_run.wait();
  pool->post([&] { other_ran.count_down(); });
  other_ran.wait();
  EXPECT_EQ(begun, 2);
  may_end.count_down();
  all_ended.wait();
  pool->stop();
  EXPECT_EQ(begun, kTasks);
}

}  // namespace
}  // namespace tidemark::server
