// Stops a body that a source's estimate shows to be too large for the disk, before most of it has travelled.
// The estimate comes from samples, so it holds nothing up for ever. For the applier's thread.
#pragma once

#include "io/environment.h"
#include "page/ref.h"

namespace tidemark {

class SizeForecast {
 public:
  SizeForecast(Clock& clock, Duration trusted) : clock_(clock), trusted_(trusted) {}

  void expect(Version base, uint64_t bytes) {
    base_ = base;
    bytes_ = std::min(bytes, UINT64_MAX / kDoubt);
  }
  // The room to ask for, if the rest of a body from that base does not fit. Otherwise 0, and so it stays
  // until the next estimate, since what has arrived and waits takes room too.
  uint64_t too_much(Version base, uint64_t staged_bytes, uint64_t room) {
    const uint64_t rest = base == base_ ? bytes_ - std::min(bytes_, staged_bytes) : 0;
    // Without the doubt once it has been refused, since both the estimate and the room waver.
    if (rest - (refused_since_ ? 0 : rest / kDoubt) <= room ||
        clock_.now() - refused_since_.value_or(clock_.now()) >= trusted_)
      return bytes_ = 0;
    refused_since_ = refused_since_.value_or(clock_.now());
    return rest + rest / kDoubt;
  }
  // With each version that is reached.
  void clear() {
    bytes_ = 0;
    refused_since_.reset();
  }

 private:
  static constexpr uint64_t kDoubt = 4;  // an estimate may be off by one part in this many

  Clock& clock_;
  const Duration trusted_;
  Version base_ = 0;
  uint64_t bytes_ = 0;
  std::optional<Instant> refused_since_;
};

}  // namespace tidemark
