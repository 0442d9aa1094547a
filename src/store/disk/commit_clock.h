// Measures spans of versions in commits, for the guesses at which pages are hot. A skip or a jump leaves out
// any number of versions, and would make every page seem ancient. Thread-safe, but for one caller of set().
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <ranges>
#include <vector>

#include "store/leap.h"

namespace tidemark {

class CommitClock {
 public:
  // They ascend. Only the latest matter.
  void set(std::vector<VersionGap> gaps) {
    constexpr ptrdiff_t kMostGaps = 32;
    gaps.erase(gaps.begin(), gaps.end() - std::min(std::ssize(gaps), kMostGaps));
    if (gaps != lists_.back()) gaps_ = &lists_.emplace_back(std::move(gaps));
  }

  [[nodiscard]] uint64_t between(Version from, Version to) const {
    uint64_t commits = to - std::min(from, to);
    for (const auto& [after, last] : *gaps_.load() | std::views::reverse) {
      if (last <= from) break;
      commits -= std::min(to, last) - std::min(to, std::max(from, after));
    }
    return commits;
  }

  // The version that many commits earlier, or 0.
  [[nodiscard]] Version before(Version version, uint64_t commits) const {
    for (const auto& [after, last] : *gaps_.load() | std::views::reverse) {
      if (version <= after) continue;
      const uint64_t since = version - std::min(version, last);
      if (commits < since) break;
      commits -= since;
      version = after;
    }
    return version - std::min(version, commits);
  }

 private:
  // A reader may still have an earlier one, and there is one for each change of primary.
  std::deque<std::vector<VersionGap>> lists_{1};
  std::atomic<const std::vector<VersionGap>*> gaps_ = &lists_.back();
};

}  // namespace tidemark
