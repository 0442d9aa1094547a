#include "cli/data/undo_file.h"

namespace tidemark::cli {

void UndoFile::add(Bytes key, RecordValue wanted, RecordValue now, Version version) {
  ++(!wanted ? added_ : now ? changed_ : missing_);
  line_ = '{';
  append_json_member(line_, kFieldNames[kKey], key);
  if (wanted) add_member(kFieldNames[kValue], *wanted);
  if (!wanted) line_ += fmt::format(R"(,"{}":true)", kDeletedField);
  // The value too, which still guards a line whose version the primary cannot decide and the operator
  // removes.
  if (guarded_ && now) add_member(kFieldNames[kIfValue], *now);
  if (guarded_ && !now) line_ += fmt::format(R"(,"{}":true)", kIfAbsentField);
  if (guarded_) line_ += fmt::format(R"(,"{}":{})", kIfUnwrittenField, version);
  output_.write(line_ += "}\n");
}

// Two of the largest values, in the longest spelling of text, would not fit in a line.
void UndoFile::add_member(Bytes name, Bytes bytes) {
  line_ += ',';
  if (bytes.size() <= kMaxValueBytes / 2) return append_json_member(line_, name, bytes);
  line_ += fmt::format(R"("{}_base64":")", name);
  append_base64(line_, bytes);
  line_ += '"';
}

std::string UndoFile::finish() {
  output_.finish();
  return fmt::format("{} records to change back, {} to put back and {} to delete", changed_, missing_,
                     added_);
}

}  // namespace tidemark::cli
