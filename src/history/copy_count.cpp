#include "history/copy_count.h"

#include <set>

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDECOPY"};

std::set<Path> places(Disk& disk, const Path& witness, const Path& directory) {
  const std::string name = fmt::format(".tidemark-{}.copies", witness.stem().string());
  return {witness.parent_path().parent_path() / name, disk.canonical(directory).parent_path() / name};
}

}  // namespace

uint64_t read_copy_count(Disk& disk, const Path& witness, const Path& directory) {
  uint64_t count = 0;
  for (const Path& place : places(disk, witness, directory)) {
    try {
      if (const auto content = read_wrapped(disk, place, kEnvelope))
        count = std::max(count, ByteReader(*content).fixed<uint64_t>());
    } catch (const Error& error) {
      if (error.code() == Code::kInvalid) throw;
    }
  }
  return count;
}

void write_copy_count(Disk& disk, const Path& witness, const Path& directory, uint64_t count,
                      spdlog::logger& log) {
  std::optional<Error> failure;
  bool written = false;
  for (const Path& place : places(disk, witness, directory)) {
    try {
      replace_file(disk, place, kEnvelope.wrap(bytes_of(count)));
      written = true;
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (failure && !written) {
    log.warn("if the originals of this node's directories were kept, do not rename them back: {}",
             failure->what());
  }
}

}  // namespace tidemark
