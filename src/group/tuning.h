// Every size and interval of a group's logic. The defaults suit production; a simulation shrinks them.
#pragma once

#include <chrono>

#include "io/environment.h"

namespace tidemark {

struct GroupTuning {
  using Millis = std::chrono::milliseconds;

  Duration tick = Millis(25);
  Duration heartbeat = Millis(75);
  // A member that has heard the primary grants no term for this long. The primary answers reads for four
  // fifths of it, so every member must have the same.
  Duration silence = Millis(750);
  Duration retry = Millis(150);  // of an election, a dial or a write
  Duration coordinator_interval = Millis(2000);
  Duration fleet_interval = Millis(2000);       // between copies of the list of followers
  Duration patience = Millis(5000);             // for a silent seat, a command or a piece of a refill
  Duration slow_member_rest = Millis(600'000);  // before one that handed over is tried as the faster

  // Of applied entries, in memory and on disk. A standby that is further behind is sent pages.
  size_t kept_bytes = size_t{64} << 20;
  size_t most_kept_bytes = size_t{160} << 20;  // for a member that takes one refill after another
  size_t window_bytes = size_t{4} << 20;       // of entries that are sent and not yet acknowledged
  // A member that has more than this left to apply is behind: it would be slow to take over.
  size_t backlog_bytes = size_t{1} << 20;
  // While a member is behind, a standing queue of this many commits, or of backlog_bytes, is slowed.
  size_t queued_commits = 512;
  size_t piece_bytes = size_t{1} << 20;  // of a message on a link, and of a refill
};

}  // namespace tidemark
