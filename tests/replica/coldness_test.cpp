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

// Counts the trials in ten minutes of steps, of which an ordinary one takes that long.
unsigned trials_if_each_takes(Duration cost) {
  SimClock clock;
  Coldness coldness(clock, 1s);
  coldness.chill();
  const Instant start = clock.now();
  unsigned trials = 0;
  for (Duration made{}; made < 10min; made += 100ms) {
    clock.advance(std::max(start + made - clock.now(), Duration()));
    if (coldness.goes_blind(start + made, made / 1ms)) continue;
    ++trials;
    clock.advance(cost);
  }
  return trials;
}

TEST(Coldness, TrialsThatPutAFollowerOutOfStepAreRare) {
  EXPECT_EQ(trials_if_each_takes(5s), 2);
  EXPECT_GT(trials_if_each_takes(1s), 100);
}

}  // namespace
}  // namespace tidemark
