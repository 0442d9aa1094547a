// What `diff` writes.
#pragma once

#include "cli/records/record.h"

namespace tidemark::cli {

class UndoFile {
 public:
  // If `guarded`, an import applies each line only while the key is as it is now.
  UndoFile(const Path& path, bool guarded) : output_(path), guarded_(guarded) {}

  // The two differ.
  void add(Bytes key, RecordValue wanted, RecordValue now);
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
