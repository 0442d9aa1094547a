// The bytes that each of a machine's followers has used this month. It is kept in a file, so that one that
// has been removed still counts against the budget.
#pragma once

#include <map>
#include <set>

#include "io/disk.h"

namespace tidemark::cli {

class MonthCounts {
 public:
  explicit MonthCounts(Path file);
  MonthCounts(const MonthCounts&) = delete;
  ~MonthCounts() { save(); }

  // `restarted` says that this is the first word of a new process.
  void note(const Path& directory, uint64_t month, uint64_t bytes, bool restarted = false);
  void set_month(uint64_t month) { month_ = month; }
  // Forgets each follower but these once all of these are in a later month.
  void keep_for(const std::set<Path>& directories);
  // By the follower's own count.
  [[nodiscard]] uint64_t of(const Path& directory) const;
  // Against the budget. One that is still in an earlier month is charged what it has used in this run.
  [[nodiscard]] uint64_t charged(const Path& directory) const;
  [[nodiscard]] uint64_t total() const;
  void save() const;

 private:
  struct Count {
    uint64_t month = 0;
    uint64_t bytes = 0;
  };

  const Path file_;
  std::map<Path, Count> counts_;
  std::map<Path, Count> first_noted_;
  uint64_t month_ = 0;
};

}  // namespace tidemark::cli
