#include "bench/ship_return.h"

#include <gtest/gtest.h>

namespace tidemark::bench {
namespace {

// A ship that left at version 10, and whose status is sampled each second from 0 on.
class ShipReturnTest : public testing::Test {
 protected:
  void idle(double version, const std::string& source = "a") {
    samples_.push_back({.time = static_cast<double>(samples_.size()),
                        .source = source,
                        .version = version,
                        .bytes_received = received_});
  }
  // It got `more` MB in this second, and has `done` of the body.
  void takes(double target, double done, double more, const std::string& source = "a") {
    received_ += more * 1e6;
    idle(samples_.back().version, source);
    samples_.back().in_transfer = true;
    samples_.back().transfer_target = target;
    samples_.back().transfer_bytes = done * 1e6;
  }
  ShipReturn found() { return ShipReturn::from(samples_, 0, samples_.back().time, 100); }

  double received_ = 7e6;
  std::vector<StatusSample> samples_{{.version = 10, .bytes_received = received_}};
};

TEST_F(ShipReturnTest, PhasesEndWhereTheStatusChanged) {
  idle(10, "");
  idle(10);
  takes(110, 2, 2);
  takes(110, 8, 6);
  takes(110, 8, 0);
  idle(110);
  idle(120);
  EXPECT_EQ(found().ends, (std::array<double, 5>{2, 3, 4, 6, 7}));
  EXPECT_EQ(found().kept_bytes, 8e6);
  EXPECT_EQ(found().thrown_bytes, 0);
}

TEST_F(ShipReturnTest, ABodyThatStartsOverIsThrownAway) {
  for (const double second_target : {110, 130}) {
    samples_.resize(1);
    received_ = samples_[0].bytes_received;
    takes(110, 5, 5);
    idle(10, "");
    takes(second_target, 1, 1, "b");
    takes(second_target, 9, 8, "b");
    idle(second_target, "b");
    EXPECT_EQ(found().thrown_bytes, 5e6);
    EXPECT_EQ(found().kept_bytes, 9e6);
    EXPECT_EQ(found().source, "b");
  }
}

TEST_F(ShipReturnTest, BytesThatHaveYetToBeReadAreNoNewStart) {
  takes(110, 1, 1);
  takes(110, 2, 2.5);
  takes(110, 8, 4.5);
  idle(110);
  EXPECT_EQ(found().thrown_bytes, 0);
}

TEST_F(ShipReturnTest, ABodyThatAnotherSourceContinuesIsKept) {
  takes(110, 5, 5);
  idle(10, "");
  takes(130, 6, 1, "b");
  takes(130, 9, 3, "b");
  idle(130, "b");
  EXPECT_EQ(found().thrown_bytes, 0);
  EXPECT_EQ(found().kept_bytes, 9e6);
}

TEST_F(ShipReturnTest, TheNextBodyIsNeitherNeededNorThrownAway) {
  takes(110, 8, 8);
  takes(130, 1, 1);
  takes(130, 2, 1);
  idle(110);
  idle(130);
  EXPECT_EQ(found().thrown_bytes, 0);
  EXPECT_EQ(found().kept_bytes, 8e6);
}

// As after a takeover, when a short delta leads over the gap in the steps.
TEST_F(ShipReturnTest, NorIsABodyWhoseEndAndVersionFellBetweenSamples) {
  takes(110, 8, 8);
  takes(115, 0.1, 0.6);
  idle(130);
  EXPECT_EQ(found().thrown_bytes, 0);
  EXPECT_EQ(found().kept_bytes, 8.6e6);
}

}  // namespace
}  // namespace tidemark::bench
