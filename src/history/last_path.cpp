#include "history/last_path.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDEPATH"};
constexpr std::string_view kFile = "path";

std::optional<std::string> noted_path(Disk& disk, const Path& directory, spdlog::logger& log) try {
  return read_wrapped(disk, directory / kFile, kEnvelope);
} catch (const Error& error) {
  log.warn("cannot tell whether {} has been moved: {}", directory.string(), error.what());
  return std::nullopt;
}

}  // namespace

std::optional<Path> former_path(Disk& disk, const Path& directory, spdlog::logger& log) {
  const auto noted = noted_path(disk, directory, log);
  if (!noted || *noted == disk.canonical(directory).string()) return std::nullopt;
  return *noted;
}

bool left_behind(Disk& disk, const Path& former, const Path& directory) {
  return disk.exists(former / kFile) && disk.canonical(former) != disk.canonical(directory);
}

void note_path(Disk& disk, const Path& directory, spdlog::logger& log) try {
  const std::string path = disk.canonical(directory).string();
  if (!disk.exists(directory) || noted_path(disk, directory, log) == path) return;
  replace_file(disk, directory / kFile, kEnvelope.wrap(path));
} catch (const Error& error) {
  log.warn("{} will not find its witness if it is moved: {}", directory.string(), error.what());
}

}  // namespace tidemark
