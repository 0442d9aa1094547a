#include "net/link_window.h"

#include <algorithm>
#include <cmath>

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr Duration kShortestInterval = std::chrono::milliseconds(1);
constexpr Duration kLongestInterval = std::chrono::milliseconds(10);
constexpr size_t kLeastWindowPackets = 4;
constexpr size_t kFirstPackets = 64;
// About 3 Mbit/s, since each doubling takes long on a satellite link.
constexpr double kFirstRate = 250;

}  // namespace

void LinkWindow::Progress::add(const Progress& more) {
  delivered += more.delivered;
  resent += more.resent;
  data_waited |= more.data_waited;
  bytes_delivered += more.bytes_delivered;
  if (const auto timed = more.least_round_trip)
    least_round_trip = std::min(least_round_trip.value_or(*timed), *timed);
}

LinkWindow::LinkWindow(Duration round_trip, Instant now)
    : packets_(std::max(kFirstPackets, static_cast<size_t>(kFirstRate * to_seconds(round_trip)))),
      round_trip_(std::max(round_trip, kShortestInterval)),
      deliveries_{{now, 0}},
      round_start_(now) {}

size_t LinkWindow::most_carried() const {
  return static_cast<size_t>(std::max(best(&Round::best_rate), round_.best_rate) * to_seconds(round_trip_));
}

Duration LinkWindow::interval() const {
  return std::clamp<Duration>(round_trip_ / 32, kShortestInterval, kLongestInterval);
}

size_t LinkWindow::room(size_t in_flight) const {
  return std::min(packets_ - std::min(packets_, in_flight), static_cast<size_t>(credit_));
}

void LinkWindow::take(const Progress& progress, Instant now) {
  const auto window = static_cast<double>(packets_);
  const double round_trips = to_seconds(now - deliveries_.back().first) / to_seconds(round_trip_);
  credit_ = std::min(credit_ + 1.25 * window * round_trips, window / 16 + kLeastWindowPackets);
  Progress& sum = round_.progress;
  sum.add(progress);
  if (sum.least_round_trip) {
    sum.least_round_trip = std::max(*sum.least_round_trip, kShortestInterval);
    round_trip_ = std::min(round_trip_, *sum.least_round_trip);
  }
  const double rate = measure_rate(progress.delivered, now);
  round_.best_rate = std::max(round_.best_rate, rate);
  // Only a full link lowers it, so a pause in the data costs nothing.
  if (!full()) packets_ = std::max(packets_, packets_for(rate));
  if (now - round_start_ < round_trip_ * 9 / 8) return;
  // A pause or an outage says nothing of what the link can carry.
  if (sum.data_waited && sum.delivered > 0) end_round(now - round_start_);
  round_ = {};
  round_start_ = now;
}

double LinkWindow::measure_rate(uint32_t delivered, Instant now) {
  delivered_ += delivered;
  deliveries_.emplace_back(now, delivered_);
  while (deliveries_.size() > 2 && now - deliveries_[1].first >= round_trip_) deliveries_.pop_front();
  const auto& [then, before] = deliveries_.front();
  return static_cast<double>(delivered_ - before) / to_seconds(std::max(now - then, round_trip_));
}

double LinkWindow::best(double Round::* rate) const {
  return rounds_.empty() ? 0 : std::ranges::max(rounds_, {}, rate).*rate;
}

// It forgets, since a route may lengthen.
void LinkWindow::find_round_trip() {
  Duration least = Duration::max();
  for (const Round& round : rounds_) least = std::min(least, round.progress.least_round_trip.value_or(least));
  if (rounds_.size() == kRounds && least != Duration::max()) round_trip_ = least;
}

// A queue too short to show has overflowed, or every packet met one. Behind a queue the rate stays at its
// best, where a route that jitters would have lowered it, and one with room raised it.
bool LinkWindow::shows_full(Duration length) const {
  const Progress& progress = round_.progress;
  const bool rose = round_.best_rate > best(&Round::best_rate) * 5 / 4;
  if (progress.resent > 1 + progress.delivered / (rose ? 3 : 7)) return true;
  return !rose && progress.least_round_trip > round_trip_ * 17 / 16 + interval() &&
         progress.delivered + kLeastWindowPackets >= 0.9 * best(&Round::mean_rate) * to_seconds(length);
}

void LinkWindow::end_round(Duration length) {
  calm_rounds_ = shows_full(length) ? 0 : calm_rounds_ + 1;
  if (rounds_.size() == kRounds) rounds_.pop_front();
  round_.mean_rate = round_.progress.delivered / to_seconds(length);
  rounds_.push_back(round_);
  const Duration before = round_trip_;
  find_round_trip();
  // What looked like a queue was a longer route.
  if (round_trip_ > 2 * before) calm_rounds_ = kRounds;
  const size_t fitting = packets_for(best(&Round::best_rate));
  packets_ = calm_rounds_ == 0 ? fitting : std::max(packets_, fitting);
  // A queue that never went would in time be taken for the route.
  if (++rounds_ended_ % kRoundsBetweenDrains == 0 && full())
    packets_ = std::max(packets_ * 3 / 4, kLeastWindowPackets);
}

// An eighth more than that rate needs, and another eighth for each round in which the link had room. The rate
// lags by a round trip, so it takes three times as much to double in each.
size_t LinkWindow::packets_for(double rate) const {
  const double gain = std::min(3.0, static_cast<double>(9 + calm_rounds_) / 8);
  return std::max(static_cast<size_t>(std::ceil(gain * rate * to_seconds(round_trip_))), kLeastWindowPackets);
}

}  // namespace tidemark
