// How a member finds its group, or founds it, and how the primary keeps the coordinator's record true.
#include <spdlog/spdlog.h>

#include "group/group_member.h"
#include "replica/node_files.h"

namespace tidemark::group {

// While all members have an entry, the rollback of one cannot lose it, so the coordinator is spared.
bool GroupMember::should_record_commits() const {
  const Place committed = core_.committed_place();
  const Place recorded = core_.recorded();
  if (committed <= recorded || context_.now() < next_record_) return false;
  // Its last chance, once it is clear that no election follows.
  if (standby_) return standby_->primary() == nullptr && standby_->silence() > 2 * context_.tuning.silence;
  if (!leader_ || leader_->switching_over()) return false;
  if (!leader_->in_touch() || (leader_->established() && recorded.term < committed.term)) return true;
  const Index config = core_.log.config_index();
  return record_pace_.allows(context_.now()) &&
         (leader_->leaves_one_behind() || (recorded.index < config && config <= committed.index));
}

void GroupMember::consult_coordinator() {
  if (consulting_ || !core_.log.promised() || core_.log.state().twin) return;
  const bool records = should_record_commits();
  if (!records && context_.now() < next_consultation_) return;
  consulting_ = true;
  core_.registry.update(
      [this, records](GroupRecord& record) {
        const MemberState& state = core_.log.state();
        const Place committed =
            std::max(record.committed_by(state.group), records ? core_.committed_place() : Place());
        if (record.group == 0 && state.may_found && core_.log.last() == 0 &&
            (state.group == 0 || state.group == state.id)) {
          record = {state.id, 0, core_.self.name, {core_.self.fleet_address}, core_.engine.latest_jump()};
        } else if (core_.log.last() != 0 && record.bars(core_.record_for(core_.self))) {
          fail(Code::kInvalid, "the name {} now belongs to another group", context_.name);
        } else if (leader_ && leader_->in_touch() && !leader_->switching_over()) {
          // It may have come from an old backup, or name a candidate that lost.
          const Term term = std::max(record.term, state.term);
          record = core_.record_for(core_.self);
          record.term = term;
        } else if (standby_ && standby_->primary() == nullptr) {
          announce_move(record);
        }
        if (record.group == state.group) record.committed = committed;
      },
      [this, records, before = core_.recorded()](const std::expected<GroupRecord, Error>& record) {
        consulting_ = false;
        consulted_ = true;
        const GroupTuning& tuning = context_.tuning;
        if (records && core_.recorded() > before) {
          record_pace_.note_write(context_.now());
        } else if (records) {
          next_record_ = context_.now() + tuning.silence;
        }
        next_consultation_ =
            context_.now() + (core_.log.last() == 0 ? tuning.retry : tuning.coordinator_interval);
        if (record) heed(*record);
      });
}

// If all have moved, the record is their only way to each other.
void GroupMember::announce_move(GroupRecord& record) const {
  const std::string& address = core_.self.fleet_address;
  const auto moved = [&](const Contact& was) {
    return was.id == core_.self.id && was.fleet_address != address;
  };
  if (std::ranges::none_of(core_.log.config().members, moved) ||
      std::ranges::count(record.addresses, address) != 0)
    return;
  if (record.group != core_.log.state().group)
    record = {.group = core_.log.state().group, .term = core_.log.term(), .jump = core_.engine.latest_jump()};
  if (record.addresses.size() >= 2 * kMostMembers) record.addresses.erase(record.addresses.begin());
  record.addresses.push_back(address);
}

void GroupMember::heed(const GroupRecord& record) {
  if (core_.log.last() != 0) enter_term(core_.recorded().term);
  if (core_.log.last() != 0 || record.group == 0 || founding_) return;
  if (record.group != core_.log.state().group)
    core_.log.promise([&](MemberState& state) { state.group = record.group; });
  if (record.group == core_.self.id) found();
}

void GroupMember::found() {
  founding_ = true;
  const FleetContext& fleet = context_.fleet;
  fleet.offload(
      core_.engine.applier().writer(), [this] { return core_.engine.found_group(); },
      [this, &fleet](const std::expected<Version, Error>& version) {
        founding_ = false;
        if (!version) {
          if (founding_failure_.empty()) spdlog::error("{}", version.error().what());
          founding_failure_ = version.error().what();
          return;
        }
        founding_failure_.clear();
        spdlog::info("founded the group {} at version {}", context_.name, *version);
        const Revocations& revoked = fleet.revoked;
        // Index 1, so that no empty log can pass for its start.
        core_.move_to({.index = 1,
                       .version = *version,
                       .config = {.members = {core_.self},
                                  .revoked = {revoked.names().begin(), revoked.names().end()}}});
        core_.engine.applier().resume(1);
      });
}

void GroupMember::seek_primary() {
  if (!standby_ || standby_->primary() != nullptr || context_.now() < next_join_ ||
      core_.log.state().group == 0)
    return;
  if (!core_.log.promised()) return;
  next_join_ = context_.now() + context_.tuning.retry;
  const std::vector<std::string>& recorded = core_.registry.record().addresses;
  std::set<std::string> addresses(recorded.begin(), recorded.end());
  for (const Contact& member : core_.log.config().members)
    addresses.insert(core_.latest(member).fleet_address);
  if (!lead_.empty()) addresses.insert(lead_);
  addresses.erase(core_.self.fleet_address);
  for (const std::string& address : addresses) core_.send(address, Join());
}

}  // namespace tidemark::group
