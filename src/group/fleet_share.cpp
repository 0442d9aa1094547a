#include "group/fleet_share.h"

#include <spdlog/spdlog.h>

#include "group/logged_slice.h"

namespace tidemark::group {

void FleetShare::tell(const Roster& roster) {
  if (core_.context.now() < std::max(next_, roster.began() + core_.context.tuning.silence)) return;
  next_ = core_.context.now() + core_.context.tuning.fleet_interval;
  const KnownFleet& known = root_.source().fleet_list().known();
  const FleetNotes notes{{.list = known.list},
                         core_.engine.follower_notes().encode(),
                         {known.issued.begin(), known.issued.end()}};
  for (const Contact& member : roster.answering()) core_.send(member.fleet_address, notes);
}

void FleetShare::take(FleetNotes notes) try {
  // Before it can lead, the log and a quorum give it all that this primary knows.
  root_.source().revocations().trust();
  root_.source().fleet_list().note_issued(notes.issued);
  root_.source().fleet_list().take({.fleet = std::move(notes.fleet)});
  core_.engine.follower_notes().merge(notes.notes);
} catch (const Error& error) {
  spdlog::warn("ignored the primary's list of followers: {}", error.what());
}

void FleetShare::revoke_tokens() {
  // Unlike the doubt, a hold gets into the log, and so binds whoever takes over.
  if (Source& source = root_.source();
      source.revocations().in_doubt() && !core_.engine.stands_by() && source.token_gate().hold() == 0) {
    const std::string hold = start_of_hold(hold_for_doubt(core_.logged_version()));
    if (!root_.revoked({.name = hold})) root_.revoke(hold);
  }
  const std::vector<std::string>& names = core_.decided_config().revoked;
  for (; revoked_ < names.size(); ++revoked_) {
    if (is_slice_slot(names[revoked_])) continue;
    try {
      if (!root_.revoked({.name = names[revoked_]})) root_.revoke(names[revoked_]);
    } catch (const Error& error) {
      spdlog::warn("the group's log revokes a name that no token can have: {}", error.what());
    }
  }
}

}  // namespace tidemark::group
