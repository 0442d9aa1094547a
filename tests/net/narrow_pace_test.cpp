// The pace, against a model of a bottleneck in virtual time.
#include "net/narrow_pace.h"

#include <gtest/gtest.h>

#include <map>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPacketBytes = 1448;

class NarrowWay {
 public:
  NarrowWay(int kbit, Duration round_trip, Duration queue)
      : kbit(kbit), round_trip(round_trip), queue_(queue), pace(round_trip, round_trip, kPacketBytes, now_) {}

  // Returns how long they took to arrive. A wide link's window is left to the caller's TCP, here 60 packets.
  Duration carry(int packets) {
    const Instant began = now_;
    for (; packets > 0 || !in_flight_.empty(); now_ += 10ms) {
      LinkWindow::Progress progress{.data_waited = packets > 0};
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
        const auto sent = in_flight_.extract(in_flight_.begin()).mapped();
        progress.add(sent ? LinkWindow::Progress{1, 0, now_ - *sent, false, kPacketBytes}
                          : LinkWindow::Progress{.resent = 1});
        packets += sent ? 0 : 1;
      }
      pace.take(progress, in_flight_.size(), now_);
      for (; packets > 0 && has_room(); --packets) send();
    }
    return now_ - began - round_trip / 2;
  }
  void rest(Duration time) { now_ += time; }
  [[nodiscard]] Duration packet_time() const { return Duration(12s) / kbit; }

  int kbit;
  Duration round_trip;
  Duration jitter{};  // added to the round trip in every second half of a second
  int overflowed = 0;
  Duration longest_wait{};

 private:
  [[nodiscard]] bool has_room() const {
    return pace.bytes_per_second() ? pace.has_room(in_flight_.size(), now_) : in_flight_.size() < 60;
  }
  void send() {
    pace.sent(kPacketBytes, now_);
    const bool overflows = busy_until_ - now_ > queue_;
    longest_wait = std::max(longest_wait, busy_until_ - now_);
    overflowed += overflows ? 1 : 0;
    if (!overflows) busy_until_ = std::max(busy_until_, now_) + packet_time();
    const Instant arrival = busy_until_ + round_trip + jitter * (now_.time_since_epoch() / 500ms % 2);
    in_flight_.emplace(
        in_flight_.empty() || jitter == 0s ? arrival : std::max(arrival, in_flight_.rbegin()->first),
        overflows ? std::nullopt : std::optional(now_));
  }

  const Duration queue_;
  Instant now_;
  Instant busy_until_;
  // By when each one's fate is known. Those that arrive have the time at which they were sent.
  std::multimap<Instant, std::optional<Instant>> in_flight_;

 public:
  NarrowPace pace;
};

TEST(NarrowPace, FillsALinkWhateverItsQueue) {
  for (const int kbit : {32, 64, 128, 300}) {
    for (const Duration round_trip : {500ms, 1500ms}) {
      for (const Duration queue : {50ms, 1000ms, 10'000ms}) {
        SCOPED_TRACE(testing::Message() << kbit << " " << round_trip / 1ms << " " << queue / 1ms);
        NarrowWay way(kbit, round_trip, queue);
        way.carry(100);
        way.overflowed = 0;
        EXPECT_LT(way.carry(1000), 1250 * way.packet_time());
        EXPECT_LT(way.overflowed, 100);
      }
    }
  }
}

TEST(NarrowPace, KeepsALongQueueShortAndTheLinkFull) {
  for (const Duration round_trip : {100ms, 250ms, 700ms}) {
    SCOPED_TRACE(round_trip / 1ms);
    NarrowWay way(128, round_trip, 10s);
    way.carry(200);
    way.longest_wait = {};
    EXPECT_LT(way.carry(10'000), 10'400 * way.packet_time());
    EXPECT_LT(way.longest_wait, 400ms);
  }
}

TEST(NarrowPace, FillsALinkWhoseRouteHasLengthened) {
  NarrowWay way(128, 500ms, 1s);
  way.carry(200);
  way.round_trip = 1200ms;
  way.carry(200);
  EXPECT_LT(way.carry(500), 550 * way.packet_time());
}

TEST(NarrowPace, TakesNoJitterForAQueue) {
  NarrowWay way(128, 700ms, 1s);
  way.jitter = 300ms;
  way.carry(200);
  EXPECT_LT(way.carry(2000), 2300 * way.packet_time());
}

TEST(NarrowPace, StepsLargerThanTheQueueLoseNothing) {
  NarrowWay way(128, 700ms, 1s);
  for (int step = 0; step < 100; ++step, way.rest(8s))
    EXPECT_LT(way.carry(20), 350ms + 25 * way.packet_time()) << step;
  EXPECT_EQ(way.overflowed, 0);
}

TEST(NarrowPace, LetsAWideLinkGoAfterOneRoundTrip) {
  NarrowWay way(10'000, 600ms, 1s);
  way.carry(1);
  EXPECT_FALSE(way.pace.bytes_per_second());
}

TEST(NarrowPace, FollowsAShipIntoPortAndOutAgain) {
  NarrowWay way(128, 700ms, 1s);
  way.carry(200);
  way.kbit = 10'000;
  way.round_trip = 50ms;
  EXPECT_LT(way.carry(500), 10s);
  EXPECT_FALSE(way.pace.bytes_per_second());
  way.kbit = 128;
  way.round_trip = 700ms;
  way.carry(300);
  way.overflowed = 0;
  EXPECT_LT(way.carry(500), 600 * way.packet_time());
  EXPECT_EQ(way.overflowed, 0);
}

}  // namespace
}  // namespace tidemark
