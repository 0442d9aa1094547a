#include "history/copy_count.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/hash.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDECOPY"};

std::string name(std::string_view hash) { return fmt::format(".tidemark-{}.copies", hash); }

// Of the whole path, since containers can have one path for their data, and state directories side by side.
std::string hash_of(const Path& witness) {
  return to_hex(bytes_of(sha256({witness.string()})).substr(0, 16));
}

std::string name_for(const Path& witness) { return name(hash_of(witness)); }

std::string name_in_memory(const Path& witness) { return "/tidemark-copies-" + hash_of(witness); }

std::set<Path> places(Disk& disk, const Path& witness, const Path& directory) {
  return {witness.parent_path().parent_path() / name_for(witness),
          disk.canonical(directory).parent_path() / name(witness.stem().string())};
}

std::vector<std::string> names_if_readable(Disk& disk, const Path& folder) try {
  return disk.list(folder);
} catch (const Error&) {
  return {};
}

}  // namespace

uint64_t read_copy_count(Disk& disk, const Path& witness, const Path& directory) {
  uint64_t count = 0;
  std::istringstream(disk.recall(name_in_memory(witness))) >> count;
  std::set<Path> all = places(disk, witness, directory);
  all.insert(witness.parent_path() / name_for(witness));
  for (const Path& place : all) {
    try {
      if (const auto content = read_wrapped(disk, place, kEnvelope))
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

bool has_copy_count_since(Disk& disk, const Path& witness, const Path& directory, uint64_t unix_micros) {
  return std::ranges::any_of(places(disk, witness, directory), [&](const Path& place) {
    return disk.exists(place) && disk.times(place).changed / 1000 >= unix_micros;
  });
}

void write_copy_count(Disk& disk, const Path& witness, const Path& directory, uint64_t count) {
  std::optional<Error> failure;
  bool written = false;
  for (const Path& place : places(disk, witness, directory)) {
    try {
      replace_file(disk, place, kEnvelope.wrap(bytes_of(count)));
      written = true;
      // A chown of the node's directories does not reach it.
      disk.let_all_read(place);
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (!failure || written) return;
  disk.remember(name_in_memory(witness), std::to_string(count));
  throw Error(*failure);
}

void leave_count_with_originals(Disk& disk, const Path& witness, uint64_t count,
                                const std::function<bool(const Path&)>& is_original) {
  for (Path renamed = witness.parent_path(); renamed.has_relative_path(); renamed = renamed.parent_path()) {
    for (const std::string& each : names_if_readable(disk, renamed.parent_path())) {
      const Path other = renamed.parent_path() / each / witness.lexically_relative(renamed);
      try {
        if (!disk.exists(other) || disk.canonical(other) == witness || !is_original(other)) continue;
        const Path place = other.parent_path() / name_for(witness);
        replace_file(disk, place, kEnvelope.wrap(bytes_of(count)));
        disk.let_all_read(place);
      } catch (const Error&) {
        continue;  // most of what lies there is not this user's
      }
    }
  }
}

}  // namespace tidemark
