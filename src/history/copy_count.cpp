#include "history/copy_count.h"

#include <algorithm>
#include <set>

#include "base/hash.h"

namespace tidemark {
namespace {

constexpr Envelope kCopyCountEnvelope{"TIDECOPY"};

std::string name(std::string_view hash, FarCount::Of of = FarCount::Of::kCopies) {
  constexpr std::array kEndings{"copies", "vacant", "version"};
  return fmt::format(".tidemark-{}.{}", hash, kEndings.at(static_cast<size_t>(of)));
}

std::set<Path> places(Disk& disk, const Path& witness, const Path& directory) {
  // Containers can have one path for their data, and state directories side by side.
  const std::string own = to_hex(bytes_of(sha256({witness.string()})).substr(0, 16));
  return {witness.parent_path().parent_path() / name(own),
          disk.canonical(directory).parent_path() / name(witness.stem().string())};
}

bool may_enter(Disk& disk, const Path& folder) try {
  return disk.exists(folder / ".");
} catch (const Error&) {
  return false;
}

// It looks into no folder but these, since any other can be a dead mount or a neighbour's.
std::set<Path> places(const FarCount& far) {
  if (!commits_alone(far.record)) return {};
  const Path directory = far.disk.canonical(far.directory);
  // The package makes the second, since its units have a /var/tmp of their own.
  std::set<Path> folders{"/var/tmp", "/var/lib/tidemark-copies"};
  for (const Path& own : {directory, far.witness.parent_path()}) {
    for (Path above = own.parent_path(); above.has_relative_path(); above = above.parent_path())
      folders.insert(above);
  }
  const Digest hash = sha256({bytes_of(far.record.database), directory.string()});
  std::set<Path> found;
  for (const Path& folder : folders) {
    if (may_enter(far.disk, folder))
      found.insert(folder / name(to_hex(bytes_of(hash).substr(0, 16)), far.of));
  }
  return found;
}

uint64_t read_highest(Disk& disk, const std::set<Path>& places) {
  uint64_t count = 0;
  for (const Path& place : places) {
    try {
      if (const auto content = read_wrapped(disk, place, kCopyCountEnvelope))
        count = std::max(count, ByteReader(*content).fixed<uint64_t>());
    } catch (const Error& error) {
      fail(error.code(),
           "cannot tell whether this node has run on copies of its directories: {}; if that lasts, "
           "and these are the directories that it last ran on, remove that file",
           error.what());
    }
  }
  return count;
}

// Returns a failure if no place took it.
std::optional<Error> write_each(Disk& disk, const std::set<Path>& places, uint64_t count) {
  std::optional<Error> failure;
  bool written = false;
  for (const Path& place : places) {
    try {
      replace_file(disk, place, kCopyCountEnvelope.wrap(bytes_of(count)));
      written = true;
      // A chown of the node's directories does not reach it.
      disk.let_all_read(place);
    } catch (const Error& error) {
      failure = error;
    }
  }
  return written ? std::nullopt : failure;
}

}  // namespace

bool commits_alone(const WitnessRecord& record) {
  const bool is_library = !record.primary && record.secret == 0 && record.shown.epoch == 0;
  return is_library || (record.primary && record.entries_end.files_id == 0);
}

uint64_t read_copy_count(Disk& disk, const Path& witness, const Path& directory) {
  return read_highest(disk, places(disk, witness, directory));
}

bool has_copy_count_since(Disk& disk, const Path& witness, const Path& directory, uint64_t unix_micros) {
  return std::ranges::any_of(places(disk, witness, directory), [&](const Path& place) {
    return disk.exists(place) && disk.times(place).changed / 1000 >= unix_micros;
  });
}

void write_copy_count(Disk& disk, const Path& witness, const Path& directory, uint64_t count) {
  if (const auto failure = write_each(disk, places(disk, witness, directory), count)) throw Error(*failure);
}

uint64_t FarCount::read(uint64_t since_ns) const {
  std::set<Path> found = places(*this);
  std::erase_if(
      found, [&](const Path& place) { return !disk.exists(place) || disk.times(place).changed < since_ns; });
  return read_highest(disk, found);
}

std::map<Path, uint64_t> FarCount::by_folder() const {
  std::map<Path, uint64_t> found;
  for (const Path& place : places(*this)) found[place.parent_path()] = read_highest(disk, {place});
  return found;
}

void FarCount::write(uint64_t count) const { write_each(disk, places(*this), count); }

void refresh_notes(Disk& disk, const Path& witness, const Path& directory, const WitnessRecord& record) {
  std::set<Path> notes = places(disk, witness, directory);
  for (const auto of : {FarCount::Of::kCopies, FarCount::Of::kVacancy, FarCount::Of::kVersion})
    notes.merge(places({disk, witness, directory, record, of}));
  for (const Path& note : notes) {
    try {
      if (disk.exists(note)) disk.let_all_read(note);
    } catch (const Error&) {
      continue;  // it is another user's, or on a read-only mount
    }
  }
}

}  // namespace tidemark
