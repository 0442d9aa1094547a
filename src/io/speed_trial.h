// How fast this machine is for this process just now, whatever its load and its role.
#pragma once

#include <functional>

#include "io/environment.h"

namespace tidemark {

struct MachineSpeed {
  // Of a core, that the whole process gets while it asks for at least one. At most 1000.
  uint64_t thousandths = 1000;
  uint64_t sync_micros = 0;  // of a small write, on average
};

// Takes its thread for under a second, and uses `file` as scratch. Throws Error.
MachineSpeed try_speed(Disk& disk, const Path& file);
using SpeedTrial = std::function<decltype(try_speed)>;

}  // namespace tidemark
