#include "replica/follower/coldness.h"

#include <gtest/gtest.h>

#include "support/sim_clock.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

TEST(Coldness, AFollowerIsCatchingUpOnlyWhileStepsComeFasterThanTheyWereMade) {
  SimClock clock;
  Coldness coldness(clock, 1s);
  uint64_t commit_ms = 0;
  const auto take_steps = [&](Duration time, uint64_t speed) {
    for (const Instant end = clock.now() + time; clock.now() < end; clock.advance(100ms))
      coldness.goes_blind(clock.now(), commit_ms += 100 * speed);
  };
  take_steps(5s, 3);
  EXPECT_FALSE(coldness.catching_up());
  coldness.note_catching_up();
  take_steps(20s, 2);
  EXPECT_TRUE(coldness.catching_up());
  take_steps(3s, 1);
  EXPECT_FALSE(coldness.catching_up());
}

}  // namespace
}  // namespace tidemark
