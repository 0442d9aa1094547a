#include "group/brake.h"

namespace tidemark::group {

bool Brake::holds(const Reading& reading, Duration patience) {
  if (!first_) first_ = reading;
  const bool too_fast =
      2 * (reading.logged_bytes - first_->logged_bytes) > reading.synced_bytes - first_->synced_bytes;
  if (active_) return too_fast;
  if (reading.now - first_->now < patience) return false;
  active_ = too_fast;
  first_ = reading;
  return false;
}

}  // namespace tidemark::group
