// Whether a source has the memory for another chunk. A chunk that the disk may not take stays in memory until
// its link has carried it, so bodies go in lanes, and those of one lane never wait for the links of another.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace tidemark {

class ChunkMemory {
 public:
  enum class Lane : uint8_t {
    // These three are for long bodies. Each may borrow what the others leave.
    kNarrow,  // all its readers have narrow links
    kOwn,     // for one follower alone, as resumed ones are, which come in crowds
    kShared,

    kRecent,  // for followers that are nearly in step
    kFast,    // for a lone reader whose own lane is full, while it takes each chunk promptly
  };

  // The limits are parts of `unit`. A walk is taken to yield `chunk_bytes`.
  ChunkMemory(uint64_t unit, uint64_t chunk_bytes) : unit_(unit), chunk_bytes_(chunk_bytes) {}

  void count(Lane lane, uint64_t unsent_bytes, uint64_t making_bytes) {
    lanes_.at(index(lane)).unsent += unsent_bytes;
    lanes_.at(index(lane)).making += making_bytes;
  }
  void count_walk(Lane lane) { count(lane, 0, chunk_bytes_); }

  [[nodiscard]] uint64_t chunk_bytes() const { return chunk_bytes_; }
  // A chunk that is `ahead` of what its link needs now may take only half, so that it keeps no body out.
  [[nodiscard]] bool is_held_by_links(Lane lane, bool ahead = false) const {
    return lanes_.at(index(lane)).unsent >= limit(lane) / (ahead && lane != Lane::kFast ? 2 : 1);
  }
  // A chunk that is being made takes about five times its size, and twice that for a narrow link.
  [[nodiscard]] bool has_room(Lane lane) const {
    const auto& [unsent, making] = lanes_.at(index(lane));
    return unsent + making < limit(lane) &&
           (making == 0 || making + chunk_bytes_ <= unit_ / (lane == Lane::kNarrow ? 16 : 8));
  }

 private:
  struct Use {
    uint64_t unsent = 0;
    uint64_t making = 0;
  };

  static size_t index(Lane lane) { return static_cast<size_t>(lane); }
  [[nodiscard]] uint64_t limit(Lane lane) const {
    constexpr std::array<uint64_t, 5> kOwnEighths{1, 2, 2, 4, 1};
    constexpr uint64_t kEighthsForLongBodies = 7;
    uint64_t left = lane <= Lane::kShared ? unit_ / 8 * kEighthsForLongBodies : 0;
    for (const Lane other : {Lane::kNarrow, Lane::kOwn, Lane::kShared}) {
      const auto& [unsent, making] = lanes_.at(index(other));
      if (other != lane) left -= std::min(left, unsent + making);
    }
    return std::max(left, unit_ / 8 * kOwnEighths.at(index(lane)));
  }

  uint64_t unit_;
  uint64_t chunk_bytes_;
  std::array<Use, 5> lanes_{};
};

}  // namespace tidemark
