// A late follower says why it is late and for how much longer, and the primary hears it through a relay.
#include "fleet/context.h"
#include "fleet/fleet_rig.h"
#include "fleet/uplink/forecaster.h"

namespace tidemark::fleet_test {
namespace {

class Outlooks : public Fleet {
 protected:
  Outlooks() {
    load(2000);
    ship.options.source = join(add_relay("relay")).address();
    join(ship);
  }

  // It misses that many keys, and comes back on a link of that rate.
  void return_on(uint64_t rate, unsigned keys) {
    stop(ship);
    for (unsigned missed = 0; missed < keys; missed += 10) {
      write(10, 20'000);
      run_for(100ms);
    }
    network.set_conditions(ship.name, {.bytes_per_second = rate, .delay = 50ms});
    start(ship);
  }

  void expect_near(const Outlook& outlook, Instant asked) {
    const uint64_t taken_ms = to_millis(world.clock.now() - asked);
    RecordProperty("forecast_and_taken_ms", fmt::format("{} {}", outlook.time_left_ms, taken_ms));
    EXPECT_NEAR(outlook.time_left_ms, taken_ms, taken_ms / 3.0);
  }

  Host& ship = add("ship");
};

TEST_F(Outlooks, TheTimeLeftComesTrue) {
  return_on(20'000, 10'000);
  run_for(15s);
  const Outlook outlook = row_of(ship).outlook;
  EXPECT_EQ(outlook.cause, Cause::kLink);
  EXPECT_EQ(outlook.forecast, Forecast::kAbout);
  EXPECT_NEAR(outlook.bytes_per_second, 20'000, 4000);
  const Instant asked = world.clock.now();
  ASSERT_TRUE(in_step(ship, 200s));
  expect_near(outlook, asked);
  run_for(3s);
  EXPECT_EQ(row_of(ship).outlook, Outlook());
}

TEST_F(Outlooks, TheTimeLeftCountsWhatIsCommittedMeanwhile) {
  return_on(20'000, 10'000);
  const auto commit_until = [&](Duration limit, const std::function<bool()>& done) {
    for (const Instant end = world.clock.now() + limit; world.clock.now() < end && !done(); run_for(200ms))
      write(10, 20'000);
  };
  commit_until(20s, [] { return false; });
  const Outlook outlook = ship.status().outlook;
  const Instant asked = world.clock.now();
  commit_until(400s, [&] { return ship.state() == NodeState::kInStep; });
  EXPECT_EQ(outlook.forecast, Forecast::kAbout);
  expect_near(outlook, asked);
}

TEST_F(Outlooks, ProgressNeverGoesBackThroughCuts) {
  return_on(20'000, 10'000);
  uint32_t whole = 0;
  TransferProgress part;
  const auto done = [&] {
    const NodeStatus status = ship.node->status(false);
    if (status.state == NodeState::kInStep) return true;
    EXPECT_GE(status.outlook.permille, whole);
    whole = status.outlook.permille;
    if (status.transfer.kind == TransferKind::kNone) return false;
    if (status.transfer.target == part.target) {
      EXPECT_GE(status.transfer.permille, part.permille);
    }
    part = status.transfer;
    return false;
  };
  for (int cuts = 0; cuts < 3; ++cuts) {
    ASSERT_FALSE(within(10s, done));
    write(10);
    network.block("relay", ship.name);
    network.cut(ship.name);
    ASSERT_FALSE(within(5s, done));
    network.heal();
  }
  ASSERT_TRUE(within(200s, done));
  EXPECT_GT(whole, 900);
}

TEST_F(Outlooks, ALinkThatCannotKeepUpIsNamed) {
  network.set_conditions(ship.name, {.bytes_per_second = 8000, .delay = 50ms});
  churn(4);
  run_for(60s);
  EXPECT_EQ(row_of(ship).outlook.cause, Cause::kLink);
  EXPECT_EQ(row_of(ship).outlook.forecast, Forecast::kNever);
  expect_all_exact(200s);
}

TEST_F(Outlooks, ARateThatWasAskedForIsNotBlamedOnTheLink) {
  ship.options.max_bytes_per_second = 20'000;
  return_on(1'000'000, 10'000);
  run_for(15s);
  EXPECT_EQ(row_of(ship).outlook.cause, Cause::kMaxRate);
}

TEST_F(Outlooks, ASourceThatWaitsForAThinLinkIsNotBlamed) {
  ship.options.pace = 2s;
  return_on(16'000, 20'000);
  run_for(10s);
  EXPECT_FALSE(within(40s, [&] { return ship.node->status(false).outlook.cause != Cause::kLink; }))
      << static_cast<int>(ship.status().outlook.cause);
}

TEST_F(Outlooks, TheBeginningOfAStepSaysAboutHowMuchIsToCome) {
  Message step;
  tamper<Step>([&](const auto&, const auto&, Step seen) {
    seen.chunks = {std::string(1000, 'a'), std::string(1000, 'b'), std::string(400, 'c')};
    step = encode_frame(seen);
  });
  write();
  ASSERT_TRUE(within(5s, [&] { return step != nullptr; }));
  network.set_tamper(nullptr);
  for (size_t size = 0; size <= step->size(); ++size) {
    const uint64_t rest = rest_of_step(Bytes(*step).substr(0, size));
    const size_t truly = step->size() - size;
    EXPECT_LE(rest, truly + 100);
    if (truly < 2400 && truly % 100 == 50) {
      EXPECT_GE(rest + 4, truly);
    }
  }
  EXPECT_EQ(rest_of_step(*encode_frame(Part{.bytes = *step})), 0);
}

// A delta of 10 MB arrives at 10 kB/s, and its source gives no size. Half of it was kept from an earlier one.
Outlook after_a_minute_of_a_resumed_delta(Point newest) {
  Forecaster forecaster;
  for (uint32_t second = 0; second <= 60; ++second) {
    const uint64_t bytes = uint64_t{10'000} * second;
    const uint32_t chunk_end = second < 50 ? 1 : 500 + second / 5 * 5 + 5;
    forecaster.take({.at = Instant() + 1s * second,
                     .state = NodeState::kCatchingUp,
                     .held = 1000,
                     .newest = newest,
                     .transfer = {TransferKind::kDelta, 2000, 5'000'000 + bytes, 0, chunk_end},
                     .target_epoch = 1,
                     .bytes = bytes});
  }
  return forecaster.outlook();
}

TEST(Forecasts, ThePartThatWasKeptIsNotTakenForSpeed) {
  const Outlook outlook = after_a_minute_of_a_resumed_delta({.epoch = 1, .version = 2000});
  EXPECT_EQ(outlook.forecast, Forecast::kAbout);
  EXPECT_NEAR(outlook.time_left_ms, 440'000, 40'000);
  EXPECT_LT(outlook.permille, 200);
}

TEST(Forecasts, NumbersThatANewPrimarySkippedTakeNoTime) {
  const Outlook outlook = after_a_minute_of_a_resumed_delta({.epoch = 2, .version = 4'000'000});
  EXPECT_EQ(outlook.forecast, Forecast::kAtLeast);
  EXPECT_NEAR(outlook.time_left_ms, 440'000, 40'000);
}

TEST(OutlookFrame, OneThatDoesNotMatchItsReportIsRefused) {
  EXPECT_THROW(decode_frame(*encode_frame(ReportWithOutlooks{.outlooks = {Outlook()}})), Error);
}

}  // namespace
}  // namespace tidemark::fleet_test
