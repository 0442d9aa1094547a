// What `diff` writes.
#pragma once

#include "cli/records/record.h"

namespace tidemark::cli {

class UndoFile {
 public:
  // If `guarded`, an import applies each line only if nobody has written the key meanwhile.
  UndoFile(const Path& path, bool guarded) : output_(path), guarded_(guarded) {}

  // The two differ. The key has had `now` since that version, or longer.
  void add(Bytes key, RecordValue wanted, RecordValue now, Version version);
  // Returns the outcome, in words.
  std::string finish();
  [[nodiscard]] uint64_t bytes() const { return output_.size(); }

 private:
  void add_member(Bytes name, Bytes bytes);

  OutputFile output_;
  const bool guarded_;
  std::string line_;
  uint64_t changed_ = 0;
  uint64_t missing_ = 0;
  uint64_t added_ = 0;
};

}  // namespace tidemark::cli
