// How much of the disk and of memory a store has left, and who holds the rest. It changes nothing.
#pragma once

#include <vector>

#include "io/environment.h"
#include "store/room_policy.h"

namespace tidemark {

struct StoreCore;

// Bytes for each of some versions, oldest first.
using BytesByVersion = std::vector<std::pair<Version, uint64_t>>;

class StoreSpace {
 public:
  explicit StoreSpace(StoreCore& core) : core_(core) {}

  // Both ask the file system.
  [[nodiscard]] DiskFacts disk_facts() const;
  [[nodiscard]] uint64_t room_bytes() const { return disk_facts().room(); }
  // The room that the commit needs at which the last commit() or rehearse() stopped, or a checkpoint that
  // found the disk full. Otherwise 0.
  [[nodiscard]] uint64_t room_wanted() const;
  // When commits last dropped many pages, whose room comes back with a checkpoint.
  [[nodiscard]] Instant freed_much_at() const;
  // The memory that the next change can take for its pages, with little or nothing beyond the cache.
  [[nodiscard]] uint64_t memory_for_a_change() const;
  // What this many pages are likely to take on the disk.
  [[nodiscard]] uint64_t bytes_to_store(uint64_t pages) const;
  // Divides StoreStats::held_disk_bytes. A page counts for the newest snapshot that keeps it.
  [[nodiscard]] BytesByVersion held_disk_by_version() const;
  // The same by all who keep them, and at their true size. It waits for a change that is under way.
  [[nodiscard]] std::vector<HeldSpan> held_spans() const;

 private:
  StoreCore& core_;
};

}  // namespace tidemark
