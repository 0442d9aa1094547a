// A primary that commits alone must let the other member catch up, however slow their link, since until then
// each commit is on one disk. Once commits have for a while had over half of its pace, they get just half.
#pragma once

#include <optional>

#include "io/environment.h"

namespace tidemark::group {

class Brake {
 public:
  struct Reading {
    Instant now;
    uint64_t logged_bytes = 0;  // so far
    uint64_t synced_bytes = 0;  // of those, by the other member
  };

  // Call it often, while that member takes entries and is behind. Returns whether new commits must wait
  // until the next call.
  bool holds(const Reading& reading, Duration patience);
  [[nodiscard]] bool active() const { return active_; }

 private:
  std::optional<Reading> first_;
  bool active_ = false;
};

}  // namespace tidemark::group
