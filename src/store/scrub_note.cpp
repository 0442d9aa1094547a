#include "store/scrub_note.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDESCRB"};

}  // namespace

std::string read_scrub_note(Disk& disk, const Path& directory) {
  try {
    return read_wrapped(disk, directory / kScrubFile, kEnvelope).value_or("");
  } catch (const Error&) {
    return {};
  }
}

void write_scrub_note(Disk& disk, const Path& directory, Bytes key) {
  try {
    if (key.empty()) return disk.remove(directory / kScrubFile);
    const std::string note = kEnvelope.wrap(key);
    const auto file = disk.open(directory / kScrubFile, Open::kCreate);
    file->write(0, note);
    file->truncate(note.size());
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next call tries again
  }
}

}  // namespace tidemark
