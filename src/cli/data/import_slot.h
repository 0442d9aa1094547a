// Where an import keeps its note, which no other import uses while this one runs.
#pragma once

#include <vector>

#include "cli/data/resume_note.h"

namespace tidemark::cli {

class ImportSlot {
 public:
  // A pipe's name says nothing of what comes through it, so its note goes by `first_record` too.
  ImportSlot(const Path& state_directory, Bytes address, Bytes database_id, const Path& input,
             const RecordPrefix& first_record, bool resume);

  [[nodiscard]] const Path& path() const { return path_; }
  // What --resume goes on from, and else empty. Nothing if the earlier imports began with other records.
  [[nodiscard]] const std::optional<ImportNote>& earlier() const { return earlier_; }
  // Of the imports of this input that have ended, which may still have commits under way.
  [[nodiscard]] const std::vector<ImportNote>& ended() const { return ended_; }

 private:
  [[nodiscard]] bool starts_over(const std::vector<AttemptNote>& attempts, Bytes address,
                                 const std::optional<RecordPrefix>& first_record) const;
  void lock(const Path& first, bool resume);

  Path path_;
  std::unique_ptr<File> lock_;
  std::optional<ImportNote> earlier_ = ImportNote{};
  std::vector<ImportNote> ended_;
};

}  // namespace tidemark::cli
