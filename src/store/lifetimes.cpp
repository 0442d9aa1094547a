#include "store/lifetimes.h"

#include <algorithm>

namespace tidemark {

Lifetimes::~Lifetimes() {
  collect();
  TIDEMARK_CHECK(leases_.empty() && "a snapshot outlived its store");
}

std::shared_ptr<Lease> Lifetimes::lease(Generation generation, Version version) {
  TIDEMARK_CHECK(leases_.empty() || leases_.back().version_ <= version);
  const auto position = leases_.emplace(leases_.end(), generation, version);
  return {&*position, [this, position](Lease*) {
            const std::lock_guard lock(released_mutex_);
            released_.push_back(position);
          }};
}

void Lifetimes::retire_memory(const Page* page) {
  leases_.back().pages_.push_back({page->maker, page});
  held_pages_.store(held_pages_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

void Lifetimes::retire_places(const std::vector<DroppedPage>& places, Generation generation) {
  const auto holder = std::find_if(leases_.rbegin(), leases_.rend(),
                                   [&](const Lease& lease) { return lease.generation_ < generation; });
  held_places_ += places.size();
  hand_over(holder == leases_.rend() ? nullptr : &*holder, places);
}

// A stored page does not record the generation that made it. Its birth version is a safe stand-in: no
// snapshot of an earlier version can reach it.
void Lifetimes::hand_over(Lease* holder, const std::vector<DroppedPage>& places) {
  uint64_t kept = 0;
  for (const DroppedPage& dead : places) {
    if (holder != nullptr && dead.birth <= holder->version_) {
      holder->places_.push_back(dead);
      ++kept;
    } else {
      file_.release(dead.ref().place(), dead.ref().copies());
      --held_places_;
    }
  }
  if (kept != 0) count_in(*holder, kept);
}

PlacesByBirth Lifetimes::birth_groups() const {
  constexpr size_t kMostGroups = 6;
  PlacesByBirth groups{{0, {}}};
  for (auto lease = leases_.begin(); lease != leases_.end() && groups.size() < kMostGroups; ++lease) {
    groups.try_emplace(lease->version_ + 1);
  }
  return groups;
}

void Lifetimes::retire_groups(PlacesByBirth groups) {
  for (const auto& [birth, places] : groups) held_places_ += places.size();
  hand_over(leases_.size() > 1 ? &*std::prev(leases_.end(), 2) : nullptr, std::move(groups));
}

void Lifetimes::hand_over(Lease* holder, PlacesByBirth groups) {
  for (auto& [birth, places] : groups) {
    if (holder == nullptr || birth > holder->version_) {
      places.for_each_run([&](Place first, uint64_t count) { file_.release(first, count); });
      held_places_ -= places.size();
      continue;
    }
    if (places.size() != 0) count_in(*holder, places.size());
    if (const auto held = holder->groups_.find(birth); held != holder->groups_.end()) {
      held->second.insert(places);
    } else {
      holder->groups_.emplace(birth, std::move(places));
    }
  }
}

void Lifetimes::count_in(Lease& holder, uint64_t places) {
  holder.place_count_ += places;
  const std::lock_guard lock(by_version_mutex_);
  places_by_version_[holder.version_] += places;
}

void Lifetimes::count_out(const Lease& released) {
  if (released.place_count_ == 0) return;
  const std::lock_guard lock(by_version_mutex_);
  uint64_t& places = places_by_version_[released.version_];
  places -= released.place_count_;
  if (places == 0) places_by_version_.erase(released.version_);
}

std::vector<std::pair<Version, uint64_t>> Lifetimes::held_places_by_version() const {
  const std::lock_guard lock(by_version_mutex_);
  return {places_by_version_.begin(), places_by_version_.end()};
}

void Lifetimes::collect() {
  std::vector<Position> released;
  {
    const std::lock_guard lock(released_mutex_);
    released.swap(released_);
  }
  for (const Position lease : released) {
    Lease* older = lease == leases_.begin() ? nullptr : &*std::prev(lease);
    uint64_t freed = 0;
    for (const Lease::DeadPage& dead : lease->pages_) {
      if (older != nullptr && dead.made <= older->generation_) {
        older->pages_.push_back(dead);
      } else {
        PageHandle::release(dead.page);
        ++freed;
      }
    }
    held_pages_ -= freed;
    count_out(*lease);
    hand_over(older, lease->places_);
    hand_over(older, std::move(lease->groups_));
    leases_.erase(lease);
  }
}

std::vector<DroppedPage> Lifetimes::all_held_places() const {
  std::vector<DroppedPage> places;
  for (const Lease& lease : leases_) {
    places.insert(places.end(), lease.places_.begin(), lease.places_.end());
    for (const auto& group : lease.groups_) {
      group.second.for_each_run([&](Place first, uint64_t count) {
        for (Place place = first; place < first + count; ++place) places.push_back({group.first, place});
      });
    }
  }
  return places;
}

}  // namespace tidemark
