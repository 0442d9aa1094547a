// Records as they are stored, by their place. They take a fifth of the memory of their pages, and unlike the
// operating system's cache this keeps no dead neighbours. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "store/disk/chain_notes.h"
#include "store/disk/record_ring.h"

namespace tidemark {

class RecordCache {
 public:
  explicit RecordCache(size_t most_bytes);

  // Each asks the processor for memory, and does not wait: for the place's entry in the index, and then for
  // up to so many bytes of its record.
  void expect(Place place);
  void prefetch(Place place, size_t most_bytes);
  // With `use`, the record stays for longer.
  bool find(Place place, std::string& record, bool use = true);
  [[nodiscard]] bool contains(Place place);
  // As in RecordRing, with an age in versions. Without one, the record is only being read.
  void offer(Place place, Bytes record, std::optional<Version> age);
  [[nodiscard]] std::optional<Version> age(Place place);
  static constexpr Version kExpired = UINT64_MAX;
  // Returns whether the record is absent and would be taken.
  bool set_age(Place place, size_t record_bytes, Version age);
  // Of a patch: the record that it builds on. That is all that stays of one that has been cut.
  std::optional<uint64_t> earlier_of(Place patch);
  void cut(Place patch);
  // Its clock counts versions, and reads that miss, so that it goes on when nothing is written.
  void pass_time(Version versions) { time_ += std::min(versions, kLongestPause); }
  void erase(Place place);
  ChainNotes& chains() { return chains_; }
  // It copies all records. One call at a time.
  void set_capacity(size_t bytes);
  [[nodiscard]] size_t capacity() const { return capacity_; }
  [[nodiscard]] size_t bytes();
  // Allocated, and not filled.
  [[nodiscard]] size_t spare_bytes();

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    RecordRing ring;
  };

  // After a long delta, what was hot still is.
  static constexpr Version kLongestPause = 1 << 20;

  std::unique_lock<std::mutex> enter(Shard& shard) const;
  Shard& shard_of(Place place);

  std::vector<Shard> shards_;
  ChainNotes chains_;
  std::atomic<size_t> capacity_ = 0;
  alignas(64) std::atomic<uint64_t> time_ = 0;
};

}  // namespace tidemark
