// How fast to send over a link of under about 400 kbit/s. TCP's first ten packets, or one step, overflow its
// queue, and a queue that holds them lengthens every timeout to several seconds. So packets leave one by one,
// at the rate at which they were last seen to arrive from a full link. That rises ever faster while the link
// has room, until it is no longer narrow. journal/at-sea.md has the traces.
#pragma once

#include "net/link_window.h"
#include "net/queue_bound.h"

namespace tidemark {

constexpr double kWideRate = 50'000;  // bytes a second

class NarrowPace {
 public:
  // A long link is taken for narrow until it shows otherwise.
  NarrowPace(Duration round_trip, Duration least_round_trip, size_t packet_bytes, Instant now);

  // While packets are in flight, call it every few milliseconds.
  void take(const LinkWindow::Progress& progress, size_t packets_in_flight, Instant now);
  void sent(size_t bytes, Instant now);

  // Of TCP's payload. Nothing if the link is not narrow.
  [[nodiscard]] std::optional<double> bytes_per_second() const { return rate_; }
  // Whether the link has held packets back, and not just dropped them.
  [[nodiscard]] bool has_a_queue() const { return rate_ && queued_; }
  [[nodiscard]] Instant next_send() const { return next_send_; }
  // While it is narrow.
  [[nodiscard]] bool has_room(size_t packets_in_flight, Instant now) const;

 private:
  // It lasts until the link has answered for several packets that were sent in it.
  struct Round {
    Instant start;
    LinkWindow::Progress progress;
    size_t most_in_flight = 0;
    double best_rate = 0;
    Duration longest_round_trip{};  // that several packets in a row took
    double rate_then = 0;
  };

  [[nodiscard]] double measure_rate(uint64_t bytes, Instant now);
  void time_packet(Duration taken, double rate, Instant now);
  [[nodiscard]] Duration route() const;
  [[nodiscard]] Duration time_for(double bytes, double rate) const;
  void slow_down(double gain, double growth);
  void end_round();

  const double packet_bytes_;
  const Duration first_round_trip_;
  const Duration least_round_trip_;  // before it began
  std::optional<double> rate_;
  std::optional<double> last_rate_;  // in the round before
  double link_rate_ = 0;
  double gain_ = 1;  // of the rate over the link's
  double growth_;    // of that, in the next round that has room
  QueueBound bound_;
  bool queued_ = false;
  Instant next_send_;
  Instant looked_;
  uint64_t delivered_ = 0;
  std::deque<std::pair<Instant, uint64_t>> deliveries_;  // delivered_, over the last few packets
  std::deque<Duration> round_trips_;                     // of the last few
  Round round_;
  std::deque<Round> rounds_;
};

}  // namespace tidemark
