// The window, against a model of a bottleneck in virtual time.
#include "net/link_window.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

struct Way {
  int packets_per_second = 0;
  Duration round_trip = 100ms;
  Duration queue = 50ms;
  double loss = 0.01;
};

struct Shares {
  double used = 0;        // of the way's rate
  double overflowed = 0;  // of the packets sent
};

// It always has data, and connections enough.
class Sender {
 public:
  explicit Sender(const Way& first) : way(first), window(way.round_trip, now_) {}

  Shares run_for(Duration span) {
    sent_ = overflowed_ = 0;
    for (const Instant end = now_ + span; now_ < end; now_ += window.interval()) {
      window.take(collect(), now_);
      for (size_t left = window.room(in_flight_.size()); left > 0; --left) send();
    }
    const double possible = way.packets_per_second * std::chrono::duration<double>(span).count();
    return {(sent_ - overflowed_) / possible, overflowed_ / sent_};
  }

 private:
  LinkWindow::Progress collect() {
    LinkWindow::Progress progress{.data_waited = true};
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const auto sent_at = in_flight_.extract(in_flight_.begin()).mapped();
      ++(sent_at ? progress.delivered : progress.resent);
      if (sent_at)
        progress.least_round_trip = std::min(progress.least_round_trip.value_or(1h), now_ - *sent_at);
    }
    return progress;
  }

  void send() {
    window.sent(1);
    const bool overflows = busy_until_ - now_ > way.queue;
    sent_ += 1;
    overflowed_ += overflows ? 1 : 0;
    if (!overflows) busy_until_ = std::max(busy_until_, now_) + Duration(1s) / way.packets_per_second;
    const bool lost = overflows || std::bernoulli_distribution(way.loss)(random_);
    in_flight_.emplace(busy_until_ + way.round_trip, lost ? std::nullopt : std::optional(now_));
  }

  Instant now_;
  Instant busy_until_;
  // By when each one's fate is known. Those that arrive have the time at which they were sent.
  std::multimap<Instant, std::optional<Instant>> in_flight_;
  double sent_ = 0;
  double overflowed_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same losses each time

 public:
  Way way;
  LinkWindow window;
};

void expect_filled(Sender& sender) {
  const Shares shares = sender.run_for(200 * sender.way.round_trip);
  EXPECT_GT(shares.used, 0.95);
  EXPECT_LT(shares.overflowed, 0.03);
}

TEST(LinkWindow, FillsAWayWithoutOverflowingIt) {
  for (const Way& way : {Way{170}, Way{420}, Way{4200}, Way{4200, 100ms, 50ms, 0.05}, Way{840, 600ms, 300ms},
                         Way{80'000, 20ms, 10ms}}) {
    SCOPED_TRACE(way.packets_per_second);
    Sender sender(way);
    sender.run_for(12 * way.round_trip);
    expect_filled(sender);
  }
}

TEST(LinkWindow, DoesNotTakeItsOwnQueueForTheRoute) {
  Sender sender({420, 100ms, 10s});
  sender.run_for(10min);
  EXPECT_LT(sender.window.round_trip(), 110ms);
  EXPECT_LT(sender.window.packets(), 2 * 42);
}

TEST(LinkWindow, GoesByLossesWhereTheQueueIsTooShortToShow) {
  Sender sender({4200, 100ms, 4ms});
  const Shares shares = sender.run_for(60s);
  EXPECT_GT(shares.used, 0.9);
  EXPECT_LT(shares.overflowed, 0.2);
}

TEST(LinkWindow, FollowsAWayThatChanges) {
  Sender sender({4200, 20ms});
  sender.run_for(1s);
  for (const Way& way : {Way{840, 600ms, 300ms}, Way{170}, Way{4200}}) {
    SCOPED_TRACE(way.packets_per_second);
    sender.way = way;
    sender.run_for(50 * way.round_trip);
    expect_filled(sender);
  }
}

TEST(LinkWindow, KeepsItsSizeThroughAnOutage) {
  Sender sender({4200});
  sender.run_for(5s);
  sender.way.loss = 1;
  sender.run_for(5s);
  EXPECT_GT(sender.window.packets(), 300);
}

}  // namespace
}  // namespace tidemark
