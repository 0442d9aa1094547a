// How far an import or an export got, kept in a small file so that --resume can go on from there.
#pragma once

#include <optional>

#include "io/disk.h"
#include "page/ref.h"

namespace tidemark::cli {

struct ResumeNote {
  std::string job;  // whatever must be the same for the note to apply
  Version version = 0;
  uint64_t records = 0;
  uint32_t checksum = 0;  // an import's, of its records so far
  uint64_t bytes = 0;     // an export's, written so far
  std::string next_key;   // an export's

  // Throws kInvalid for a note that is damaged or of an unknown format.
  static std::optional<ResumeNote> load(const Path& path);
  void save(const Path& path) const;
};

}  // namespace tidemark::cli
