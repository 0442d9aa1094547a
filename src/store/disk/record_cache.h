// Records as they are stored, by Ref::where, evicted by the clock algorithm. They take a quarter of the
// memory of their pages, and unlike the operating system's cache this keeps no dead neighbours. Thread-safe.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "page/ref.h"

namespace tidemark {

class RecordCache {
 public:
  explicit RecordCache(size_t most_bytes);

  bool find(Place place, std::string& record);
  // Calls `use` with the record, if it is there. That does not count as a use of it.
  bool peek(Place place, const std::function<void(Bytes)>& use);
  void insert(Place place, Bytes record);
  void erase(Place place);
  void erase_if(const std::function<bool(Place)>& unwanted);
  void set_capacity(size_t bytes);
  [[nodiscard]] size_t capacity() const { return shard_bytes_ * shards_.size(); }
  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  // The record's size, the turns of the clock that it may still stay for, and the record.
  using Entry = std::unique_ptr<char[]>;  // NOLINT(*-avoid-c-arrays): a string would double the table
  using Entries = boost::unordered_flat_map<Place, Entry>;
  struct alignas(64) Shard {
    std::mutex mutex;
    Entries entries;
    Place hand = 0;
    size_t bytes = 0;
  };

  Shard& shard_of(Place place) { return shards_[(place * 0x9e3779b97f4a7c15 >> 32) * shards_.size() >> 32]; }
  void remove(Shard& shard, Entries::iterator entry);
  void shrink(Shard& shard);

  std::vector<Shard> shards_;
  std::atomic<size_t> shard_bytes_ = 0;
  alignas(64) std::atomic<size_t> bytes_ = 0;
};

}  // namespace tidemark
