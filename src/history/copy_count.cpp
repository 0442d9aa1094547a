#include "history/copy_count.h"

#include <algorithm>
#include <set>

#include "base/hash.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDECOPY"};

std::set<Path> places(Disk& disk, const Path& witness, const Path& directory) {
  const auto name = [](std::string_view hash) { return fmt::format(".tidemark-{}.copies", hash); };
  // Containers can have one path for their data, and state directories side by side.
  const std::string own = to_hex(bytes_of(sha256({witness.string()})).substr(0, 16));
  return {witness.parent_path().parent_path() / name(own),
          disk.canonical(directory).parent_path() / name(witness.stem().string())};
}

}  // namespace

uint64_t read_copy_count(Disk& disk, const Path& witness, const Path& directory) {
  uint64_t count = 0;
  for (const Path& place : places(disk, witness, directory)) {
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
  if (failure && !written) throw Error(*failure);
}

}  // namespace tidemark
