// Tells a witness that was copied or put back from the one that the node wrote. The witness names an empty
// file beside it, its canary, by what no tool can copy. The node keeps replacing the canary, so a witness
// that is overwritten in place names one that has gone. Each call throws if the disk cannot tell.
#pragma once

#include "io/disk.h"

namespace tidemark {

struct Canary {
  uint64_t stamp = 0;     // when it was made; 0 for no canary
  uint64_t identity = 0;  // as Disk::identity(), which outlasts whatever moves its times; 0 if unknown

  [[nodiscard]] bool none() const { return stamp == 0; }
};

enum class CanaryFate : uint8_t {
  kGone,
  kTouched,  // it is the same file with other times, as after a chown, or a copy over it
  kUntouched,
};

CanaryFate fate_of(Disk& disk, const Path& witness, const Canary& canary);
// False if it has none, or the file system has given it another, as FUSE can at each mount.
bool keeps_identity(Disk& disk, const Path& witness, const Canary& canary);
// Whether it has any that was made at or after that Unix time.
bool has_canary_since(Disk& disk, const Path& witness, uint64_t unix_micros);
// In place of any but the one to keep. Neither change is durable before sync_canaries().
Canary make_canary(Disk& disk, const Path& witness, const Canary& kept = {});
void sync_canaries(Disk& disk, const Path& witness);
// Durably.
void remove_canaries(Disk& disk, const Path& witness);

}  // namespace tidemark
