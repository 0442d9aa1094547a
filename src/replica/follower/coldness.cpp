#include "replica/follower/coldness.h"

namespace tidemark {
namespace {

// In multiples of the patience.
constexpr int kBlindFor = 2;
constexpr int kOnTrialFor = 10;
// A trial that takes this long puts the follower out of step by itself, so the next comes much later.
constexpr int kCostlyTrial = 2;
constexpr int kBlindAfterCostlyTrial = 300;

}  // namespace

void Coldness::chill() {
  blind_until_ = std::max(blind_until_, clock_.now() + kBlindFor * patience_);
  asks_until_ = blind_until_ + kOnTrialFor * patience_;
}

void Coldness::note_catching_up() { catching_up_until_ = clock_.now() + kBlindFor * patience_; }

bool Coldness::goes_blind(Instant arrived, uint64_t commit_time_ms) {
  using Millis = std::chrono::milliseconds;
  const Instant now = clock_.now();
  const auto lateness = std::chrono::duration_cast<Millis>(now.time_since_epoch()) -
                        Millis(std::min<uint64_t>(commit_time_ms, INT64_MAX / 4));
  // Steps that come faster than they were made are a backlog at the source, and need not wait here.
  const bool gains = lateness_ && *lateness_ - lateness >= std::chrono::ceil<Millis>(patience_ / 2);
  if (gains || lateness > lateness_) lateness_ = lateness;
  if (gains && catching_up()) note_catching_up();

  const Duration waited = now - arrived;
  if (on_trial_ && waited >= kCostlyTrial * patience_)
    blind_until_ = now + kBlindAfterCostlyTrial * patience_;
  if (asks() ? gains || waited >= patience_ / 2 : waited >= patience_) chill();
  // A source also sends patches with steps that are late, unasked.
  on_trial_ = now >= blind_until_ && asks();
  return !on_trial_;
}

}  // namespace tidemark
