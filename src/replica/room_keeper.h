// Where a node's parts meet store/room_policy.h: they tell it what they take and want, and read their shares.
// Thread-safe.
#pragma once

#include "replica/hold_budget.h"

namespace tidemark {

class RoomKeeper {
 public:
  RoomKeeper(Clock& clock, const StoreOptions& options, HoldBudget& holds)
      : clock_(clock),
        holds_(holds),
        facts_{.largest_checkpoint = options.cache_bytes + options.checkpoint_log_bytes} {}

  void note_entries(uint64_t bytes, bool standby);
  void note_spools(uint64_t bytes);
  // It lapses unless it is made again and again.
  void note_wish(RoomWish wish);

  // Decides anew. With a store, both may wait for the disk.
  RoomShares measure(const Store& store) { return measure(store.space().disk_facts()); }
  RoomShares measure(const DiskFacts& disk);
  // Also counts what the holds keep, and makes them obey. For one thread.
  void review(Store& store, const StoreStats& stats);

  // Whether a change is waiting for room.
  [[nodiscard]] bool is_wanted() const { return wish().bytes != 0; }
  // As last measured.
  [[nodiscard]] RoomShares shares() const;
  [[nodiscard]] std::optional<uint64_t> file_system_bytes() const;
  // The room that the smallest put needs in a group, on this disk and on a quorum's.
  [[nodiscard]] uint64_t needed_by_put() const;

 private:
  [[nodiscard]] RoomWish wish() const;

  Clock& clock_;
  HoldBudget& holds_;

  // For review() alone.
  Instant exact_until_;
  Instant next_ending_;
  Instant next_hurry_;

  mutable std::mutex mutex_;
  RoomFacts facts_;
  Instant wish_lapses_;
  RoomShares shares_;
};

}  // namespace tidemark
