#include "io/spare_threads.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

namespace tidemark {
namespace {

// Its one thread starts nothing else until release().
class BusyThread {
 public:
  BusyThread() {
    executor_->post([this] { released_.wait(); });
  }

  SpareThreads threads() { return {executor_.get(), 1}; }
  // Returns once it has come to all that was posted.
  void release() {
    executor_->post([this] { drained_.count_down(); });
    released_.count_down();
    drained_.wait();
  }

 private:
  std::latch released_{1};
  std::latch drained_{1};
  std::unique_ptr<Executor> executor_ = system_scheduler().make_executor("test", 1);
};

TEST(SpareTask, ItsOwnerRunsItOnceIfNoThreadHasBegun) {
  BusyThread busy;
  for (const SpareThreads& threads : {SpareThreads(), busy.threads()}) {
    std::vector<std::thread::id> ran_on;
    SpareTask task = threads.start([&] { ran_on.push_back(std::this_thread::get_id()); });
    task.finish();
    if (threads.executor != nullptr) busy.release();
    task.finish();
    EXPECT_EQ(ran_on, std::vector{std::this_thread::get_id()});
  }
}

TEST(SpareTask, RequestsThatWaitTogetherAreOneRun) {
  BusyThread busy;
  int runs = 0;
  SpareTask task = busy.threads().start([&] { ++runs; });
  task.request();
  busy.release();
  EXPECT_EQ(runs, 1);
  task.request();
  task.finish();
  EXPECT_EQ(runs, 2);
}

TEST(SpareTask, EveryFinishThrowsWhatASpareThreadMet) {
  BusyThread busy;
  SpareTask task = busy.threads().start([] { fail(Code::kCorrupt, "planted"); });
  busy.release();
  EXPECT_THROW(task.finish(), Error);
  EXPECT_THROW(task.finish(), Error);
}

TEST(SpareTask, OneThatIsDroppedNeverStarts) {
  BusyThread busy;
  bool ran = false;
  std::ignore = busy.threads().start([&] { ran = true; });
  busy.release();
  EXPECT_FALSE(ran);
}

TEST(SpareTask, DroppingOneWaitsForItsRun) {
  std::latch started(1);
  bool ended = false;
  {
    const SpareTask task = system_spare_threads().start([&] {
      started.count_down();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      ended = true;
    });
    started.wait();
  }
  EXPECT_TRUE(ended);
}

}  // namespace
}  // namespace tidemark
