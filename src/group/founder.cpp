#include "group/founder.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "replica/token_hold.h"

namespace tidemark::group {
namespace {

constexpr const char* kInAGroup = "is a member of a group already";

}  // namespace

void Founder::take_record(const GroupRecord& record) {
  if (record.group == 0 || founding_) return;
  core_.take_seat(record.group, core_.self.id);
  if (gathers() && !gathering_since_) gathering_since_ = core_.context.now();
}

bool Founder::gathers() const {
  const MemberState& state = core_.log.state();
  if (const auto& registry = core_.registry;
      registry && (registry->record().group != state.id || registry->record().committed != Place()))
    return false;
  return state.may_found && core_.log.last() == 0 && !state.refilling;
}

std::string Founder::objection_to(const Process& from, const Join& join) const {
  if (join.group_name != core_.context.name) return "has another --group";
  if (from.memory != Memory::kNone) return kInAGroup;
  if (!std::ranges::is_permutation(join.members, core_.context.members)) return "has another --members list";
  if (join.may_found) return "has a primary's directory too; empty the one that is not the newest";
  if (join.stored > core_.stored_version())
    return fmt::format("holds version {}, which this directory lacks", join.stored);
  const auto shares = [&](auto field) {
    return from.*field == core_.self.*field || std::ranges::any_of(callers_, [&](const auto& each) {
             return each.first != from.fleet_address && caller_at(each.first) != nullptr &&
                    each.second.process.*field == from.*field;
           });
  };
  if (shares(&Process::name)) return "has the --name of another member";
  return shares(&Process::id) ? "runs on a copy of another member's directory" : "";
}

const Founder::Caller* Founder::caller_at(const std::string& address) const {
  const auto found = callers_.find(address);
  const bool recent =
      found != callers_.end() && core_.context.now() - found->second.heard < 2 * core_.context.tuning.silence;
  return recent ? &found->second : nullptr;
}

void Founder::take(const Process& from, const Join& join) {
  const std::vector<std::string>& listed = core_.context.members;
  if (!gathers() || from.fleet_address == core_.self.fleet_address) return;
  if (listed.empty() ? join.group_name != core_.context.name
                     : std::ranges::count(listed, from.fleet_address) == 0)
    return;
  const Instant now = core_.context.now();
  callers_[from.fleet_address] = {from, objection_to(from, join), now};
  // This directory may be an image from before a founding that etcd has forgotten. A member that has lost
  // its link to this machine dials again after two silences.
  if (listed.empty() && now < gathering_since_.value_or(now) + 3 * core_.context.tuning.silence) return;
  if (std::vector<Member> others = partners(); !founding_ && !others.empty()) found(std::move(others));
}

// A primary sends no Join. One with an earlier version is what a restore has left of the old group.
void Founder::take(const Process& from, const Append& append) {
  if (gathers() && core_.context.members.empty() && append.ids && append.ids->tip >= core_.stored_version())
    callers_[from.fleet_address] = {from, kInAGroup, core_.context.now()};
}

std::vector<std::string> Founder::expected() const {
  std::vector<std::string> addresses = core_.context.members;
  for (const auto& [address, caller] : callers_) {
    if (core_.context.members.empty() && caller_at(address) != nullptr) addresses.push_back(address);
  }
  std::erase(addresses, core_.self.fleet_address);
  return addresses;
}

std::vector<Member> Founder::partners() const {
  std::vector<Member> others;
  for (const std::string& address : expected()) {
    const Caller* caller = caller_at(address);
    if (caller == nullptr || !caller->objection.empty()) return {};
    if (others.size() + 1 < kMostMembers)
      others.push_back({caller->process, Seat::kPending, caller->process.run, true});
  }
  return others;
}

std::vector<std::string> Founder::awaited() const {
  std::vector<std::string> addresses;
  if (!gathers()) return addresses;
  for (const std::string& address : expected()) {
    const Caller* caller = caller_at(address);
    if (caller == nullptr || !caller->objection.empty()) addresses.push_back(address);
  }
  return addresses;
}

std::string Founder::trouble() const {
  if (const MemberState& state = core_.log.state(); core_.registry && state.may_found &&
                                                    core_.log.last() == 0 && state.group != 0 &&
                                                    state.group != state.id && !state.refilling) {
    return fmt::format(
        "this member has yet to reach the group's primary, and founds no group, since etcd has named another "
        "as {0}. If that group has ended, stop this member, run `tidemark group dissolve` on its directory, "
        "delete /tidemark/{0} from etcd, and start it again",
        core_.context.name);
  }
  std::vector<std::string> reasons = awaited();
  if (!failure_.empty() || !gathers()) return failure_;
  if (expected().empty()) return "this member founds the group once a second one has started";
  if (reasons.empty()) return {};
  for (std::string& address : reasons) {
    const Caller* caller = caller_at(address);
    address += " " + (caller != nullptr ? caller->objection
                                        : "has yet to start, with this --members list and on an empty or a "
                                          "stopped follower's directory");
  }
  return fmt::format("this member founds the group once all are there, but {}", fmt::join(reasons, ", and "));
}

// A doubt is the founder's alone. As a hold in the log's start, it binds whoever leads, however soon.
std::vector<std::string> Founder::first_revocations(Version version) const {
  const Revocations& list = core_.context.fleet.revoked;
  std::vector<std::string> names(list.names().begin(), list.names().end());
  if (root_.source().revocations().in_doubt() && root_.source().token_gate().hold() == 0)
    names.push_back(start_of_hold(hold_for_doubt(version)));
  return names;
}

void Founder::found(std::vector<Member> others) {
  founding_ = true;
  const FleetContext& fleet = core_.context.fleet;
  fleet.offload(
      core_.engine.applier().writer(), [this] { return core_.engine.found_group(); },
      [this, members = std::move(others)](const std::expected<Version, Error>& version) mutable {
        founding_ = false;
        if (!version) {
          if (failure_.empty()) spdlog::error("{}", version.error().what());
          failure_ = version.error().what();
          return;
        }
        failure_.clear();
        if (core_.log.last() != 0) return;
        spdlog::info("founded the group {} at version {}", core_.context.name, *version);
        const MemberId id = core_.log.state().id;
        core_.take_seat(id, id);
        members.insert(members.begin(), {core_.self, Seat::kConfirmed, core_.self.run});
        // Index 1, so that no empty log can pass for its start.
        core_.move_to({.index = 1,
                       .version = *version,
                       .config = {.members = std::move(members), .revoked = first_revocations(*version)}});
        core_.engine.applier().resume(1);
      });
}

}  // namespace tidemark::group
