// A hash table by place, for caches that are far larger than the processor's. A lookup mostly touches one
// line of memory, which can be asked for ahead, and without the lock that guards the table.
#pragma once

#include <atomic>
#include <vector>

#include "page/ref.h"

namespace tidemark {

// Any change moves the entries.
template <class Value>
class PlaceMap {
 public:
  static constexpr Place kUnused = UINT64_MAX;

  struct Entry {
    Place place = kUnused;
    Value value{};
  };

  [[nodiscard]] size_t size() const { return size_; }
  // In the order of a hash, with unused ones between.
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }

  // From any thread. A hint needs no valid address, so the table may be changing.
  void expect(Place place) const {
    const uintptr_t entry = start_.load(std::memory_order_relaxed) +
                            home_of(place, capacity_.load(std::memory_order_relaxed)) * sizeof(Entry);
    for (const uintptr_t address : {entry, entry + 64})
      __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
  }

  [[nodiscard]] Entry* find(Place place) {
    if (size_ == 0) return nullptr;
    Entry& entry = entries_[index_for(place)];
    return entry.place == place ? &entry : nullptr;
  }
  [[nodiscard]] const Entry* find(Place place) const { return const_cast<PlaceMap*>(this)->find(place); }

  // It must be absent.
  void insert(Place place, Value value) {
    if (4 * (size_ + 1) > 3 * entries_.size()) fit(size_ + 1);
    entries_[index_for(place)] = {place, value};
    ++size_;
  }

  // Later entries of the same run close the gap, so no mark is left behind.
  void erase(const Entry& entry) {
    auto gap = static_cast<size_t>(&entry - entries_.data());
    for (size_t at = next(gap); entries_[at].place != kUnused; at = next(at)) {
      if (distance(home_of(entries_[at].place, entries_.size()), at) >= distance(gap, at))
        entries_[std::exchange(gap, at)] = entries_[at];
    }
    entries_[gap] = {};
    --size_;
  }

  // Makes it a little over half full with this many, which are at least those that it has.
  void fit(size_t count) {
    const std::vector<Entry> old = std::exchange(entries_, std::vector<Entry>(count / 5 * 9 + 16));
    start_.store(reinterpret_cast<uintptr_t>(entries_.data()), std::memory_order_relaxed);
    capacity_.store(entries_.size(), std::memory_order_relaxed);
    for (const Entry& entry : old) {
      if (entry.place != kUnused) entries_[index_for(entry.place)] = entry;
    }
  }

  // Returns its entries, and is then empty.
  std::vector<Entry> take() {
    size_ = 0;
    return std::exchange(entries_, {});
  }

 private:
  // Not the multiplier by which the caches choose a shard.
  static size_t home_of(Place place, size_t capacity) {
    return ((place ^ place >> 29) * 0xbf58476d1ce4e5b9 >> 32) * capacity >> 32;
  }
  [[nodiscard]] size_t next(size_t index) const { return index + 1 == entries_.size() ? 0 : index + 1; }
  [[nodiscard]] size_t distance(size_t from, size_t to) const {
    return to >= from ? to - from : to + entries_.size() - from;
  }
  // Where it is, or would go.
  [[nodiscard]] size_t index_for(Place place) const {
    size_t at = home_of(place, entries_.size());
    while (entries_[at].place != place && entries_[at].place != kUnused) at = next(at);
    return at;
  }

  std::atomic<uintptr_t> start_ = 0;
  std::atomic<size_t> capacity_ = 0;
  std::vector<Entry> entries_;
  size_t size_ = 0;
};

}  // namespace tidemark
