// An archive's file names and notes, and how a user names one of its points.
#include "archive/when.h"
#include "fuzz/targets/target.h"

namespace tidemark::fuzz {

Targets archive_targets() {
  const auto parse_name = [](Bytes input) {
    if (!archive::FileName::parse(input)) fail(Code::kInvalid, "not an archive's file");
  };
  const auto parse_when = [](Bytes input) {
    archive::time_text(archive::When::parse(std::string(input), 1'800'000'000'000).value);
  };
  return {
      {"archive_name", {[] { return Samples{archive::FileName{20'000, 7, true}.text()}; }, parse_name}},
      {"archive_note",
       {[] { return Samples{archive::Note{{1, 2, true}, {3, 4}, 5, 1, 6}.encode()}; },
        archive::Note::decode}},
      {"when", {[] { return Samples{"812", "1h20.5m", "2027-01-08T14:30:00.25+01:00"}; }, parse_when}},
  };
}

}  // namespace tidemark::fuzz
