#include "replica/room_keeper.h"

namespace tidemark {
namespace {

constexpr Duration kWishLasts = std::chrono::seconds(1);
constexpr Duration kBetweenHurries = std::chrono::milliseconds(200);
// A hold that has been ended takes a moment to let its version go.
constexpr Duration kBetweenEndings = std::chrono::seconds(2);
// An exact count of what holds keep takes the lock of changes, so it is made only while one waits anyway. A
// group withdraws its wish if the count falls short, and must not then hear the rough one again.
constexpr Duration kExactAfterWish = std::chrono::seconds(5);

}  // namespace

void RoomKeeper::note_entries(uint64_t bytes, bool standby) {
  const std::lock_guard lock(mutex_);
  facts_.entries = bytes;
  facts_.standby = standby;
}

void RoomKeeper::note_spools(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  facts_.spools = bytes;
}

void RoomKeeper::note_wish(RoomWish wish) {
  const std::lock_guard lock(mutex_);
  facts_.wish = wish;
  wish_lapses_ = clock_.now() + kWishLasts;
}

RoomWish RoomKeeper::wish() const {
  const std::lock_guard lock(mutex_);
  return facts_.wish;
}

RoomShares RoomKeeper::measure(const DiskFacts& disk) {
  const std::lock_guard lock(mutex_);
  facts_.disk = disk;
  if (clock_.now() >= wish_lapses_) facts_.wish = {};
  return shares_ = share_room(facts_);
}

void RoomKeeper::review(Store& store, const StoreStats& stats) {
  const uint64_t wanted = wish().bytes;
  if (wanted != 0) exact_until_ = clock_.now() + kExactAfterWish;
  const bool exact = clock_.now() < exact_until_;
  const BytesByVersion held = store.space().held_disk_by_version();
  std::vector<HeldSpan> spans;
  if (exact && !held.empty()) spans = holds_.own(store.space().held_spans());
  uint64_t freed = 0;
  for (const HeldSpan& span : spans) freed += span.bytes;
  const uint64_t charged = holds_.disk_bytes(held);
  {
    const std::lock_guard lock(mutex_);
    facts_.holds = exact ? freed : charged;
    facts_.charged_to_holds = charged;
  }

  const RoomShares shares = measure(store);
  holds_.review(stats, held, shares.holds);
  const bool lacks = shares.offer.free < wanted;
  const bool ended = shares.asked_of_holds != 0 && clock_.now() >= next_ending_ &&
                     holds_.give_back(shares.asked_of_holds, spans);
  if (ended) next_ending_ = clock_.now() + kBetweenEndings;
  if (ended || (lacks && clock_.now() >= next_hurry_)) {
    next_hurry_ = clock_.now() + kBetweenHurries;
    store.upkeep().hurry_for_room(wanted);
  }
}

RoomShares RoomKeeper::shares() const {
  const std::lock_guard lock(mutex_);
  return shares_;
}

std::optional<uint64_t> RoomKeeper::file_system_bytes() const {
  const std::lock_guard lock(mutex_);
  return facts_.disk.file_system;
}

uint64_t RoomKeeper::needed_by_put() const {
  const std::lock_guard lock(mutex_);
  return facts_.disk.reserve + StoreRoom::as_entry(StoreRoom::Use::kAdds, 0);
}

}  // namespace tidemark
