// Sorts any number of records by key in bounded memory: sorted runs go to one nameless file, and are merged.
#pragma once

#include <deque>
#include <vector>

#include "cli/records/record.h"
#include "io/spare_threads.h"

namespace tidemark::cli {

class RecordSorter {
 public:
  using Sink = std::function<void(Bytes key, RecordValue value)>;

  // Uses the directory only if the records outgrow a quarter of the memory.
  RecordSorter(Path temp_directory, size_t memory_bytes);

  // Both throw if the temporary file cannot be written. The sorter is then of no more use.
  void add(Bytes key, RecordValue value);
  void finish();
  // Gives each key once, ascending, with the value that was added last. Call it once, after finish().
  void drain(const Sink& sink);
  // The part that drain() has given so far.
  [[nodiscard]] double fraction_drained() const { return static_cast<double>(drained_) / added_; }

 private:
  struct Run {
    uint64_t begin;
    uint64_t end;
  };
  class Cursor;

  void spill();
  void wait_for_spills(size_t left_running);
  // Merges neighbouring runs into one at that offset, where there are too many to read side by side.
  Run join(std::span<const Run> runs, uint64_t at);
  void merge(std::span<const Run> runs, const Sink& sink);

  Path temp_directory_;
  size_t memory_bytes_;
  size_t run_bytes_;
  std::string unsorted_;
  size_t unsorted_count_ = 0;
  uint64_t added_ = 0;
  uint64_t drained_ = 0;
  std::unique_ptr<File> file_;
  std::vector<Run> runs_;
  std::deque<SpareTask> spills_;  // last, so that they end before the file closes
};

}  // namespace tidemark::cli
