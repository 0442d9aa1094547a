// The bytes of one simulated file: what reads see, what is on the medium, and the changes between the two.
#pragma once

#include <string>
#include <vector>

#include "support/seeded_random.h"

namespace tidemark {

class SimFile {
 public:
  static constexpr uint64_t kSector = 512;

  [[nodiscard]] Bytes cached() const { return cached_; }
  // A part of what reads would see after evict().
  [[nodiscard]] std::string uncached(uint64_t offset, uint64_t size) const;
  [[nodiscard]] uint64_t allocated_bytes() const { return allocated_sectors_ * kSector; }
  // The length of the part of a write that fits when only `room` more bytes can be allocated.
  [[nodiscard]] uint64_t part_that_fits(uint64_t offset, uint64_t size, uint64_t room) const;

  void write(uint64_t offset, Bytes bytes);
  void truncate(uint64_t size);
  void discard(uint64_t offset, uint64_t size);
  // Make the last write go nowhere, or to another place. Reads see it as it was meant until evict().
  void lose_last_write();
  void misdirect_last_write(SeededRandom& random);
  // Inverts some bits of one byte, wherever it is held.
  void rot(uint64_t offset, SeededRandom& random);

  void sync();
  // Each unsynced sector reaches the medium with this chance, perhaps torn. The others never will.
  void sync_partly(double chance, SeededRandom& random);
  // Forgets what is cached but neither on the medium nor on its way there.
  void evict();

 private:
  struct Change {
    enum class Kind : uint8_t { kWrite, kResize };
    Kind kind;
    uint64_t offset;  // or the new size
    std::string bytes;
  };

  static void apply(const Change& change, std::string& to);
  void mark(uint64_t first_sector, uint64_t end_sector, bool allocated);

  std::string cached_;
  std::string medium_;
  std::vector<Change> unsynced_;
  std::vector<bool> allocated_;
  uint64_t allocated_sectors_ = 0;
};

}  // namespace tidemark
