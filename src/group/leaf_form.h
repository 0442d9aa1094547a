// Chooses between packed and stored leaves for a member's whole copy. Each piece is made, carried and applied
// in turn, so the time that one took shows only the least that the link can do: journal/stored-leaves.md.
#pragma once

#include "io/environment.h"

namespace tidemark::group {

class LeafForm {
 public:
  [[nodiscard]] bool stored() const { return stage_ == Stage::kStored; }

  // A piece of that many bytes, in the present form, took this long to be carried and applied.
  void note_piece(uint64_t bytes, Duration took) {
    const auto reached = [&](double rate) { return static_cast<double>(bytes) >= rate * to_seconds(took); };
    if (stage_ == Stage::kUntried && reached(kWorthTrying)) {
      stage_ = Stage::kStored;
    } else if (stage_ == Stage::kStored) {
      slow_in_a_row_ = reached(kWorthKeeping) ? 0 : slow_in_a_row_ + 1;
      if (slow_in_a_row_ == kMostSlowInARow) stage_ = Stage::kGivenUp;
    }
  }

 private:
  // In bytes a second. Applying packed leaves alone keeps a piece under 10 MB/s.
  static constexpr double kWorthTrying = 3e6;
  static constexpr double kWorthKeeping = 12e6;
  // One may have waited for a sync.
  static constexpr unsigned kMostSlowInARow = 3;

  enum class Stage : uint8_t { kUntried, kStored, kGivenUp };
  Stage stage_ = Stage::kUntried;
  unsigned slow_in_a_row_ = 0;
};

}  // namespace tidemark::group
