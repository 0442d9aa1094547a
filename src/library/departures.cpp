#include "library/departures.h"

#include <map>

#include "history/last_path.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDELEFT"};
constexpr std::string_view kFile = "departures";
// Stands for any witness that it had before it kept this file.
constexpr uint64_t kEarlier = 0;

struct Stay {
  std::string path;
  Version last = kVersionLimit;
  bool operator==(const Stay&) const = default;
};

struct Stays {
  uint64_t present = kEarlier;
  std::map<uint64_t, Stay> by_witness;
  bool operator==(const Stays&) const = default;
};

Stays read_stays(Disk& disk, const Path& directory) {
  const auto content = read_wrapped(disk, directory / kFile, kEnvelope);
  if (!content) {
    const Path path = former_path(disk, directory).value_or(disk.canonical(directory));
    return {.by_witness = {{kEarlier, {path.string()}}}};
  }
  ByteReader reader(*content);
  Stays stays{.present = reader.fixed<uint64_t>()};
  while (!reader.done()) {
    Stay& stay = stays.by_witness[reader.fixed<uint64_t>()];
    stay = {std::string(reader.sized()), reader.varint()};
  }
  return stays;
}

}  // namespace

Version made_here(Disk& disk, const Path& directory, uint64_t witness, Version version) {
  if (witness == kUnnotedWitness) return version;
  const auto stays = read_stays(disk, directory).by_witness;
  if (const auto own = stays.find(witness); witness != kEarlier && own != stays.end())
    return std::min(version, own->second.last);
  const auto earlier = stays.find(kEarlier);
  const bool here = earlier != stays.end() && earlier->second.path == disk.canonical(directory).string();
  return here ? std::min(version, earlier->second.last) : 0;
}

bool has_been_here(Disk& disk, const Path& directory) {
  const std::string path = disk.canonical(directory).string();
  return has_noted_a_path(disk, directory) &&
         std::ranges::any_of(read_stays(disk, directory).by_witness,
                             [&](const auto& stay) { return stay.second.path == path; });
}

bool note_arrival(Disk& disk, const Path& directory, uint64_t witness, Version version,
                  bool loss_accepted) try {
  const Stays before = read_stays(disk, directory);
  const std::string path = disk.canonical(directory).string();
  Stays stays = before;
  stays.by_witness[std::exchange(stays.present, witness)].last = version;
  stays.by_witness[witness] = {path};
  for (auto& [id, stay] : stays.by_witness) {
    if (loss_accepted && stay.path == path) stay.last = kVersionLimit;
  }
  if (stays == before) return true;
  std::string content(bytes_of(witness));
  for (const auto& [id, stay] : stays.by_witness) {
    put_fixed(content, id);
    put_sized(content, stay.path);
    put_varint(content, stay.last);
  }
  replace_file(disk, directory / kFile, kEnvelope.wrap(content));
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace) throw;
  return false;
}

}  // namespace tidemark
