// Asks the kernel for ranges of one file from a thread of its own. Starting a read takes some 6 µs a page, a
// third of all that a walk of cold pages does. Patient reads keep to a ReadPace, and few are under way at
// once, so that no other read finds a long queue. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "io/executor.h"
#include "io/read_pace.h"
#include "io/residency.h"

namespace tidemark {

class Prefetcher {
 public:
  // The descriptor stays open until stop().
  explicit Prefetcher(int descriptor) : descriptor_(descriptor) {}

  // A hint, so it is dropped if too many are waiting.
  void add(uint64_t offset, uint64_t size);
  // Before and after a patient read of what is not in memory, on its thread. The first waits for the pace,
  // and starts the hints that were joined to that read. Its result is for the second, which counts the read.
  [[nodiscard]] uint64_t take_turn(uint64_t offset, uint64_t size);
  void end_turn(uint64_t turn);
  // A read that is not patient has just taken this long.
  void note_wait(Duration wait);
  void stop() { executor_->stop(); }

 private:
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;
    [[nodiscard]] uint64_t end() const { return offset + size; }
  };

  struct Started {
    Range range;
    Instant when;
  };

  static std::vector<Range> joined(std::vector<Range> ranges);
  void drain();
  std::optional<Range> next_in_turn();
  bool has_room(Instant now);
  void start(Range range) const;
  void start_patiently(Range range);

  const int descriptor_;
  Residency residency_{descriptor_};
  std::atomic<uint64_t> quick_reads_ = 0;  // since the last long wait
  std::mutex mutex_;                       // guards the next six
  std::vector<Range> prompt_;
  std::vector<Range> patient_;
  std::deque<Range> awaiting_turn_;
  std::deque<Started> under_way_;  // the last patient reads, which may have ended
  ReadPace pace_;
  bool draining_ = false;
  const std::unique_ptr<Executor> executor_ = system_scheduler().make_executor("read-ahead", 1);
};

}  // namespace tidemark
