#include "history/last_path.h"

namespace tidemark {
namespace {

constexpr Envelope kLastPathEnvelope{"TIDEPATH"};
constexpr std::string_view kFile = "path";

bool is_noted(Disk& disk, const Path& directory, const std::string& path) try {
  return read_wrapped(disk, directory / kFile, kLastPathEnvelope) == path;
} catch (const Error&) {
  return false;  // writing it again does no harm
}

}  // namespace

std::optional<Path> former_path(Disk& disk, const Path& directory) try {
  const auto noted = read_wrapped(disk, directory / kFile, kLastPathEnvelope);
  if (!noted || *noted == disk.canonical(directory).string()) return std::nullopt;
  return *noted;
} catch (const Error& error) {
  fail(error.code(), "cannot tell whether {} was moved away from its witness: {}; if that lasts, remove {}",
       directory.string(), error.what(), (directory / kFile).string());
}

bool has_noted_a_path(Disk& disk, const Path& directory) { return disk.exists(directory / kFile); }

bool left_behind(Disk& disk, const Path& former, const Path& directory) {
  return has_noted_a_path(disk, former) && disk.canonical(former) != disk.canonical(directory);
}

void note_path(Disk& disk, const Path& directory) {
  const std::string path = disk.canonical(directory).string();
  if (!is_noted(disk, directory, path)) replace_file(disk, directory / kFile, kLastPathEnvelope.wrap(path));
}

}  // namespace tidemark
