#include "group/member_view.h"

#include "group/waiting.h"

namespace tidemark::group {
namespace {

LastSynced last_synced(const GroupLog& log, const MemberFiles& files) {
  // One that distrusts its files keeps them until a refill comes, and a restore would apply them.
  if (log.last() == 0 && !log.state().refilling) return files.last_found();
  return {log.term_at(log.synced()), log.synced(), log.version_at(log.synced())};
}

GroupStatus status_of(const Core& core, std::vector<GroupRow> rows, bool has_majority) {
  std::ranges::stable_sort(rows, {}, &GroupRow::name);
  return {.name = core.context.name,
          .term = core.log.term(),
          .has_majority = has_majority,
          .coordinator_trouble = core.coordinator_trouble(),
          .members = std::move(rows),
          .synced = last_synced(core.log, core.engine.files()),
          .out_of_reach = core.peers.out_of_reach()};
}

std::vector<GroupRow> rows_of(const Core& core, const Standby& standby) {
  std::vector rows{core.row_of(core.self)};
  const Process* primary = standby.primary();
  if (primary != nullptr) rows.emplace_back(core.row_of(*primary)).primary = standby.primary_serves();
  for (GroupRow& row : rows) row.reachable = true;
  const Voters heard = primary == nullptr ? core.heard_lately() : Voters();
  const Config& config = core.log.config();
  for (const Member& member : config.members) {
    if (!config.has(core.self.id) && config.namesake(core.self) == &member) continue;
    if (member.id == core.self.id || (primary != nullptr && member.id == primary->id)) continue;
    rows.push_back(
        core.row_of(heard.contains(member.id) ? heard.at(member.id) : Process{member, member.run}));
  }
  return rows;
}

std::string end_of_going_alone(const Roster& roster) {
  for (const auto& [id, other] : roster.others()) {
    if (!roster.reachable(id)) continue;
    const std::string& name = other.member.name;
    if (other.trouble) return fmt::format("{} cannot catch up, since {}", name, other.trouble->what());
    if (roster.cramped(other)) return "free some room on the disk of " + name;
    if (other.brake.active())
      return fmt::format("commits are slowed until {} has caught up; check its link and its disk", name);
    return name + " is catching up; if that lasts, its link or its disk is too slow for the load";
  }
  return "start or replace the other member";
}

}  // namespace

MemberView view_of(const Core& core, const Leader& leader, bool serving) {
  const Roster& roster = leader.roster();
  MemberView view{.group = status_of(core, roster.rows(), roster.can_commit()),
                  .primary = serving && !leader.lease().stands_back()};
  view.refuses = leader.refusal().has_value();
  view.group.leads = serving;
  view.group.alone = roster.alone();
  if (!leader.refusal()) view.group.commit_wait_ms = to_millis(leader.longest_wait());
  for (GroupRow& row : view.group.members) {
    row.primary = row.self && (serving ? view.primary : roster.established());
    if (!view.group.has_majority && !row.reachable && row.seat != Seat::kAway)
      view.group.waits_for.push_back(row.name);
  }
  if (!view.primary || !view.group.has_majority) view.lag = core.context.now() - leader.lease().current_at();
  if (const auto& refusal = leader.refusal()) {
    view.trouble = refusal->what();
  } else if (const std::string names = leader.room().short_of_room(); !names.empty()) {
    view.trouble = "commits that add data are refused, for want of room on the disks of " + names;
  } else if (const std::string slow = leader.laggards(); !slow.empty()) {
    view.trouble = "commits wait seconds for " + slow + "; check the link and the disk";
  } else if (roster.alone()) {
    view.trouble = "this primary commits alone, so its disk has the only copy; " + end_of_going_alone(roster);
  }
  return view;
}

MemberView view_of(const Core& core, const Standby& standby, const Founder& founder) {
  const bool hears_primary = standby.primary() != nullptr;
  MemberView view{.group = status_of(core, rows_of(core, standby), hears_primary),
                  .trouble = hears_primary ? "" : founder.trouble(),
                  .lag = core.context.now() - standby.current_at(),
                  .silence = standby.silence()};
  if (!hears_primary) view.group.waits_for = core.log.last() == 0 ? founder.awaited() : awaited(core);
  if (view.trouble.empty()) view.trouble = standby.trouble();
  if (const auto unfit = core.unfit(); unfit && unfit->code() != Code::kLoading) {
    view.fenced = unfit->code() == Code::kFenced;
    view.trouble = fmt::format("this member cannot take over, since {}{}", unfit->what(),
                               hears_primary || view.fenced ? "" : "; " + view.trouble);
  }
  return view;
}

}  // namespace tidemark::group
