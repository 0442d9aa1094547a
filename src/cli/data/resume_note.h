// How far an import or an export got, kept in a small file so that --resume can go on from there.
// Loading throws kInvalid for a note that is damaged or of an unknown format.
#pragma once

#include <optional>
#include <vector>

#include "cli/records/record.h"
#include "io/disk.h"
#include "page/ref.h"

namespace tidemark::cli {

// The first so many records of an input.
struct RecordPrefix {
  uint64_t records = 0;
  uint64_t checksum = 0;  // names a pipe's note
  // A CRC cannot tell values apart that end in their own. Notes of format 1 have 0 here.
  uint64_t digest = 0;

  void extend(Bytes key, RecordValue value, const Guard& guard);
  [[nodiscard]] bool matches(const RecordPrefix& noted) const;
};

// The commits of one run of an import that may have been sent, and are not known to have arrived.
struct OpenCommits {
  uint64_t run = 0;
  uint64_t first = 0;
  uint64_t end = 0;
};

struct ImportNote {
  Version version = 0;  // of the last commit
  RecordPrefix committed;
  // Of this longer prefix, the records with keys up to `last_sorted_key` are committed too.
  RecordPrefix sorted;
  std::string last_sorted_key;
  OpenCommits open{};
  bool finished = false;  // it reached the end of its input
  Version began = 0;      // the primary's, before the first commit
  // Ends the records with conditions that may have been sent after `committed`.
  RecordPrefix guarded{};
  // Where the input ended, and so cut the last commits short.
  RecordPrefix input_end{};

  static std::optional<ImportNote> load(const Path& path);
  void save(const Path& path) const;
};

struct AttemptNote {
  std::string address;
  RecordPrefix first_record{};  // of no records until it has been read

  // Nothing if it is missing or damaged.
  static std::optional<AttemptNote> load(const Path& path);
  void save(const Path& path) const;
};

struct ExportNote {
  std::string job;  // whatever must be the same for the note to apply
  Version version = 0;
  uint64_t records = 0;
  uint64_t bytes = 0;
  std::string next_key;
  uint64_t holder = 0;  // of the pin

  static std::optional<ExportNote> load(const Path& path);
  void save(const Path& path) const;
};

// The earliest time for a note that is missing.
std::filesystem::file_time_type saved_at(const Path& note);
// The notes whose paths begin with `stem`, newest first.
std::vector<Path> notes_named(const Path& stem);

}  // namespace tidemark::cli
