#include "fleet/uplink/freshness.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// An old primary is idle at version 50. Its successor jumped to 1,000 six seconds ago, from 40 or from 50.
TEST(Freshness, WhatAnOldPrimarySaidDoesNotCountAfterAJump) {
  constexpr uint64_t kNowMs = 1'000'000;
  const Moment now{Instant() + 1h};
  const Lineage old = Lineage().with({1, 0, 1});
  const auto position = [](const Lineage& lineage, Version version, uint64_t commit_time_ms) {
    return Position{{.point = lineage.point_at(version), .commit_time_ms = commit_time_ms},
                    std::make_shared<const Lineage>(lineage)};
  };
  for (const Version fork : {40, 50}) {
    Freshness freshness;
    Heartbeat beat{.newest = old.point_at(50), .run = 1, .uptime_ms = 100'000, .unix_ms = kNowMs};
    freshness.reach(position(old, 50, kNowMs - 60'000), now);
    freshness.take({freshness.stamp(now), beat}, true, now);
    ASSERT_EQ(freshness.current_at().value().steady, now.steady);

    freshness.reach(position(old.with({2, fork, 1000}), 1000, kNowMs - 6000), now);
    EXPECT_FALSE(freshness.current_at() || freshness.committed_at());
    beat.uptime_ms += 100;
    beat.unix_ms += 100;
    freshness.take(beat, now.after(100ms));
    EXPECT_FALSE(freshness.current_at() || freshness.committed_at());
  }
}

// The same, but the old primary's clock is ten seconds behind its successor's.
TEST(Freshness, AnOldPrimarysClockDoesNotDateAVersionAfterAJump) {
  constexpr uint64_t kNowMs = 1'000'000;
  const Moment now{Instant() + 1h};
  const Lineage old = Lineage().with({1, 0, 1});
  const Lineage jumped = old.with({2, 40, 1000});
  Freshness freshness;
  freshness.take({.newest = old.point_at(50), .run = 1, .uptime_ms = 100'000, .unix_ms = kNowMs - 10'000},
                 now);
  freshness.reach({{.point = jumped.point_at(1000), .commit_time_ms = kNowMs - 6000},
                   std::make_shared<const Lineage>(jumped)},
                  now);
  freshness.take({.newest = jumped.point_at(2000), .run = 2, .uptime_ms = 6000, .unix_ms = kNowMs}, now);
  EXPECT_FALSE(freshness.current_at());
  EXPECT_EQ(freshness.committed_at().value().age_at(now) / 1ms, 6000);
}

class RelayedProofs : public testing::Test {
 protected:
  RelayedProofs() {
    freshness.reach({{.point = beat.newest}, std::make_shared<const Lineage>(lineage)}, now);
    prove();
  }
  Instant prove() { return freshness.take({freshness.stamp(now), beat}, false, now).value(); }
  void pass(Duration time, Duration on_the_primary) {
    now = now.after(time);
    beat.uptime_ms += on_the_primary / 1ms;
  }
  Duration lag() { return freshness.current_at().value().age_at(now); }

  const Lineage lineage = Lineage().with({1, 0, 1});
  Heartbeat beat{.newest = lineage.point_at(50), .run = 1, .uptime_ms = 100'000};
  Moment now{Instant() + 1h};
  Freshness freshness;
};

TEST_F(RelayedProofs, CountOnlyAsFarAsAVoucherBearsThemOut) {
  EXPECT_FALSE(freshness.current_at());
  ASSERT_TRUE(freshness.needs_anchor(now.steady, {}, now));
  freshness.take(Voucher::of(freshness.challenge(7, now).nonce, beat), now);
  pass(1s, 1s);
  EXPECT_FALSE(freshness.needs_anchor(prove(), {}, now));
  EXPECT_LE(lag(), 1ms);
  pass(9s, 1s);
  EXPECT_TRUE(freshness.needs_anchor(prove(), {}, now));
  EXPECT_GE(lag(), 8s);
  pass(1h, 1h);
  prove();
  EXPECT_GE(lag(), 1h);
}

TEST_F(RelayedProofs, CountNoLongerOnceAVoucherIsOfAnotherRun) {
  freshness.take(Voucher::of(freshness.challenge(7, now).nonce, beat), now);
  ASSERT_TRUE(freshness.current_at());
  const Heartbeat restarted{.newest = lineage.point_at(60), .run = 2, .uptime_ms = 4000};
  EXPECT_TRUE(freshness.take(Voucher::of(freshness.challenge(8, now).nonce, restarted), now));
  EXPECT_FALSE(freshness.current_at());
}

TEST_F(RelayedProofs, OutlastARestartOnlyIfBothClocksHaveCountedTheSameTime) {
  struct Row {
    Duration on_the_primary;
    Duration frozen_after_the_pulse;
    bool kept;
  };
  for (const auto& [on_the_primary, frozen, kept] :
       {Row{10s, 0s, true}, {11s, 0s, false}, {5s, 0s, false}, {-5s, 0s, false}, {10s, 1s, false}}) {
    ++beat.run;
    beat.newest = lineage.point_at(50);
    beat.unix_ms = 1'000'000;
    freshness.take({freshness.stamp(now), beat}, true, now);
    now = now.after(10s);
    Heartbeat restarted{.newest = lineage.point_at(60),
                        .run = ++beat.run,
                        .uptime_ms = 4000,
                        .unix_ms = beat.unix_ms + on_the_primary / 1ms};
    freshness.take(restarted, now);
    restarted.uptime_ms += frozen / 1ms;
    freshness.take(Voucher::of(freshness.challenge(8, now).nonce, restarted), now);
    ASSERT_EQ(freshness.current_at().has_value(), kept) << on_the_primary << " " << frozen;
    if (kept) {
      EXPECT_EQ(lag(), 10s);
    }
  }
}

TEST_F(RelayedProofs, DoNotCountOnAVoucherWithoutAnUptime) {
  EXPECT_FALSE(
      freshness.take(Voucher{.nonce = freshness.challenge(7, now).nonce, .current = beat.newest}, now));
  pass(1s, 1s);
  prove();
  EXPECT_FALSE(freshness.current_at());
}

}  // namespace
}  // namespace tidemark
