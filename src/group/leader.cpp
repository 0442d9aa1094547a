#include "group/leader.h"

#include <spdlog/spdlog.h>

#include "fleet/frames.h"
#include "group/parcel.h"
#include "group/waiting.h"

namespace tidemark::group {

Leader::Leader(Core& core, IdExchange& ids, Victory victory, const Voters& polled, Instant current_at)
    : core_(core),
      ids_(ids),
      log_(core.log),
      tuning_(core.context.tuning),
      epoch_(core.engine.next_epoch()),
      roster_(core, polled, victory.alone),
      lease_(core, roster_, current_at),
      seats_(core, roster_, [this](Entry entry) { append(std::move(entry)); }),
      switchover_(core, roster_, seats_, [this] { take_commits(); }) {
  core_.recollection.note_needed_for(core_.committed_place().index);
  core_.engine.applier().expect_ids(true);
  core_.engine.take_repairs(true);
  // What an unfinished refill has staged takes room.
  core_.context.fleet.offload(
      core_.engine.applier().writer(), [&engine = core_.engine] { engine.store().stager().discard(); },
      [](const std::expected<void, Error>& /*discarded*/) {});
  review_rehearsals();
  if (victory.opening.unsure_at != 0) core_.engine.applier().skip_first();
  // As a config, so that no change of seats begins before it is committed.
  append({.config = std::move(victory.opening)});
  take_commits();
}

void Leader::resign(const Error& why) {
  lease_.end();
  core_.engine.take_repairs(false);
  core_.engine.applier().room().note_lack(false);
  core_.engine.applier().close(why);
  seats_.end_requests();
  switchover_.end(why);
}

void Leader::take_commits() {
  if (refusal_) return;
  core_.engine.applier().open(log_.term(), epoch_, roster_.opening(), tuning_.window_bytes);
}

void Leader::append(Entry entry) {
  if (entry.config) entry.config->remember_addresses_of(log_.config());
  entry.term = log_.term();
  entry.version = core_.logged_version();
  propose(std::make_shared<const Entry>(std::move(entry)));
}

void Leader::propose(EntryPtr entry) {
  if (entry->term != log_.term()) return;
  log_.note_urgent(roster_.waits_for(core_.self.id));
  log_.append(std::move(entry));
  roster_.review_alone();
  send_to_all(false);
}

void Leader::send_to_all(bool even_if_empty) {
  for (auto& [id, other] : roster_.others()) send(other, even_if_empty);
}

void Leader::send(Progress& to, bool even_if_empty) {
  // A thin link may not last for the two round trips that it would take to ask what was lost.
  const bool awaits_link = to.thin && !core_.peers.is_open(to.member.fleet_address);
  if (awaits_link) {
    to.parts.clear();
    if (to.synced >= log_.base().index) {
      to.next = to.synced + 1;
      to.probing = false;
    }
  }
  if (!log_.promised() || !to.parts.empty()) return;
  if (to.next <= log_.base().index) {
    to.next = log_.base().index + 1;
    to.probing = true;
  }
  if (!even_if_empty && (to.probing || to.next > log_.last())) return;
  Append append = append_after(to, to.next - 1);
  // A brake lets commits through only as answers come, so those must come often.
  const uint64_t most_bytes = roster_.alone() ? tuning_.window_bytes / 64 : UINT64_MAX;
  const bool resumes = to.thin && to.parcel.previous == append.previous && to.parcel.offset != 0;
  const auto is_full = [&] {
    if (append.entries.empty()) return false;
    if (resumes) return to.next > to.parcel.last;
    if (to.thin && to.next <= log_.last() && log_.bytes_between(append.previous, to.next) > kMostParcelBytes)
      return true;
    return log_.bytes_between(append.previous, to.next - 1) > most_bytes;
  };
  // A member that has not answered in this term may be gone, and gets only the opening entry.
  while (!to.probing && !awaits_link && to.next <= (to.answered ? log_.last() : roster_.opening()) &&
         (!to.answered || log_.bytes_between(to.synced, to.next - 1) < tuning_.window_bytes) &&
         (append.urgent || room_.has_room_for(to, to.next)) && !is_full()) {
    append.entries.push_back(log_.at(to.next++));
  }
  if (append.entries.empty() && !even_if_empty) return;
  to.sent = core_.context.now();
  to.told_shown = append.shown;
  const bool more = is_full();
  const Index last = to.next - 1;
  if (to.thin && !append.entries.empty() && log_.bytes_between(append.previous, last) <= kMostParcelBytes) {
    to.parts =
        parts_to_send(log_, append.previous, last, resumes && to.parcel.last == last ? to.parcel.offset : 0);
    return;
  }
  append.chains = chains_of(append.entries);
  core_.send(to.member.fleet_address, std::move(append));
  if (more) send(to, false);
}

// One at each tick, or the link would put many in a record that can be read only whole.
void Leader::send_next_part(Progress& to) {
  ParcelPart part = std::move(to.parts.front());
  to.parts.pop_front();
  if (part.place.previous < log_.base().index) return to.parts.clear();
  Append append = append_after(to, part.place.previous);
  append.part = std::move(part);
  to.sent = core_.context.now();
  core_.send(to.member.fleet_address, std::move(append));
}

// Late answers renew no lease, and heartbeats may be what fills the link.
Duration Leader::heartbeat_for(const Progress& to) const {
  return roster_.late(to) && core_.peers.is_open(to.member.fleet_address) ? tuning_.silence / 2
                                                                          : tuning_.heartbeat;
}

Append Leader::append_after(const Progress& to, Index previous) {
  const bool urgent = roster_.waits_for(to.member.id);
  return {.to = to.member.id,
          .previous = previous,
          .previous_term = log_.term_at(previous),
          .oldest = previous == log_.base().index,
          .shown = core_.applied(),
          .stamp = lease_.next_stamp(),
          .serving = !core_.engine.stands_by(),
          .alone = roster_.alone(),
          .echo = to.clock,
          .committed = core_.committed_place(),
          .seeks_heir = seeks_heir_,
          .ids = ids_.own(),
          .everywhere = room_.everywhere(),
          .withholds = !urgent && room_.withholds_from(to),
          .wish = room_.wish_for(to),
          .urgent = urgent,
          .previous_chain = log_.chain_at(previous),
          .reached = to.most_synced != 0
                         ? to.most_synced
                         : log_.index_of(log_.version_at(core_.committed_place().index)).value_or(0),
          .answered = core_.recollection.of(to.member.run),
          .answered_by = to.member.run,
          .others = core_.recollection.for_member(to.member.run)};
}

// Or a commit that takes long to send would pass for silence.
void Leader::beat_past_entries(Progress& to) {
  const Instant now = core_.context.now();
  if (to.probing || to.synced < log_.base().index || now - to.beaten_past < heartbeat_for(to)) return;
  const uint64_t on_the_way = log_.bytes_between(to.synced, to.next - 1);
  if (to.thin && on_the_way <= kMostParcelBytes) return;
  // On a thin link few bytes are enough.
  const bool overdue = roster_.reachable(to.member.id) && now - to.heard > 2 * tuning_.heartbeat;
  if (on_the_way < (overdue ? 1 : tuning_.piece_bytes / 4)) return;
  to.beaten_past = now;
  core_.send(to.member.fleet_address, append_after(to, to.synced), Route::kSide);
}

Progress* Leader::track(const Process& from, bool answers) {
  if (Progress* same = roster_.tracked(from)) return same;
  if (!roster_.prefers(from, answers)) return nullptr;
  Progress& other = roster_.turn_to(from);
  // The run before it may have gone on alone.
  if (log_.config().has(from.id)) core_.engine.applier().skip_first();
  append({});
  if (!answers) send(other, true);
  return &other;
}

void Leader::admit(const Process& from) {
  const Config& config = log_.config();
  const auto refuse = [&](std::string_view reason) {
    core_.send(from.fleet_address, JoinRefusal{from.run, std::string(reason), core_.committed_place()});
  };
  if (!config.has(from.id)) {
    if (config.has_removed(from.id))
      return refuse(
          "it was removed from the group; stop it, or start it on a new directory to let it join again");
    if (const Member* namesake = config.namesake(from)) {
      if (roster_.reachable(namesake->id) &&
          roster_.process(namesake->id).fleet_address == from.fleet_address)
        return;
      if (roster_.reachable(namesake->id))
        return refuse("another member has its name or its address, and is running");
    } else if (config.members.size() >= kMostMembers) {
      return refuse(fmt::format("a group has {} members at most; remove one", kMostMembers));
    } else if (roster_.alone()) {
      return refuse(
          "a primary that commits alone adds no seat; give it the --name of the member that is lost");
    }
  }
  if (track(from, false) == nullptr) {
    refuse(
        "it is a clone of a member that is running; stop it, or to add it, give it a new directory and a "
        "name of its own");
  }
}

bool Leader::has_double(const Appended& answer) const {
  return answer.synced > log_.last() || log_.misses_in_its_term(answer.end);
}

void Leader::take(const Process& from, const Appended& answer) {
  Progress* const tracked = track(from, true);
  if (tracked == nullptr) return;
  Progress& other = *tracked;
  if (roster_.hindrance(from.id)) other.caught_up = false;
  const bool returns = !roster_.reachable(from.id);
  other.answered = true;
  other.member.memory = from.memory;
  other.clock = answer.clock;
  other.room = answer.room;
  other.could_claim = answer.could_claim;
  other.trouble.reset();
  if (!answer.trouble.empty())
    other.trouble = Error(answer.no_space ? Code::kNoSpace : Code::kReadOnly, plain_text(answer.trouble));
  other.heard = core_.context.now();
  if (const Instant stamp{Duration(answer.stamp)}; stamp > other.promised) {
    other.promised = stamp;
    other.round_trip = std::clamp(other.heard - stamp, {}, other.round_trip.value_or(tuning_.silence));
  }
  other.synced = std::max(other.synced, answer.synced);
  core_.recollection.note(from.run, answer.synced);
  if (other.most_synced != 0 || core_.is_confirmed(from))
    other.most_synced = std::max(other.most_synced, other.synced);
  other.fit = answer.fit && !answer.retry_at;
  other.version = answer.version;
  other.restore_id = answer.restore_id;
  other.ids = answer.ids;
  other.applied = std::min(answer.applied, log_.last());
  const Index next =
      answer.retry_at ? std::clamp(*answer.retry_at, log_.base().index, log_.last()) + 1 : other.next;
  other.thin = roster_.late(other) && (other.thin || next < other.next);
  other.parcel = answer.parcel;
  const bool moved = std::exchange(other.next, next) != next;
  other.probing = answer.retry_at.has_value();
  if (other.probing) other.parts.clear();
  if (!roster_.hindrance(from.id)) other.able = other.heard;
  other.caught_up |= other.fit && roster_.close_behind(other);
  send(other, moved || returns);
  // It may have waited for just this answer.
  if (switchover_.under_way() && !switchover_.holds_commits()) switchover_.tick();
}

void Leader::take(const Process& from, RefillRequest request) {
  const Progress* other = roster_.tracked(from);
  if (other == nullptr || !other->answered) return;
  // It replaces files that may only be mislaid, so the quorum must not rest on a run that stopped with that
  // one.
  if (from.memory == Memory::kNone && !roster_.has_answered_since(other->tracked_since)) return;
  // The refill would replace ids that only it may have.
  if (log_.config().has(from.id) && ids_.wants(from.id, other->ids)) return;
  // The entries that it passes over may define slices.
  if (request.floors && !core_.has_slices(from)) return;
  refills_.take(from, std::move(request));
}

void Leader::confirm(Done<void> done) {
  lease_.confirm(std::move(done));
  if (lease_.review()) send_to_all(true);
}

void Leader::switch_over(const std::string& to, Done<std::string> done) {
  switchover_.begin(to, std::move(done));
  // It needs an answer from after the request, which an idle group would give only at the next heartbeat.
  if (switchover_.under_way()) send_to_all(true);
}

void Leader::advance() {
  roster_.review_alone();
  // An acknowledged commit is in the primary's own log too.
  const Index held = std::min(roster_.held(log_.config()), log_.synced());
  // An entry of an earlier term can be replaced although a quorum has it, until one of this term follows it.
  if (held >= roster_.opening()) core_.note_decided(held);
  seats_.review(switchover_.holds_commits());
  // Confirmations take a few round trips. Clients wait for them where only a full house would answer, and as
  // a term begins, so that a group which acknowledges commits can also lose a member.
  if (!seats_.confirming()) {
    core_.commit(core_.decided());
  } else if (core_.committed() >= roster_.opening()) {
    core_.commit(std::min(core_.decided(), roster_.held_by_confirmed(core_.decided_config())));
  }
  if (lease_.review()) send_to_all(true);
  if (refusal_ && roster_.can_commit() && !unfit()) {
    spdlog::info("taking commits again");
    refusal_.reset();
    take_commits();
    if (switchover_.holds_commits()) core_.engine.applier().pause();
  }
}

bool Leader::brakes() {
  bool holds = false;
  for (auto& [id, other] : roster_.others()) {
    if (roster_.alone() && roster_.reachable(id) && !other.trouble) holds |= refills_.brakes_for(id);
    const bool takes_entries = other.fit || !other.ids;
    if (!roster_.alone() || roster_.hindrance(id) || !takes_entries || roster_.cramped(other) ||
        other.synced < log_.base().index || roster_.close_behind(other)) {
      other.brake = {};
      continue;
    }
    // One that the log has passed twice has shown that it cannot keep up.
    const Duration patience = refills_.in_a_row(id) > 1 ? Duration() : tuning_.patience;
    holds |= other.brake.holds({core_.context.now(), log_.bytes_to(log_.last()), log_.bytes_to(other.synced)},
                               patience);
  }
  return holds;
}

bool Leader::outruns_every_heir() {
  ApplyPace::Reading reading{core_.context.now(), log_.bytes_to(log_.last())};
  Index furthest = 0;
  for (const auto& [id, other] : roster_.others()) {
    if (!roster_.confirmed(id) || roster_.hindrance(id) || !other.fit || other.applied <= furthest) continue;
    furthest = other.applied;
    reading.applied_bytes = log_.bytes_to(other.applied);
    reading.waiting_bytes = log_.bytes_between(other.applied + 1, std::min(other.synced, core_.applied()));
    reading.round_trip = other.round_trip.value_or(Duration());
  }
  return apply_pace_.holds(reading);
}

void Leader::review_rehearsals() {
  core_.engine.applier().rehearse_fully(roster_.goes_alone() || !core_.engine.damage().empty());
}

Duration Leader::usual_wait() const {
  // Negated, since a quorum has the highest value, and this is the shortest time.
  const auto minus_round_trip = roster_.by_quorum([&](MemberId id) -> std::optional<Duration> {
    if (id == core_.self.id) return Duration();
    if (roster_.hindrance(id)) return std::nullopt;
    return roster_.others().at(id).round_trip.transform(std::negate());
  });
  // Twice, since a long link also has more jitter.
  return -2 * minus_round_trip.value_or(Duration());
}

// An entry that is still there at the next tick was made before the last, so half a tick stands for a whole
// one.
bool Leader::commits_are_late() const {
  return (!unshown_.empty() &&
          core_.context.now() - unshown_.front().second > usual_wait() + tuning_.tick / 2) ||
         has_standing_queue();
}

bool Leader::has_standing_queue() const {
  const auto [commits, bytes] = core_.engine.applier().backlog(usual_wait());
  // Batches that fill the window go no faster to one that is behind than they are made.
  return commits >= tuning_.queued_commits ||
         bytes >= std::min(tuning_.backlog_bytes, tuning_.window_bytes / 2);
}

void Leader::wait_for_those_behind() {
  unsigned divisor = 1;
  bool gaining = true;
  std::map<MemberId, Gain> earlier = std::exchange(gains_, {});
  for (const auto& [id, other] : roster_.others()) {
    const unsigned refills = refills_.in_a_row(id);
    const bool behind = roster_.has_backlog(other.applied, core_.applied()) ||
                        log_.bytes_between(other.synced, core_.committed()) > tuning_.window_bytes;
    if (!roster_.reachable(id) || (!other.fit && refills == 0) || !behind) continue;
    // Time does not help one that has no room for its entries, or for its refill.
    if (other.trouble && other.trouble->code() == Code::kNoSpace) continue;
    if (!other.fit && other.room.free == 0) continue;
    refills_.keep_entries_for(id);
    const bool far = log_.bytes_between(other.applied, core_.applied()) > tuning_.kept_bytes / 4;
    divisor = std::max({divisor, far ? 4U : 2U, 1U << refills});
    Gain::Reading reading{.logged_bytes = log_.bytes_to(log_.last()), .refill_bytes = refills_.bytes_for(id)};
    if (other.applied >= log_.base().index) reading.applied_bytes = log_.bytes_to(other.applied);
    gaining &= (gains_[id] = earlier[id]).take(reading, tuning_.kept_bytes / 4);
  }
  Applier& applier = core_.engine.applier();
  const uint64_t allowance = throttle_.allowance({.now = core_.context.now(),
                                                  .logged_bytes = log_.bytes_to(log_.last()),
                                                  .queued = divisor > 1 && has_standing_queue(),
                                                  .divisor = divisor,
                                                  .lacks_room = applier.room().lacks(),
                                                  .gaining = gaining});
  const bool outruns = outruns_every_heir();
  applier.allow(brakes() || outruns ? 0 : allowance);
  if (throttle_.active() && !std::exchange(told_of_throttle_, true))
    spdlog::info("commits arrive faster than a member can catch up, so they are slowed while it is behind");
}

void Leader::watch_disk() {
  Applier& applier = core_.engine.applier();
  const bool idle = applier.activity() == Applier::Activity::kIdle && !applier.longest_load();
  const Index held = roster_.held(log_.config());
  switch (disk_watch_.take({.busy = !idle || core_.applied() < core_.committed() || log_.synced() < held,
                            .applied = core_.applied(),
                            .synced = log_.synced(),
                            .held = held,
                            .last = log_.last(),
                            .unsynced_bytes = log_.bytes_between(log_.synced(), log_.last())})) {
    case DiskWatch::Verdict::kNone:
      break;
    case DiskWatch::Verdict::kProbe:
      if (!refusal_ && !switchover_.under_way()) append({});
      break;
    case DiskWatch::Verdict::kHung:
      core_.note_hung();
      break;
  }
}

std::optional<Error> Leader::unfit() const {
  if (auto why = core_.unfit(); why || log_.config().has(core_.self.id)) return why;
  return Error(Code::kReadOnly, "it has been removed from the group");
}

// With no successor, stepping down would only end its reads, and its commits once it is fit again.
bool Leader::should_give_way() const {
  const auto why = refusal_ ? unfit() : std::nullopt;
  if (!why || why->code() == Code::kFenced) return why.has_value();
  // Without a coordinator, a majority elects only one that is told to stand.
  if (!core_.registry && switchover_.heir() == nullptr) return false;
  return roster_.could_elect() && std::ranges::any_of(roster_.others(), [&](const auto& each) {
           const auto& [id, other] = each;
           return log_.config().is_present(id) && roster_.reachable(id) && other.fit &&
                  other.synced == log_.last() && other.could_claim;
         });
}

void Leader::tick() {
  const Instant now = core_.context.now();
  roster_.excuse_own_stall();
  roster_.forget_those_gone();
  log_.note_urgent(roster_.waits_for(core_.self.id));
  for (auto& [id, other] : roster_.others()) {
    send(other, now - other.sent >= heartbeat_for(other) || other.told_shown < core_.applied());
    if (!other.parts.empty()) send_next_part(other);
    beat_past_entries(other);
  }
  refills_.tick();
  wait_for_those_behind();
  review_rehearsals();
  watch_disk();
  lost_ids_.review(!refusal_);
  room_.review(!refusal_);
  switchover_.tick();
  advance();
  review_refusal();
  if (refusal_ && refusal_->code() == Code::kNoSpace) lease_.show_without();
  for (const auto& [ends, passed] :
       {std::pair(&undecided_, core_.decided()), std::pair(&unshown_, core_.applied())}) {
    if (ends->empty() || ends->back().first < log_.last()) ends->emplace_back(log_.last(), now);
    while (!ends->empty() && ends->front().first <= passed) ends->pop_front();
  }
}

Duration Leader::longest_wait() const {
  return undecided_.empty() ? Duration() : core_.context.now() - undecided_.front().second;
}

std::string Leader::laggards() const {
  constexpr Duration kLongWait = std::chrono::seconds(2);
  std::string names;
  if (longest_wait() < kLongWait) return names;
  for (const auto& [id, other] : roster_.others()) {
    if (log_.config().is_present(id) && other.synced < undecided_.front().first)
      names += (names.empty() ? "" : ", ") + other.member.name;
  }
  return names;
}

std::optional<Error> Leader::no_quorum() const {
  if (roster_.can_commit()) return std::nullopt;
  if (roster_.awaits_record())
    return Error(Code::kReadOnly, "this primary commits alone only once etcd has recorded its takeover");
  Code code = Code::kReadOnly;
  std::string reasons;
  Voters able;
  for (const Member& member : log_.config().members) {
    const auto why = roster_.hindrance(member.id);
    if (!why) able[member.id] = roster_.process(member.id);
    if (!why || member.seat == Seat::kAway) continue;
    if (why->code() == Code::kNoSpace) code = Code::kNoSpace;
    reasons += fmt::format("{} ({}), ", member.name, why->what());
  }
  const bool full = code == Code::kNoSpace;
  return Error(code, fmt::format("this primary has no majority that can sync, for want of {}so {}{}", reasons,
                                 full ? "free some room, or " : "", way_out(core_, able, false, full)));
}

void Leader::review_refusal() {
  std::optional<Error> why = unfit();
  if (std::exchange(seeks_heir_, why.has_value()) != why.has_value()) send_to_all(true);
  if (why) {
    const std::string_view way_on =
        why->code() == Code::kCorrupt
            ? "; if no member or follower mends that, see 'A commit cannot be applied' in the manual"
            : "";
    why = Error(why->code(), fmt::format("this primary takes no commits, since {}{}", why->what(), way_on));
  }
  if (auto lack = no_quorum()) why = std::move(lack);
  if (!why) return;
  if (!refusal_) spdlog::error("{}", why->what());
  refusal_ = why;
  // The only answer that needs no quorum. On a link that keeps dropping, the next may be far off.
  core_.engine.applier().close(*why, /*answers_resends=*/!seeks_heir_ && !core_.engine.stands_by());
}

}  // namespace tidemark::group
