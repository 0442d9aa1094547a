// What the results of a batch of commits depend on. A dry run makes only those edits, its own and those of
// the records ahead of it, so it costs little however many records are ahead.
#pragma once

#include <span>
#include <vector>

#include "store/commit.h"

namespace tidemark {

class ReadSet {
 public:
  // It points into the commits.
  explicit ReadSet(std::span<const Commit> commits);

  [[nodiscard]] bool is_changed_by(const Operation& edit) const;
  // Takes an id as the log has it.
  [[nodiscard]] bool has_id(Bytes logged) const;

 private:
  // Both sorted.
  std::vector<Bytes> keys_;
  std::vector<CommitId> ids_;
};

}  // namespace tidemark
