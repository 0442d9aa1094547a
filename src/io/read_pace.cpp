#include "io/read_pace.h"

#include <utility>

namespace tidemark {
namespace {

using Seconds = std::chrono::duration<double>;
using namespace std::chrono_literals;

// Hints come in bursts, so a shorter count says little about the disk.
constexpr Duration kShortestTally = 500ms;
constexpr Duration kForgetAfter = 3s;
// Turns that were not taken can be made up for this long.
constexpr Duration kBurst = 30ms;
constexpr Duration kLongestPause = 50ms;
constexpr double kCut = 0.07;
// Over what was reached. Short bursts can raise the rate far beyond that.
constexpr double kMostLead = 1.1;
// The rise each second is this times the square of the seconds since the last cut: slow near a limit that has
// just been met, and quick once that has gone.
constexpr double kRise = 0.06;
// Reads that still wait at this share of the best rate are slow for another reason, so the limit is lifted.
constexpr double kLeastShare = 0.6;
constexpr Duration kUnlimitedFor = 2s;

thread_local unsigned patience = 0;

}  // namespace

PatientReads::PatientReads() { ++patience; }
PatientReads::~PatientReads() { --patience; }
bool PatientReads::active() { return patience > 0; }

void ReadPace::note_read(uint64_t bytes, Instant now) {
  if (now - last_read_ > kForgetAfter) {
    *this = {};
    older_.since = newer_.since = now;
  }
  last_read_ = now;
  if (now - newer_.since >= kShortestTally) older_ = std::exchange(newer_, {now});
  const double units = static_cast<double>(bytes) / kBytesPerOperation;
  for (Tally* tally : {&older_, &newer_}) {
    tally->operations += 1;
    tally->bytes += units;
  }
  if (!limits()) return;
  const Instant before = std::max(next_turn(), now - kBurst);
  const auto spend = [&](Instant& until, double amount) {
    until = std::max(until, now - kBurst) + std::chrono::duration_cast<Duration>(Seconds(amount / rate_));
  };
  spend(operations_until_, 1);
  spend(bytes_until_, units);
  // Only a limit that is reached has been put to the test.
  if (next_turn() <= now - kBurst / 2) return;
  const double calm = Seconds(now - last_cut_).count();
  rate_ *= 1 + std::min(1.0, kRise * calm * calm) * Seconds(next_turn() - before).count();
}

void ReadPace::note_wait(Duration wait, Instant now) {
  const Instant began = now - wait;
  const bool caused = last_read_ > began - kShortestTally && now - older_.since >= kShortestTally;
  if (wait < kLongWait || !caused || began < last_cut_) return;
  const double reached = std::max(older_.operations, older_.bytes) / Seconds(now - older_.since).count();
  best_rate_ = std::max(best_rate_, reached);
  rate_ = (limits() ? std::min(rate_, kMostLead * reached) : reached) * (1 - kCut);
  if (rate_ >= best_rate_ * kLeastShare) {
    // What is queued goes first.
    last_cut_ = operations_until_ = now + std::min(wait / 2, kLongestPause);
    return;
  }
  rate_ = best_rate_ = 0;
  operations_until_ = bytes_until_ = now;
  last_cut_ = now + kUnlimitedFor;
}

}  // namespace tidemark
