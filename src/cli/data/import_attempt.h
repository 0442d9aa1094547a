// An import from the top can fail before it knows its database, and so before it can replace the note of an
// earlier one. It leaves word of itself until then, so that its --resume does not go on from that note.
#pragma once

#include <optional>
#include <vector>

#include "cli/data/resume_note.h"

namespace tidemark::cli {

// The name by which notes know an input.
Path source_of(const Path& input);

class ImportAttempt {
 public:
  ImportAttempt(const Path& state_directory, const Path& input, std::string address);

  void name_first_record(const RecordPrefix& first_record);
  // Once the import's own note is saved.
  void withdraw();

  // Those of this input that were not withdrawn, and began after `note` was last saved, if it exists.
  static std::vector<AttemptNote> since(const Path& note, const Path& state_directory, const Path& input);

 private:
  Path path_;
  AttemptNote note_;
};

}  // namespace tidemark::cli
