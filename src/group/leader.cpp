#include "group/leader.h"

#include <spdlog/spdlog.h>

#include "fleet/frames.h"

namespace tidemark::group {

Leader::Leader(Core& core, IdExchange& ids, Instant current_at)
    : core_(core),
      ids_(ids),
      log_(core.log),
      tuning_(core.context.tuning),
      epoch_(core.context.fleet.environment.random.next() | 1U),
      opening_(log_.last() + 1),
      current_before_(current_at),
      copies_(core) {
  for (const Contact& member : log_.config().members) {
    if (member.id == core.self.id) continue;
    others_[member.id] = {
        .member = core.latest(member), .next = opening_, .probing = false, .heard = began_, .able = began_};
  }
  review_releases();
  review_ids();
  core_.engine.take_repairs(true);
  take_commits();
  // As a config, so that no change of members begins before it is committed.
  append({.config = log_.config()});
}

void Leader::resign(const Error& why) {
  core_.engine.serve_nothing("this member was the primary, and has yet to hear from the next");
  core_.engine.take_repairs(false);
  core_.engine.applier().room().note_lack(false);
  core_.engine.applier().close(why);
  for (auto& [after, done] : std::exchange(confirmations_, {}))
    done(std::unexpected(Error(Code::kLoading, "this member has stopped being the primary; connect again")));
  for (Change& change : std::exchange(changes_, {}))
    change.done(std::unexpected(Error(Code::kTimeout, "the primary changed meanwhile; try again")));
  if (const auto successor = std::exchange(successor_, nullptr)) successor->done(std::unexpected(why));
}

void Leader::take_commits() {
  core_.engine.applier().open(log_.term(), epoch_, opening_, tuning_.window_bytes);
}

void Leader::append(Entry entry) {
  entry.term = log_.term();
  entry.version = log_.version_at(log_.last());
  propose(std::make_shared<const Entry>(std::move(entry)));
}

void Leader::propose(EntryPtr entry) {
  if (entry->term != log_.term()) return;
  log_.put(log_.last() + 1, std::move(entry));
  for (auto& [id, other] : others_) send(other, false);
}

void Leader::send(Progress& to, bool even_if_empty) {
  if (!log_.promised()) return;
  if (to.next <= log_.base().index) {
    to.next = log_.base().index + 1;
    to.probing = true;
  }
  if (!even_if_empty && (to.probing || to.next > log_.last())) return;
  Append append = append_after(to, to.next - 1);
  // A member that has not answered in this term may be gone, and gets only the opening entry.
  while (!to.probing && to.next <= (to.answered ? log_.last() : opening_) &&
         (!to.answered || log_.bytes_between(to.synced, to.next - 1) < tuning_.window_bytes) &&
         has_room_for(to, to.next)) {
    append.entries.push_back(log_.at(to.next++));
  }
  if (append.entries.empty() && !even_if_empty) return;
  to.sent = core_.context.now();
  to.told_shown = append.shown;
  core_.send(to.member.fleet_address, std::move(append));
}

uint64_t Leader::next_stamp() {
  last_stamp_ = std::max(core_.context.now(), last_stamp_ + Duration(1));
  return last_stamp_.time_since_epoch().count();
}

Append Leader::append_after(const Progress& to, Index previous) {
  return {.to = to.member.id,
          .previous = previous,
          .previous_term = log_.term_at(previous),
          .oldest = previous == log_.base().index,
          .shown = core_.applied(),
          // Without a majority it asks for no promise, or those that still hear it could never replace it.
          .stamp = in_touch() ? next_stamp() : 0,
          .serving = !core_.engine.stands_by(),
          .echo = to.clock,
          .committed = core_.decided(),
          .seeks_heir = seeks_heir_,
          .ids = ids_.own(),
          .ids_since = log_.state().ids_since,
          .withholds = withholds_from(to),
          .room_wanted = holds_up_a_commit(to) ? core_.engine.applier().room().wanted() : 0};
}

// Or a commit that takes long to send would pass for silence.
void Leader::beat_past_entries(Progress& to) {
  const Instant now = core_.context.now();
  if (to.probing || to.synced < log_.base().index || now - to.beaten_past < tuning_.heartbeat) return;
  if (to.next <= to.synced || log_.bytes_between(to.synced, to.next - 1) < tuning_.piece_bytes / 4) return;
  to.beaten_past = now;
  core_.send(to.member.fleet_address, append_after(to, to.synced), Route::kSide);
}

std::vector<Contact> Leader::answering() const {
  std::vector<Contact> members;
  for (const auto& [id, other] : others_) {
    if (reachable(id)) members.push_back(other.member);
  }
  return members;
}

void Leader::send_to_all(const Content& content) {
  for (const Contact& member : answering()) core_.send(member.fleet_address, content);
}

void Leader::take(const Contact& from, const Appended& answer) {
  const auto found = others_.find(from.id);
  if (found == others_.end()) return;
  Progress& other = found->second;
  if (hindrance(from.id)) other.caught_up = false;
  const bool first = !std::exchange(other.answered, true);
  other.member = from;
  other.clock = answer.clock;
  other.room = answer.room;
  other.could_claim = answer.could_claim;
  other.trouble.reset();
  if (!answer.trouble.empty())
    other.trouble = Error(answer.no_space ? Code::kNoSpace : Code::kReadOnly, plain_text(answer.trouble));
  other.heard = core_.context.now();
  other.promised = std::max(other.promised, Instant(Duration(answer.stamp)));
  // It may have been rolled back, and lack what it once answered for.
  if (answer.retry_at) other.synced = std::min(other.synced, *answer.retry_at);
  other.synced = std::max(other.synced, std::min(answer.synced, log_.last()));
  other.fit = answer.fit && !answer.retry_at;
  other.version = answer.version;
  other.ids = answer.ids;
  other.decided = answer.decided;
  other.applied = std::min(answer.applied, log_.last());
  const Index next =
      answer.retry_at ? std::clamp(*answer.retry_at, log_.base().index, log_.last()) + 1 : other.next;
  const bool moved = std::exchange(other.next, next) != next;
  other.probing = answer.retry_at.has_value();
  review_releases();
  if (first) review_ids();
  if (!hindrance(from.id)) other.able = other.heard;
  other.caught_up |= close_behind(other);
  send(other, moved || first);
  advance();
}

// One that is down gets these entries later.
void Leader::review_releases() {
  core_.engine.applier().note_older_member(std::ranges::any_of(others_, [&](const auto& each) {
    return each.second.answered ? each.second.older() : !core_.upgraded.contains(each.first);
  }));
}

void Leader::take(const Contact& from, CopyRequest request) {
  const auto other = others_.find(from.id);
  // Only its answers tell its release. It asks again.
  if (other == others_.end() || !other->second.answered) return;
  // The copy would replace ids that only it may have.
  if (log_.config().has(from.id) && ids_.wants(from.id, other->second.ids)) return;
  copies_.take(from, std::move(request), other->second.older());
}

Index Leader::synced_by(MemberId id) const {
  return id == core_.self.id ? log_.synced() : others_.at(id).synced;
}

Index Leader::held_by_majority() const {
  return log_.config().majority_has([&](MemberId id) { return synced_by(id); });
}

void Leader::advance() {
  // An acknowledged commit is in the primary's own log too.
  const Index held = std::min(held_by_majority(), log_.synced());
  // An entry of an earlier term can be replaced although a majority has it, until one of this term follows
  // it.
  const Index before = core_.decided();
  core_.note_decided(held >= opening_ ? held : 0);
  const auto answers = [&](const Contact& member) { return reachable(member.id); };
  if (!leaves_one_behind() && std::ranges::all_of(log_.config().members, answers)) {
    core_.commit(core_.decided());
  } else {
    // Before any client is answered, so that whoever outlives this member can tell the coordinator.
    for (auto& [id, other] : others_) {
      if (core_.decided() > before && reachable(id) && !other.probing) send(other, true);
    }
    core_.commit(std::min(core_.decided(), log_.config().majority_has([&](MemberId id) {
      return id == core_.self.id ? UINT64_MAX : others_.at(id).decided;
    })));
  }
  review_changes();
  review_duty();
  review_confirmations();
}

bool Leader::reachable(MemberId id) const {
  const auto other = others_.find(id);
  return id == core_.self.id || (other != others_.end() && other->second.answered &&
                                 core_.context.now() - other->second.heard < tuning_.silence);
}

std::optional<Error> Leader::hindrance(MemberId id) const {
  if (id == core_.self.id) return core_.cannot_sync();
  if (!reachable(id)) return Error(Code::kReadOnly, "it cannot be reached");
  const Progress& other = others_.at(id);
  if (other.trouble || !other.probing) return other.trouble;
  return Error(Code::kReadOnly, "it lacks earlier entries, and is catching up");
}

// The entry that is being applied does not count, since it may be of any size.
bool Leader::has_backlog(Index applied, Index up_to) const {
  return applied < up_to && log_.bytes_between(applied + 1, up_to) > tuning_.backlog_bytes;
}

void Leader::wait_for_those_behind() {
  unsigned divisor = 1;
  for (const auto& [id, other] : others_) {
    const unsigned copies = copies_.in_a_row(id);
    const bool behind = has_backlog(other.applied, core_.applied()) ||
                        log_.bytes_between(other.synced, core_.committed()) > tuning_.window_bytes;
    if (!reachable(id) || (!other.fit && copies == 0) || !behind) continue;
    if (other.trouble && other.trouble->code() == Code::kNoSpace) continue;
    copies_.keep_entries_for(id);
    const bool far = log_.bytes_between(other.applied, core_.applied()) > tuning_.kept_bytes / 4;
    divisor = std::max({divisor, far ? 4U : 2U, 1U << copies});
  }
  Applier& applier = core_.engine.applier();
  const Applier::Queue queue = applier.queue();
  // Batches that fill the window go no faster to one that is behind than they are made.
  const bool queued = queue.commits >= tuning_.queued_commits ||
                      queue.bytes >= std::min(tuning_.backlog_bytes, tuning_.window_bytes / 2);
  applier.hold(throttle_.holds({core_.context.now(), log_.bytes_to(log_.last()), queued, divisor}));
  if (throttle_.active() && !std::exchange(told_of_throttle_, true))
    spdlog::info("commits arrive faster than a member can catch up, so they are slowed while it is behind");
}

void Leader::watch_disk() {
  const bool idle = core_.engine.applier().activity() == Applier::Activity::kIdle;
  const Index held = held_by_majority();
  switch (disk_watch_.take({.busy = !idle || core_.applied() < core_.committed() || log_.synced() < held,
                            .applied = core_.applied(),
                            .synced = log_.synced(),
                            .held = held,
                            .last = log_.last(),
                            .unsynced_bytes = log_.bytes_between(log_.synced(), log_.last())})) {
    case DiskWatch::Verdict::kNone:
      break;
    case DiskWatch::Verdict::kProbe:
      if (!refusal_ && !successor_) append({});
      break;
    case DiskWatch::Verdict::kHung:
      core_.note_hung();
      break;
  }
}

bool Leader::close_behind(const Progress& progress) const {
  return reachable(progress.member.id) && progress.fit &&
         progress.synced >= std::max(opening_, log_.base().index) &&
         log_.bytes_between(progress.synced, core_.committed()) <= tuning_.window_bytes;
}

bool Leader::could_succeed(const Progress& progress) const {
  return log_.config().has(progress.member.id) && close_behind(progress) &&
         !has_backlog(progress.applied, core_.applied());
}

bool Leader::in_touch() const {
  const Instant now = core_.context.now();
  return now - log_.config().majority_has([&](MemberId id) {
    return id == core_.self.id ? now : others_.at(id).heard;
  }) < tuning_.silence;
}

bool Leader::can_commit() const {
  const Instant now = core_.context.now();
  return now - log_.config().majority_has([&](MemberId id) {
    return id == core_.self.id ? now : others_.at(id).able;
  }) < tuning_.silence;
}

bool Leader::leaves_one_behind() const {
  return std::ranges::any_of(others_, [&](const auto& each) {
    return log_.config().has(each.first) && each.second.synced < committed_before_.front();
  });
}

std::optional<Error> Leader::unfit() const {
  if (auto why = core_.unfit(); why || log_.config().has(core_.self.id)) return why;
  return Error(Code::kReadOnly, "it has been removed from the group");
}

// With no successor, stepping down would only end its reads, and its commits once it is fit again.
bool Leader::should_give_way() const {
  const auto why = refusal_ ? unfit() : std::nullopt;
  if (!why || why->code() == Code::kFenced) return why.has_value();
  const Config& config = log_.config();
  const auto could_vote = [&](MemberId id) {
    return (id == core_.self.id ? !core_.cannot_sync() : reachable(id) && !others_.at(id).trouble) ? 1 : 0;
  };
  return config.majority_has(could_vote) == 1 && std::ranges::any_of(others_, [&](const auto& each) {
           const auto& [id, other] = each;
           return config.has(id) && reachable(id) && other.fit && other.synced == log_.last() &&
                  other.could_claim.value_or(core_.registry.trouble().empty());
         });
}

Instant Leader::current_at() const {
  return established() ? std::clamp(promised(), current_before_, core_.context.now()) : current_before_;
}

Instant Leader::promised() const {
  return log_.config().majority_has(
      [&](MemberId id) { return id == core_.self.id ? Instant::max() : others_.at(id).promised; });
}

void Leader::confirm(Done<void> done) {
  confirmations_.emplace_back(last_stamp_, std::move(done));
  review_confirmations();
}

// One round is under way at a time, and serves all who waited as it began.
void Leader::review_confirmations() {
  while (!confirmations_.empty()) {
    const bool confirmed = promised() > confirmations_.front().first;
    if (!confirmed && in_touch()) break;
    Done<void> done = std::move(confirmations_.front().second);
    confirmations_.pop_front();
    done(confirmed ? std::expected<void, Error>()
                   : std::unexpected(
                         Error(Code::kLoading, "this primary has lost touch with a majority of its group")));
  }
  if (confirmations_.empty() || confirmations_.front().first <= asked_after_) return;
  asked_after_ = last_stamp_;
  for (auto& [id, other] : others_) send(other, true);
}

void Leader::review_duty() {
  if (established() && log_.config().has(core_.self.id)) {
    const Instant promised = this->promised();
    // The rest of the promise covers clocks that run at different speeds.
    if (promised != Instant())
      core_.engine.serve_as_primary(promised == Instant::max() ? promised
                                                               : promised + tuning_.silence / 5 * 4);
  }
  if (refusal_ && can_commit() && !unfit()) {
    spdlog::info("taking commits again");
    refusal_.reset();
    take_commits();
    if (successor_ && successor_->term != 0) core_.engine.applier().pause();
  }
}

void Leader::tick() {
  const Instant now = core_.context.now();
  std::erase_if(others_, [&](const auto& each) {
    // One that is being removed is told so.
    return !log_.config().has(each.first) &&
           (now - each.second.heard > tuning_.patience ||
            std::ranges::count(log_.config_at(core_.committed()).removed, each.first) != 0);
  });
  for (auto& [id, other] : others_) {
    send(other, now - other.sent >= tuning_.heartbeat || other.told_shown < core_.applied());
    beat_past_entries(other);
  }
  if (now >= next_sample_) {
    committed_before_ = {committed_before_.back(), core_.committed()};
    next_sample_ = now + tuning_.heartbeat;
  }
  copies_.tick();
  wait_for_those_behind();
  pass_on_if_behind();
  watch_disk();
  review_lost_ids();
  review_ids();
  review_room();
  review_switchover();
  advance();
  review_refusal();
}

std::optional<Error> Leader::no_majority() const {
  if (can_commit()) return std::nullopt;
  Code code = Code::kReadOnly;
  std::string reasons;
  for (const Contact& member : log_.config().members) {
    const auto why = hindrance(member.id);
    if (!why) continue;
    if (why->code() == Code::kNoSpace) code = Code::kNoSpace;
    reasons += fmt::format("{} ({}), ", member.name, why->what());
  }
  return Error(code,
               fmt::format("this primary has no majority that can sync, for want of {}so bring a member "
                           "back{}",
                           reasons, in_touch() ? "" : ", or see 'A majority is gone' in the manual"));
}

void Leader::review_refusal() {
  std::optional<Error> why = unfit();
  if (seeks_heir_ != why.has_value()) {
    seeks_heir_ = why.has_value();
    for (auto& [id, other] : others_) send(other, true);
  }
  if (why) why = Error(why->code(), fmt::format("this primary takes no commits, since {}", why->what()));
  if (auto lack = no_majority()) why = std::move(lack);
  if (!why) return;
  if (!refusal_) spdlog::error("{}", why->what());
  refusal_ = why;
  core_.engine.applier().close(*why);
}

std::vector<GroupRow> Leader::rows() const {
  std::vector<GroupRow> rows;
  const auto add = [&](const Contact& member, Version version, Duration silence, bool caught_up) {
    const bool self = member.id == core_.self.id;
    const auto why = hindrance(member.id);
    std::string trouble = why ? why->what() : "";
    if (!why && !caught_up) trouble = "it is catching up";
    rows.push_back({member.name, member.fleet_address, member.client_address, member.http_address, self,
                    self && established(), log_.config().has(member.id), trouble.empty(), version,
                    to_millis(silence), trouble});
  };
  add(core_.self, log_.version_at(log_.synced()), {}, true);
  for (const auto& [id, other] : others_) {
    if (log_.config().has(id) || reachable(id))
      add(other.member, other.version, core_.context.now() - other.heard, other.caught_up);
  }
  return rows;
}

}  // namespace tidemark::group
