#pragma once

#include "io/disk.h"

namespace tidemark {

// The machine's own file system.
Disk& posix_disk();

}  // namespace tidemark
