#include "group/leader_room.h"

#include "store/logged_commits.h"

namespace tidemark::group {
namespace {

bool adds_data(const Entry& entry) {
  bool adds = false;
  LoggedCommits(entry.record)
      .for_each([](Bytes /*id*/, Bytes /*operations*/) {},
                [&](const Operation& operation) {
                  adds |=
                      operation.kind == Operation::Kind::kPut || operation.kind == Operation::Kind::kAppend;
                });
  return adds;
}

}  // namespace

uint64_t LeaderRoom::room_for(const Progress& to, Index index, bool adds) const {
  return room_for_entry(log_.at(index)->record.size(), log_.bytes_between(to.applied, index - 1), adds);
}

// A disk that entries have filled can neither apply them nor take a refill.
bool LeaderRoom::has_room_for(const Progress& to, Index index) const {
  const Entry& entry = *log_.at(index);
  // It does not write one that a refill has passed.
  if (entry.record.empty() || index <= to.applied) return true;
  // Its room was counted when that was rehearsed, and nothing can be committed without it.
  const uint64_t majoritys = core_.engine.applier().room().majoritys();
  if (index > core_.committed() && log_.config().has(to.member.id) &&
      (majoritys == UINT64_MAX || to.counted_room >= majoritys))
    return true;
  return to.room.free >= room_for(to, index, true) ||
         (to.room.free >= room_for(to, index, false) && !adds_data(entry));
}

bool LeaderRoom::withholds_from(const Progress& other) const {
  return !other.probing && other.next > log_.base().index && other.next <= log_.last() &&
         !has_room_for(other, other.next);
}

RoomWish LeaderRoom::wish_for(const Progress& other) const {
  if (withholds_from(other)) return {room_for(other, other.next, true)};
  const auto asked = wishes_.find(other.member.id);
  // The commit may have been taken since the last review.
  const bool stands = asked != wishes_.end() && core_.engine.applier().room().wish().bytes != 0;
  return stands ? asked->second : RoomWish();
}

void LeaderRoom::share_wish() {
  MemberRoom& room = core_.engine.applier().room();
  const RoomWish wish = room.wish();
  const bool had_asked = !std::exchange(wishes_, {}).empty();
  if (wish.bytes == 0) {
    if (had_asked) core_.engine.ask_for_room({});
    most_room_ = room.majoritys();
    return room.note_hopeless(false);
  }
  std::vector ids{core_.self.id};
  std::vector offers{core_.engine.room().shares().offer};
  for (const auto& [id, other] : roster_.others()) {
    ids.push_back(id);
    offers.push_back(roster_.hindrance(id) ? RoomOffer{.free = 0} : other.room);
  }
  const std::vector<RoomWish> wishes = wishes_for_group(offers, wish, [&](const std::vector<bool>& chosen) {
    const auto is_chosen = [&](MemberId id) {
      return std::optional(chosen.at(std::ranges::find(ids, id) - ids.begin()) ? 1 : 0);
    };
    return roster_.by_quorum(is_chosen) == 1;
  });
  for (size_t i = 0; i < wishes.size(); ++i) wishes_[ids[i]] = wishes[i];
  room.note_hopeless(wishes.empty() && !hurry_short_standbys(wish.bytes));
  core_.engine.ask_for_room(wishes_[core_.self.id]);
}

// No offer counts what a checkpoint and the cleaner may free, as after a delete.
bool LeaderRoom::hurry_short_standbys(uint64_t wanted) {
  constexpr RoomWish kBeyondAnyOffer{UINT64_MAX};
  const uint64_t room = core_.engine.applier().room().majoritys();
  bool coming = room > most_room_;
  most_room_ = std::max(most_room_, room);
  for (const auto& [id, other] : roster_.others()) {
    if (roster_.hindrance(id) || other.room.free >= wanted) continue;
    // Its commit ids may make way for that much, and are in no offer. Nothing else should, in vain.
    wishes_[id] = other.room.could_have(wanted) ? kBeyondAnyOffer : RoomWish{wanted};
    // Entries without commits keep coming, and free nothing.
    coming |=
        other.fit && (other.applied < log_.base().index || log_.version_at(other.applied) < other.version);
  }
  return coming;
}

// Commits must fit on a majority. If they would, but for its own disk, it makes way.
void LeaderRoom::review(bool takes_commits) {
  MemberRoom& room = core_.engine.applier().room();
  const auto majority_room = [&](uint64_t own) {
    return roster_.by_quorum([&](MemberId id) -> std::optional<uint64_t> {
      if (id == core_.self.id) return own;
      return roster_.hindrance(id) ? std::nullopt : std::optional(roster_.others().at(id).room.free);
    });
  };
  for (auto& [id, other] : roster_.others()) other.counted_room = other.room.free;
  room.set_majoritys(majority_room(UINT64_MAX).value_or(UINT64_MAX));
  share_wish();

  const Instant now = core_.context.now();
  if (!room.lacks() || switchover_.under_way() || !takes_commits || now < next_move_) return;
  // By a margin, or members with equal disks would take turns.
  const auto roomier = [&](uint64_t bytes) { return bytes / 2 > room.own() + MemberRoom::kLittleBytes / 2; };
  if (!roomier(majority_room(0).value_or(0))) return;
  for (const auto& [id, other] : roster_.others()) {
    if (!roster_.could_succeed(other) || !roomier(other.room.free)) continue;
    next_move_ = now + core_.context.tuning.silence;
    return switchover_.begin(other.member.name);
  }
}

Index LeaderRoom::everywhere() const {
  Index index = log_.synced();
  for (const auto& [id, other] : roster_.others()) index = std::min(index, other.synced);
  return index;
}

std::string LeaderRoom::short_of_room() const {
  const MemberRoom& room = core_.engine.applier().room();
  std::string names;
  if (!room.lacks() || room.own() <= room.majoritys()) return names;
  for (const auto& [id, other] : roster_.others()) {
    if (log_.config().has(id) && other.room.free <= room.majoritys())
      names += (names.empty() ? "" : ", ") + other.member.name;
  }
  return names;
}

std::vector<std::string> LeaderRoom::full_members() const {
  const RoomKeeper& keeper = core_.engine.room();
  const bool refuses = core_.engine.applier().room().lacks();
  const uint64_t needed = keeper.needed_by_put() + (refuses ? MemberRoom::kLittleBytes : 0);
  const auto has_room = [&](MemberId id) {
    return (id == core_.self.id ? keeper.shares().offer : roster_.others().at(id).room).could_have(needed);
  };
  if (!has_room(core_.self.id)) return {core_.self.name};
  const auto takes_puts = [&](MemberId id) {
    return std::optional(has_room(id) && !roster_.hindrance(id) ? 1 : 0);
  };
  std::vector<std::string> names;
  if (roster_.by_quorum(takes_puts) == 1) return names;
  for (const Member& member : log_.config().members) {
    if (!has_room(member.id)) names.push_back(member.name);
  }
  return names;
}

}  // namespace tidemark::group
