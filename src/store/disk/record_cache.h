// Records as they are stored, by their place. They take a fifth of the memory of their pages, and unlike the
// operating system's cache this keeps no dead neighbours. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "store/disk/record_ring.h"

namespace tidemark {

class RecordCache {
 public:
  explicit RecordCache(size_t most_bytes);

  // With `use`, the record stays for longer.
  bool find(Place place, std::string& record, bool use = true);
  [[nodiscard]] bool contains(Place place);
  // As RecordRing::offer.
  void offer(Place place, Bytes record, double chance = 1);
  void erase(Place place);
  void erase_if(const std::function<bool(Place)>& unwanted);
  // A small change is ignored, since any copies all records. One call at a time.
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

  Shard& shard_of(Place place) { return shards_[(place * 0x9e3779b97f4a7c15 >> 32) * shards_.size() >> 32]; }

  size_t most_bytes_;
  std::vector<Shard> shards_;
  std::atomic<size_t> capacity_ = 0;
};

}  // namespace tidemark
