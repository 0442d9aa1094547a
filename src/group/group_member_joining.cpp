// How a member finds its group, or founds it, and how the primary keeps the coordinator's record true.
#include <spdlog/spdlog.h>

#include "group/group_member.h"
#include "replica/node_files.h"

namespace tidemark::group {

void GroupMember::consult_coordinator() {
  if (consulting_ || context_.now() < next_consultation_ || !core_.log.promised()) return;
  consulting_ = true;
  core_.registry.update(
      [this](GroupRecord& record) {
        const MemberState& state = core_.log.state();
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
      },
      [this](const std::expected<GroupRecord, Error>& record) {
        consulting_ = false;
        const GroupTuning& tuning = context_.tuning;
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
