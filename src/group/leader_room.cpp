#include "group/leader_room.h"

#include "store/logged_commits.h"

namespace tidemark::group {
namespace {

// An entry lies in two logs and in pages.
constexpr uint64_t kCopiesOfAnEntry = 3;
// Small commits make far more bytes of pages, which a standby's room shows only once it has applied them.
constexpr uint64_t kRoomPerUnappliedByte = 16;

bool adds_data(const Entry& entry) {
  bool adds = false;
  LoggedCommits(entry.record)
      .for_each([](Bytes /*id*/, Bytes /*operations*/) {},
                [&](const Operation& operation) { adds |= operation.kind == Operation::Kind::kPut; });
  return adds;
}

}  // namespace

// A disk that entries have filled can neither apply them nor take a copy.
bool LeaderRoom::has_room_for(const Progress& to, Index index) const {
  const Entry& entry = *log_.at(index);
  if (entry.record.empty()) return true;
  // Its room was counted when that was rehearsed, and nothing can be committed without it.
  const uint64_t majoritys = core_.engine.applier().room().majoritys();
  if (index > core_.committed() && log_.config().has(to.member.id) &&
      (majoritys == UINT64_MAX || to.counted_room >= majoritys))
    return true;
  const uint64_t bytes = kCopiesOfAnEntry * entry.record.size() +
                         kRoomPerUnappliedByte * log_.bytes_between(to.applied, index - 1);
  return to.room >= bytes + MemberRoom::kLeftByPut ||
         (to.room >= bytes + MemberRoom::kLeftByDelete && !adds_data(entry));
}

bool LeaderRoom::withholds_from(const Progress& other) const {
  return !other.probing && other.next > log_.base().index && other.next <= log_.last() &&
         !has_room_for(other, other.next);
}

bool LeaderRoom::holds_up_a_commit(const Progress& other) const {
  const MemberRoom& room = core_.engine.applier().room();
  return room.wanted() != 0 && room.majoritys() < room.own() && other.counted_room == room.majoritys();
}

// Commits must fit on a majority. If they would, but for its own disk, it makes way.
void LeaderRoom::review(bool takes_commits) {
  MemberRoom& room = core_.engine.applier().room();
  const auto majority_room = [&](uint64_t own) {
    return roster_.by_quorum([&](MemberId id) -> std::optional<uint64_t> {
      if (id == core_.self.id) return own;
      return roster_.hindrance(id) ? std::nullopt : std::optional(roster_.others().at(id).room);
    });
  };
  for (auto& [id, other] : roster_.others()) other.counted_room = other.room;
  room.set_majoritys(majority_room(UINT64_MAX).value_or(UINT64_MAX));

  const Instant now = core_.context.now();
  if (!room.lacks() || switchover_.under_way() || !takes_commits || now < next_move_) return;
  // By a margin, or members with equal disks would take turns.
  const auto roomier = [&](uint64_t bytes) { return bytes / 2 > room.own() + MemberRoom::kLittleBytes / 2; };
  if (!roomier(majority_room(0).value_or(0))) return;
  for (const auto& [id, other] : roster_.others()) {
    if (!roster_.could_succeed(other) || !roomier(other.room)) continue;
    next_move_ = now + core_.context.tuning.silence;
    return switchover_.begin(other.member.name);
  }
}

std::string LeaderRoom::short_of_room() const {
  const MemberRoom& room = core_.engine.applier().room();
  std::string names;
  if (!room.lacks() || room.own() <= room.majoritys()) return names;
  for (const auto& [id, other] : roster_.others()) {
    if (log_.config().has(id) && other.room <= room.majoritys())
      names += (names.empty() ? "" : ", ") + other.member.name;
  }
  return names;
}

}  // namespace tidemark::group
