#include "group/quorum.h"

namespace tidemark::group {
namespace {

Member& seat_of(Config& config, MemberId id) { return *std::ranges::find(config.members, id, &Member::id); }

auto word_of(const Voters& voters) {
  return [&voters](MemberId id) {
    const auto found = voters.find(id);
    return Word<int>{found == voters.end() ? nullptr : &found->second};
  };
}

// Whether it has all that its seat was ever counted for, unless its disk went back unnoticed.
bool is_credible(const Config& config, const Process& process) {
  const Member* member = config.find(process.id);
  return member != nullptr && !member->passed_over && process.memory >= Memory::kWhole;
}

// Whether no commit can have been made without the candidate. Two present of three are no pair: the one that
// is passed over would go on believing so, long after the other two had their majority back.
bool may_go_alone(const Config& config, const Process& candidate, Mandate mandate) {
  if (!is_credible(config, candidate) || !config.is_present(candidate.id)) return false;
  if (mandate != Mandate::kForce) return config.is_pair() && counts(*config.find(candidate.id), candidate);
  return config.is_pair() || config.is_last_keeper(candidate.id);
}

Config opening_alone(Config config, const Process& candidate) {
  for (Member& member : config.members) member = {member, std::min(member.seat, Seat::kPending), 0, true};
  seat_of(config, candidate.id) = {candidate, Seat::kConfirmed, candidate.run};
  return config;
}

bool has_credible_majority(const Config& config, const Voters& voters) {
  return config.members.size() > 2 && config.is_majority(std::ranges::count_if(voters, [&](const auto& each) {
    return is_credible(config, each.second);
  }));
}

Config opening_by_force(Config config, const Voters& polled) {
  for (const auto& [id, process] : polled) {
    if (is_credible(config, process)) seat_of(config, id) = {process, Seat::kConfirmed, process.run};
  }
  return config;
}

}  // namespace

bool counts(const Member& member, const Process& process) {
  return member.seat == Seat::kConfirmed && process.run != 0 && member.run == process.run;
}

std::optional<Victory> judge_votes(const Config& config, const Process& candidate, Bid bid,
                                   const Voters& voters, const Voters& polled) {
  // Earlier releases made such groups. Any old image of one would be a quorum by itself.
  if (config.members.size() < 2) return std::nullopt;
  // Its election has shown that it has every commit, as would the confirmation for which the other has no
  // room.
  const Mandate trust = bid.full_partner && config.is_pair() ? Mandate::kForce : bid.mandate;
  if (bid.alone && may_go_alone(config, candidate, trust))
    return Victory{opening_alone(config, candidate), true};
  if (bid.mandate >= Mandate::kQuorum && majority_has(config, word_of(voters))) return Victory{config};
  if (bid.mandate == Mandate::kForce && has_credible_majority(config, voters))
    return Victory{opening_by_force(config, polled)};
  if (house_has(config, word_of(voters))) return Victory{config};
  return std::nullopt;
}

std::optional<Config> step_to_confirm(const Config& config, const Process& process) {
  if (std::string name = config.name_for(process.id, process.name); name != process.name) {
    Process named = process;
    named.name = std::move(name);
    return step_to_confirm(config, named);
  }
  const Member* member = config.find(process.id);
  const bool counted = member != nullptr && counts(*member, process);
  // It may have come by the name that it asks for.
  if (counted && static_cast<const Contact&>(*member) == process) return std::nullopt;
  if (config.has_removed(process.id)) return std::nullopt;
  Config next = config;
  if (member == nullptr) {
    if (config.members.size() >= kMostMembers || config.namesake(process) != nullptr) return std::nullopt;
    next.members.push_back({process, Seat::kPending, process.run});
  } else if (counted || (member->seat == Seat::kPending && member->run == process.run)) {
    seat_of(next, process.id) = {process, Seat::kConfirmed, process.run};
  } else {
    seat_of(next, process.id) = {process, Seat::kPending, process.run, member->passed_over};
  }
  return next;
}

std::optional<Config> step_to_replace(const Config& config, const Process& stranger, bool alone) {
  const Member* old = config.namesake(stranger);
  if (old == nullptr || config.has(stranger.id) || config.has_removed(stranger.id)) return std::nullopt;
  // Or the old directory and the new could each be in a full house, with no member in common but one image.
  if (old->seat != Seat::kAway && !(alone && old->passed_over)) return std::nullopt;
  Config next = config;
  seat_of(next, old->id) = {stranger, Seat::kPending, stranger.run, old->passed_over};
  return next;
}

std::optional<Config> step_to_mark_away(const Config& config, MemberId id) {
  if (!config.is_present(id) || !config.is_majority(config.present() - 1)) return std::nullopt;
  Config next = config;
  Seat& seat = seat_of(next, id).seat;
  seat = seat == Seat::kPending ? Seat::kAway : Seat::kPending;
  return next;
}

std::optional<Config> step_to_remove(const Config& config, MemberId id) {
  if (!config.has(id) || config.is_pair()) return std::nullopt;
  Config next = config;
  std::erase_if(next.members, [&](const Member& each) { return each.id == id; });
  next.removed.push_back(id);
  if (!next.is_majority(next.present())) return std::nullopt;
  const Member& member = *config.find(id);
  if (member.seat == Seat::kAway || (member.seat == Seat::kPending && member.passed_over)) return next;
  next = config;
  seat_of(next, id) = {member, Seat::kPending, member.run, true};
  return next;
}

}  // namespace tidemark::group
