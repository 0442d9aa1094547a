// How many packets all the connections of a spread link may have in flight together. No TCP goes below a
// packet or two, so many of them overflow a narrow link, and then each timeout holds up all. Like BBR, this
// goes by the best rate and the least round trip of the last few rounds, and ignores scattered losses.
#pragma once

#include <deque>
#include <optional>

#include "io/environment.h"

namespace tidemark {

class LinkWindow {
 public:
  // Since the last one, over all connections.
  struct Progress {
    uint32_t delivered = 0;
    uint32_t resent = 0;
    std::optional<Duration> least_round_trip;
    bool data_waited = false;
    uint64_t bytes_delivered = 0;

    void add(const Progress& more);
  };

  LinkWindow(Duration round_trip, Instant now);

  // While data waits, call it every interval().
  void take(const Progress& progress, Instant now);
  void sent(size_t packets) { credit_ = std::max(0.0, credit_ - static_cast<double>(packets)); }

  // How many may leave now. They are paced, since a short queue drops most of a burst.
  [[nodiscard]] size_t room(size_t in_flight) const;
  [[nodiscard]] size_t packets() const { return packets_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // Packets in one round trip, of late.
  [[nodiscard]] size_t most_carried() const;
  [[nodiscard]] Duration interval() const;
  // Whether the link has just shown that it carries no more.
  [[nodiscard]] bool full() const { return calm_rounds_ < kRoundsStillFull; }

 private:
  static constexpr size_t kRounds = 16;
  static constexpr size_t kRoundsBetweenDrains = 12;
  static constexpr size_t kRoundsStillFull = 3;

  struct Round {
    Progress progress;
    // Packets a second
    double best_rate = 0;  // over any round trip that ended in it
    double mean_rate = 0;
  };

  [[nodiscard]] double measure_rate(uint32_t delivered, Instant now);
  [[nodiscard]] double best(double Round::* rate) const;
  void find_round_trip();
  [[nodiscard]] bool shows_full(Duration length) const;
  void end_round(Duration length);
  [[nodiscard]] size_t packets_for(double rate) const;

  size_t packets_;
  double credit_ = 0;
  Duration round_trip_;
  uint64_t delivered_ = 0;
  std::deque<std::pair<Instant, uint64_t>> deliveries_;  // delivered_ over the last round trip
  Round round_;
  Instant round_start_;
  std::deque<Round> rounds_;      // the last ones in which data waited
  size_t calm_rounds_ = kRounds;  // since the link was last full
  size_t rounds_ended_ = 0;
};

}  // namespace tidemark
