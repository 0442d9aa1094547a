// Commits that are handed to a node together. Each stands alone, and has a result of its own.
#pragma once

#include <functional>
#include <vector>

#include "store/commit.h"

namespace tidemark {

using CommitDone = std::move_only_function<void(std::vector<CommitResult>)>;

struct CommitCall {
  // Takes the results of the commits from `first` on. Calls may overlap, and come in any order.
  using Answer = std::move_only_function<void(size_t first, std::vector<CommitResult>) const>;

  // One that ends once, with all of its results.
  static CommitCall whole(std::vector<Commit> commits, CommitDone done);
  void refuse(const Error& why) const { answer(0, std::vector(commits.size(), CommitResult{.error = why})); }

  std::vector<Commit> commits;
  Answer answer;
  // The caller has nothing else to do, so if no other commit is under way, its thread may do the work.
  bool may_wait = false;
};

}  // namespace tidemark
