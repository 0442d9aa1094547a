#include "io/read_pace.h"

#include <cmath>
#include <utility>

namespace tidemark {
namespace {

using Seconds = std::chrono::duration<double>;
using namespace std::chrono_literals;

// One wait may have been for a core. Waits that follow each other this closely are a jam...
constexpr Duration kLongestGapInJam = 250ms;
// ...and one of this length shows what the disk can do. Hints come in bursts, so a shorter one says little.
constexpr Duration kShortestJam = 350ms;
// Among thousands of reads a second some always wait for a core, so waits count only above this share.
constexpr double kLeastShareOfWaits = 0.02;
constexpr Seconds kWaitsFadeIn(0.25);
constexpr Duration kForgetAfter = 3s;
// Turns that were not taken can be made up for this long.
constexpr Duration kBurst = 30ms;
constexpr Duration kLongestPause = 100ms;
constexpr double kCut = 0.07;
// Readers that a jam holds up take next to nothing, and need their share as soon as it ends.
constexpr double kShareAfterJam = 0.85;
// The rise each second is this times the square of the seconds since the last cut: slow near a limit that has
// just been met, and quick once that has gone.
constexpr double kRise = 0.06;
// Reads that still wait at this share of the jam's rate are slow for another reason, so the limit is lifted.
constexpr double kLeastShare = 0.5;
constexpr Duration kUnlimitedFor = 2s;
// A jam can come while the job asks for little, and then says nothing of the disk. So it counts for at least
// this share of what the disk has lately served.
constexpr double kLeastShareOfBest = 0.75;
constexpr Duration kSampleLength = 1s;
constexpr double kBestKeptPerSample = 0.97;

thread_local unsigned patience = 0;

}  // namespace

PatientReads::PatientReads() { ++patience; }
PatientReads::~PatientReads() { --patience; }
bool PatientReads::active() { return patience > 0; }

double ReadPace::Count::rate(Instant now) const {
  return std::max(operations, bytes) / Seconds(now - since).count();
}

void ReadPace::note_read(uint64_t bytes, Instant now) {
  if (now - last_read_ > kForgetAfter) *this = {};
  last_read_ = now;
  const double units = static_cast<double>(bytes) / kBytesPerOperation;
  if (now - sample_.since >= kSampleLength)
    best_rate_ = std::max(best_rate_ * kBestKeptPerSample, std::exchange(sample_, {now}).rate(now));
  for (Count* count : {&jam_, &sample_}) {
    count->operations += 1;
    count->bytes += units;
  }
  if (!limits()) return;
  const Instant before = std::max(next_turn(), now - kBurst);
  const auto spend = [&](Instant& until, double amount) {
    until = std::max(until, now - kBurst) + std::chrono::duration_cast<Duration>(Seconds(amount / rate_));
  };
  spend(operations_until_, 1);
  spend(bytes_until_, units);
  // Only a limit that is reached has been put to the test.
  if (!is_reached(now)) return;
  const double calm = Seconds(now - last_cut_).count();
  rate_ *= 1 + std::min(1.0, kRise * calm * calm) * Seconds(next_turn() - before).count();
}

bool ReadPace::is_reached(Instant now) const { return limits() && next_turn() > now - kBurst / 2; }

bool ReadPace::count_wait(uint64_t quick_reads, Instant now) {
  const double passed = (now - std::exchange(last_counted_, now)) / kWaitsFadeIn;
  const double kept = std::exp(-passed);
  quick_reads_ = kept * quick_reads_ + static_cast<double>(quick_reads) / (1 + passed);
  long_waits_ = kept * long_waits_ + 1;
  return long_waits_ > kLeastShareOfWaits * quick_reads_;
}

void ReadPace::note_wait(Duration wait, Instant now, uint64_t quick_reads) {
  if (wait < kLongWait || !count_wait(quick_reads, now)) return;
  const Instant began = now - wait;
  if (began - std::exchange(last_wait_, now) > kLongestGapInJam) jam_ = {now};
  if (began < last_cut_) return;
  if (!is_reached(now)) {
    if (now - jam_.since < kShortestJam || jam_.operations == 0) return;
    rate_ = std::max(jam_.rate(now) * kShareAfterJam, best_rate_ * kLeastShareOfBest);
    jam_rate_ = rate_;
  }
  jam_ = {now};
  rate_ *= 1 - kCut;
  if (rate_ >= jam_rate_ * kLeastShare) {
    // What is queued goes first.
    last_cut_ = operations_until_ = now + std::min(wait, kLongestPause);
    return;
  }
  rate_ = 0;
  operations_until_ = bytes_until_ = now;
  last_cut_ = now + kUnlimitedFor;
}

}  // namespace tidemark
