// How much room a member has, and on the primary how much a majority has. Thread-safe.
#pragma once

#include <atomic>

#include "store/store.h"

namespace tidemark::group {

class MemberRoom {
 public:
  static constexpr uint64_t kLittleBytes = uint64_t{16} << 20;
  // Of a standby's room, so that it can still take a delete or a smaller copy. A rehearsal leaves no less.
  static constexpr uint64_t kLeftByPut = uint64_t{3} << 20;
  static constexpr uint64_t kLeftByDelete = uint64_t{512} << 10;

  explicit MemberRoom(Clock& clock) : clock_(clock) {}

  // It may wait for the disk.
  void measure(const Store& store) { own_ = store.room_bytes(); }
  // As last measured.
  [[nodiscard]] uint64_t own() const { return own_; }
  // Whether it could run out between two reviews.
  [[nodiscard]] bool needs_watching() const { return own_ < kAmpleBytes; }

  void set_majoritys(uint64_t bytes) { majoritys_ = bytes; }
  [[nodiscard]] uint64_t majoritys() const { return majoritys_; }

  void note_lack(bool lacks) { lacked_at_ = lacks ? clock_.now() : Instant::min(); }
  // A commit waits for at least that much room, and the stores' own work brings no more. 0 if none does.
  void note_stall(uint64_t wanted) { wanted_ = wanted; }
  [[nodiscard]] uint64_t wanted() const { return lacks() ? wanted_.load() : 0; }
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
  std::atomic<uint64_t> own_ = UINT64_MAX;
  std::atomic<uint64_t> majoritys_ = UINT64_MAX;
  std::atomic<uint64_t> wanted_ = 0;
  std::atomic<Instant> lacked_at_ = Instant::min();
};

}  // namespace tidemark::group
