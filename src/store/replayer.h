// Makes the moves that records hold: those of the store's own log, and commits that any store has rehearsed.
// Thread-safe.
#pragma once

#include "store/listed_start.h"
#include "store/room.h"
#include "store/tip_mover.h"

namespace tidemark {

class Replayer {
 public:
  Replayer(PageFile& file, Tip& tip, Log& log, CommitIds& ids, Room& room, TipMover& mover,
           ListedStart& listed)
      : file_(file), tip_(tip), log_(log), ids_(ids), room_(room), mover_(mover), listed_(listed) {}

  // As Log::Visit. Of records that the tip has already, it takes only the ids.
  size_t replay(std::span<const Bytes> records, const StoreOptions& options);
  // As in Store.
  void apply_record(Bytes record);

 private:
  bool pass_over(Bytes record);
  size_t replay_together(std::span<const Bytes> records, const SpareThreads& threads);
  bool replay_in_parallel(std::span<const Bytes> records, const SpareThreads& threads);
  void read_ahead(std::span<const Bytes> records, const SpareThreads& threads) const;
  // Logs `unlogged` before the tip moves, unless it is empty.
  void replay_commits(std::span<const Bytes> records, Bytes unlogged = {});
  void replay_one(Bytes record);
  void replay_listed(Bytes record, const StoreOptions& options);

  PageFile& file_;
  Tip& tip_;
  Log& log_;
  CommitIds& ids_;
  Room& room_;
  TipMover& mover_;
  ListedStart& listed_;
  bool replay_singly_ = false;
  bool replay_reads_ = true;  // the last run of records read pages
};

}  // namespace tidemark
