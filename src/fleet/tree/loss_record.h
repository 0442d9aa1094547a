// Whether a follower's link keeps losing packets, from one report after another.
#pragma once

#include <algorithm>

#include "status/follower_row.h"

namespace tidemark {

class LossRecord {
 public:
  void take(const FollowerRow& row) {
    // A body fills the link's queue and so causes losses of its own, which the next reports still count.
    const bool calm = row.state == NodeState::kInStep && row.transfer.kind == TransferKind::kNone;
    calm_reports_ = calm ? std::min(calm_reports_ + 1, kReportsCovered) : 0;
    if (calm_reports_ < kReportsCovered || row.link.connections == 0) return;
    // On a short link, a lost packet is sent again before anybody notices.
    const double permille = row.link.round_trip_ms < kShortLinkMs ? 0 : row.link.loss_permille;
    samples_ = std::min(samples_ + 1, kReportsAveraged);
    mean_ += (permille - mean_) / samples_;
    if (samples_ >= kReportsCovered) lossy_ = mean_ >= (lossy_ ? kSoundPermille : kLossyPermille);
  }

  [[nodiscard]] bool lossy() const { return lossy_; }

 private:
  static constexpr unsigned kReportsCovered = 10;  // by one figure for the loss
  static constexpr unsigned kReportsAveraged = 60;
  static constexpr uint64_t kShortLinkMs = 20;
  static constexpr double kLossyPermille = 2.5;
  static constexpr double kSoundPermille = 1;

  unsigned calm_reports_ = 0;
  unsigned samples_ = 0;
  double mean_ = 0;
  bool lossy_ = false;
};

}  // namespace tidemark
