// Puts sound pages in the place of damaged ones, and keeps the old log that may rebuild them.
#pragma once

#include <functional>
#include <memory>

#include "store/damage.h"
#include "store/draft.h"

namespace tidemark {

class MendedCopies;
class Stager;
struct StoreCore;

class Repairs {
 public:
  Repairs(StoreCore& core, Stager& stager);
  ~Repairs();

  // Puts the subtree that `build` makes in the damaged page's place, if it has that page's hash, else throws
  // kCorrupt. The version stays the same. It is durable and current after a sync. Returns the tip that it
  // made, which has the page whatever commits follow.
  SnapshotPtr graft(const Damage& damage, const std::function<Ref(Draft&)>& build);
  // The same, also for a value or for a page with lost children. It is durable only after a checkpoint.
  SnapshotPtr graft_unlogged(const Damage& damage, const std::function<Ref(Draft&)>& build);
  // As in store/mended_copy.h.
  [[nodiscard]] SnapshotPtr copy_mended(const Snapshot& mended, const Damage& damage, size_t most_pages);

  // Checkpoints keep the log's files from the last one at or before `version`, until that is more than
  // `most_bytes`. Call it again and again, since each call goes by the checkpoints so far.
  void keep_old_log(Version version, uint64_t most_bytes);
  // Shows the operations of the commits after `after`, which ended a batch, up to the end of the batch of
  // `last`. Returns whether the log's files still have them all. `past_skips` gives the last version that has
  // the same records as another only because no commit had the numbers between.
  bool read_old_commits(Version after, Version last,
                        const std::function<void(Version, const Operation&)>& visit,
                        const std::function<Version(Version)>& past_skips = std::identity());

 private:
  SnapshotPtr graft(const Damage& damage, const std::function<Ref(Draft&)>& build, bool logged);

  StoreCore& core_;
  Stager& stager_;
  // Both are guarded by checkpoint_mutex.
  uint64_t old_log_start_;
  std::unique_ptr<MendedCopies> mended_copies_;
};

}  // namespace tidemark
