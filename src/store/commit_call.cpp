#include "store/commit_call.h"

#include <algorithm>
#include <atomic>

namespace tidemark {

CommitCall CommitCall::whole(std::vector<Commit> commits, CommitDone done) {
  struct Gathering {
    CommitDone done;
    std::vector<CommitResult> results;
    std::atomic<size_t> missing;
  };
  auto all =
      std::make_unique<Gathering>(std::move(done), std::vector<CommitResult>(commits.size()), commits.size());
  return {std::move(commits), [all = std::move(all)](size_t first, std::vector<CommitResult> part) {
            std::ranges::move(part, all->results.data() + first);
            if (all->missing.fetch_sub(part.size()) == part.size()) all->done(std::move(all->results));
          }};
}

}  // namespace tidemark
