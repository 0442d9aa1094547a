#include "group/leader.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {

Leader::Leader(Core& core)
    : core_(core),
      log_(core.log),
      tuning_(core.context.tuning),
      epoch_(core.context.fleet.environment.random.next() | 1U),
      opening_(log_.last() + 1),
      copies_(core) {
  for (const Contact& member : log_.config().members) {
    if (member.id == core.self.id) continue;
    others_[member.id] = {
        .member = core.latest(member), .next = opening_, .probing = false, .heard = core.context.now()};
  }
  take_commits();
  // As a config, so that no change of members begins before it is committed.
  append({.config = log_.config()});
}

void Leader::resign(const Error& why) {
  core_.engine.serve_nothing("this member was the primary, and has yet to hear from the next");
  core_.engine.applier().close(why);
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
         (!to.answered || log_.bytes_between(to.synced, to.next - 1) < tuning_.window_bytes)) {
    append.entries.push_back(log_.at(to.next++));
  }
  if (append.entries.empty() && !even_if_empty) return;
  to.sent = core_.context.now();
  to.told_shown = append.shown;
  core_.send(to.member.fleet_address, std::move(append));
}

Append Leader::append_after(const Progress& to, Index previous) const {
  return {.to = to.member.id,
          .previous = previous,
          .previous_term = log_.term_at(previous),
          .oldest = previous == log_.base().index,
          .shown = core_.applied(),
          // Without a majority it asks for no promise, or those that still hear it could never replace it.
          .stamp = in_touch() ? static_cast<uint64_t>(core_.context.now().time_since_epoch().count()) : 0,
          .serving = !core_.engine.stands_by()};
}

// Or a commit that takes long to send would pass for silence.
void Leader::beat_past_entries(Progress& to) {
  const Instant now = core_.context.now();
  if (to.probing || to.synced < log_.base().index || now - to.beaten_past < tuning_.heartbeat) return;
  if (to.next <= to.synced || log_.bytes_between(to.synced, to.next - 1) < tuning_.piece_bytes / 4) return;
  to.beaten_past = now;
  core_.send(to.member.fleet_address, append_after(to, to.synced), Route::kSide);
}

void Leader::send_to_all(const Content& content) {
  for (const auto& [id, other] : others_) {
    if (reachable(id)) core_.send(other.member.fleet_address, content);
  }
}

void Leader::take(const Contact& from, const Appended& answer) {
  const auto found = others_.find(from.id);
  if (found == others_.end()) return;
  Progress& other = found->second;
  other.member = from;
  other.answered = true;
  other.heard = core_.context.now();
  other.promised = std::max(other.promised, Instant(Duration(answer.stamp)));
  other.synced = std::max(other.synced, std::min(answer.synced, log_.last()));
  other.fit = answer.fit && !answer.retry_at;
  other.version = answer.version;
  other.applied = std::min(answer.applied, log_.last());
  const Index next =
      answer.retry_at ? std::clamp(*answer.retry_at, log_.base().index, log_.last()) + 1 : other.next;
  const bool moved = std::exchange(other.next, next) != next;
  other.probing = answer.retry_at.has_value();
  send(other, moved);
  advance();
}

void Leader::advance() {
  const Index held = log_.config().majority_has(
      [&](MemberId id) { return id == core_.self.id ? log_.synced() : others_.at(id).synced; });
  // Entries stay in memory until it has synced them, so it goes only so far without its own disk.
  const bool far_ahead = log_.bytes_between(log_.synced(), held) > tuning_.kept_bytes;
  // An entry of an earlier term can be replaced although a majority has it, until one of this term follows
  // it.
  core_.commit(held >= opening_ ? held : 0, far_ahead ? Core::Apply::kOnceSynced : Core::Apply::kAtOnce);
  review_changes();
  review_duty();
}

bool Leader::reachable(MemberId id) const {
  const auto other = others_.find(id);
  return id == core_.self.id || (other != others_.end() && other->second.answered &&
                                 core_.context.now() - other->second.heard < tuning_.silence);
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
  const Applier::Activity activity = core_.engine.applier().activity();
  if (activity == Applier::Activity::kRehearsing) core_.note_rehearsing();
  switch (
      disk_watch_.take({.busy = activity != Applier::Activity::kIdle || core_.applied() < core_.committed(),
                        .applied = core_.applied(),
                        .synced = log_.synced(),
                        .committed = core_.committed(),
                        .last = log_.last(),
                        .unsynced_bytes = log_.bytes_between(log_.synced(), log_.last())})) {
    case DiskWatch::Verdict::kNone:
      break;
    case DiskWatch::Verdict::kProbe:
      if (!refusal_ && !successor_) append({});
      break;
    case DiskWatch::Verdict::kFarBehind:
      if (successor_) break;
      spdlog::warn("this primary's disk is far behind the standbys', so it asks one to take over");
      switchover({}, [](const std::expected<std::string, Error>& /*successor*/) {});
      break;
    case DiskWatch::Verdict::kHung:
      // Or a short stall would leave the group without a primary until the coordinator is back.
      if (core_.registry.trouble().empty()) core_.note_hung();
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

bool Leader::should_give_way() const {
  if (!refusal_) return false;
  const auto unfit = core_.unfit();
  return unfit && (unfit->code() == Code::kFenced ||
                   std::ranges::any_of(log_.config().members, [&](const Contact& member) {
                     return member.id != core_.self.id && reachable(member.id) && others_.at(member.id).fit;
                   }));
}

Instant Leader::promised() const {
  return log_.config().majority_has(
      [&](MemberId id) { return id == core_.self.id ? Instant::max() : others_.at(id).promised; });
}

void Leader::review_duty() {
  if (established()) {
    const Instant promised = this->promised();
    // The rest of the promise covers clocks that run at different speeds.
    if (promised != Instant())
      core_.engine.serve_as_primary(promised == Instant::max() ? promised
                                                               : promised + tuning_.silence / 5 * 4);
  }
  if (refusal_ && in_touch() && !core_.unfit()) {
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
  copies_.tick();
  wait_for_those_behind();
  pass_on_if_behind();
  watch_disk();
  review_switchover();
  advance();

  std::optional<Error> why = core_.unfit();
  if (why) why = Error(why->code(), fmt::format("this primary takes no commits, since {}", why->what()));
  if (!in_touch()) {
    std::string silent;
    for (const Contact& member : log_.config().members) {
      if (!reachable(member.id)) silent += (silent.empty() ? "" : ", ") + member.name;
    }
    why = Error(Code::kReadOnly,
                fmt::format("this primary has no majority, since it cannot reach {}; bring a member back, "
                            "or see 'A majority is gone' in the manual",
                            silent));
  }
  if (!why) return;
  if (!refusal_) spdlog::error("{}", why->what());
  refusal_ = why;
  core_.engine.applier().close(*why);
}

std::vector<GroupRow> Leader::rows() const {
  std::vector<GroupRow> rows;
  const auto add = [&](const Contact& member, Version version, Duration silence) {
    const bool self = member.id == core_.self.id;
    rows.push_back({member.name, member.fleet_address, member.client_address, member.http_address, self,
                    self && established(), log_.config().has(member.id), reachable(member.id), version,
                    to_millis(silence)});
  };
  add(core_.self, log_.version_at(log_.synced()), {});
  for (const auto& [id, other] : others_) {
    if (log_.config().has(id) || reachable(id))
      add(other.member, other.version, core_.context.now() - other.heard);
  }
  return rows;
}

}  // namespace tidemark::group
