#include "fleet/source/membership.h"

#include <spdlog/spdlog.h>

#include <set>

namespace tidemark {
namespace {

// A larger fleet's changes are sent together, or each of a crowd's arrivals would cost a frame on every link.
constexpr size_t kSmallFleet = 64;

}  // namespace

Membership::Membership(const FleetContext& context, std::function<void()> changed)
    : context_(context),
      changed_(std::move(changed)),
      known_(read_known_fleet(context.environment.disk, context.directory)) {}

Membership::~Membership() {
  if (saved_revision_ == revision_ && !reports_unsaved_) return;
  try {
    write_known_fleet(context_.environment.disk, context_.directory, known_);
  } catch (const Error& error) {
    spdlog::warn("cannot save the list of the fleet's members: {}", error.what());
  }
}

std::optional<Members> Membership::changes_since(const ListMark& held, bool cut_off) const {
  const MemberList& list = known_.list;
  // After a crash the primary must know everybody who holds one of its lists.
  if (!unsaved_.empty()) return {};
  const bool same_edition = held.edition == list.mark.edition;
  if (list.mark.edition == 0 || (same_edition ? held >= list.mark : cut_off && held.edition != 0)) return {};
  Members changes{.since = same_edition ? held.serial : 0,
                  .fleet = {.list = {list.mark, list.as_of, list.synchronous}}};
  if (changes.since == 0) changes.fleet.list.forgotten = list.forgotten;
  for (const auto& [id, member] : list.members) {
    if (member.serial > changes.since) changes.fleet.list.members.emplace(id, member);
  }
  return changes;
}

void Membership::tick() {
  if (leads_ && context_.now() >= next_review_) review_members();
  save_if_due();
}

void Membership::lead(bool synchronous) {
  leads_ = true;
  known_.list.synchronous = synchronous;
  known_.outlived_primary = false;
  known_.cut_off.clear();
  const uint64_t listed_ms = known_.primary_heard_unix_ms;
  newcomers_.clear();
  for (auto& [id, member] : known_.list.members) {
    // A list that lacks one of the old primary's newcomers has this node, and so leads to that one.
    if (listed_ms != 0) member.newcomer = false;
    if (member.newcomer) newcomers_.insert(id);
    if (member.away) continue;
    heard_[id] = context_.now();
    // The old primary would have said if it had not been in step shortly before the end.
    if (!member.behind && listed_ms != 0)
      member.last.unix_ms =
          std::max(member.last.unix_ms, listed_ms - to_millis(context_.tuning.absent_after));
  }
  // The file may lack changes that followers were sent before a crash, so their serials cannot be used again.
  begin_edition();
}

void Membership::enrol(const FollowerRow& row, Duration quiet) {
  if (row.id == 0 || row.id == known_.former_id) return;
  auto& members = known_.list.members;
  // One that came and went between two reports of its relay is first heard of as absent.
  if (row.state == NodeState::kAbsent && members.contains(row.id)) {
    if (heard_.contains(row.id)) left_[row.id] = context_.replica.status().label.version;
    return;
  }
  left_.erase(row.id);
  replace_those_left(row);
  if (known_.list.forgotten.erase(row.id) > 0) begin_edition();
  if (members.size() >= kMostKnownMembers && !members.contains(row.id)) {
    const auto oldest = std::ranges::min_element(
        members, {}, [](const auto& each) { return std::pair(!each.second.away, each.second.serial); });
    heard_.erase(oldest->first);
    newcomers_.erase(oldest->first);
    left_.erase(oldest->first);
    members.erase(oldest);
    begin_edition();
  }
  // A promoted node's first follower needs no introduction: every other list still leads to that node.
  const bool first = std::exchange(known_.primary_heard_unix_ms, 0) != 0;
  if (!members.contains(row.id) && !first && is_newcomer(row)) newcomers_.insert(row.id);
  if (known_.list.synchronous && (first || !members.contains(row.id))) unsaved_[row.id] = revision_ + 1;
  heard_[row.id] = context_.now() + quiet;
  KnownMember& member = members[row.id];
  const uint64_t heard_ms = unix_ms() - std::min(unix_ms(), row.last_contact_ms);
  member.last = {heard_ms, row.lag_ms, row.version, row.restore_id, row.token};
  reports_unsaved_ = true;
  const bool behind =
      row.state != NodeState::kInStep && from_millis(row.lag_ms) > context_.tuning.absent_after;
  if (!first && member.serial != 0 && !member.away && !member.replaced && member.name == row.name &&
      member.address == row.relay && member.behind == behind) {
    return;
  }
  // After a crash the primary must know whom to ask.
  if (first || member.serial == 0 || member.address != row.relay) next_save_ = {};
  member = {.name = row.name,
            .address = row.relay,
            .behind = behind,
            .newcomer = newcomers_.contains(row.id),
            .last = member.last};
  stamp(member);
  save_if_due();
  if (members.size() <= kSmallFleet) changed_();
}

// A follower that lost its witness is back within seconds under a new id, and soon holds all that it held.
void Membership::replace_those_left(const FollowerRow& row) {
  std::erase_if(left_, [&](const auto& left) {
    KnownMember& member = known_.list.members.at(left.first);
    if (member.name != row.name || member.address != row.relay || row.version < left.second) return false;
    member.replaced = true;
    stamp(member);
    return true;
  });
}

// One that takes an established member's name and address is asked in its place.
bool Membership::is_newcomer(const FollowerRow& row) const {
  const auto& members = known_.list.members;
  return !members.empty() && std::ranges::none_of(members, [&](const auto& each) {
    return !each.second.newcomer && each.second.name == row.name && each.second.address == row.relay;
  });
}

void Membership::introduce_to(const Member& member) {
  if (newcomers_.empty() || !established(member.row.id)) return;
  // One that is of 0.1.0, or below such a relay, gets no list, and so is promoted only with --peers.
  if (member.run == 0) return establish_newcomers(UINT64_MAX);
  if (member.members_held.edition == known_.list.mark.edition)
    establish_newcomers(member.members_held.serial);
}

bool Membership::established(uint64_t id) const {
  const auto member = known_.list.members.find(id);
  return member != known_.list.members.end() && !member->second.newcomer && !unsaved_.contains(id);
}

void Membership::establish_newcomers(uint64_t up_to_serial) {
  std::erase_if(newcomers_, [&](uint64_t id) {
    KnownMember& member = known_.list.members.at(id);
    if (member.serial > up_to_serial) return false;
    member.newcomer = false;
    ++revision_;
    // A change of the list makes it report again, and this time its version counts.
    if (known_.list.synchronous) stamp(member);
    return true;
  });
}

void Membership::forget(uint64_t id) {
  MemberList& list = known_.list;
  heard_.erase(id);
  newcomers_.erase(id);
  left_.erase(id);
  list.members.erase(id);
  if (list.forgotten.size() >= kMostKnownMembers) list.forgotten.erase(list.forgotten.begin());
  list.forgotten.insert(id);
  begin_edition();
  changed_();
}

void Membership::when_saved(Done<void> done) {
  awaiting_save_.emplace_back(++revision_, std::move(done));
  next_save_ = {};
  save_if_due();
}

void Membership::review_members() {
  const Instant now = context_.now();
  next_review_ = now + context_.tuning.report_interval;
  std::erase_if(heard_, [&](const auto& each) { return now - each.second > context_.tuning.absent_after; });
  std::erase_if(left_, [&](const auto& each) { return !heard_.contains(each.first); });
  std::set<std::pair<std::string_view, std::string_view>> present;
  for (auto& [id, member] : known_.list.members) {
    if (heard_.contains(id)) {
      if (!member.replaced) present.emplace(member.name, member.address);
    } else if (!std::exchange(member.away, true)) {
      stamp(member);
    }
  }
  // A machine that was replaced comes back with its name and address, and another id.
  for (auto& [id, member] : known_.list.members) {
    if (member.away && present.contains({member.name, member.address}) &&
        !std::exchange(member.replaced, true))
      stamp(member);
  }
  // The members that had not heard of them have all been forgotten.
  if (newcomers_.size() == known_.list.members.size()) establish_newcomers(UINT64_MAX);
  if (now >= next_reports_save_ && std::exchange(reports_unsaved_, false)) {
    next_reports_save_ = now + context_.tuning.absent_after;
    ++revision_;
  }
}

void Membership::stamp(KnownMember& member) {
  member.serial = ++known_.list.mark.serial;
  if (const SealedPtr newest = context_.replica.newest()) known_.list.as_of = newest->position.version();
  ++revision_;
}

void Membership::begin_edition() {
  MemberList& list = known_.list;
  list.mark.edition = std::max<uint64_t>(list.mark.edition + 1, context_.environment.clock.unix_micros());
  list.as_of = context_.replica.status().label.version;
  ++revision_;
}

void Membership::follow(std::vector<std::string> primaries) {
  if (known_.primaries == primaries) return;
  known_.primaries = std::move(primaries);
  ++revision_;
}

void Membership::take(Members changes) {
  MemberList& held = known_.list;
  MemberList& list = changes.fleet.list;
  if (list.mark.edition == held.mark.edition && list.mark <= held.mark) return;
  if (changes.since != 0) {
    if (list.mark.edition != held.mark.edition || changes.since > held.mark.serial)
      fail(Code::kIo, "it sent changes to a list of members that this node does not have");
    const auto added = std::ranges::count_if(
        list.members, [&](const auto& each) { return !held.members.contains(each.first); });
    if (held.members.size() + added > kMostKnownMembers) fail(Code::kIo, "its list of members is too long");
    list.members.merge(held.members);
    list.forgotten = std::move(held.forgotten);
  }
  held = std::move(list);
  ++revision_;
  // Acknowledgements may be waiting for word that a newcomer is known here.
  if (held.synchronous) {
    next_save_ = {};
    save_if_due();
  }
  if (held.members.size() <= kSmallFleet) changed_();
}

void Membership::note_contact(bool hears_primary) {
  if (hears_primary) {
    known_.primary_heard_unix_ms = unix_ms();
    reports_unsaved_ = true;
  }
  if (std::exchange(hears_primary_, hears_primary) == hears_primary) return;
  contact_changed_ = context_.now();
  if (std::exchange(known_.outlived_primary, !hears_primary) == hears_primary) ++revision_;
}

void Membership::note_cut_off(CutOffCallers callers) {
  if (known_.cut_off == callers) return;
  known_.cut_off = std::move(callers);
  ++revision_;
}

bool Membership::accounts_for(uint64_t id) const {
  if (!hears_primary_ || context_.now() - contact_changed_ <= 2 * context_.tuning.absent_after) return false;
  const auto member = known_.list.members.find(id);
  return member == known_.list.members.end() || !member->second.away;
}

void Membership::note_saved(uint64_t revision, ListMark mark) {
  saved_revision_ = revision;
  std::erase_if(unsaved_, [&](const auto& each) { return each.second <= revision; });
  if (std::exchange(saved_mark_, mark) == mark || !known_.list.synchronous) return;
  changed_();
  if (saved_) saved_();
}

void Membership::save_if_due() {
  if (saved_revision_ == revision_ || saving_ || context_.now() < next_save_) return;
  saving_ = true;
  next_save_ = context_.now() + context_.tuning.report_interval;
  context_.offload(
      context_.workers,
      [&context = context_, known = known_, revision = revision_] {
        write_known_fleet(context.environment.disk, context.directory, known);
        return revision;
      },
      [this, revision = revision_, mark = known_.list.mark](const std::expected<uint64_t, Error>& saved) {
        saving_ = false;
        if (saved) note_saved(revision, mark);
        if (!std::exchange(save_failed_, !saved) && !saved)
          spdlog::warn("cannot save the list of the fleet's members yet: {}", saved.error().what());
        for (auto& [awaited, done] : std::exchange(awaiting_save_, {})) {
          if (awaited > revision) {
            awaiting_save_.emplace_back(awaited, std::move(done));
          } else {
            done(saved ? std::expected<void, Error>() : std::unexpected(saved.error()));
          }
        }
        save_if_due();
      });
}

}  // namespace tidemark
