#pragma once

#include <algorithm>

#include "io/environment.h"

namespace tidemark {

// One machine's clocks, which are true until they are told otherwise.
class FaultyClock final : public Clock {
 public:
  explicit FaultyClock(Clock& truth) : truth_(truth), changed_(truth.now()), shown_(changed_) {}

  Instant now() override {
    const Duration run = std::max(truth_.now() - std::max(changed_, stopped_until_), Duration::zero());
    return shown_ + run + run * drift_permille_ / 1000;
  }
  uint64_t unix_micros() override { return truth_.unix_micros() + wall_error / std::chrono::microseconds(1); }

  // Both change the steady clock alone.
  void stop_for(Duration span) {
    rebase();
    stopped_until_ = std::max(stopped_until_, changed_ + span);
  }
  void drift(int64_t permille) {
    rebase();
    drift_permille_ = permille;
  }

  Duration wall_error{};

 private:
  void rebase() {
    shown_ = now();
    changed_ = truth_.now();
  }

  Clock& truth_;
  Instant changed_;
  Instant shown_;  // at changed_
  Instant stopped_until_;
  int64_t drift_permille_ = 0;
};

}  // namespace tidemark
