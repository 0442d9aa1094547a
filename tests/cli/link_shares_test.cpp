#include "cli/followers/link_shares.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tidemark::cli {
namespace {

using namespace std::chrono_literals;

// Each takes what it wants or its share allows, for a minute. Returns the last shares.
std::vector<double> settle(double rate, const std::vector<double>& wants,
                           const std::vector<uint64_t>& bodies) {
  std::vector<LinkUse> uses(wants.size());
  RateShares rates;
  std::vector<double> shares;
  for (int round = 0; round < 120; ++round) {
    shares = rates.review(rate, uses);
    EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), rate, 1);
    for (size_t index = 0; index < uses.size(); ++index) {
      const auto bytes = static_cast<uint64_t>(std::min(wants[index], shares[index]) / 2);
      uses[index].note({.received = uses[index].last.received + bytes, .body_bytes_left = bodies[index]},
                       0.5);
    }
  }
  return shares;
}

TEST(LinkShares, StepsGetMoreThanAnEqualShareBesideBodies) {
  EXPECT_GE(settle(100e3, {70e3, 1e9, 1e9}, {0, 5, 9})[0], 70e3);
}

TEST(LinkShares, TheSmallestBodyGetsWhatStepsLeaveUnlessItsSourceIsSlow) {
  EXPECT_GT(settle(100e3, {1e3, 1e9, 1e9}, {0, 9, 5})[2], 85e3);
  EXPECT_GT(settle(100e3, {1e3, 1e9, 1e3}, {0, 9, 5})[1], 40e3);
}

TEST(LinkShares, WithoutARateABodyIsHeldBackOnlyWhileAnotherIsLate) {
  std::vector<LinkUse> uses{{.last = {.body_bytes_left = 9}, .recent_rate = 1000}, {}};
  RateGuess guess;
  const Instant start;
  EXPECT_EQ(guess.review(uses, start), 0);
  uses[1].last.late = true;
  uses[0].recent_rate = guess.review(uses, start + 5s);
  EXPECT_GT(uses[0].recent_rate, 800);
  EXPECT_LT(uses[0].recent_rate, 1000);
  EXPECT_EQ(guess.review(uses, start + 10s), uses[0].recent_rate) << "the guess must not feed on itself";
  uses[1].last.late = false;
  EXPECT_EQ(guess.review(uses, start + 2min), 0);
}

TEST(LinkShares, WithoutARateTheSmallestOfSeveralBodiesGoesFirst) {
  RateGuess guess;
  std::vector<LinkUse> uses{{.last = {.body_bytes_left = 900, .late = true}, .recent_rate = 8000},
                            {.last = {.body_bytes_left = 9, .late = true}, .recent_rate = 8000}};
  favour_smallest_body(uses);
  guess.review(uses, Instant());
  const double rate = guess.review(uses, Instant() + 6s);
  EXPECT_GT(rate, 0);
  EXPECT_LT(divide_rate(rate, uses)[0], 1600);
  favour_smallest_body(uses);
  EXPECT_EQ(uses[0].last.body_bytes_left, 900);
}

TEST(LinkShares, TheGuessFollowsTheLinkThoughAnotherIsAlwaysLate) {
  std::vector<LinkUse> uses{{}, {.last = {.late = true}}};
  RateGuess guess;
  Instant now;
  for (const double speed : {1e6, 1e7, 1e5}) {
    double last_limit = 0;
    int limited = 0;
    for (int second = 0; second < 300; ++second) {
      const double limit = guess.review(uses, now += 1s);
      if (limit != 0) {
        last_limit = limit;
        ++limited;
      }
      const auto bytes = static_cast<uint64_t>(limit == 0 ? speed : std::min(speed, limit));
      uses[0].note({.received = uses[0].last.received + bytes, .body_bytes_left = 9}, 1);
    }
    EXPECT_NEAR(last_limit / speed, 0.85, 0.1);
    EXPECT_GT(limited, 240);
  }
}

}  // namespace
}  // namespace tidemark::cli
