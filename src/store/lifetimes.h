// Keeps a dropped page's memory, or an unused segment, for as long as a snapshot that can reach it is held.
// Each waits with the newest such snapshot, and moves to an older one or is freed when that is released.
// The store's write lock guards every call but the held_ counts; a lease may be released on any thread.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "store/disk/page_file.h"

namespace tidemark {

class Lease {
 public:
  Lease(Generation generation, Version version) : generation_(generation), version_(version) {}

  // A share in the lease that keeps its segments, and none of its pages in memory.
  [[nodiscard]] std::shared_ptr<const void> segments_only() const { return segments_share_.lock(); }

 private:
  friend class Lifetimes;
  struct DeadPage {
    Generation made;
    const Page* page;
  };

  Generation generation_;
  Version version_;
  std::weak_ptr<Lease> segments_share_;
  bool keeps_pages_ = true;
  std::vector<DeadPage> pages_;
  std::vector<RetiredSegment> segments_;
};

class Lifetimes {
 public:
  Lifetimes(FreeSpace& space, size_t page_size) : space_(space), page_size_(page_size) {}
  ~Lifetimes();

  // Generations must increase, and versions must not decrease.
  std::shared_ptr<Lease> lease(Generation generation, Version version);
  // For a page that the next generation will not have.
  void retire_memory(const Page* page);
  // For segments that `generation` and later ones, and every header that recovery could choose, do not need.
  void retire_segments(const std::vector<RetiredSegment>& segments, Generation generation);
  void collect();
  // Whether anything still holds a generation from `first` up to `end`.
  [[nodiscard]] bool has_lease(Generation first, Generation end) const;

  // As many whole pages as take the same memory.
  [[nodiscard]] uint64_t held_pages() const { return held_bytes_ / page_size_; }
  [[nodiscard]] uint64_t held_segments() const { return held_segments_; }
  // How many of those wait with the snapshots of each version, in order. Versions with none are left out.
  [[nodiscard]] std::vector<std::pair<Version, uint64_t>> held_segments_by_version() const;
  // Shows each of them, with the versions of the oldest and the newest snapshot that keep it. Needs the lock.
  void visit_held_segments(const std::function<void(Segment, Version, Version)>& visit) const;

 private:
  using Position = std::list<Lease>::iterator;
  void release(Position lease);
  void hand_over_pages(Position lease);
  void hand_over(Lease* holder, const std::vector<RetiredSegment>& segments);
  void count(Version version, uint64_t more, uint64_t fewer);

  FreeSpace& space_;
  size_t page_size_;
  std::list<Lease> leases_;
  std::mutex released_mutex_;
  std::vector<Position> released_;  // each lease comes twice: for its pages, and then for its segments
  std::atomic<uint64_t> held_bytes_ = 0;
  std::atomic<uint64_t> held_segments_ = 0;
  mutable std::mutex by_version_mutex_;
  std::map<Version, uint64_t> segments_by_version_;
};

}  // namespace tidemark
