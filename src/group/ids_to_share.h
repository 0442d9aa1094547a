// The ids that a group's primary has been sent without a SINCE. Its entries do not say which those were, and
// only they go to followers. A member cannot tell of those that another took, so for its backups it keeps the
// newest of either kind. Thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <mutex>

#include "store/id_window.h"

namespace tidemark::group {

class IdsToShare {
 public:
  void note(const Commit& commit) {
    const auto& id = commit.id();
    if (!id || commit.since()) return;
    const std::lock_guard lock(mutex_);
    // Those of resends and of refused commits are never picked, so old ones must go by themselves.
    if (newer_.size() >= kMostWaiting) older_ = std::exchange(newer_, {});
    newer_.insert(*id);
  }

  IdOutcomes pick(IdOutcomes outcomes) {
    const std::lock_guard lock(mutex_);
    recent_.insert(recent_.end(), outcomes.begin(), outcomes.end());
    while (recent_.size() > kMostRecent) recent_.pop_front();
    std::erase_if(outcomes,
                  [&](const auto& each) { return newer_.erase(each.first) + older_.erase(each.first) == 0; });
    return outcomes;
  }

  IdOutcomes recent(Version up_to) {
    const std::lock_guard lock(mutex_);
    return {recent_.begin(),
            std::ranges::find_if(recent_, [&](const auto& each) { return each.second.version > up_to; })};
  }

 private:
  static constexpr size_t kMostRecent = 100'000;
  static constexpr size_t kMostWaiting = 100'000;

  std::mutex mutex_;
  std::deque<IdOutcomes::value_type> recent_;
  boost::unordered_flat_set<CommitId> newer_;
  boost::unordered_flat_set<CommitId> older_;
};

}  // namespace tidemark::group
