#include "fleet/uplink/forecaster.h"

#include <algorithm>

namespace tidemark {
namespace {

// Rates are averaged over half of the time that the follower has been late on its link, within these bounds.
constexpr Duration kShortestAverage = std::chrono::seconds(10);
constexpr Duration kLongestAverage = std::chrono::minutes(10);
constexpr Duration kFirstEstimateAfter = std::chrono::seconds(2);
constexpr int kSamplesInAnAverage = 16;
// A follower that runs level with the primary would otherwise be promised a day, and then none.
constexpr double kLeastLead = 1.05;

}  // namespace

TransferProgress Forecaster::steadied(TransferProgress transfer) {
  if (transfer.kind == TransferKind::kNone) return transfer;
  if (transfer.kind != shown_.kind || transfer.target != shown_.target ||
      (shown_.permille == 1000 && transfer.permille < 1000)) {
    shown_ = {transfer.kind, transfer.target};
    chunk_end_ = 0;
  }
  // Until the size is known, a source gives the part that will be done after the present chunk.
  if (transfer.bytes_total != 0) {
    shown_.permille = std::max(shown_.permille, transfer.permille);
  } else if (transfer.permille > chunk_end_) {
    shown_.permille = std::max(shown_.permille, std::exchange(chunk_end_, transfer.permille));
  }
  transfer.permille = shown_.permille;
  return transfer;
}

Forecaster::Sample Forecaster::sample_of(const Reading& reading) {
  const TransferProgress transfer = steadied(reading.transfer);
  const auto held = static_cast<double>(reading.held);
  const auto span = static_cast<double>(std::max(transfer.target, reading.held) - reading.held);
  const auto bytes = static_cast<double>(transfer.bytes_done);
  const double arrived = transfer.bytes_total == 0
                             ? transfer.permille / 1000.0
                             : std::min(bytes / static_cast<double>(transfer.bytes_total), 1.0);
  const double waiting = std::min(static_cast<double>(reading.unapplied) / std::max(bytes, 1.0), 1.0);
  return {.at = reading.at,
          .arrived = held + span * arrived,
          .applied = held + span * arrived * (1 - waiting),
          .newest = std::max(reading.newest.version, transfer.target),
          .bytes = reading.bytes};
}

void Forecaster::take(const Reading& reading) {
  const Reading before = std::exchange(last_, reading);
  if (reading.state == NodeState::kInStep) {
    versions_reached_ = 0;
    progress_ = 0;
  } else if (reading.held != before.held && before.state != NodeState::kInStep && before.held != 0) {
    ++versions_reached_;
  }
  const bool advances = reading.state == NodeState::kCatchingUp || reading.state == NodeState::kLoading;
  const Sample sample = sample_of(reading);
  // A new epoch may skip numbers, and a body that replaces another starts further back.
  if (!advances || !reading.linked || reading.newest.epoch != before.newest.epoch ||
      (!samples_.empty() &&
       (sample.arrived < samples_.back().arrived || sample.bytes < samples_.back().bytes))) {
    samples_.clear();
    outlook_ = {.permille = static_cast<uint32_t>(1000 * progress_)};
    return;
  }

  if (samples_.empty()) linked_at_ = reading.at;
  const Duration average =
      std::clamp((reading.at - linked_at_) / 2, kShortestAverage, kLongestAverage) + 2 * reading.pace;
  if (samples_.empty() || reading.at - samples_.back().at >= average / kSamplesInAnAverage)
    samples_.push_back(sample);
  while (samples_.size() > 1 && reading.at - samples_[1].at >= average) samples_.pop_front();
  const Sample& first = samples_.front();
  if (reading.at - first.at < kFirstEstimateAfter) return;

  outlook_.bytes_per_second = static_cast<uint64_t>(static_cast<double>(sample.bytes - first.bytes) /
                                                    to_seconds(sample.at - first.at));
  name_cause(reading);
  predict(reading, first, sample);
  allow_for_a_long_step(reading);
  if (outlook_.forecast != Forecast::kAbout && outlook_.forecast != Forecast::kAtLeast) return;
  // Time that has passed takes its share of what was left, so a worse forecast only slows the progress.
  const double passed = to_seconds(progress_ == 0 ? reading.at - linked_at_ : reading.at - before.at);
  progress_ +=
      (0.999 - progress_) * passed / (passed + static_cast<double>(outlook_.time_left_ms + 1) / 1000);
  outlook_.permille = static_cast<uint32_t>(1000 * progress_);
}

// The limit is none again near the end of each transfer, and the cause is then the last one.
void Forecaster::name_cause(const Reading& reading) {
  if (reading.limit == Limit::kFollower) outlook_.cause = Cause::kFollower;
  if (reading.limit == Limit::kSource) outlook_.cause = Cause::kSource;
  if (reading.limit == Limit::kLink) {
    const bool capped = reading.max_rate != 0 && outlook_.bytes_per_second > reading.max_rate / 2;
    outlook_.cause = capped ? Cause::kMaxRate : Cause::kLink;
  }
}

void Forecaster::predict(const Reading& reading, const Sample& first, const Sample& last) {
  // Chunks are applied whole, so on a thin link only what has arrived moves evenly.
  const auto done = outlook_.cause == Cause::kFollower ? &Sample::applied : &Sample::arrived;
  const double seconds = to_seconds(last.at - first.at);
  double gains = (last.*done - first.*done) / seconds;
  // A transfer that builds on an earlier one leaps over the part that was kept.
  if (const uint64_t all = reading.transfer.bytes_done; reading.transfer.bytes_total == 0 && all != 0) {
    const double versions_per_byte =
        (last.arrived - static_cast<double>(reading.held)) / static_cast<double>(all);
    if (last.bytes - first.bytes < all)
      gains = versions_per_byte * static_cast<double>(outlook_.bytes_per_second);
  }
  const double loses = static_cast<double>(last.newest - std::min(last.newest, first.newest)) / seconds;
  const auto foresee = [&](Forecast forecast, Version goal, double speed) {
    const double left = std::max(static_cast<double>(goal) - last.*done, 0.0) / speed;
    outlook_.forecast = forecast;
    outlook_.time_left_ms = static_cast<uint64_t>(1000 * std::min(left, 1e9));
  };
  outlook_.forecast = Forecast::kUnknown;
  outlook_.time_left_ms = 0;
  if (last.newest <= reading.held) return;  // the primary's word is queued behind the data
  const bool may_skip =
      reading.transfer.kind != TransferKind::kNone && reading.target_epoch != reading.newest.epoch;
  if (gains > kLeastLead * loses && !may_skip) return foresee(Forecast::kAbout, last.newest, gains - loses);
  // A first transfer may be one bulk load, whose versions say nothing of the cost of later ones.
  if (versions_reached_ >= 2 && loses > 0 && !may_skip) {
    outlook_.forecast = Forecast::kNever;
  } else if (gains > 0 && reading.transfer.target > reading.held) {
    foresee(Forecast::kAtLeast, reading.transfer.target, gains);
  }
}

// Versions stand still until it is whole.
void Forecaster::allow_for_a_long_step(const Reading& reading) {
  if (reading.rest_of_step == 0 || outlook_.bytes_per_second == 0 || outlook_.forecast == Forecast::kNever)
    return;
  if (outlook_.forecast == Forecast::kUnknown) outlook_.forecast = Forecast::kAtLeast;
  outlook_.time_left_ms =
      std::max(outlook_.time_left_ms, 1000 * reading.rest_of_step / outlook_.bytes_per_second);
}

}  // namespace tidemark
