#include "library/departures.h"

#include <map>

#include "history/last_path.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDELEFT"};
constexpr std::string_view kFile = "departures";

std::map<std::string, Version> read_departures(Disk& disk, const Path& directory) {
  std::map<std::string, Version> departures;
  const std::string content = read_wrapped(disk, directory / kFile, kEnvelope).value_or("");
  for (ByteReader reader(content); !reader.done();) {
    const std::string path(reader.sized());
    departures[path] = reader.varint();
  }
  return departures;
}

}  // namespace

Version made_here(Disk& disk, const Path& directory, Version version) {
  if (!former_path(disk, directory)) return version;
  return std::min(version, read_departures(disk, directory)[disk.canonical(directory).string()]);
}

void note_departure(Disk& disk, const Path& directory, Version version) try {
  const auto former = former_path(disk, directory);
  if (!former) return;
  auto departures = read_departures(disk, directory);
  departures[former->string()] = version;
  std::string content;
  for (const auto& [path, last] : departures) {
    put_sized(content, path);
    put_varint(content, last);
  }
  replace_file(disk, directory / kFile, kEnvelope.wrap(content));
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace) throw;
}

}  // namespace tidemark
