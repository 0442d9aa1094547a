#include "replica/known_fleet.h"

#include <spdlog/spdlog.h>

#include "history/credentials.h"

namespace tidemark {
namespace {

constexpr std::string_view kFile = "fleet";
constexpr Envelope kEnvelope{"TIDEFLET", 2, 1};
constexpr std::string_view kMembershipFile = "fleet.ids";
constexpr Envelope kMembershipEnvelope{"TIDEFIDS"};
// Release 0.2.0 takes either flag for the first, which only makes its promotions stricter.
constexpr uint64_t kSynchronous = 1;
constexpr uint64_t kClosed = 2;

uint64_t read_count(ByteReader& reader) {
  const uint64_t count = reader.varint();
  if (count > kMostKnownFollowers) fail(Code::kCorrupt, "a list of the fleet is too long");
  return count;
}

}  // namespace

bool FollowerList::carry_over(FollowerList older) {
  for (auto& [id, follower] : older.followers) {
    if (follower.replaced || forgotten.contains(id) || followers.contains(id)) continue;
    if (followers.size() >= kMostKnownFollowers) return false;
    if (!follower.carried_over()) follower.last.version = older.as_of;
    follower.serial = 0;
    followers.try_emplace(id, std::move(follower));
  }
  return true;
}

void FollowerList::forget(uint64_t id) {
  followers.erase(id);
  if (forgotten.size() >= kMostKnownFollowers) forgotten.erase(forgotten.begin());
  forgotten.insert(id);
}

std::string FollowerList::name_of(uint64_t id) const {
  const auto follower = followers.find(id);
  return follower != followers.end() ? follower->second.name : fmt::format("{:016x}", id);
}

bool FollowerList::has_under_other_name(uint64_t id, std::string_view name) const {
  const auto follower = followers.find(id);
  return follower != followers.end() && follower->second.is_other_than(name);
}

void KnownFleet::encode(std::string& out) const {
  put_fixed(out, list.mark);
  put_varint(out, list.as_of);
  put_varint(out, (list.synchronous ? kSynchronous : 0) | (list.closed ? kClosed : 0));
  put_varint(out, list.followers.size());
  for (const auto& [id, follower] : list.followers) {
    put_fixed(out, id);
    put_sized(out, follower.name);
    put_sized(out, follower.address);
    put_varint(out, static_cast<uint64_t>(follower.away));
    put_varint(out, follower.serial);
    put_varint(out, static_cast<uint64_t>(follower.behind));
    put_varint(out, static_cast<uint64_t>(follower.replaced));
    put_varint(out, static_cast<uint64_t>(follower.newcomer));
    const LastReport& last = follower.last;
    for (const uint64_t number : {last.unix_ms, last.lag_ms, last.version, last.restore_id})
      put_varint(out, number);
    put_sized(out, last.token);
  }
  put_varint(out, list.forgotten.size());
  for (const uint64_t id : list.forgotten) put_fixed(out, id);
  put_varint(out, static_cast<uint64_t>(outlived_primary));
  put_varint(out, cut_off.size());
  for (const auto& [id, caller] : cut_off) {
    put_fixed(out, id);
    put_fixed(out, caller.held);
    put_fixed(out, caller.list);
  }
  put_varint(out, primaries.size());
  for (const std::string& address : primaries) put_sized(out, address);
  put_fixed(out, former_id);
  put_varint(out, primary_heard_unix_ms);
}

KnownFleet KnownFleet::decode(ByteReader& reader) {
  KnownFleet known{.list = {.mark = reader.fixed<ListMark>(), .as_of = reader.varint()}};
  const uint64_t flags = reader.varint();
  known.list.synchronous = (flags & kSynchronous) != 0;
  known.list.closed = (flags & kClosed) != 0;
  for (uint64_t left = read_count(reader); left > 0; --left) {
    KnownFollower& follower = known.list.followers[reader.fixed<uint64_t>()];
    follower.name = reader.sized().substr(0, kMaxLabelBytes);
    follower.address = reader.sized().substr(0, kMaxLabelBytes);
    follower.away = reader.varint() != 0;
    follower.serial = reader.varint();
    follower.behind = reader.varint() != 0;
    follower.replaced = reader.varint() != 0;
    follower.newcomer = reader.varint() != 0;
    follower.last = {reader.varint(), reader.varint(), reader.varint(), reader.varint(),
                     std::string(reader.sized().substr(0, kLongestTokenName))};
  }
  for (uint64_t left = read_count(reader); left > 0; --left)
    known.list.forgotten.insert(reader.fixed<uint64_t>());
  known.outlived_primary = reader.varint() != 0;
  for (uint64_t left = read_count(reader); left > 0; --left) {
    const auto id = reader.fixed<uint64_t>();
    known.cut_off[id] = {reader.fixed<Point>(), reader.fixed<ListMark>()};
  }
  for (uint64_t left = read_count(reader); left > 0; --left) known.primaries.emplace_back(reader.sized());
  known.former_id = reader.fixed<uint64_t>();
  known.primary_heard_unix_ms = reader.varint();
  return known;
}

KnownFleet read_known_fleet(Disk& disk, const Path& directory) {
  const Path file = directory / kFile;
  try {
    if (!disk.exists(file)) return {};
    const auto content = read_wrapped(disk, file, kEnvelope);
    if (!content) fail(Code::kCorrupt, "it is damaged");
    ByteReader reader(*content);
    KnownFleet known = KnownFleet::decode(reader);
    known.cut_off.clear();  // which format 1 kept
    if (!reader.done()) known.listen = reader.sized();
    if (!reader.done()) known.name = reader.sized();
    if (!reader.done())
      known.addresses_lead = static_cast<AddressesLead>(std::min<uint64_t>(reader.varint(), 2));
    return known;
  } catch (const Error& error) {
    spdlog::warn("the list of the fleet's members is lost, since {} cannot be read: {}", file.string(),
                 error.what());
    return {.damaged = true};
  }
}

void write_known_fleet(Disk& disk, const Path& directory, const KnownFleet& known) {
  std::string content;
  known.encode(content);
  put_sized(content, known.listen);
  put_sized(content, known.name);
  put_varint(content, static_cast<uint64_t>(known.addresses_lead));
  replace_file(disk, directory / kFile, kEnvelope.wrap(content));
}

Membership membership_of(const FollowerList& list) {
  Membership members;
  for (const auto& [id, follower] : list.followers) {
    if (follower.replaced || follower.carried_over()) continue;
    members[id] = follower.last.unix_ms == 0
                      ? ListedMember{follower.newcomer}
                      : ListedMember{follower.newcomer, follower.name, follower.address};
  }
  return members;
}

std::optional<Membership> read_membership(Disk& disk, const Path& directory) try {
  const auto content = read_wrapped(disk, directory / kMembershipFile, kMembershipEnvelope);
  if (!content) return std::nullopt;
  Membership members;
  ByteReader reader(*content);
  for (uint64_t left = read_count(reader); left > 0; --left) {
    const auto id = reader.fixed<uint64_t>();
    members[id].newcomer = reader.varint() != 0;
  }
  for (auto& [id, member] : members) {
    if (reader.done()) break;
    member.name = reader.sized().substr(0, kMaxLabelBytes);
    member.address = reader.sized().substr(0, kMaxLabelBytes);
  }
  return members;
} catch (const Error& error) {
  spdlog::warn("cannot read {}: {}", (directory / kMembershipFile).string(), error.what());
  return std::nullopt;
}

void write_membership(Disk& disk, const Path& directory, const Membership& members) {
  std::string content;
  put_varint(content, members.size());
  for (const auto& [id, member] : members) {
    put_fixed(content, id);
    put_varint(content, static_cast<uint64_t>(member.newcomer));
  }
  for (const auto& [id, member] : members) {
    put_sized(content, member.name);
    put_sized(content, member.address);
  }
  replace_file(disk, directory / kMembershipFile, kMembershipEnvelope.wrap(content));
}

}  // namespace tidemark
