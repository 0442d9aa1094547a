#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "support/sim_environment.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

TEST(SystemExecutor, OneThreadKeepsTheOrder) {
  std::vector<int> order;
  std::latch done(1);
  const auto executor = system_scheduler().make_executor("test", 1);
  executor->post_after(Duration::max(), [&] { order.push_back(-1); });
  for (int i = 0; i < 1000; ++i) executor->post([&, i] { order.push_back(i); });
  executor->post_after(1ms, [&] { done.count_down(); });
  done.wait();
  EXPECT_EQ(order.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST(SystemExecutor, RunsTasksAndTimersSideBySide) {
  std::latch all_running(5);
  const auto executor = system_scheduler().make_executor("test", 4);
  for (int i = 0; i < 2; ++i) {
    executor->post_after(1ms, [&] { all_running.arrive_and_wait(); });
    executor->post([&] { all_running.arrive_and_wait(); });
  }
  all_running.arrive_and_wait();
  EXPECT_TRUE(all_running.try_wait());
}

TEST(SystemExecutor, ThreadsThatStayAwakeMissNoTaskAndNoTimer) {
  const auto executor = system_scheduler().make_prompt_executor("test", 3);
  std::atomic<int> ran = 0;
  const auto task = [&] {
    executor->stay_awake();
    ++ran;
    ran.notify_one();
  };
  for (int posted = 0; posted < 2000; ++posted) {
    posted % 7 == 0 ? executor->post_after(50us, task) : executor->post(task);
    ran.wait(posted);
    if (posted % 5 == 0) std::this_thread::sleep_for(posted % 400 * 1us);
  }
  executor->stop();
  EXPECT_EQ(ran, 2000);
}

TEST(SystemExecutor, StopDropsWhatIsWaitingAndWhatComesLater) {
  const auto held = std::make_shared<int>();
  const auto executor = system_scheduler().make_executor("test", 2);
  executor->post_after(1h, [held] {});
  executor->stop();
  executor->post([held] {});
  EXPECT_EQ(held.use_count(), 1);
}

TEST(SystemExecutor, IdleThreadsEndAndOthersStartWhenNeeded) {
  const auto threads = [] { return system_environment().disk.list("/proc/self/task").size(); };
  std::latch all_running(4);
  std::latch timer_ran(1);
  const auto executor = system_scheduler().make_executor("test", 3);
  executor->post_after(1h, [] {});
  for (int i = 0; i < 3; ++i) executor->post([&] { all_running.arrive_and_wait(); });
  all_running.arrive_and_wait();
  const size_t busy = threads();
  for (int i = 0; i < 600 && threads() > busy - 2; ++i) std::this_thread::sleep_for(100ms);
  EXPECT_EQ(threads(), busy - 2);  // one stays for the timer
  executor->post([&] { timer_ran.wait(); });
  executor->post_after(1ms, [&] { timer_ran.count_down(); });
  timer_ran.wait();
}

std::string interleaving(uint64_t seed) {
  SimEnvironment world(seed);
  std::string order;
  const auto letters = world.scheduler.make_executor("letters", 1);
  const auto digits = world.scheduler.make_executor("digits", 1);
  for (char i = 0; i < 8; ++i) {
    letters->post([&, i] { order.push_back(static_cast<char>('a' + i)); });
    digits->post([&, i] { order.push_back(static_cast<char>('0' + i)); });
  }
  world.scheduler.run_for(1s);
  return order;
}

TEST(SimScheduler, TheSeedDecidesTheOrderBetweenExecutors) {
  std::string order = interleaving(1);
  EXPECT_EQ(order, interleaving(1));
  EXPECT_NE(order, interleaving(2));
  std::erase_if(order, [](char c) { return c < 'a'; });
  EXPECT_EQ(order, "abcdefgh");
}

TEST(SimScheduler, APausedProcessRunsLater) {
  SimEnvironment world;
  SimProcess process(world.scheduler);
  const auto executor = process.make_executor("test", 1);
  bool ran = false;
  executor->post([&] { ran = true; });
  process.pause_for(10s);
  EXPECT_FALSE(world.scheduler.run_until([&] { return ran; }, 9s));
  EXPECT_TRUE(world.scheduler.run_until([&] { return ran; }, 2s));
}

}  // namespace
}  // namespace tidemark
