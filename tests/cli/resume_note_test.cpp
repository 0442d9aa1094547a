#include "cli/data/resume_note.h"

#include <gtest/gtest.h>

namespace tidemark::cli {
namespace {

// Of an import of {"key":"a","value":"b"} from a pipe, which reached no node.
TEST(GoldenAttempt, NamesItsAddressAndItsFirstRecord) {
  const AttemptNote note = AttemptNote::load(Path(TIDEMARK_GOLDEN) / "0.5.0/import.attempt").value();
  RecordPrefix first;
  first.extend("a", "b", {});
  EXPECT_EQ(note.address, "127.0.0.1:7379");
  EXPECT_TRUE(first.matches(note.first_record));
}

}  // namespace
}  // namespace tidemark::cli
