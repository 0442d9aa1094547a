#include "group/recorder.h"

namespace tidemark::group {

// Each term and config, so that a snapshot from when the group was smaller gets no term.
std::optional<Place> Recorder::place_to_record(const Leader& leader) const {
  const GroupLog& log = core_.log;
  const Roster& roster = leader.roster();
  if (core_.context.now() < next_record_ || leader.switchover().under_way()) return std::nullopt;
  if (roster.awaits_record() && log.synced() >= roster.opening()) return Place{log.term(), roster.opening()};
  const Place committed = core_.committed_place();
  const Place recorded = core_.recorded();
  if (committed <= recorded || !roster.established()) return std::nullopt;
  const bool new_config = recorded.index < log.config_index() && log.config_index() <= committed.index;
  if (recorded.term < committed.term || (new_config && pace_.allows(core_.context.now()))) return committed;
  return std::nullopt;
}

void Recorder::tick(const Leader* leader, bool hears_primary) {
  if (consulting_ || !core_.log.promised()) return;
  Errand errand{.lost = leader == nullptr && !hears_primary};
  if (leader != nullptr) {
    errand.leads = leader->roster().in_touch() && !leader->switchover().under_way();
    errand.place = place_to_record(*leader);
    errand.goes_alone = errand.place && leader->roster().awaits_record();
  }
  if (!errand.place && core_.context.now() < next_consultation_) return;
  consulting_ = true;
  registry_.update(
      [this, errand](GroupRecord& record) { revise(record, errand); },
      [this, place = errand.place](const std::expected<GroupRecord, Error>& record) {
        const Instant now = core_.context.now();
        const GroupTuning& tuning = core_.context.tuning;
        consulting_ = false;
        consulted_at_ = {};
        if (place && core_.recorded() >= *place) {
          pace_.note_write(now);
        } else if (place) {
          next_record_ = now + tuning.silence;
        }
        next_consultation_ = now + (core_.log.last() == 0 ? tuning.retry : tuning.coordinator_interval);
        if (!record) return;
        if (core_.log.last() != 0 && !std::exchange(probing_, true))
          registry_.probe([this](const std::expected<void, Error>& /*answered*/) { probing_ = false; });
        on_record_(*record);
      });
}

void Recorder::revise(GroupRecord& record, const Errand& errand) const {
  const MemberState& state = core_.log.state();
  // Of two that are told to go on alone, only the later claim may.
  if (errand.goes_alone && record.group == state.group && record.term > errand.place->term) return;
  const Place committed = std::max(record.committed_by(state.group), errand.place.value_or(Place()));
  if (record.group == 0 && state.may_found && core_.log.last() == 0 &&
      (state.group == 0 || state.group == state.id)) {
    record = {state.id, 0, core_.self.name, {core_.self.fleet_address}, core_.engine.latest_jump()};
  } else if (core_.log.last() != 0 && record.bars(core_.record_for(core_.self))) {
    throw name_is_taken(core_.context.name);
  } else if (errand.leads) {
    // It may have come from an old backup, or name a candidate that lost.
    const Term term = std::max(record.term, state.term);
    record = core_.record_for(core_.self);
    record.term = term;
  } else if (errand.lost) {
    announce_move(record);
  }
  if (record.group == state.group) record.committed = committed;
}

// If all have moved, the record is their only way to each other.
void Recorder::announce_move(GroupRecord& record) const {
  const std::string& address = core_.self.fleet_address;
  const Member* was = core_.log.config().find(core_.self.id);
  if (was == nullptr || was->fleet_address == address || std::ranges::count(record.addresses, address) != 0)
    return;
  if (record.group != core_.log.state().group)
    record = {.group = core_.log.state().group, .term = core_.log.term(), .jump = core_.engine.latest_jump()};
  if (record.addresses.size() >= 2 * kMostMembers) record.addresses.erase(record.addresses.begin());
  record.addresses.push_back(address);
}

}  // namespace tidemark::group
