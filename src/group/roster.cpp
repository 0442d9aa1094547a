#include "group/roster.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {
namespace {

constexpr const char* kStranger = "it runs without its log, and so has no seat";

std::optional<int> only_if(bool holds) { return holds ? std::optional(1) : std::nullopt; }

}  // namespace

Roster::Roster(Core& core, const Voters& polled, bool alone)
    : core_(core),
      log_(core.log),
      tuning_(core.context.tuning),
      opening_(log_.last() + 1),
      began_(core.context.now()),
      house_from_(opening_),
      alone_(alone ? Alone::kOnceRecorded : Alone::kNo) {
  for (const Member& member : log_.config().members) {
    if (member.id == core.self.id) continue;
    const auto voter = polled.find(member.id);
    others_[member.id] = {.member = voter != polled.end() ? voter->second : Process{member},
                          .next = opening_,
                          .probing = false,
                          .heard = began_,
                          .able = began_};
  }
}

Progress* Roster::tracked(const Process& process) {
  const auto found = others_.find(process.id);
  return found != others_.end() && found->second.member.run == process.run ? &found->second : nullptr;
}

// It keeps to a run that still answers, or clones would take turns for ever.
bool Roster::prefers(const Process& process, bool answers) const {
  const auto found = others_.find(process.id);
  if (found == others_.end()) return !answers && process.id != core_.self.id;
  const Progress& old = found->second;
  const Member* seat = log_.config().find(process.id);
  return old.member.run == 0 || !is_recent(old, old.heard) ||
         (answers && old.member.fleet_address == process.fleet_address) ||
         (seat != nullptr && seat->seat == Seat::kConfirmed && seat->run == process.run);
}

Progress& Roster::turn_to(const Process& process) {
  house_from_ = log_.last() + 1;
  Progress& other = others_.try_emplace(process.id, Progress{.next = house_from_}).first->second;
  return other = {.member = process,
                  .next = other.next,
                  .most_synced = other.most_synced,
                  .tracked_since = core_.context.now(),
                  .heard = core_.context.now(),
                  .able = other.able,
                  .round_trip = other.round_trip};
}

void Roster::forget_those_gone() {
  std::erase_if(others_, [&](const auto& each) {
    const auto& [id, other] = each;
    if (log_.config().has(id)) return false;
    // One that is being removed is told so, as is one whose name another has got first.
    const Member* namesake = log_.config().namesake(other.member);
    return core_.context.now() - other.heard > tuning_.patience ||
           (namesake != nullptr && reachable(namesake->id)) || core_.decided_config().has_removed(id);
  });
}

void Roster::excuse_own_stall() {
  const Instant now = core_.context.now();
  const Duration stall = now - std::exchange(ticked_, now) - tuning_.heartbeat;
  if (stall <= Duration()) return;
  for (auto& [id, other] : others_) other.able = std::min(other.able + stall, now);
}

void Roster::review_alone() {
  const Config& config = log_.config();
  if (alone_ != Alone::kNo && config.is_majority(config.count(Seat::kConfirmed))) {
    spdlog::info("commits wait for a majority again");
    alone_ = Alone::kNo;
  } else if (awaits_record() && (!core_.registry || core_.recorded().term == log_.term())) {
    spdlog::warn("this primary commits alone, until another member has caught up");
    alone_ = Alone::kYes;
  }
}

template <class T>
T Roster::proven(const Config& config, T own, T Progress::* field, Index house_from) const {
  if (is_alone_in(config)) return own;
  const auto having = [&](Index entry) {
    return [&, entry](MemberId id) -> std::optional<T> {
      if (id == core_.self.id) return own;
      const auto other = others_.find(id);
      if (other == others_.end() || other->second.synced < entry) return std::nullopt;
      return other->second.*field;
    };
  };
  return std::max(majority_has(config, word_of(having(0))), house_has(config, word_of(having(house_from))))
      .value_or(T());
}

Index Roster::held(const Config& config) const {
  return proven(config, log_.synced(), &Progress::synced, house_from_);
}

Index Roster::held_by_confirmed(const Config& config) const {
  return proven(config, log_.synced(), &Progress::synced, UINT64_MAX);
}

Instant Roster::promised() const {
  return proven(log_.config(), Instant::max(), &Progress::promised, house_from_);
}

// On a long way, each packet that is lost costs some round trips.
bool Roster::is_recent(const Progress& other, Instant time) const {
  const Duration extra = std::min(8 * other.round_trip.value_or(Duration()), 2 * tuning_.silence);
  return core_.context.now() - time < tuning_.silence + extra;
}

bool Roster::lately(Instant Progress::* field) const {
  const auto recent = [&](MemberId id) {
    return only_if(id == core_.self.id || is_recent(others_.at(id), others_.at(id).*field));
  };
  return by_quorum(recent).has_value();
}

bool Roster::has_answered_since(Instant time) const {
  const auto answered = [&](MemberId id) {
    return only_if(id == core_.self.id || (others_.at(id).answered && others_.at(id).heard >= time));
  };
  return by_quorum(answered).has_value();
}

bool Roster::could_commit(const Config& config) const {
  return by_quorum([&](MemberId id) { return only_if(!hindrance(id)); }, config).has_value();
}

bool Roster::waits_for(MemberId id) const {
  const Config& config = log_.config();
  const auto is_due = [&](const Member& seat) {
    return !core_.is_confirmed(process(seat.id)) &&
           (seat.id == id || seat.id == core_.self.id || close_behind(others_.at(seat.id)));
  };
  if (core_.decided() >= opening_ && std::ranges::none_of(config.members, is_due)) return false;
  if (id == core_.self.id) return true;
  return config.is_present(id) &&
         log_.bytes_between(others_.at(id).synced, log_.last()) <= core_.engine.files().most_urgent_bytes() &&
         !by_quorum([&](MemberId each) { return only_if(each != id && !hindrance(each)); });
}

bool Roster::outgrown(const Progress& other) const {
  const uint64_t lacking = log_.bytes_between(other.synced, log_.last());
  const bool full = other.trouble && other.trouble->code() == Code::kNoSpace;
  return !other.probing && lacking > core_.engine.files().most_urgent_bytes() / 2 &&
         (full || !other.room.could_have(log_.bytes_between(other.next - 1, log_.last())));
}

bool Roster::cramped(const Progress& other) const {
  const uint64_t own = core_.engine.applier().room().own();
  const uint64_t needed = core_.engine.room().needed_by_put();
  const uint64_t least = own > needed ? needed : 0;
  return !other.room.could_have(least + std::min(MemberRoom::kLittleBytes, (own - least) / 2));
}

bool Roster::could_elect() const {
  const auto could_vote = [&](MemberId id) {
    return only_if(id == core_.self.id ? !core_.cannot_sync() : reachable(id) && !others_.at(id).trouble);
  };
  return quorum_has(log_.config(), word_of(could_vote)).has_value();
}

const Process& Roster::process(MemberId id) const {
  return id == core_.self.id ? core_.self : others_.at(id).member;
}

bool Roster::may_have_restarted(const Progress& other) const {
  return other.answered && core_.peers.lost_since(other.member.fleet_address, other.heard);
}

bool Roster::confirmed(MemberId id) const {
  return core_.log.config().has(id) && core_.is_confirmed(process(id)) &&
         (id == core_.self.id || !may_have_restarted(others_.at(id)));
}

bool Roster::late(const Progress& other) const {
  return core_.context.now() - std::max({other.promised, other.tracked_since, began_}) > tuning_.silence;
}

bool Roster::reachable(MemberId id) const {
  const auto other = others_.find(id);
  return id == core_.self.id ||
         (other != others_.end() && other->second.answered && is_recent(other->second, other->second.heard));
}

std::optional<Error> Roster::hindrance(MemberId id) const {
  if (id == core_.self.id) return core_.cannot_sync();
  if (!reachable(id))
    return Error(Code::kReadOnly,
                 log_.config().has(id) && is_being_replaced(id) ? kStranger : "it cannot be reached");
  const Progress& other = others_.at(id);
  if (other.trouble || !other.probing) return other.trouble;
  return Error(Code::kReadOnly, "it lacks earlier entries, and is catching up");
}

bool Roster::has_backlog(Index applied, Index up_to) const {
  return applied < up_to && log_.bytes_between(applied + 1, up_to) > tuning_.backlog_bytes;
}

bool Roster::close_behind(const Progress& other) const {
  return !hindrance(other.member.id) && other.synced >= std::max(opening_, log_.base().index) &&
         log_.bytes_between(other.synced, core_.committed()) <= tuning_.window_bytes;
}

bool Roster::could_succeed(const Progress& other) const {
  const auto is_able = [&](const Progress& one) {
    return log_.config().is_present(one.member.id) && one.fit && close_behind(one) &&
           !has_backlog(one.applied, core_.applied());
  };
  // Few bytes can be minutes of cold reads. The quickest is never far behind, since commits keep to its pace.
  const auto is_prompt = [&](const Progress& one) { return one.applied + 1 >= core_.applied_before(); };
  return is_able(other) && (is_prompt(other) || std::ranges::none_of(others_, [&](const auto& each) {
                              return is_able(each.second) && is_prompt(each.second);
                            }));
}

std::vector<Contact> Roster::answering() const {
  std::vector<Contact> members;
  for (const auto& [id, other] : others_) {
    if (reachable(id)) members.push_back(other.member);
  }
  return members;
}

bool Roster::is_being_replaced(MemberId id) const {
  const Config& config = log_.config();
  return std::ranges::any_of(answering(), [&](const Contact& each) {
    return !config.has(each.id) && config.namesake(each) == config.find(id);
  });
}

std::vector<GroupRow> Roster::rows() const {
  const auto row_of = [&](MemberId id, bool caught_up) {
    const Member* unheard = process(id).run == 0 ? log_.config().find(id) : nullptr;
    GroupRow row = core_.row_of(unheard != nullptr ? Process{*unheard, unheard->run} : process(id));
    const auto why = hindrance(id);
    if (why || !caught_up) row.trouble = why ? why->what() : "it is catching up";
    if (!log_.config().has(id) && !can_commit()) row.trouble = kStranger;
    row.reachable = row.trouble.empty();
    return row;
  };
  std::vector rows{row_of(core_.self.id, true)};
  rows.front().in_step = true;
  for (const auto& [id, other] : others_) {
    if (!reachable(id) && (!log_.config().has(id) || is_being_replaced(id))) continue;
    GroupRow& row = rows.emplace_back(row_of(id, other.caught_up));
    row.version = other.version;
    // A backlog that is small in bytes can take seconds with a cold cache.
    row.in_step = could_succeed(other) && other.applied >= house_from_;
    row.last_contact_ms =
        to_millis(core_.context.now() - (other.answered ? other.heard : core_.last_heard(id)));
    // A rolling restart must not take the last run's confirmation for the next one's.
    if (may_have_restarted(other)) row.counts = false;
  }
  return rows;
}

}  // namespace tidemark::group
