// Keeps a store's one staged tree, from its start or a restart until it is the store's own.
#pragma once

#include <memory>

#include "store/draft.h"

namespace tidemark {

class StagedTree;
class Upkeep;
struct StoreCore;

class Stager {
 public:
  Stager(StoreCore& core, Upkeep& upkeep);
  ~Stager();

  // The staged tree, resumed if there is one, else begun after a checkpoint. The reference is valid until it
  // is finished or discarded. A commit, step or graft discards it, and must not run while it is in use.
  Staging& stage();
  [[nodiscard]] bool has_tree() const;
  // Makes the target durable and current. The caller has checked its root hash. Can be repeated after
  // kNoSpace. With `keeps_reserve` it must leave as much room as a commit would, since a smaller tree needs
  // some before it can free any.
  SnapshotPtr finish(const Target& target, bool keeps_reserve = false) {
    return finish(target, keeps_reserve, false);
  }
  // For a target on the store's own history. The commit ids stay, and the caller must know that those of the
  // versions in between are missing, until it has added them.
  SnapshotPtr finish_keeping_ids(const Target& target) { return finish(target, false, true); }
  void discard();

 private:
  friend class LogReplay;

  SnapshotPtr finish(const Target& target, bool keeps_reserve, bool keeps_ids);
  // Takes up the tree that the last run left beside this tip.
  void resume();
  void set_tree(std::unique_ptr<StagedTree> tree);

  StoreCore& core_;
  Upkeep& upkeep_;
  // Both are guarded by checkpoint_mutex.
  std::unique_ptr<StagedTree> tree_;
  // The root that last lacked room to be finished, and how much it must leave. Finding that takes a walk.
  std::pair<Digest, uint64_t> unfinished_{};
};

}  // namespace tidemark
