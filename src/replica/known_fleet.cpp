#include "replica/known_fleet.h"

#include <spdlog/spdlog.h>

#include "history/credentials.h"
#include "history/slice.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDEFLET", 2, 1};

// The layout is that of 0.3.0, on disk and on links. What only that release used is written as zeros.
void put_unused(std::string& out, size_t bytes) { out.append(bytes, '\0'); }
constexpr size_t kUnusedEntryBytes = 40;

uint64_t read_count(ByteReader& reader) {
  const uint64_t count = reader.varint();
  if (count > kMostKnownFollowers) fail(Code::kCorrupt, "a list of the fleet is too long");
  return count;
}

}  // namespace

void FollowerList::forget(uint64_t id) {
  followers.erase(id);
  if (forgotten.size() >= kMostKnownFollowers) forgotten.erase(forgotten.begin());
  forgotten.insert(id);
}

void FollowerList::encode_slices(std::string& out) const {
  for (const auto& [id, follower] : followers) {
    const std::optional<TokenSlice>& slice = follower.last.slice;
    put_varint(out, static_cast<uint64_t>(slice.has_value()));
    if (!slice) continue;
    put_sized(out, slice->name);
    put_varint(out, slice->id);
  }
}

void FollowerList::decode_slices(ByteReader& reader) {
  for (auto& [id, follower] : followers) {
    if (reader.varint() == 0) continue;
    follower.last.slice = {std::string(reader.sized().substr(0, kLongestSliceName)), reader.varint()};
  }
}

void IssuedToken::encode(std::string& out) const {
  put_sized(out, name);
  put_varint(out, slice);
  put_sized(out, slice_name);
}

IssuedToken IssuedToken::decode(ByteReader& reader) {
  return {std::string(reader.sized()), reader.varint(), std::string(reader.sized())};
}

void IssuedToken::encode_prefixes(std::string& out) const {
  put_varint(out, write_prefixes.size());
  for (const std::string& prefix : write_prefixes) put_sized(out, prefix);
}

void IssuedToken::decode_prefixes(ByteReader& reader) {
  for (uint64_t left = reader.done() ? 0 : read_count(reader); left > 0; --left)
    write_prefixes.emplace_back(reader.sized());
}

void KnownFleet::encode(std::string& out) const {
  put_fixed(out, list.revision);
  put_varint(out, list.as_of);
  put_unused(out, 1);
  put_varint(out, list.followers.size());
  for (const auto& [id, follower] : list.followers) {
    put_fixed(out, id);
    put_sized(out, follower.name);
    put_sized(out, follower.address);
    put_varint(out, static_cast<uint64_t>(follower.away));
    put_varint(out, follower.serial);
    put_varint(out, static_cast<uint64_t>(follower.behind));
    put_unused(out, 2);
    const LastReport& last = follower.last;
    for (const uint64_t number : {last.unix_ms, last.lag_ms, last.version, last.restore_id})
      put_varint(out, number);
    put_sized(out, last.token);
  }
  put_varint(out, list.forgotten.size());
  for (const uint64_t id : list.forgotten) put_fixed(out, id);
  put_unused(out, 2);
  put_varint(out, primaries.size());
  for (const std::string& address : primaries) put_sized(out, address);
  put_unused(out, 9);
}

KnownFleet KnownFleet::decode(ByteReader& reader) {
  KnownFleet known{.list = {.revision = reader.fixed<ListRevision>(), .as_of = reader.varint()}};
  reader.varint();
  for (uint64_t left = read_count(reader); left > 0; --left) {
    KnownFollower& follower = known.list.followers[reader.fixed<uint64_t>()];
    follower.name = reader.sized().substr(0, kMaxLabelBytes);
    follower.address = reader.sized().substr(0, kMaxLabelBytes);
    follower.away = reader.varint() != 0;
    follower.serial = reader.varint();
    follower.behind = reader.varint() != 0;
    reader.take(2);
    follower.last = {reader.varint(), reader.varint(), reader.varint(), reader.varint(),
                     std::string(reader.sized().substr(0, kLongestTokenName))};
  }
  for (uint64_t left = read_count(reader); left > 0; --left)
    known.list.forgotten.insert(reader.fixed<uint64_t>());
  reader.varint();
  reader.take(read_count(reader) * kUnusedEntryBytes);
  for (uint64_t left = read_count(reader); left > 0; --left) known.primaries.emplace_back(reader.sized());
  reader.fixed<uint64_t>();
  reader.varint();
  return known;
}

KnownFleet read_known_fleet(Disk& disk, const Path& directory) {
  const Path file = directory / kKnownFleetFile;
  try {
    if (!disk.exists(file)) return {};
    const auto content = read_wrapped(disk, file, kEnvelope);
    if (!content) fail(Code::kCorrupt, "it is damaged");
    ByteReader reader(*content);
    KnownFleet known = KnownFleet::decode(reader);
    if (!reader.done()) known.listen = reader.sized();
    if (!reader.done()) known.name = reader.sized();
    if (!reader.done())
      known.addresses_lead = static_cast<AddressesLead>(std::min<uint64_t>(reader.varint(), 2));
    std::vector<IssuedToken> issued;
    for (uint64_t left = reader.done() ? 0 : read_count(reader); left > 0; --left)
      issued.push_back(IssuedToken::decode(reader));
    if (!reader.done()) known.list.decode_slices(reader);
    for (IssuedToken& token : issued) token.decode_prefixes(reader);
    known.issued = {issued.begin(), issued.end()};
    return known;
  } catch (const Error& error) {
    spdlog::warn("the list of followers is lost, since {} cannot be read: {}", file.string(), error.what());
    return {};
  }
}

void write_known_fleet(Disk& disk, const Path& directory, const KnownFleet& known) {
  std::string content;
  known.encode(content);
  put_sized(content, known.listen);
  put_sized(content, known.name);
  put_varint(content, static_cast<uint64_t>(known.addresses_lead));
  put_varint(content, known.issued.size());
  for (const IssuedToken& token : known.issued) token.encode(content);
  known.list.encode_slices(content);
  for (const IssuedToken& token : known.issued) token.encode_prefixes(content);
  replace_file(disk, directory / kKnownFleetFile, kEnvelope.wrap(content));
}

}  // namespace tidemark
