// A member's room, and on the primary what its applier and its LeaderRoom tell each other. Thread-safe.
#pragma once

#include <atomic>

#include "replica/room_keeper.h"

namespace tidemark::group {

class MemberRoom {
 public:
  static constexpr uint64_t kLittleBytes = uint64_t{16} << 20;

  MemberRoom(Clock& clock, RoomKeeper& keeper) : clock_(clock), keeper_(keeper) {}

  // As last measured.
  [[nodiscard]] uint64_t own() const { return keeper_.shares().offer.free; }
  // Measures it, if it could run out between two reviews. It may wait for the disk.
  void watch(const Store& store) {
    if (own() < kAmpleBytes) keeper_.measure(store);
  }

  void set_majoritys(uint64_t bytes) { majoritys_ = bytes; }
  [[nodiscard]] uint64_t majoritys() const { return majoritys_; }

  // As RoomWait::Ask. The answer is to an earlier call, and until there is one it is yes.
  bool ask(RoomWish wish) {
    // At once, since the commit is about to take the room that it asked for.
    if (wish.bytes == 0) keeper_.note_wish({});
    const std::lock_guard lock(mutex_);
    wish_ = wish;
    return !hopeless_;
  }
  [[nodiscard]] RoomWish wish() const {
    const std::lock_guard lock(mutex_);
    return wish_;
  }
  void note_hopeless(bool hopeless) { hopeless_ = hopeless; }

  void note_lack(bool lacks) { lacked_at_ = lacks ? clock_.now() : Instant::min(); }
  // Whether the last commit that was tried did not fit, and no room has turned up since.
  [[nodiscard]] bool lacks() const {
    const Instant at = lacked_at_;
    return at != Instant::min() &&
           (clock_.now() < at + kLately || std::min(own(), majoritys()) < kLittleBytes);
  }

 private:
  static constexpr uint64_t kAmpleBytes = uint64_t{2} << 30;
  static constexpr Duration kLately = std::chrono::seconds(2);

  Clock& clock_;
  RoomKeeper& keeper_;
  std::atomic<uint64_t> majoritys_ = UINT64_MAX;
  std::atomic<bool> hopeless_ = false;
  std::atomic<Instant> lacked_at_ = Instant::min();
  mutable std::mutex mutex_;
  RoomWish wish_;
};

}  // namespace tidemark::group
