// Whether a source has the memory for another chunk. A chunk that the disk may not take stays in memory until
// its link has carried it, so bodies go in lanes, and those of one lane never wait for the links of another.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tidemark {

class ChunkMemory {
 public:
  enum class Lane : uint8_t {
    kNarrow,  // all its readers have narrow links
    kOwn,     // for one follower alone, as resumed ones are, which come in crowds
    kShared,
    kRecent,  // for followers that are nearly in step, which commits may be waiting for
    kFast,    // for a lone reader whose own lane is full, while it takes each chunk promptly
  };

  // The limits are multiples of `unit`. A walk is taken to yield `chunk_bytes`.
  ChunkMemory(uint64_t unit, uint64_t chunk_bytes) : unit_(unit), chunk_bytes_(chunk_bytes) {}

  void count(Lane lane, uint64_t unsent_bytes, uint64_t making_bytes) {
    lanes_.at(index(lane)).unsent += unsent_bytes;
    lanes_.at(index(lane)).making += making_bytes;
  }
  void count_walk(Lane lane) { count(lane, 0, chunk_bytes_); }

  [[nodiscard]] uint64_t chunk_bytes() const { return chunk_bytes_; }
  [[nodiscard]] bool is_held_by_links(Lane lane) const {
    return lanes_.at(index(lane)).unsent >= limit(lane);
  }
  // A chunk that is being made takes about five times its size, and twice that for a narrow link.
  [[nodiscard]] bool has_room(Lane lane) const {
    const auto& [unsent, making] = lanes_.at(index(lane));
    return unsent + making < limit(lane) &&
           (making == 0 || making + chunk_bytes_ <= unit_ / (lane == Lane::kNarrow ? 8 : 4));
  }

 private:
  struct Use {
    uint64_t unsent = 0;
    uint64_t making = 0;
  };

  static size_t index(Lane lane) { return static_cast<size_t>(lane); }
  [[nodiscard]] uint64_t limit(Lane lane) const {
    constexpr std::array<uint64_t, 5> kQuarters{2, 3, 6, 4, 1};
    return unit_ / 4 * kQuarters.at(index(lane));
  }

  uint64_t unit_;
  uint64_t chunk_bytes_;
  std::array<Use, 5> lanes_{};
};

}  // namespace tidemark
