// Checked pages by place, evicted by the clock algorithm. Thread-safe; a lock is held for one lookup only.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <vector>

#include "page/page.h"

namespace tidemark {

class PageCache {
 public:
  explicit PageCache(size_t capacity_pages);

  PageHandle find(Place place);
  void insert(Place place, PageHandle page);
  void erase(Place place);
  // Leaves this much of the capacity to pages that cannot be evicted.
  void reserve(size_t pages);
  [[nodiscard]] size_t size() const { return size_; }

 private:
  struct Slot {
    Place place;
    PageHandle page;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    boost::unordered_flat_map<Place, uint32_t> index;
    std::vector<Slot> slots;
    size_t hand = 0;
  };

  Shard& shard_of(Place place) { return shards_[(place * 0x9e3779b97f4a7c15 >> 32) % shards_.size()]; }
  void remove(Shard& shard, size_t slot);
  void shrink(Shard& shard, size_t pages);

  size_t capacity_;
  std::vector<Shard> shards_;
  std::atomic<size_t> shard_limit_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace tidemark
