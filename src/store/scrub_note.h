// How far the scrub has got and what damage is known, so that a node that often restarts still reaches its
// last keys, and still mends what it found. The note is never synced, and losing it costs only time.
#pragma once

#include <vector>

#include "io/disk.h"

namespace tidemark {

constexpr const char* kScrubFile = "scrub";

struct ScrubNote {
  std::string resume_at;
  std::vector<std::string> damaged;  // a key in each range

  bool operator==(const ScrubNote&) const = default;
};

ScrubNote read_scrub_note(Disk& disk, const Path& directory);
void write_scrub_note(Disk& disk, const Path& directory, const ScrubNote& note);

}  // namespace tidemark
