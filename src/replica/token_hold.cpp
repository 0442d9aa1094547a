#include "replica/token_hold.h"

#include <fmt/format.h>

#include <charconv>

#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr std::string_view kStart = ".unconfirmed.";

std::set<Version> all_holds(const Revocations& list) {
  std::set<Version> jumps;
  for (const std::string_view name : list.names()) {
    Version jump = 0;
    if (name.starts_with(kStart)) std::from_chars(name.begin() + kStart.size(), name.end(), jump);
    if (jump != 0) jumps.insert(jump);
  }
  return jumps;
}

}  // namespace

Version jump_of(const Label& label) {
  const auto history = StoredHistory::of(label);
  return history ? history->lineage->latest_jump() : 0;
}

std::string start_of_hold(Version jump) { return fmt::format("{}{}", kStart, jump); }
std::string end_of_hold(Version jump) { return fmt::format(".confirmed.{}", jump); }

std::set<Version> standing_holds(const Revocations& list) {
  std::set<Version> jumps = all_holds(list);
  std::erase_if(jumps, [&](Version jump) { return list.names().contains(end_of_hold(jump)); });
  return jumps;
}

bool last_hold_stands(const Revocations& list) {
  const std::set<Version> jumps = all_holds(list);
  return !jumps.empty() && !list.names().contains(end_of_hold(*jumps.rbegin()));
}

}  // namespace tidemark
