// How fast patient reads may go to a disk without holding up the others. A short queue is not enough: a disk
// that is sold by the operation serves all at once until its allowance is spent, and then nothing for a
// while. So the pace is a rate, which falls when another read has had to wait, and otherwise rises. While
// nobody waits there is no limit. See journal/the-field-return.md.
#pragma once

#include <algorithm>

#include "io/environment.h"

namespace tidemark {

// A cheap disk moves about this much in the time of one operation.
constexpr uint64_t kBytesPerOperation = 40 << 10;

// Marks this thread's reads and hints, during its life, as part of a long job that nobody is waiting for.
class PatientReads {
 public:
  PatientReads();
  PatientReads(const PatientReads&) = delete;
  ~PatientReads();

  static bool active();
};

class ReadPace {
 public:
  // Anything quicker may only have waited for a core.
  static constexpr Duration kLongWait = std::chrono::milliseconds(8);

  // A patient read has gone to the disk.
  void note_read(uint64_t bytes, Instant now);
  // Another read has just ended, after that many that were quick and have not been noted.
  void note_wait(Duration wait, Instant now, uint64_t quick_reads = 0);
  // When the next patient read may go.
  [[nodiscard]] Instant next_turn() const { return std::max(operations_until_, bytes_until_); }
  [[nodiscard]] bool limits() const { return rate_ != 0; }

 private:
  // Of patient reads. Disks limit the two separately. Bytes count in units of kBytesPerOperation.
  struct Count {
    [[nodiscard]] double rate(Instant now) const;

    Instant since;
    double operations = 0;
    double bytes = 0;
  };

  [[nodiscard]] bool is_reached(Instant now) const;
  // Counts a long wait, and returns whether those are more than the odd one among the recent reads.
  bool count_wait(uint64_t quick_reads, Instant now);

  Count jam_;  // since others began to wait
  Count sample_;
  double best_rate_ = 0;   // of the recent samples
  double long_waits_ = 0;  // these two fade
  double quick_reads_ = 0;
  Instant last_counted_;
  Instant last_read_;
  Instant last_wait_;
  Instant last_cut_;
  double rate_ = 0;  // of either, a second; 0 for no limit
  double jam_rate_ = 0;
  Instant operations_until_;
  Instant bytes_until_;
};

}  // namespace tidemark
