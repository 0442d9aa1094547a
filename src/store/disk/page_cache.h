// Checked pages by place, evicted by the clock algorithm. Thread-safe; a lock is held for one lookup only.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "io/spare_threads.h"
#include "page/page.h"
#include "store/disk/place_map.h"

namespace tidemark {

class PageCache {
 public:
  explicit PageCache(size_t capacity_pages);

  // From now on, offers fill only memory that one of these threads has prepared. A virtual machine can take 4
  // s for each GB that it touches first, and all readers would wait for it together. Call before any offer.
  void grow_on(Executor* spare_threads, uint32_t page_size);

  // Asks the processor for the place's entry in the index, and does not wait.
  void expect(Place place) { shard_of(place).index.expect(place); }
  // Likewise for the start of its page. Returns whether there is one.
  bool prefetch(Place place);
  PageHandle find(Place place);
  // An interior page stays longer than a leaf, unless a walk is only `passing` it.
  void insert(Place place, PageHandle page, bool passing = false);
  // Inserts the page if there is room, or if it was also offered a while ago. A pass over many pages thus
  // evicts nothing, however many requests it takes for each.
  void offer(Place place, const PageHandle& page);
  void erase(Place place);
  // Gives a leaf another place, if it is there. It does not touch the page.
  void move_leaf(Place from, Place to);
  // Leaves this much of the capacity to pages that cannot be evicted.
  void reserve(size_t pages);
  // After it has lost capacity for good. Evictions leave holes all over the pool, which it cannot give back.
  // So this moves pages into them, from slabs that then fall free: journal/a-primarys-memory.md.
  void compact(uint32_t page_size);
  // Likewise.
  void shrink_index();
  [[nodiscard]] size_t size() const { return size_; }
  // How many pages have had to make room.
  [[nodiscard]] uint64_t evictions() const { return evictions_; }

 private:
  struct Slot {
    Place place;
    PageHandle page;  // null if it is empty
    bool interior;
  };
  struct Entry {
    const Page* page;  // the slot's, which a lookup then need not fetch
    uint32_t slot;
  };
  // A page that was offered and not taken. Place 0 is no page.
  struct Refusal {
    uint32_t place = 0;   // its hash
    uint16_t number = 0;  // of the shard's refusals
    uint16_t repeats = 0;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    PlaceMap<Entry> index;
    std::vector<Slot> slots;
    std::vector<uint32_t> empty_slots;
    size_t hand = 0;
    size_t laps = 0;
    std::vector<Refusal> refusals;  // by a hash of the place
    uint16_t refused = 0;
  };

  static uint32_t spread(Place place) { return static_cast<uint32_t>(place * 0x9e3779b97f4a7c15 >> 32); }
  Shard& shard_of(Place place) { return shards_[spread(place) * shards_.size() >> 32]; }
  bool wanted_again(Shard& shard, Place place);
  void add(Shard& shard, Place place, PageHandle page, bool passing);
  void remove(Shard& shard, const PlaceMap<Entry>::Entry& entry);
  void shrink(Shard& shard, size_t pages);

  size_t capacity_;
  std::vector<Shard> shards_;
  // Apart from the above, which every lookup reads.
  alignas(64) std::atomic<size_t> shard_limit_;
  alignas(64) std::atomic<size_t> size_ = 0;
  std::atomic<uint64_t> evictions_ = 0;
  std::atomic<size_t> prepared_ = SIZE_MAX;  // the size up to which offers fill the room
  std::optional<SpareTask> grower_;
};

}  // namespace tidemark
