// Everything that keeps an old version for long, under one budget. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "io/executor.h"
#include "replica/options.h"
#include "transfer/slice_ranges.h"

namespace tidemark {

// Whether a slice with these ranges can answer a read.
using IsEnough = std::function<bool(const SliceRanges& held)>;

class HoldBudget {
 public:
  HoldBudget(Clock& clock, const ReplicaOptions& options) : clock_(clock), options_(options) {}

  // These four are as in Replica.
  void pin(const SnapshotPtr& snapshot, Duration ttl, const std::string& user = {});
  bool unpin(Version version, const std::string& user);
  SnapshotPtr pinned(Version version, const IsEnough& is_enough, Duration renewal,
                     std::optional<uint64_t> holder);
  std::shared_ptr<void> hold(Version version, Task let_go, bool transfer);

  // The present pins keep this version too, for the parts that have just been mended in it. If the budget is
  // spent, they keep copies of those alone, within their share of the disk.
  void lend_to_pins(Store& store, const SnapshotPtr& mended, const std::vector<Damage>& parts);

  // Drops the pins that have run out, and ends transfers while the budget is overrun. Pins and backups were
  // promised their time, so they end only past their share of the disk, or a budget that the operator chose.
  void review(const StoreStats& stats, const BytesByVersion& held_disk, uint64_t disk_share);

  // The share of the disk ends no holder from that version on. A change that needs the room still does.
  void spare_from(Version version) { spared_from_ = version; }
  // The part of their disk that holders kept at the last review. Beyond 1, even a lone one is ended.
  [[nodiscard]] double part_used() const { return part_used_; }
  // What counts against that share. It leaves out what newer snapshots keep, such as the node's own.
  [[nodiscard]] uint64_t disk_bytes(const BytesByVersion& held_disk);
  // Those of StoreSpace::held_spans() that ending holders would free, each with the holders that this takes.
  [[nodiscard]] std::vector<HeldSpan> own(std::vector<HeldSpan> spans);
  // Ends the holders that holds_to_end() chooses among those. Returns whether there were any.
  bool give_back(uint64_t bytes, const std::vector<HeldSpan>& spans);

 private:
  // A pool may unpin on any of its connections, so one user's pins of a version are only counted.
  struct Share {
    uint64_t pins = 0;
    Instant expiry;  // of the last
  };

  struct Pin {
    SnapshotPtr snapshot;
    std::vector<SnapshotPtr> earlier;     // of this version too, pinned before the node's slice changed
    Instant expiry;                       // of the renewals that gave no number
    std::map<std::string, Share> shares;  // by user
    std::map<uint64_t, Instant> holders;
    std::vector<SnapshotPtr> lenders;
    std::vector<SnapshotPtr> mended_copies;

    [[nodiscard]] bool has_ended(Instant now) const;
  };

  struct Hold {
    std::weak_ptr<Task> let_go;
    Instant counts_from;
    bool transfer = false;
  };

  using Ended = std::vector<std::shared_ptr<Task>>;

  // Returns the versions of the pins that cannot afford it.
  std::vector<Version> lend_version(const SnapshotPtr& mended);
  // What more the copies of mended pages may take of the disk.
  uint64_t room_for_copies();
  // Each version that is lent, with the oldest pin that keeps it.
  [[nodiscard]] std::map<Version, Version> lent_versions() const;
  void require_room() const;
  [[nodiscard]] size_t versions_held() const;
  [[nodiscard]] bool oldest_is_pin() const;
  [[nodiscard]] bool oldest_is_transfer() const;
  // Those that no pin or backup keeps too, in order.
  [[nodiscard]] std::vector<Version> versions_of_transfers() const;
  void end_hold(std::multimap<Version, Hold>::iterator hold, Ended& ended);
  size_t end_oldest(size_t count, bool promised_too, Ended& ended, Version before = kVersionLimit);
  size_t end_transfers(Ended& ended);
  [[nodiscard]] uint64_t holders_part(const BytesByVersion& held_disk) const;
  // The part of the budget in use, of disk or of memory, whichever is more.
  [[nodiscard]] double spent(const StoreStats& stats, uint64_t disk_bytes) const;

  Clock& clock_;
  const ReplicaOptions& options_;
  std::mutex mutex_;
  std::map<Version, Pin> pins_;
  std::multimap<Version, Hold> holds_;
  std::vector<std::pair<std::weak_ptr<const Snapshot>, uint64_t>> mended_copies_;  // with their bytes
  uint64_t disk_left_ = 0;  // of their share, since the last review
  bool refusing_ = false;
  std::atomic<double> part_used_ = 0;
  std::atomic<Version> spared_from_ = kVersionLimit;
};

}  // namespace tidemark
