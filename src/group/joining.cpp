#include "group/joining.h"

#include <set>

namespace tidemark::group {

void Joining::seek_primary(bool called) {
  const GroupContext& context = core_.context;
  const GroupLog& log = core_.log;
  if (context.now() < next_join_ || !log.promised() || (core_.registry && log.state().group == 0)) return;
  // That one needs its answers, which these would crowd out on a thin link.
  next_join_ = context.now() + (called ? context.tuning.silence : context.tuning.retry);
  std::set<std::string> addresses = core_.addresses_of_seats();
  addresses.insert(context.members.begin(), context.members.end());
  if (core_.registry) {
    const std::vector<std::string>& recorded = core_.registry->record().addresses;
    addresses.insert(recorded.begin(), recorded.end());
  }
  if (!lead_.empty()) addresses.insert(lead_);
  addresses.erase(core_.self.fleet_address);
  const Join join{context.name,
                  context.members,
                  log.state().may_found,
                  core_.stored_version(),
                  log.config().has(core_.self.id) ? core_.log_end() : Place(),
                  core_.engine.last_shown().version};
  for (const std::string& address : addresses) core_.send(address, join);
}

void Joining::note_lead(const Process& from, uint64_t group) {
  const MemberState& state = core_.log.state();
  // So that a wiped member finds its way back while the coordinator is down.
  if (core_.registry && state.group == 0 && !state.may_found) core_.take_seat(group, core_.self.id);
  if (state.group == group || core_.log.last() == 0) lead_ = from.fleet_address;
}

void Joining::take(uint64_t group, const Seating& seating) {
  if (core_.log.last() != 0 || seating.to != core_.self.run) return;
  // Where there is a coordinator, it says which group has the name.
  if (group == core_.log.state().group ? seating.end < seated_by_ : core_.registry.has_value()) return;
  // After a restore it is to found a group, and the sender is what is left of the old one.
  if (core_.log.state().may_found && core_.stored_version() > seating.version) return;
  seated_by_ = seating.end;
  core_.take_seat(group, seating.seat);
}

bool Joining::seat(const Process& from, uint64_t group, const Join& join, bool leads) {
  if (join.group_name != core_.context.name) {
    core_.send(from.fleet_address,
               JoinRefusal{from.run, fmt::format("its --group is not {}", core_.context.name)});
    return false;
  }
  const Config& config = core_.log.config();
  const MemberId id =
      config.has_removed(from.id) ? core_.context.fleet.environment.random.next() | 1U : from.id;
  if (id == from.id && group == core_.log.state().group) return true;
  if (leads || config.has(id))
    core_.send(from.fleet_address, Seating{from.run, id, core_.log_end(), core_.logged_version()});
  return false;
}

}  // namespace tidemark::group
