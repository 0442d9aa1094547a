#include "fleet/source/fleet_list.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include <set>

#include "base/printable.h"

namespace tidemark {
namespace {

// A larger fleet's changes are sent together, or each of a crowd's arrivals would cost a frame on every link.
constexpr size_t kSmallFleet = 64;

bool keeps_up(const KnownFollower& follower) {
  return !follower.away && !follower.behind && !follower.replaced && !follower.carried_over();
}

uint64_t current_at(uint64_t unix_ms, uint64_t lag_ms) { return unix_ms - std::min(unix_ms, lag_ms); }

}  // namespace

FleetList::FleetList(const FleetContext& context, std::function<void()> changed)
    : context_(context),
      changed_(std::move(changed)),
      known_(read_known_fleet(context.environment.disk, context.directory)) {}

FleetList::~FleetList() {
  if (saved_revision_ == revision_ && !reports_unsaved_) return;
  try {
    if (const Membership members = membership_of(known_.list); leads_ && members != saved_membership_)
      write_membership(context_.environment.disk, context_.directory, members);
    write_known_fleet(context_.environment.disk, context_.directory, known_);
  } catch (const Error& error) {
    spdlog::warn("cannot save the list of the fleet's members: {}", error.what());
  }
}

std::optional<ListChanges> FleetList::changes_since(const ListMark& held, bool cut_off) const {
  const FollowerList& list = known_.list;
  // After a crash the primary must know everybody who holds one of its lists.
  if (!unsaved_.empty()) return {};
  const bool same_edition = held.edition == list.mark.edition;
  if (list.mark.edition == 0 || (same_edition ? held >= list.mark : cut_off)) return {};
  ListChanges changes{.since = same_edition ? held.serial : 0,
                      .fleet = {.list = {list.mark, list.as_of, list.synchronous}}};
  changes.fleet.list.closed = list.closed;
  if (changes.since == 0) changes.fleet.list.forgotten = list.forgotten;
  for (const auto& [id, follower] : list.followers) {
    if (follower.serial > changes.since) changes.fleet.list.followers.emplace(id, follower);
  }
  return changes;
}

void FleetList::tick() {
  if (leads_ && context_.now() >= next_review_) review_list();
  save_if_due();
}

void FleetList::lead(bool synchronous) {
  leads_ = true;
  if (known_.list.mark.edition == 0) recall_membership();
  // The last run may have closed its list without being able to save that.
  const bool away_excused =
      !known_.list.closed && !known_.list.synchronous && known_.primary_heard_unix_ms == 0 &&
      known_.list.mark.edition != 0 &&
      std::ranges::any_of(known_.list.followers, [](const auto& each) { return !each.second.away; });
  known_.list.synchronous = synchronous;
  known_.list.closed = false;
  known_.outlived_primary = false;
  std::erase_if(known_.list.followers, [](const auto& each) { return each.second.carried_over(); });
  const bool promoted = known_.primary_heard_unix_ms != 0;
  const Version version = context_.replica.status().label.version;
  newcomers_.clear();
  for (auto& [id, follower] : known_.list.followers) {
    // A list that lacks one of the old primary's newcomers has this node, and so leads to that one.
    if (promoted) follower.newcomer = false;
    if (follower.replaced || (follower.away && away_excused)) follower.newcomer = true;
    if (follower.away || follower.replaced) {
      follower.away = true;
      away_since_[id] = version;
      continue;
    }
    if (follower.newcomer) await_introduction(id);
    heard_[id] = context_.now();
    presumed_.insert(id);
  }
  // The file may lack changes that followers were sent before a crash, so their serials cannot be used again.
  begin_edition();
  note_new_id();
}

void FleetList::recall(uint64_t id, std::string name) {
  stamp(known_.list.followers[id] = {.name = std::move(name), .away = true});
}

void FleetList::recall_membership() {
  const auto members = read_membership(context_.environment.disk, context_.directory);
  if (!members || members->empty()) return;
  auto named = std::exchange(known_.list.followers, {});
  for (const auto& [id, member] : *members) {
    recall(id, named.contains(id) ? named[id].name : known_.list.name_of(id));
    KnownFollower& follower = known_.list.followers[id];
    follower.newcomer = member.newcomer;
    if (member.name.empty()) continue;
    follower.name = member.name;
    follower.address = member.address;
    follower.last.unix_ms = 1;  // it has reported those, at a time that is lost
  }
}

bool FleetList::enrol(const FollowerRow& row, Duration quiet, bool vouched) {
  if (row.id == 0 || row.id == known_.former_id) return false;
  auto& followers = known_.list.followers;
  // One that came and went between two reports of its relay is first heard of as absent.
  if (row.state == NodeState::kAbsent && followers.contains(row.id)) {
    if (!heard_.contains(row.id)) return false;
    const Version version = left_[row.id] = context_.replica.status().label.version;
    left_in_order_.emplace(followers.at(row.id).name, followers.at(row.id).address, version, row.id);
    return false;
  }
  if (keeps_old_name(row)) return false;
  renamed_.erase(row.id);
  presumed_.erase(row.id);
  left_.erase(row.id);
  away_since_.erase(row.id);
  replace_those_left(row);
  if (known_.list.forgotten.erase(row.id) > 0) begin_edition();
  if (!followers.contains(row.id)) make_room();
  // A promoted node's first follower needs no introduction: every other list still leads to that node.
  const bool first = std::exchange(known_.primary_heard_unix_ms, 0) != 0;
  if (!followers.contains(row.id) && !first && !followers.empty()) newcomers_.insert(row.id);
  if (known_.list.synchronous && (first || !followers.contains(row.id))) unsaved_[row.id] = revision_ + 1;
  heard_[row.id] = context_.now() + quiet;
  const bool is_new = !followers.contains(row.id);
  KnownFollower& follower = followers[row.id];
  // A promotion with an older list would take the answer of a clone with the old name.
  if (follower.is_other_than(row.name) && !first) newcomers_.insert(row.id);
  if (follower.newcomer) await_introduction(row.id);
  const uint64_t heard_ms = unix_ms() - std::min(unix_ms(), row.last_contact_ms);
  // A promoted primary vouches from these. Before its voucher, a follower takes any progress for a rollback.
  follower.last = {heard_ms, row.lag_ms, vouched ? row.version : follower.last.version,
                   vouched ? row.restore_id : follower.last.restore_id, row.token};
  reports_unsaved_ = true;
  // A paced follower stays so between its steps, or each would change the list twice.
  const bool late = from_millis(row.lag_ms) > context_.tuning.absent_after;
  if (quiet != Duration::zero() || (late && row.state == NodeState::kInStep)) paced_.insert(row.id);
  const bool behind = late || paced_.contains(row.id);
  if (!first && follower.serial != 0 && !follower.away && !follower.replaced && follower.name == row.name &&
      follower.address == row.relay && follower.behind == behind) {
    return false;
  }
  // After a crash the primary must know whom to ask.
  if (first || follower.serial == 0 || follower.address != row.relay) next_save_ = {};
  follower = {.name = row.name,
              .address = row.relay,
              .behind = behind,
              .newcomer = newcomers_.contains(row.id),
              .last = follower.last};
  stamp(follower);
  if (follower.newcomer) await_introduction(row.id);
  if (is_new) note_new_id();
  save_if_due();
  if (followers.size() <= kSmallFleet) changed_();
  return is_new;
}

void FleetList::make_room() {
  FollowerList& list = known_.list;
  while (list.followers.size() >= kMostKnownFollowers) {
    const auto dropped = list.followers.extract(room_.next(list));
    stop_tracking(dropped.key());
    begin_edition();
    if (dropped.mapped().is_superseded()) continue;
    if (!list.followers.contains(kDroppedId)) {
      spdlog::warn(
          "the list of followers is full, so it drops some, first {}. A failover needs --force until "
          "'tidemark forget follower {:016x}'",
          printable(dropped.mapped().name), kDroppedId);
    }
    list.forgotten.erase(kDroppedId);
    recall(kDroppedId, "(dropped from the full list)");
  }
}

void FleetList::note_reporter(uint64_t id, std::string_view token, uint64_t link) {
  if (leads_ && known_.list.followers.contains(id)) room_.note_reporter(id, token, link);
}

// Once a list has the new name, a promotion may take a clone's answer for it, so the old name can never count
// again without an introduction. It therefore stays in the list while nobody is here to give one.
bool FleetList::keeps_old_name(const FollowerRow& row) {
  const FollowerList& list = known_.list;
  if (!list.synchronous || known_.primary_heard_unix_ms != 0 || !established(row.id) ||
      !list.has_under_other_name(row.id, row.name))
    return false;
  const auto can_introduce = [&](uint64_t id) { return id != row.id && is_here(id) && established(id); };
  const Instant now = context_.now();
  const auto is_awaited = [&](const auto& each) {
    const auto& [id, follower] = each;
    const auto renamed = renamed_.find(id);
    const bool waits_too = renamed != renamed_.end() && now - renamed->second <= context_.tuning.absent_after;
    return id != row.id && !waits_too && !follower.replaced && (follower.away || !follower.newcomer);
  };
  if (std::ranges::any_of(heard_ | std::views::keys, can_introduce) ||
      std::ranges::none_of(list.followers, is_awaited))
    return false;
  if (renamed_.insert_or_assign(row.id, now).second) {
    spdlog::warn(
        "follower {} is now named {}, so it counts toward --sync-followers only once another follower has "
        "heard of that, or under its old --name",
        printable(list.name_of(row.id)), printable(row.name));
  }
  return true;
}

bool FleetList::is_here(uint64_t id) const {
  return heard_.contains(id) && !presumed_.contains(id) && !left_.contains(id);
}

void FleetList::note_new_id() {
  new_id_mark_ = known_.list.mark;
  new_id_version_ = context_.replica.status().label.version;
  outlived_new_id_.clear();
}

bool FleetList::distinct(const FollowerProgress& progress) const {
  return progress.held.version > new_id_version_ || outlived_new_id_.contains(progress.follower_id);
}

// A follower that lost its witness is back within seconds under a new id, and soon holds all that it held.
void FleetList::replace_those_left(const FollowerRow& row) {
  const auto end = left_in_order_.upper_bound({row.name, row.relay, row.version, UINT64_MAX});
  for (auto left = left_in_order_.lower_bound({row.name, row.relay, 0, 0}); left != end;
       left = left_in_order_.erase(left)) {
    if (!still_holds(*left)) continue;
    const uint64_t id = std::get<3>(*left);
    replace(id);
    left_.erase(id);
  }
}

bool FleetList::still_holds(const Departure& departure) const {
  const auto& [name, address, version, id] = departure;
  const auto left = left_.find(id);
  if (left == left_.end() || left->second != version) return false;
  const KnownFollower& follower = known_.list.followers.at(id);
  return follower.name == name && follower.address == address;
}

// The two may be different machines, and the old one may yet return.
void FleetList::replace(uint64_t id) {
  known_.list.followers.at(id).replaced = true;
  make_newcomer(id);
}

void FleetList::make_newcomer(uint64_t id) {
  KnownFollower& follower = known_.list.followers.at(id);
  follower.newcomer = true;
  newcomers_.erase(id);
  stamp(follower);
}

void FleetList::introduce_to(const FollowerReport& follower) {
  if (known_.list.has_under_other_name(follower.row.id, follower.row.name)) return;
  const bool has_list = follower.list_held.edition == known_.list.mark.edition;
  if (known_.list.followers.contains(follower.row.id) &&
      (follower.run == 0 || (has_list && follower.list_held >= new_id_mark_)))
    outlived_new_id_.insert(follower.row.id);
  if (newcomers_.empty() || !established(follower.row.id)) return;
  // One that is of 0.1.0, or below such a relay, gets no list, and a promotion does not take its word.
  if (follower.run == 0) return establish_newcomers(UINT64_MAX);
  if (has_list) establish_newcomers(follower.list_held.serial);
}

bool FleetList::established(uint64_t id) const {
  const auto follower = known_.list.followers.find(id);
  return follower != known_.list.followers.end() && !follower->second.newcomer && !unsaved_.contains(id);
}

void FleetList::await_introduction(uint64_t id) {
  newcomers_.insert(id);
  newcomers_in_order_.emplace(known_.list.followers.at(id).serial, id);
}

void FleetList::establish_newcomers(uint64_t up_to_serial) {
  while (!newcomers_in_order_.empty() && newcomers_in_order_.begin()->first <= up_to_serial) {
    const auto [serial, id] = newcomers_in_order_.extract(newcomers_in_order_.begin()).value();
    if (!newcomers_.contains(id)) continue;
    KnownFollower& follower = known_.list.followers.at(id);
    if (follower.serial != serial) continue;
    newcomers_.erase(id);
    follower.newcomer = false;
    ++revision_;
    // A change of the list makes it report again, and this time its version counts.
    if (known_.list.synchronous) stamp(follower);
  }
}

void FleetList::stop_tracking(uint64_t id) {
  heard_.erase(id);
  paced_.erase(id);
  newcomers_.erase(id);
  left_.erase(id);
  away_since_.erase(id);
  renamed_.erase(id);
  room_.erase(id);
}

void FleetList::forget(uint64_t id) {
  stop_tracking(id);
  known_.list.forget(id);
  begin_edition();
  changed_();
}

void FleetList::close(bool heard, Task done) {
  if (!leads_) return done();
  // One must be left to hear of their return.
  const bool one_stays =
      std::ranges::any_of(heard_ | std::views::keys, [&](uint64_t id) { return is_here(id); });
  if (heard && one_stays && !known_.list.synchronous) {
    for (auto& [id, follower] : known_.list.followers) {
      if (is_here(id)) continue;
      follower.away = true;
      make_newcomer(id);
    }
  }
  when_saved([this, done = std::move(done)](const std::expected<void, Error>& saved) mutable {
    // A node that has stopped writing excuses only those whom its next run will take for newcomers.
    const auto is_known = [&](const auto& each) {
      return !each.second.away || saved_away_.contains(each.first);
    };
    if (leads_ && (saved || std::ranges::all_of(known_.list.followers, is_known))) {
      known_.list.closed = true;
      known_.list.as_of = context_.replica.status().label.version;
      ++known_.list.mark.serial;
      ++revision_;
      changed_();
    }
    done();
  });
}

void FleetList::when_saved(Done<void> done) {
  awaiting_save_.emplace_back(++revision_, std::move(done));
  next_save_ = {};
  save_if_due();
}

void FleetList::review_list() {
  const Instant now = context_.now();
  next_review_ = now + context_.tuning.report_interval;
  room_.reconsider();
  std::erase_if(heard_, [&](const auto& each) { return now - each.second > context_.tuning.absent_after; });
  std::erase_if(left_, [&](const auto& each) { return !heard_.contains(each.first); });
  std::erase_if(left_in_order_, [&](const Departure& each) { return !still_holds(each); });
  std::erase_if(newcomers_in_order_, [&](const auto& each) {
    return !newcomers_.contains(each.second) || known_.list.followers.at(each.second).serial != each.first;
  });
  std::map<std::pair<std::string_view, std::string_view>, Version> present;
  for (auto& [id, follower] : known_.list.followers) {
    if (heard_.contains(id)) {
      if (follower.replaced) continue;
      Version& furthest = present[{follower.name, follower.address}];
      furthest = std::max(furthest, follower.last.version);
    } else if (!std::exchange(follower.away, true)) {
      away_since_[id] = context_.replica.status().label.version;
      newcomers_.erase(id);
      stamp(follower);
    }
  }
  // A machine that was replaced comes back with its name and address, and another id.
  for (const auto& [id, version] : away_since_) {
    const KnownFollower& follower = known_.list.followers.at(id);
    // One that was recalled may have no report, and then its address is not known.
    if (follower.replaced || follower.last.unix_ms == 0) continue;
    const auto namesake = present.find({follower.name, follower.address});
    if (namesake != present.end() && namesake->second >= version) replace(id);
  }
  // The followers that had not heard of them have all been forgotten or replaced. One that is merely away may
  // once have counted, and may be promoted. So may one that still has a list which excuses the others.
  if (std::ranges::all_of(known_.list.followers, [&](const auto& each) {
        const auto& [id, follower] = each;
        return follower.replaced || (follower.newcomer && !follower.away && outlived_new_id_.contains(id));
      }))
    establish_newcomers(UINT64_MAX);
  gather_news();
  if (now >= next_reports_save_ && std::exchange(reports_unsaved_, false)) {
    next_reports_save_ = now + context_.tuning.absent_after;
    ++revision_;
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
  news_ = {known_.list.mark, heard_ms, heard_ms - current_ms};
}

void FleetList::take(const ListNews& news) {
  const ListMark& held = known_.list.mark;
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
  follower.serial = ++known_.list.mark.serial;
  if (const SealedPtr newest = context_.replica.newest()) known_.list.as_of = newest->position.version();
  ++revision_;
}

void FleetList::begin_edition() {
  FollowerList& list = known_.list;
  list.mark.edition = std::max<uint64_t>(list.mark.edition + 1, context_.environment.clock.unix_micros());
  list.as_of = context_.replica.status().label.version;
  ++revision_;
}

void FleetList::note_listening(std::string address) {
  if (left_as_found_) return;
  if (std::exchange(known_.listen, std::move(address)) != known_.listen) ++revision_;
  if (std::exchange(known_.name, context_.name) != known_.name) ++revision_;
}

void FleetList::follow(std::vector<std::string> primaries) {
  if (known_.primaries == primaries) return;
  known_.primaries = std::move(primaries);
  known_.addresses_lead = AddressesLead::kUnknown;
  ++revision_;
}

void FleetList::note(AddressesLead lead) {
  if (lead <= known_.addresses_lead) return;
  known_.addresses_lead = lead;
  ++revision_;
}

void FleetList::heed_witness(const ListMark& witnessed, std::function<void(const ListMark&)> testify) {
  testify_ = std::move(testify);
  if (known_.list.mark < witnessed) known_.list.mark = saved_mark_ = {};
}

// A report changes no mark, and a standby is sent the whole list again and again.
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
  if (list.mark == held.mark) take_reports(list);
  if (list.mark.edition == held.mark.edition && list.mark <= held.mark) return;
  if (changes.since != 0) {
    if (list.mark.edition != held.mark.edition || changes.since > held.mark.serial)
      fail(Code::kIo, "it sent changes to a list of members that this node does not have");
    const auto added = std::ranges::count_if(
        list.followers, [&](const auto& each) { return !held.followers.contains(each.first); });
    // As in carry_over(), the present list goes before what is left of older ones.
    for (auto each = held.followers.begin();
         each != held.followers.end() && held.followers.size() + added > kMostKnownFollowers;) {
      const bool spare = each->second.carried_over() && !list.followers.contains(each->first);
      each = spare ? held.followers.erase(each) : std::next(each);
    }
    if (held.followers.size() + added > kMostKnownFollowers)
      fail(Code::kIo, "its list of members is too long");
    list.followers.merge(held.followers);
    list.forgotten = std::move(held.forgotten);
  }
  std::swap(held, list);
  if (changes.since == 0) held.carry_over(std::move(list));
  ++revision_;
  // Acknowledgements may be waiting for word that a newcomer is known here.
  if (held.synchronous) {
    next_save_ = {};
    save_if_due();
  }
  if (held.followers.size() <= kSmallFleet) changed_();
}

void FleetList::note_contact(bool hears_primary) {
  if (hears_primary) {
    known_.primary_heard_unix_ms = unix_ms();
    reports_unsaved_ = true;
  }
  if (std::exchange(hears_primary_, hears_primary) == hears_primary) return;
  contact_changed_ = context_.now();
  if (std::exchange(known_.outlived_primary, !hears_primary) == hears_primary) ++revision_;
}

bool FleetList::accounts_for(uint64_t id) const {
  if (!hears_primary_ || context_.now() - contact_changed_ <= 2 * context_.tuning.absent_after) return false;
  const auto follower = known_.list.followers.find(id);
  return follower == known_.list.followers.end() || !follower->second.away;
}

void FleetList::note_saved(uint64_t revision, ListMark mark) {
  saved_revision_ = revision;
  std::erase_if(unsaved_, [&](const auto& each) { return each.second <= revision; });
  if (std::exchange(saved_mark_, mark) == mark || !known_.list.synchronous) return;
  changed_();
  if (saved_) saved_();
}

void FleetList::save_if_due() {
  if (saved_revision_ == revision_ || saving_ || context_.now() < next_save_) return;
  saving_ = true;
  next_save_ = context_.now() + context_.tuning.report_interval;
  std::optional<Membership> members = leads_ ? std::optional(membership_of(known_.list)) : std::nullopt;
  if (std::exchange(saved_membership_, members) == members) members.reset();
  std::set<uint64_t> away;
  for (const auto& [id, follower] : known_.list.followers) {
    if (leads_ && follower.away) away.insert(away.end(), id);
  }
  context_.offload(
      context_.saves,
      [&context = context_, known = known_, members = std::move(members), &testify = testify_,
       revision = revision_] {
        if (members) write_membership(context.environment.disk, context.directory, *members);
        write_known_fleet(context.environment.disk, context.directory, known);
        if (testify && known.list.synchronous && known.list.mark != ListMark()) testify(known.list.mark);
        return revision;
      },
      [this, revision = revision_, mark = known_.list.mark,
       away = std::move(away)](const std::expected<uint64_t, Error>& saved) {
        saving_ = false;
        if (saved) saved_away_ = away;
        saved ? note_saved(revision, mark) : saved_membership_.reset();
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
