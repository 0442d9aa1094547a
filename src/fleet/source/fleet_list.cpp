#include "fleet/source/fleet_list.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

// A larger fleet's changes are sent together, or each of a crowd's arrivals would cost a frame on every link.
constexpr size_t kSmallFleet = 64;

bool keeps_up(const KnownFollower& follower) { return !follower.away && !follower.behind; }

uint64_t current_at(uint64_t unix_ms, uint64_t lag_ms) { return unix_ms - std::min(unix_ms, lag_ms); }

}  // namespace

FleetList::FleetList(const FleetContext& context, std::function<void()> changed)
    : context_(context),
      changed_(std::move(changed)),
      known_(read_known_fleet(context.environment.disk, context.directory)) {}

FleetList::~FleetList() {
  if (!unsaved_ && !saving_ && !reports_unsaved_) return;
  try {
    write_known_fleet(context_.environment.disk, context_.directory, known_);
  } catch (const Error& error) {
    spdlog::warn("cannot save the list of followers: {}", error.what());
  }
}

Message FleetList::changes_since(const ListRevision& held, bool cut_off) {
  const FollowerList& list = known_.list;
  const bool same_edition = held.edition == list.revision.edition;
  if (list.revision.edition == 0 || (same_edition ? held >= list.revision : cut_off)) return {};
  if (changes_.frame && changes_.since == held && changes_.until == list.revision) return changes_.frame;
  ListChanges changes{.since = same_edition ? held.serial : 0,
                      .fleet = {.list = {list.revision, list.as_of}}};
  if (changes.since == 0) changes.fleet.list.forgotten = list.forgotten;
  for (const auto& [id, follower] : list.followers) {
    if (changes.since == 0 || follower.serial > changes.since)
      changes.fleet.list.followers.emplace(id, follower);
  }
  changes_ = {held, list.revision, encode_frame(std::move(changes))};
  return changes_.frame;
}

void FleetList::tick() {
  changes_ = {};
  if (leads_ && context_.now() >= next_review_) review_list();
  save_if_due();
}

void FleetList::lead() {
  leads_ = true;
  for (const auto& [id, follower] : known_.list.followers) {
    if (!follower.away) present_[id].heard = context_.now();
  }
  // The file may lack changes that followers were sent before a crash, so their serials cannot be used again.
  begin_edition();
}

void FleetList::stand_by() {
  leads_ = false;
  news_.reset();
  present_.clear();
  room_ = {};
}

void FleetList::recall(uint64_t id, std::string name) {
  stamp(known_.list.followers[id] = {.name = std::move(name), .away = true});
}

void FleetList::enrol(const FollowerReport& report) {
  const FollowerRow& row = report.row;
  auto& followers = known_.list.followers;
  const bool is_new = !followers.contains(row.id);
  // One that came and went between two reports of its relay is first heard of as absent.
  if (row.id == 0 || (row.state == NodeState::kAbsent && !is_new)) return;
  if (known_.list.forgotten.erase(row.id) > 0) begin_edition();
  if (is_new && followers.size() >= kMostKnownFollowers) drop(room_.next(known_.list));

  KnownFollower& follower = followers[row.id];
  LastReport& last = follower.last;
  // A promoted primary vouches from these. Before its voucher, a follower takes any progress for a rollback.
  const bool vouched = report.progress.vouched;
  TokenSlice slice{row.slice, report.slice_id};
  const bool same_token = last.token == row.token && last.slice == slice;
  last = {
      unix_ms() - std::min(unix_ms(), row.last_contact_ms), row.lag_ms, vouched ? row.version : last.version,
      vouched ? row.restore_id : last.restore_id,           row.token,  std::move(slice)};
  reports_unsaved_ = true;
  Present& present = present_[row.id];
  present.heard = context_.now() + from_millis(report.quiet_ms);
  // A paced follower stays so between its steps, or each would change the list twice.
  const bool late = from_millis(row.lag_ms) > context_.tuning.absent_after;
  present.paced |= report.quiet_ms != 0 || (late && row.state == NodeState::kInStep);
  const bool behind = late || present.paced;
  // Nobody is to dial the holder of a slice, whose link may be metered, for data that it cannot give.
  const std::string address = row.slice.empty() ? row.relay : "";
  const bool moved = is_new || follower.address != address;
  if (!moved && same_token && !follower.away && follower.name == row.name && follower.behind == behind)
    return;

  stamp(follower = {.name = row.name, .address = address, .behind = behind, .last = last});
  // After a crash the primary must know whom to ask.
  if (moved) next_save_ = {};
  save_if_due();
  if (followers.size() <= kSmallFleet) changed_();
}

void FleetList::note_reporter(uint64_t id, std::string_view token, uint64_t link) {
  if (leads_ && known_.list.followers.contains(id)) room_.note_reporter(id, token, link);
}

void FleetList::drop(uint64_t id) {
  known_.list.followers.erase(id);
  present_.erase(id);
  room_.erase(id);
  begin_edition();
}

void FleetList::forget(uint64_t id) {
  drop(id);
  known_.list.forget(id);
  changed_();
}

void FleetList::note_issued(const std::vector<IssuedToken>& tokens) {
  for (const IssuedToken& token : tokens) {
    if (known_.issued.size() == kMostKnownFollowers || !known_.issued.insert(token).second) continue;
    unsaved_ = true;
    next_save_ = {};
  }
  save_if_due();
}

void FleetList::when_saved(Done<void> done) {
  awaiting_save_.push_back(std::move(done));
  unsaved_ = true;
  next_save_ = {};
  save_if_due();
}

void FleetList::review_list() {
  const Instant now = context_.now();
  next_review_ = now + context_.tuning.report_interval;
  room_.reconsider();
  std::erase_if(present_,
                [&](const auto& each) { return now - each.second.heard > context_.tuning.absent_after; });
  for (auto& [id, follower] : known_.list.followers) {
    if (!present_.contains(id) && !std::exchange(follower.away, true)) stamp(follower);
  }
  gather_news();
  if (now >= next_reports_save_ && std::exchange(reports_unsaved_, false)) {
    next_reports_save_ = now + context_.tuning.absent_after;
    unsaved_ = true;
  }
}

void FleetList::gather_news() {
  uint64_t heard_ms = unix_ms();
  uint64_t current_ms = heard_ms;
  for (const auto& [id, follower] : known_.list.followers) {
    if (!keeps_up(follower)) continue;
    heard_ms = std::min(heard_ms, follower.last.unix_ms);
    current_ms = std::min(current_ms, current_at(follower.last.unix_ms, follower.last.lag_ms));
  }
  news_ = {known_.list.revision, heard_ms, heard_ms - current_ms};
}

void FleetList::take(const ListNews& news) {
  const ListRevision& held = known_.list.revision;
  if (held.edition != news.list.edition || held.serial < news.list.serial || news_ == news) return;
  news_ = news;
  for (auto& [id, follower] : known_.list.followers) {
    if (!keeps_up(follower) || follower.serial > news.list.serial) continue;
    LastReport& last = follower.last;
    const uint64_t current_ms =
        std::max(current_at(last.unix_ms, last.lag_ms), current_at(news.heard_unix_ms, news.lag_ms));
    last.unix_ms = std::max(last.unix_ms, news.heard_unix_ms);
    last.lag_ms = last.unix_ms - current_ms;
  }
  reports_unsaved_ = true;
}

void FleetList::stamp(KnownFollower& follower) {
  follower.serial = ++known_.list.revision.serial;
  if (const SealedPtr newest = context_.replica.newest()) known_.list.as_of = newest->position.version();
  unsaved_ = true;
}

void FleetList::begin_edition() {
  FollowerList& list = known_.list;
  list.revision.edition =
      std::max<uint64_t>(list.revision.edition + 1, context_.environment.clock.unix_micros());
  list.as_of = context_.replica.status().label.version;
  unsaved_ = true;
}

void FleetList::note_listening(std::string address) {
  if (std::exchange(known_.listen, std::move(address)) != known_.listen) unsaved_ = true;
  if (std::exchange(known_.name, context_.name) != known_.name) unsaved_ = true;
}

void FleetList::follow(std::vector<std::string> primaries) {
  if (known_.primaries == primaries) return;
  known_.primaries = std::move(primaries);
  known_.addresses_lead = AddressesLead::kUnknown;
  unsaved_ = true;
}

void FleetList::note(AddressesLead lead) {
  if (lead <= known_.addresses_lead) return;
  known_.addresses_lead = lead;
  unsaved_ = true;
}

// A report changes no revision, and a standby is sent the whole list again and again.
void FleetList::take_reports(const FollowerList& list) {
  for (auto& [id, follower] : known_.list.followers) {
    const auto sent = list.followers.find(id);
    if (sent == list.followers.end() || sent->second.last.unix_ms <= follower.last.unix_ms) continue;
    follower.last = sent->second.last;
    reports_unsaved_ = true;
  }
}

void FleetList::take(ListChanges changes) {
  FollowerList& held = known_.list;
  FollowerList& list = changes.fleet.list;
  if (list.revision == held.revision) take_reports(list);
  if (list.revision.edition == held.revision.edition && list.revision <= held.revision) return;
  // Who is away or behind changes all through a crowd's return, and after a crash only addresses are missed.
  const bool can_wait =
      changes.since != 0 && held.followers.size() > kSmallFleet &&
      std::ranges::all_of(list.followers, [&](const auto& each) {
        const auto known = held.followers.find(each.first);
        return known != held.followers.end() && known->second.address == each.second.address;
      });
  if (changes.since != 0) {
    if (list.revision.edition != held.revision.edition || changes.since > held.revision.serial)
      fail(Code::kIo, "it sent changes to a list of followers that this node does not have");
    const auto added = std::ranges::count_if(
        list.followers, [&](const auto& each) { return !held.followers.contains(each.first); });
    if (held.followers.size() + added > kMostKnownFollowers)
      fail(Code::kIo, "its list of followers is too long");
    for (auto& [id, follower] : list.followers) held.followers.insert_or_assign(id, std::move(follower));
    list.followers = std::move(held.followers);
    list.forgotten = std::move(held.forgotten);
  }
  std::swap(held, list);
  if (!can_wait) next_save_ = std::min(next_save_, context_.now() + context_.tuning.report_interval);
  if (!std::exchange(unsaved_, true) && can_wait)
    next_save_ = context_.now() + context_.jittered(context_.tuning.absent_after);
  if (held.followers.size() <= kSmallFleet) changed_();
}

void FleetList::note_contact(bool hears_primary) {
  if (!hears_primary) return hears_primary_since_.reset();
  hears_primary_since_ = hears_primary_since_.value_or(context_.now());
}

bool FleetList::accounts_for(uint64_t id) const {
  if (!hears_primary_since_ || context_.now() - *hears_primary_since_ <= 2 * context_.tuning.absent_after)
    return false;
  const auto follower = known_.list.followers.find(id);
  return follower == known_.list.followers.end() || !follower->second.away;
}

void FleetList::save_if_due() {
  if (!unsaved_ || saving_ || context_.now() < next_save_) return;
  unsaved_ = false;
  saving_ = true;
  next_save_ = context_.now() + context_.tuning.report_interval;
  context_.offload(
      context_.saves,
      [&context = context_, known = known_] {
        write_known_fleet(context.environment.disk, context.directory, known);
      },
      [this, awaiting = std::exchange(awaiting_save_, {})](const std::expected<void, Error>& saved) mutable {
        saving_ = false;
        unsaved_ |= !saved;
        if (!std::exchange(save_failed_, !saved) && !saved)
          spdlog::warn("cannot save the list of followers yet: {}", saved.error().what());
        for (Done<void>& done : awaiting) done(saved);
        save_if_due();
      });
}

}  // namespace tidemark
