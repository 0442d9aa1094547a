#include "group/config.h"

#include <algorithm>

#include "base/hash.h"
#include "group/codec.h"

namespace tidemark::group {
namespace {

// It stands where a config without seats, as releases 0.2.0 and 0.3.0 saved them, has its number of members.
constexpr uint64_t kWithSeats = 127;

template <class Value, class Field>
const Member* find_by(const std::vector<Member>& members, const Value& value, Field field) {
  const auto found = std::ranges::find(members, value, field);
  return found == members.end() ? nullptr : &*found;
}

uint64_t mark_of_restore_id(const std::string& name) { return crc64("restore id of " + name); }

uint64_t mark_of_forgetting() { return crc64("forgotten follower"); }

// Or the end.
auto find_restore_id(auto& removed, const std::string& name) {
  return std::ranges::next(std::ranges::find(removed, mark_of_restore_id(name)), 1, removed.end());
}

}  // namespace

void Config::encode(std::string& out) const {
  put(out, kWithSeats);
  put(out, members);
  put(out, removed);
  put(out, revoked);
  put(out, unsure_at);
}

Config Config::decode(ByteReader& in) {
  Config config;
  uint64_t left = in.varint();
  const bool has_seats = left == kWithSeats;
  if (has_seats) {
    config.members = get<std::vector<Member>>(in);
  } else {
    // Confirmed for no run, as after a restart of all.
    for (; left > 0; --left) config.members.push_back({get<Contact>(in)});
  }
  if (std::ranges::any_of(config.members, [](const Member& each) { return each.seat > Seat::kConfirmed; }))
    fail(Code::kCorrupt, "a member's seat is of an unknown kind");
  config.removed = get<std::vector<MemberId>>(in);
  config.revoked = get<std::vector<std::string>>(in);
  if (has_seats) config.unsure_at = in.varint();
  return config;
}

const Member* Config::find(MemberId id) const { return find_by(members, id, &Member::id); }

const Member* Config::namesake(const Contact& other) const {
  const Member* named = find_by(members, other.name, &Member::name);
  return named != nullptr ? named : find_by(members, other.fleet_address, &Member::fleet_address);
}

std::string Config::name_for(MemberId id, const std::string& asked) const {
  const Member* own = find(id);
  return own != nullptr && find_by(members, asked, &Member::name) != nullptr ? own->name : asked;
}

bool Config::is_last_keeper(MemberId id) const {
  return has(id) && std::ranges::all_of(
                        members, [&](const Member& each) { return each.passed_over != (each.id == id); });
}

bool Config::has_removed(MemberId id) const { return std::ranges::count(removed, id) != 0; }

bool Config::has_known(const std::string& address) const {
  return find_by(members, address, &Member::fleet_address) != nullptr || has_removed(crc64(address));
}

void Config::remember_addresses_of(const Config& earlier) {
  for (const Member& member : earlier.members) {
    if (!has_known(member.fleet_address)) removed.push_back(crc64(member.fleet_address));
  }
}

uint64_t Config::restore_id_of(const std::string& name) const {
  const auto found = find_restore_id(removed, name);
  return found == removed.end() ? 0 : *found;
}

void Config::note_restore_id(const std::string& name, uint64_t id) {
  const auto found = find_restore_id(removed, name);
  if (found != removed.end()) {
    *found = id;
  } else {
    removed.insert(found, {mark_of_restore_id(name), id});
  }
}

std::vector<Forgetting> Config::forgettings() const {
  const uint64_t mark = mark_of_forgetting();
  std::vector<Forgetting> found;
  for (size_t i = 0; i + 2 < removed.size(); ++i) {
    if (removed[i] != mark) continue;
    found.push_back({removed[i + 1], removed[i + 2]});
    i += 2;
  }
  return found;
}

void Config::note_forgetting(Forgetting forgetting, uint64_t edition_everywhere) {
  const uint64_t mark = mark_of_forgetting();
  for (auto each = removed.begin(); removed.end() - each > 2;) {
    if (*each != mark) {
      ++each;
    } else {
      each = each[2] <= edition_everywhere ? removed.erase(each, each + 3) : each + 3;
    }
  }
  removed.insert(removed.end(), {mark, forgetting.follower, forgetting.edition});
}

bool Config::is_present(MemberId id) const {
  const Member* member = find(id);
  return member != nullptr && member->seat != Seat::kAway;
}

size_t Config::count(Seat seat) const { return std::ranges::count(members, seat, &Member::seat); }

}  // namespace tidemark::group
