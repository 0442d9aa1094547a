#include "store/scrub_note.h"

namespace tidemark {
namespace {

constexpr Envelope kScrubEnvelope{"TIDESCRB"};

}  // namespace

ScrubNote read_scrub_note(Disk& disk, const Path& directory) {
  try {
    const std::string content = read_wrapped(disk, directory / kScrubFile, kScrubEnvelope).value_or("");
    ByteReader reader(content);
    ScrubNote note{.resume_at = std::string(reader.sized())};
    while (!reader.done()) note.damaged.emplace_back(reader.sized());
    return note;
  } catch (const Error&) {
    return {};
  }
}

void write_scrub_note(Disk& disk, const Path& directory, const ScrubNote& note) {
  try {
    if (note == ScrubNote()) return disk.remove(directory / kScrubFile);
    std::string content;
    put_sized(content, note.resume_at);
    for (const std::string& key : note.damaged) put_sized(content, key);
    content = kScrubEnvelope.wrap(content);
    const auto file = disk.open(directory / kScrubFile, Open::kCreate);
    file->write(0, content);
    file->truncate(content.size());
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next call tries again
  }
}

}  // namespace tidemark
