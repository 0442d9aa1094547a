// Frames of one size, cut from slabs of one huge page each. The oldest slab with a free frame is always drawn
// on first, so the slabs that a burst added fall out of use, and their memory can go back. Thread-safe.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "base/brief_mutex.h"

namespace tidemark {

class Slabs {
 public:
  static constexpr size_t kSlabBytes = size_t{2} << 20;
  // Need rises and falls with each checkpoint and catch-up, and memory should not follow every swing.
  static constexpr unsigned kIdleTrims = 6;

  // The newest slabs that are in use, as far as the older ones have room for their frames.
  class Surplus {
   public:
    [[nodiscard]] bool empty() const { return addresses_.empty(); }
    [[nodiscard]] bool holds(const void* frame) const;

   private:
    friend class Slabs;
    boost::unordered_flat_set<uintptr_t> addresses_;
  };

  explicit Slabs(size_t frame_size) : frame_size_(frame_size) {}
  Slabs(const Slabs&) = delete;
  ~Slabs();

  void take(std::span<void*> frames);
  void give_back(std::span<void* const> frames);
  // Touches the next frames that would be taken, which counts as drawing on their slabs.
  void keep_ready(size_t frames);
  // Returns to the system the free memory of each slab that is at least half free, and has not been drawn on
  // for that many calls.
  void trim(unsigned idle_trims = kIdleTrims);
  // The frames that were taken and not given back. A trim that is under way adds those of one slab.
  size_t taken();
  Surplus surplus();
  // Around a fork(), whose child would otherwise inherit a lock that no thread of its own holds.
  void lock();
  void unlock();

 private:
  struct Slab {
    char* start = nullptr;
    std::vector<void*> free{};
    uint64_t drawn_at = 0;  // in trims
    bool advised = false;   // to be a huge page
    bool backed = false;    // with memory, all of it
    bool trimmed = false;   // and no frame has come back since
  };

  Slab& draw_on(size_t index);
  size_t grow();
  void return_memory(char* start, std::vector<void*>& frames) const;

  const size_t frame_size_;
  std::mutex trim_mutex_;
  BriefMutex mutex_;
  std::vector<Slab> slabs_;  // oldest first
  boost::dynamic_bitset<> has_free_;
  boost::unordered_flat_map<uintptr_t, size_t> by_address_;
  uint64_t trims_ = 0;
};

}  // namespace tidemark
