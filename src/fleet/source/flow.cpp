#include "fleet/source/flow.h"

#include <cmath>

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kLeastPiece = 512;
// The slowest disks take some seconds for them.
constexpr double kLeastPagesQueued = 16'384;

}  // namespace

Flow::Flow(const FleetTuning& tuning, uint64_t max_bytes_per_second, Duration round_trip)
    : tuning_(tuning), speed_{.round_trip = round_trip} {
  set_cap(max_bytes_per_second);
}

void Flow::set_cap(uint64_t max_bytes_per_second) {
  speed_.cap = max_bytes_per_second;
  speed_.narrow = congested_ || speed_.most() <= tuning_.costs.narrow_link;
}

void Flow::restart() {
  sent_ = received_ = applied_ = filed_ = pages_unapplied_ = 0;
  unapplied_.clear();
  sample_start_.reset();
}

void Flow::count_sent(size_t bytes, Instant now, uint64_t step_pages) {
  sent_ += bytes;
  pages_unapplied_ += step_pages;
  unapplied_.push_back({sent_, now, step_pages});
}

void Flow::take(const Ack& ack, Instant now) {
  if (ack.received > sent_ || std::max(ack.applied, ack.filed) > ack.received || ack.received < received_ ||
      ack.applied < applied_) {
    fail(Code::kCorrupt, "an acknowledgement does not match what was sent");
  }
  for (auto frame = std::ranges::upper_bound(unapplied_, received_, {}, &SentFrame::end);
       frame != unapplied_.end() && frame->end <= ack.received; ++frame)
    frame->received = now;
  pages_lately_ *=
      std::exp(-to_seconds(now - std::exchange(last_ack_, now)) / to_seconds(tuning_.ring_reach));
  received_ = ack.received;
  applied_ = ack.applied;
  filed_ = std::max(filed_, ack.filed);
  speed_.round_trip = from_millis(ack.round_trip_ms);
  for (; !unapplied_.empty() && unapplied_.front().end <= applied_; unapplied_.pop_front()) {
    pages_unapplied_ -= unapplied_.front().step_pages;
    pages_lately_ += static_cast<double>(unapplied_.front().step_pages);
  }

  if (sample_start_ && now - *sample_start_ < tuning_.tick) return;
  if (sample_start_) {
    const double sample =
        static_cast<double>(received_ - sample_received_) / to_seconds(now - *sample_start_);
    speed_.lately = std::max(sample, (3 * speed_.lately + sample) / 4);
    const auto unreceived = std::ranges::upper_bound(unapplied_, received_, {}, &SentFrame::end);
    const bool queued =
        unreceived != unapplied_.end() && now - unreceived->sent > speed_.round_trip + tuning_.in_step_lag;
    if (unreceived != unapplied_.end() && now - unreceived->sent > speed_.round_trip + 2 * tuning_.tick)
      speed_.full = speed_.lately;
    congested_ = (congested_ || queued) && speed_.lately <= static_cast<double>(tuning_.costs.narrow_link);
    set_cap(speed_.cap);
  }
  sample_start_ = now;
  sample_received_ = received_;
}

bool Flow::in_flight_within(Duration time) const {
  return sent_ - received_ <= speed_.bytes_in(time) + 2 * tuning_.piece_bytes;
}

bool Flow::link_has_room() const {
  return in_flight_within(speed_.round_trip + tuning_.tick + tuning_.encode_lead);
}

bool Flow::keeps_up(Instant now) const {
  return unapplied_.empty() || now - unapplied_.front().sent < speed_.round_trip + tuning_.in_step_lag;
}

bool Flow::has_kept_waiting(Duration time, Instant since) const {
  return !unapplied_.empty() &&
         last_ack_ - std::max(unapplied_.front().received.value_or(last_ack_), since) > time;
}

// It works on one while the next travels.
bool Flow::has_enough_steps() const {
  return unapplied_.size() > 1 &&
         static_cast<double>(pages_unapplied_) > std::max(kLeastPagesQueued, pages_lately_);
}

bool Flow::underfed() const { return in_flight_within(speed_.round_trip); }

size_t Flow::piece_bytes() const {
  const size_t most = affordable_to_lose(sent_, tuning_.piece_bytes);
  if (speed_.cap == 0) return most;
  return std::min<uint64_t>(most, std::max<uint64_t>(kLeastPiece, speed_.cap / 10));
}

}  // namespace tidemark
