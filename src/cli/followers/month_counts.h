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

  void note(const Path& directory, uint64_t month, uint64_t bytes) { counts_[directory] = {month, bytes}; }
  // Forgets each follower but these once all of these are in a later month.
  void keep_for(const std::set<Path>& directories);
  [[nodiscard]] uint64_t of(const Path& directory) const;
  [[nodiscard]] uint64_t total() const;
  void save() const;

 private:
  struct Count {
    uint64_t month = 0;
    uint64_t bytes = 0;
  };

  const Path file_;
  std::map<Path, Count> counts_;
};

}  // namespace tidemark::cli
