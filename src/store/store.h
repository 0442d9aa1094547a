// A durable copy-on-write B+tree in one directory. It has no threads and knows nothing of the network.
// Every call is thread-safe. Changes go to the tip; sync() makes the tip durable, and only then current.
// After a failed write or sync, other than for lack of space, every change throws and reads go on.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "store/cache_warmer.h"
#include "store/damage_finder.h"
#include "store/directory.h"
#include "store/dry_run.h"
#include "store/id_window.h"
#include "store/leap.h"
#include "store/log_replay.h"
#include "store/options.h"
#include "store/repairs.h"
#include "store/stager.h"
#include "store/stats.h"
#include "store/steps.h"
#include "store/store_ids.h"
#include "store/store_space.h"
#include "store/upkeep.h"

namespace tidemark {

class Store {
 public:
  // Locks the directory and recovers. Throws kInvalid if it is locked, foreign or of an unknown format.
  Store(Environment environment, const Path& directory, StoreOptions options);
  // Writes nothing, so it is as safe as a crash. Call checkpoint() first for a quick next start.
  ~Store();

  [[nodiscard]] SnapshotPtr current() const;
  [[nodiscard]] Geometry geometry() const;
  [[nodiscard]] StoreStats stats() const;
  // From any thread. The cache cannot grow beyond the size that it was opened with.
  void limit_cache(size_t bytes);
  // From the next checkpoint on, cached records leave room for a few steps that fill this many pages.
  void expect_steps_of(uint64_t pages);

  // Applies the commits in order, each with its own version, and writes them to the log as one record.
  // No result, not even a conflict, may be reported before a later sync() returns. If this throws, none
  // happened. A spare thread joins in for each `edits_per_thread`, since fewer would not repay waking it.
  // It stops at one that the disk has no room for yet, and returns the results so far, or throws kNoSpace if
  // that is the first. Upkeep may then free some. It also stops once commits have computed many bytes.
  std::vector<CommitResult> commit(std::span<const Commit> commits, SpareThreads threads = {},
                                   size_t edits_per_thread = 24);
  // Gives up on a commit for lack of room, and writes nothing. `why` says that nothing changed, so a commit
  // with an id gets it only if that is true of its earlier sends too. Otherwise it gets its first answer, or
  // kTimeout if that is in doubt.
  CommitResult refuse(const Commit& commit, const Error& why, InDoubt doubt = InDoubt::kNothing);
  // As commit() would after the rehearsed records `ahead`, but changes nothing. The record counts twice
  // against the room, since the caller keeps it too. The results end before a commit that does not fit. With
  // records ahead there are none unless all surely fit.
  DryRun rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit = {});
  // Makes the commits that any store rehearsed on this same tip. Does nothing if the tip is past them.
  void apply_record(Bytes record);
  // The two halves of sync(), for a caller that has made its records durable elsewhere.
  void make_current();
  void sync_log();
  // Gives the tip's tree another label, whose version is no lower. For a new epoch, a jump or a restore.
  void relabel(const Label& label, Leap leap = Leap::kJump);
  // Gives the tip's label that id, and logs nothing. A staged tree stays, but no step may be open.
  void assume_restore_id(uint64_t restore_id);
  // Returns the new current snapshot. Further changes can be made while it waits for the disk.
  SnapshotPtr sync();
  // How much has ever been logged durably, less what a recovery gave up.
  [[nodiscard]] uint64_t log_end() const;
  // Saves the tip and empties the log before returning.
  void checkpoint();

  // Checks every page, the tree's structure, and the count of what each segment holds.
  // Writes nothing. No change may run meanwhile.
  VerifyReport verify(const std::function<void(uint64_t pages)>& progress = {});
  // Closes the store, and writes every page again with new dictionaries, leaving nothing else in its files.
  // The label, the root's hash, the commit ids and log_end() stay. It needs room for a second copy, and
  // whatever it throws, nothing is lost.
  using CompactionProgress = std::function<void(uint64_t bytes_done, uint64_t bytes_total)>;
  static void compact(std::unique_ptr<Store> store, const CompactionProgress& progress = {});

  // Each other job has a part of its own.
  [[nodiscard]] const StoreSpace& space() const { return space_; }
  [[nodiscard]] Upkeep& upkeep() { return upkeep_; }
  [[nodiscard]] const Upkeep& upkeep() const { return upkeep_; }
  [[nodiscard]] Stager& stager() { return stager_; }
  [[nodiscard]] Steps& steps() { return steps_; }
  [[nodiscard]] StoreIds& ids() { return ids_; }
  [[nodiscard]] Repairs& repairs() { return repairs_; }
  [[nodiscard]] CacheWarmer& warmer() { return warmer_; }
  [[nodiscard]] LogReplay& replay() { return replay_; }
  [[nodiscard]] DamageFinder& damage() { return damage_; }

 private:
  std::unique_ptr<StoreCore> core_;
  std::atomic<bool> refusing_ = false;  // commits, for lack of room
  StoreSpace space_{*core_};
  Upkeep upkeep_{*core_};
  Stager stager_{*core_, upkeep_};
  Steps steps_{*core_, upkeep_, stager_};
  StoreIds ids_{*core_};
  Repairs repairs_{*core_, stager_};
  CacheWarmer warmer_{*core_};
  // Those above begin at the last checkpoint, and the one below after the replay.
  LogReplay replay_{*core_, stager_};
  DamageFinder damage_{*core_};
};

}  // namespace tidemark
