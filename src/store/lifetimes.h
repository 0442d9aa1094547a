// Keeps a dropped page's memory or place for as long as a snapshot between its birth and its death is held.
// Each waits with the newest such snapshot, and moves to an older one or is freed when that is released.
// The store's write lock guards every call but the held_ counts; a lease may be released on any thread.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "store/disk/page_file.h"
#include "store/tree/tree_change.h"

namespace tidemark {

// Dropped places in groups, each under a version that is at or before the births of its pages. It takes a few
// bits for each place of the file, where a list takes 16 bytes for each page dropped.
using PlacesByBirth = std::map<Version, PlaceSet>;

class Lease {
 public:
  Lease(Generation generation, Version version) : generation_(generation), version_(version) {}

 private:
  friend class Lifetimes;
  struct DeadPage {
    Generation made;
    const Page* page;
  };

  Generation generation_;
  Version version_;
  std::vector<DeadPage> pages_;
  std::vector<DroppedPage> places_;
  PlacesByBirth groups_;
  uint64_t place_count_ = 0;  // of both
};

class Lifetimes {
 public:
  explicit Lifetimes(PageFile& file) : file_(file) {}
  ~Lifetimes();

  // Generations must increase, and versions must not decrease.
  std::shared_ptr<Lease> lease(Generation generation, Version version);
  // For a page that the next generation will not have.
  void retire_memory(const Page* page);
  // For places that `generation` and later ones, and every header that recovery could choose, do not have.
  void retire_places(const std::vector<DroppedPage>& places, Generation generation);
  // Empty groups, which part the births that the oldest snapshots can reach from those that they cannot.
  [[nodiscard]] PlacesByBirth birth_groups() const;
  // For places that the newest generation, and every header that recovery could choose, do not have.
  void retire_groups(PlacesByBirth groups);
  void collect();

  [[nodiscard]] uint64_t held_pages() const { return held_pages_; }
  [[nodiscard]] uint64_t held_places() const { return held_places_; }
  // How many of those wait with the snapshots of each version, in order. Versions with none are left out.
  [[nodiscard]] std::vector<std::pair<Version, uint64_t>> held_places_by_version() const;
  [[nodiscard]] std::vector<DroppedPage> all_held_places() const;

 private:
  using Position = std::list<Lease>::iterator;
  void hand_over(Lease* holder, const std::vector<DroppedPage>& places);
  void hand_over(Lease* holder, PlacesByBirth groups);
  void count_in(Lease& holder, uint64_t places);
  void count_out(const Lease& released);

  PageFile& file_;
  std::list<Lease> leases_;
  std::mutex released_mutex_;
  std::vector<Position> released_;
  std::atomic<uint64_t> held_pages_ = 0;
  std::atomic<uint64_t> held_places_ = 0;
  mutable std::mutex by_version_mutex_;
  std::map<Version, uint64_t> places_by_version_;
};

}  // namespace tidemark
