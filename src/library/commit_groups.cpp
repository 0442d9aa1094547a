#include "library/commit_groups.h"

#include <future>

namespace tidemark {
namespace {

// A group takes no more once it has this much. No checkpoint can free memory in the middle of one.
constexpr size_t kGroupBytes = size_t{256} << 10;

}  // namespace

struct CommitGroups::Group {
  std::vector<Commit> commits;
  size_t bytes = 0;
  std::promise<std::vector<CommitResult>> promise;
  std::shared_future<std::vector<CommitResult>> results = promise.get_future().share();
};

CommitResult CommitGroups::commit(const Commit& commit) try {
  const CommitLoader::Pin pin = load(commit);
  // One so large would gain little from company, and without a turn it is written while others are synced.
  if (commit.encoded().size() >= kGroupBytes) return make_durable({&commit, 1}).front();
  const auto [group, index] = join(commit);
  if (index == 0) lead(*group);
  const auto results = group->results;  // the standard wants a copy for each thread
  return results.get()[index];
} catch (const Error&) {
  throw;
} catch (const std::exception& failure) {
  return {.error = may_have_happened({Code::kIo, failure.what()})};
}

// A thread has one commit under way at most, so there is no order to keep among them.
CommitLoader::Pin CommitGroups::load(const Commit& commit) {
  std::vector<Operation> cold = loader_.find_cold(*store_.current(), {&commit, 1});
  if (cold.empty()) return nullptr;
  std::promise<CommitLoader::Pin> promise;
  std::future<CommitLoader::Pin> loaded = promise.get_future();
  loader_.load(
      new_sender(), {&commit, 1}, std::move(cold),
      [promise = std::move(promise)](CommitLoader::Pin pin) mutable { promise.set_value(std::move(pin)); });
  return loaded.get();
}

std::pair<std::shared_ptr<CommitGroups::Group>, size_t> CommitGroups::join(Commit commit) {
  const std::lock_guard lock(open_mutex_);
  if (!open_ || open_->bytes >= kGroupBytes) open_ = std::make_shared<Group>();
  open_->bytes += open_->commits.emplace_back(std::move(commit)).encoded().size();
  return {open_, open_->commits.size() - 1};
}

void CommitGroups::lead(Group& group) try {
  std::unique_lock turn(turn_mutex_);
  {
    const std::lock_guard lock(open_mutex_);
    if (open_.get() == &group) open_.reset();
  }
  std::vector<CommitResult> results = make_durable(group.commits);
  turn.unlock();
  group.promise.set_value(std::move(results));
} catch (...) {
  group.promise.set_exception(std::current_exception());
}

std::vector<CommitResult> CommitGroups::write_some(std::span<const Commit> commits) {
  for (;;) {
    try {
      store_.upkeep().make_room();
      local_.begin_commits();
      return store_.commit(commits);
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace) throw;
      // The version that readers are given keeps the pages that later ones have replaced.
      store_.sync();
      if (!store_.upkeep().free_disk()) return {store_.refuse(commits.front(), error)};
    }
  }
}

std::vector<CommitResult> CommitGroups::make_durable(std::span<const Commit> commits) {
  std::vector<CommitResult> results;
  try {
    // While the witness has no room, no more may reach the log.
    if (unwitnessed_) store_.sync();
    unwitnessed_ = false;
    while (results.size() < commits.size())
      std::ranges::move(write_some(commits.subspan(results.size())), std::back_inserter(results));
    store_.sync();
    return results;
  } catch (const Error& error) {
    // Each caller gets a copy. ThreadSanitizer takes one exception that many threads rethrow for a race.
    if (error.code() != Code::kNoSpace) return std::vector(commits.size(), CommitResult{.error = error});
    const size_t written = std::exchange(results, {}).size();
    if (written != 0) unwitnessed_ = true;
    for (const Commit& commit : commits) {
      results.push_back(results.size() < written && !commit.id()
                            ? CommitResult{.error = may_have_happened(error)}
                            : store_.refuse(commit, error, InDoubt::kUnshown));
    }
    return results;
  }
}

}  // namespace tidemark
