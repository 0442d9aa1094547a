#include "group/seat_keeper.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "group/logged_slice.h"

namespace tidemark::group {

void SeatKeeper::review(bool paused) {
  while (!requests_.empty()) {
    if (const Request& first = requests_.front(); first.index != 0 && core_.applied() >= first.index) {
      end_first({});
    } else if (core_.context.now() >= first.deadline) {
      end_first(std::unexpected(Error(Code::kTimeout, "no majority has confirmed that in time; try again")));
    } else {
      break;
    }
  }
  if (log_.config_index() > core_.decided()) return;
  aim_ = Aim::kNone;
  if (paused || core_.cannot_sync()) return;
  std::optional<Config> next = requested_step();
  const bool confirms = !next && (next = confirming_step());
  if (!next) next = away_step();
  if (!next) next = noting_step();
  if (!next) return;
  aim_ = confirms ? Aim::kConfirm : Aim::kOther;
  if (next->count(Seat::kPending) > log_.config().count(Seat::kPending) && !passes_trial(*next)) return;
  trial_ = 0;
  announce(*next);
  append_({.config = std::move(next)});
}

// Only the step to pending makes a quorum harder to find. It cannot be taken back, and an idle member learns
// that its disk is full only by writing.
bool SeatKeeper::passes_trial(const Config& next) {
  const Instant now = core_.context.now();
  if (trial_ != 0 && now < trial_ends_) return roster_.held(next) >= trial_;
  trial_ = log_.last() + 1;
  trial_ends_ = now + core_.context.tuning.patience;
  append_({});
  return false;
}

// Those that are present come first, since one more would add to the full house on which they may depend.
std::optional<Config> SeatKeeper::confirming_step() const {
  const Config& config = log_.config();
  const auto step_for = [&](const Process& process) {
    auto next = step_to_confirm(config, process);
    if (const Member* old = config.namesake(process); !next && old != nullptr && !roster_.reachable(old->id))
      next = step_to_replace(config, process, roster_.alone());
    return next && roster_.could_commit(*next) ? next : std::nullopt;
  };
  if (auto next = step_for(core_.self)) return next;
  const bool may_grow = !roster_.goes_alone();
  for (const bool present : {true, false}) {
    for (const auto& [id, other] : roster_.others()) {
      if (config.is_present(id) != present || !roster_.close_behind(other) || roster_.outgrown(other))
        continue;
      const bool has_place = may_grow || config.namesake(other.member) != nullptr;
      if (!config.has(id) && !(has_place && other.fit)) continue;
      // Nothing needs it yet, and it could not answer resends, or not take over.
      if ((roster_.goes_alone() || !present) && !other.ids) continue;
      // It would stop the commits that a takeover has let go on.
      if (roster_.goes_alone() && roster_.cramped(other)) continue;
      if (!core_.has_slices(other.member)) continue;
      if (auto next = step_for(other.member)) return next;
    }
  }
  return std::nullopt;
}

std::optional<Config> SeatKeeper::away_step() const {
  if (roster_.goes_alone()) return std::nullopt;
  for (const Member& member : log_.config().members) {
    if (member.id == core_.self.id) continue;
    // One that answers and cannot sync holds up a full house just as one that is silent.
    const Progress& other = roster_.others().at(member.id);
    if (core_.context.now() - other.able < core_.context.tuning.patience && !roster_.outgrown(other))
      continue;
    if (auto next = step_to_mark_away(log_.config(), member.id); next && roster_.could_commit(*next))
      return next;
  }
  return std::nullopt;
}

// So that a member which is rolled back learns of the restore id that it has had. Only while all is well,
// since an entry that cannot be committed would hold up every other step.
std::optional<Config> SeatKeeper::noting_step() const {
  const Config& config = log_.config();
  std::optional<Config> next;
  for (const Member& member : config.members) {
    const Progress* other = member.id == core_.self.id ? nullptr : &roster_.others().at(member.id);
    // One that is away need not sync the entry. It answers all the same, as when its disk is full.
    const bool sound = roster_.confirmed(member.id) && (other == nullptr || roster_.close_behind(*other));
    if (member.seat != Seat::kAway && !sound) return std::nullopt;
    const uint64_t id = other != nullptr ? other->restore_id : core_.engine.restore_id();
    if (id <= config.restore_id_of(member.name)) continue;
    if (!next) next = config;
    next->note_restore_id(member.name, id);
  }
  return next;
}

void SeatKeeper::announce(const Config& next) const {
  for (const Member& was : log_.config().members) {
    const Member* member = next.find(was.id);
    if (member == nullptr) {
      spdlog::info("{} member {}", next.has_removed(was.id) ? "removing" : "replacing", printable(was.name));
    } else if (member->seat != was.seat && member->seat != Seat::kPending) {
      spdlog::info("member {} {}", printable(member->name),
                   member->seat == Seat::kAway ? "is away" : "has caught up, and counts from now on");
    }
  }
}

void SeatKeeper::ask(std::function<std::optional<Config>()> step, Done<void> done) {
  requests_.push_back(
      {std::move(step), std::move(done), core_.context.now() + core_.context.tuning.patience});
}

void SeatKeeper::end_first(std::expected<void, Error> result) {
  Done<void> done = std::move(requests_.front().done);
  requests_.pop_front();
  done(std::move(result));
}

void SeatKeeper::end_requests() {
  while (!requests_.empty())
    end_first(std::unexpected(Error(Code::kTimeout, "the primary changed meanwhile; try again")));
}

std::optional<Config> SeatKeeper::requested_step() try {
  if (requests_.empty() || requests_.front().index != 0) return std::nullopt;
  auto next = requests_.front().step();
  if (!next) requests_.front().index = log_.config_index();
  return next;
} catch (const Error& error) {
  end_first(std::unexpected(error));
  return std::nullopt;
}

void SeatKeeper::remove(const std::string& name, Done<void> done) {
  const auto step = [this, name, id = MemberId()]() mutable -> std::optional<Config> {
    const Config& config = log_.config();
    if (config.has_removed(id)) return std::nullopt;
    const auto member = std::ranges::find(config.members, name, &Contact::name);
    if (member == config.members.end()) fail(Code::kInvalid, "no member is named {}", printable(name));
    id = member->id;
    if (id == core_.self.id)
      fail(Code::kInvalid, "{} is the primary; run `tidemark switchover` first", printable(name));
    if (config.is_pair()) {
      fail(Code::kInvalid,
           "a group has two members at least; add another before you remove {}, or to end the pair, see 'End "
           "the group' in the manual",
           printable(name));
    }
    if (roster_.alone()) {
      fail(
          Code::kInvalid,
          "a primary that commits alone removes nobody; first start a member named {}, on an empty directory "
          "if need be",
          printable(name));
    }
    auto next = step_to_remove(config, id);
    if (!next || !roster_.could_commit(*next)) {
      fail(Code::kInvalid,
           "the members that would remain have no majority that can sync; first mend or remove one that "
           "`tidemark status` shows in trouble");
    }
    return next;
  };
  ask(step, std::move(done));
}

std::optional<Config> SeatKeeper::revoking_step(std::set<std::string, std::less<>> names) const {
  Config next = log_.config();
  for (const std::string& name : next.revoked) names.erase(name);
  if (names.empty()) return std::nullopt;
  next.revoked.insert(next.revoked.end(), names.begin(), names.end());
  return next;
}

void SeatKeeper::revoke(const std::string& name, Done<void> done) {
  const auto step = [this, name] {
    Revocations().revoke(name, core_.engine.key());  // throws for a name that no token can have
    return revoking_step({name});
  };
  ask(step, std::move(done));
}

void SeatKeeper::forget(Forgetting forgetting, uint64_t edition_everywhere, Done<void> done) {
  const auto step = [=, this, noted = false]() mutable -> std::optional<Config> {
    if (std::exchange(noted, true)) return std::nullopt;
    Config next = log_.config();
    next.note_forgetting(forgetting, edition_everywhere);
    return next;
  };
  ask(step, std::move(done));
}

void SeatKeeper::define(std::string definition, Done<void> done) {
  const auto step = [this, definition = std::move(definition)]() mutable -> std::optional<Config> {
    if (definition.empty() && logged_slice(log_.config()).empty()) return std::nullopt;
    return with_logged_slice(log_.config(), std::exchange(definition, {}));
  };
  ask(step, std::move(done));
}

void SeatKeeper::share_revocations(const std::set<std::string, std::less<>>& names) {
  if (std::exchange(revocations_shared_, names.size()) == names.size() || !revoking_step(names)) return;
  ask([this, names] { return revoking_step(names); },
      [this](const std::expected<void, Error>& made) {
        if (!made) revocations_shared_ = 0;
      });
}

}  // namespace tidemark::group
