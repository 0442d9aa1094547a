// Makes commits from many threads durable together. A caller joins a group once its pages are loaded. The
// first of a group writes and syncs for all who have joined by its turn, and the others sleep until then.
#pragma once

#include <atomic>
#include <mutex>

#include "library/local_store.h"
#include "store/commit_loader.h"

namespace tidemark {

class CommitGroups {
 public:
  CommitGroups(LocalStore& local, CommitLoader& loader) : local_(local), loader_(loader) {}

  // Returns once the result is durable, a conflict included. If the store fails, the whole group has its
  // error.
  CommitResult commit(const Commit& commit);

 private:
  struct Group;

  CommitLoader::Pin load(const Commit& commit);
  // Returns the group, and the commit's index in it.
  std::pair<std::shared_ptr<Group>, size_t> join(Commit commit);
  void lead(Group& group);
  // Returns the results of the first few, and of one at least.
  std::vector<CommitResult> write_some(std::span<const Commit> commits);
  std::vector<CommitResult> make_durable(std::span<const Commit> commits);

  LocalStore& local_;
  CommitLoader& loader_;
  Store& store_ = local_.store();
  std::mutex turn_mutex_;  // held to write and sync, while the next group fills
  std::mutex open_mutex_;  // guards open_, and the commits of the group that it names
  std::shared_ptr<Group> open_;
  std::atomic<bool> unwitnessed_ = false;  // the log has commits that could not be shown for lack of room
};

}  // namespace tidemark
