#include "group/kept_entries.h"

namespace tidemark::group {
namespace {

// Those that a standby close behind has yet to sync. Without them it would need a refill, which takes more
// room.
uint64_t still_needed(const Core& core, const Leader& leader, Index applied) {
  uint64_t needed = 0;
  for (const auto& [id, other] : leader.roster().others()) {
    const uint64_t lacking = core.log.bytes_between(other.synced, applied);
    if (other.synced >= core.log.base().index || !other.answered) needed = std::max(needed, lacking);
  }
  return std::min<uint64_t>(needed, core.context.tuning.window_bytes);
}

}  // namespace

void trim_entries(Core& core, const Leader* leader, Index slices_saved) {
  const GroupTuning& tuning = core.context.tuning;
  RoomKeeper& room = core.engine.room();
  const RoomShares shares = room.shares();
  core.log.limit_files(shares.entry_file);
  if (core.log.state().refilling) return room.note_entries(0, true);

  const bool standby = leader == nullptr;
  const Index applied = std::min({core.applied(), core.engine.applier().saved(), slices_saved});
  const uint64_t least = standby ? 0 : still_needed(core, *leader, applied);
  const uint64_t usual = std::max({shares.entries, standby ? 0 : tuning.window_bytes, tuning.piece_bytes});
  const uint64_t most = standby ? tuning.kept_bytes : leader->kept_bytes();
  if (!standby) core.log.note_everywhere(leader->room().everywhere());
  core.log.trim(applied, std::min(most, shares.entries == 0 ? least : usual), most);
  room.note_entries(core.log.returnable_bytes(applied, least), standby);
}

}  // namespace tidemark::group
