// Whose word counts, and how a seat changes. These rules are pure, and docs/internals/group-protocol.md gives
// their reasons. A quorum is either of:
//   a majority   of all seats, each by the run for which it is confirmed
//   a full house of every seat that is not away, each by any run on its own directory
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>

#include "group/config.h"

namespace tidemark::group {

// Whether that process of the member counts toward a majority.
[[nodiscard]] bool counts(const Member& member, const Process& process);

// What one process of a seat has reached. The next three take a function that gives this for a MemberId.
template <class T>
struct Word {
  const Process* process = nullptr;  // null if none has spoken
  T value{};
};

// The highest value that a majority has reached, or nothing.
template <class WordOf>
[[nodiscard]] auto majority_has(const Config& config, const WordOf& word_of) {
  using Value = decltype(word_of(MemberId()).value);
  std::vector<Value> values;
  values.reserve(config.members.size());
  for (const Member& member : config.members) {
    const auto word = word_of(member.id);
    if (word.process != nullptr && counts(member, *word.process)) values.push_back(word.value);
  }
  if (!config.is_majority(values.size())) return std::optional<Value>();
  std::ranges::sort(values, std::greater());
  return std::optional<Value>(values[config.members.size() / 2]);
}

// The highest value that a full house has reached, or nothing.
template <class WordOf>
[[nodiscard]] auto house_has(const Config& config, const WordOf& word_of) {
  using Least = std::optional<decltype(word_of(MemberId()).value)>;
  Least least;
  for (const Member& member : config.members) {
    if (member.seat == Seat::kAway) continue;
    const auto word = word_of(member.id);
    if (word.process == nullptr) return Least();
    least = std::min(least.value_or(word.value), word.value);
  }
  return least;
}

template <class WordOf>
[[nodiscard]] auto quorum_has(const Config& config, const WordOf& word_of) {
  return std::max(majority_has(config, word_of), house_has(config, word_of));
}

// One process for each seat that agrees.
using Voters = std::map<MemberId, Process>;

// How much an election may do. Each allows what those before it do.
enum class Mandate : uint8_t {
  kFullHouse,
  kQuorum,
  kForce,  // to trust the disks
};

struct Bid {
  Mandate mandate = Mandate::kFullHouse;
  bool alone = false;  // an operator has told this very process to take over
  // It is the elected primary, and the other of a pair answers it, but has no room for its entries.
  bool full_partner = false;
};

struct Victory {
  Config opening;      // for the term's first entry
  bool alone = false;  // it commits without the others, until a majority is confirmed
};

// How a candidate wins with these votes, or nothing. `polled` are all who were willing, and has the voters.
[[nodiscard]] std::optional<Victory> judge_votes(const Config& config, const Process& candidate, Bid bid,
                                                 const Voters& voters, const Voters& polled);

// The next step of one seat, which always leads through pending. Nothing if it is there, or may not go there.
[[nodiscard]] std::optional<Config> step_to_confirm(const Config& config, const Process& process);
// For a directory with no seat, and the name or address of one. `alone` is whether the primary commits alone.
[[nodiscard]] std::optional<Config> step_to_replace(const Config& config, const Process& stranger,
                                                    bool alone);
[[nodiscard]] std::optional<Config> step_to_mark_away(const Config& config, MemberId id);
[[nodiscard]] std::optional<Config> step_to_remove(const Config& config, MemberId id);

}  // namespace tidemark::group
