// What a member tells clients and followers of the group, and its standbys of the fleet.
#include <spdlog/spdlog.h>

#include "group/group_member.h"

namespace tidemark::group {
namespace {

LastSynced last_synced(const GroupLog& log, const MemberFiles& files) {
  // One that distrusts its files keeps them until a copy comes, and a restore would apply them.
  if (log.last() == 0 && !log.state().copying) return files.last_found();
  return {log.term_at(log.synced()), log.synced(), log.version_at(log.synced())};
}

}  // namespace

void GroupMember::share_fleet() {
  if (!leader_ || !serving_ || context_.now() < next_share_) return;
  next_share_ = context_.now() + context_.tuning.fleet_interval;
  leader_->send_to_all(
      FleetNotes{{.list = root_.source().fleet_list().known().list}, core_.engine.follower_notes().encode()});
}

void GroupMember::take(FleetNotes notes) try {
  root_.source().fleet_list().take({.fleet = std::move(notes.fleet)});
  core_.engine.follower_notes().merge(notes.notes);
} catch (const Error& error) {
  spdlog::warn("ignored the primary's list of followers: {}", error.what());
}

void GroupMember::revoke_tokens() {
  const GroupLog& log = core_.log;
  const std::vector<std::string>& names =
      log.config_at(std::clamp(core_.committed(), log.base().index, log.last())).revoked;
  for (; revoked_ < names.size(); ++revoked_) {
    try {
      if (!root_.revoked({.name = names[revoked_]})) root_.revoke(names[revoked_]);
    } catch (const Error& error) {
      spdlog::warn("the group's log revokes a name that no token can have: {}", error.what());
    }
  }
}

Error GroupMember::standby_refusal() const {
  if (const std::string fence = core_.engine.fence(); !fence.empty())
    return {Code::kFenced, "this member serves nothing: " + fence};
  const Contact* primary = standby_ ? standby_->primary() : nullptr;
  if (primary == nullptr && successor_) primary = &successor_->member;
  if (primary != nullptr)
    return {Code::kReadOnly,
            fmt::format("this is a standby; send that to the primary at {}", primary->client_address)};
  return {Code::kReadOnly, fmt::format("this is a standby, and {}", standby_ ? standby_->trouble() : "")};
}

Message GroupMember::turn_away() const {
  if (!core_.engine.stands_by()) return nullptr;
  if (standby_ && standby_->primary() != nullptr)
    return encode_frame(Redirect{{standby_->primary()->fleet_address}});
  // Not a refusal, after which a follower would wait a second to call again.
  return encode_frame(Redirect{});
}

void GroupMember::publish_view() {
  MemberView view{.group = {.name = context_.name,
                            .term = core_.log.term(),
                            .takeovers = takeovers_,
                            .coordinator_trouble = core_.registry.trouble(),
                            .synced = last_synced(core_.log, core_.engine.files())},
                  .primary = serving_};
  core_.engine.page_holders().set_members(core_.log.config(), core_.self.id);
  const std::string short_of_room = leader_ ? leader_->short_of_room() : "";
  core_.engine.note_full((!core_.log.trouble().empty() && !core_.log.failed()) || core_.starved() ||
                         (core_.engine.applier().room().lacks() && short_of_room.empty()));
  if (!short_of_room.empty())
    view.trouble = "commits that add data are refused, for want of room on the disks of " + short_of_room;
  std::vector<GroupRow>& rows = view.group.members;
  if (leader_) {
    view.group.has_majority = leader_->can_commit();
    if (!serving_) view.lag = context_.now() - leader_->current_at();
    rows = leader_->rows();
    if (leader_->refusal()) view.trouble = leader_->refusal()->what();
  } else if (standby_) {
    const Contact* primary = standby_->primary();
    const Config& config = core_.log.config();
    const auto add = [&](const Contact& member) {
      const bool self = member.id == core_.self.id;
      const bool leads = primary != nullptr && primary->id == member.id;
      rows.push_back({member.name, member.fleet_address, member.client_address, member.http_address, self,
                      leads && standby_->primary_serves(), config.has(member.id), self || leads,
                      self ? core_.log.version_at(core_.log.synced()) : 0});
    };
    for (const Contact& member : config.members) add(core_.latest(member));
    if (!config.has(core_.self.id)) add(core_.self);
    if (primary != nullptr && !config.has(primary->id)) add(*primary);
    view.group.has_majority = primary != nullptr;
    view.trouble = founding_failure_.empty() ? standby_->trouble() : founding_failure_;
    if (const auto unfit = core_.unfit(); unfit && unfit->code() != Code::kLoading) {
      view.trouble = fmt::format("this member cannot take over, since {}", unfit->what());
      view.fenced = unfit->code() == Code::kFenced;
    }
    view.lag = context_.now() - standby_->current_at();
    view.silence = standby_->silence();
    core_.engine.applier().close(standby_refusal());
    if (!core_.engine.showing())
      core_.engine.serve_nothing(view.trouble.empty() ? "this member is catching up with the primary"
                                                      : view.trouble);
  }
  std::ranges::stable_sort(rows, {}, &GroupRow::name);
  const std::lock_guard lock(view_mutex_);
  view_ = std::move(view);
  viewed_at_ = context_.now();
}

MemberView GroupMember::view() const {
  const std::lock_guard lock(view_mutex_);
  MemberView view = view_;
  if (view.primary) return view;
  // The loop may have stood still since, as in a suspend.
  const Duration age = context_.now() - viewed_at_;
  view.lag += age;
  view.silence += age;
  return view;
}

}  // namespace tidemark::group
