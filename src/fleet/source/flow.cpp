#include "fleet/source/flow.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kLeastPiece = 512;
// One core packs at the best effort a few times faster than this.
constexpr uint64_t kNarrowBytesPerSecond = 256 << 10;

}  // namespace

Flow::Flow(const FleetTuning& tuning, uint64_t max_bytes_per_second, Duration round_trip)
    : tuning_(tuning), max_bytes_per_second_(max_bytes_per_second), round_trip_(round_trip) {}

void Flow::restart() {
  sent_ = received_ = applied_ = filed_ = 0;
  unapplied_.clear();
  sample_start_.reset();
}

void Flow::count_sent(size_t bytes, Instant now) {
  sent_ += bytes;
  unapplied_.push_back({sent_, now});
}

void Flow::take(const Ack& ack, Instant now) {
  if (ack.received > sent_ || std::max(ack.applied, ack.filed) > ack.received || ack.received < received_ ||
      ack.applied < applied_) {
    fail(Code::kCorrupt, "an acknowledgement does not match what was sent");
  }
  for (auto frame = std::ranges::upper_bound(unapplied_, received_, {}, &SentFrame::end);
       frame != unapplied_.end() && frame->end <= ack.received; ++frame)
    frame->received = now;
  last_ack_ = now;
  received_ = ack.received;
  applied_ = ack.applied;
  filed_ = std::max(filed_, ack.filed);
  round_trip_ = from_millis(ack.round_trip_ms);
  while (!unapplied_.empty() && unapplied_.front().end <= applied_) unapplied_.pop_front();

  if (sample_start_ && now - *sample_start_ < tuning_.tick) return;
  if (sample_start_) {
    const double sample =
        static_cast<double>(received_ - sample_received_) / to_seconds(now - *sample_start_);
    bytes_per_second_ = std::max(sample, (3 * bytes_per_second_ + sample) / 4);
    const auto unreceived = std::ranges::upper_bound(unapplied_, received_, {}, &SentFrame::end);
    const bool queued =
        unreceived != unapplied_.end() && now - unreceived->sent > round_trip_ + tuning_.in_step_lag;
    if (unreceived != unapplied_.end() && now - unreceived->sent > round_trip_ + 2 * tuning_.tick)
      full_speed_ = bytes_per_second_;
    congested_ = (congested_ || queued) && bytes_per_second_ <= kNarrowBytesPerSecond;
  }
  sample_start_ = now;
  sample_received_ = received_;
}

uint64_t Flow::bytes_in(Duration time) const {
  return static_cast<uint64_t>(bytes_per_second_ * to_seconds(time));
}

bool Flow::in_flight_within(Duration time) const {
  return sent_ - received_ <= bytes_in(time) + 2 * tuning_.piece_bytes;
}

bool Flow::link_has_room() const {
  return in_flight_within(round_trip_ + tuning_.tick + tuning_.encode_lead);
}

bool Flow::keeps_up(Instant now) const {
  return unapplied_.empty() || now - unapplied_.front().sent < round_trip_ + tuning_.in_step_lag;
}

bool Flow::has_kept_waiting(Duration time, Instant since) const {
  return !unapplied_.empty() &&
         last_ack_ - std::max(unapplied_.front().received.value_or(last_ack_), since) > time;
}

bool Flow::underfed() const { return in_flight_within(round_trip_); }

double Flow::likely_speed(double usual) const {
  return std::min(std::max(full_speed_ > 0 ? full_speed_ : usual, bytes_per_second_),
                  static_cast<double>(most_bytes_per_second()));
}

bool Flow::narrow() const {
  return congested_ || (capped() && max_bytes_per_second_ <= kNarrowBytesPerSecond);
}

bool Flow::cap_allows(size_t bytes, Duration time) const {
  return max_bytes_per_second_ == 0 ||
         static_cast<double>(bytes) <= static_cast<double>(max_bytes_per_second_) * to_seconds(time);
}

size_t Flow::piece_bytes() const {
  const size_t most = affordable_to_lose(sent_, tuning_.piece_bytes);
  if (max_bytes_per_second_ == 0) return most;
  return std::min<uint64_t>(most, std::max<uint64_t>(kLeastPiece, max_bytes_per_second_ / 10));
}

}  // namespace tidemark
