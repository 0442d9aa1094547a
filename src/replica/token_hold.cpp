#include "replica/token_hold.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr std::string_view kStart = ".unconfirmed.";

}  // namespace

Version hold_for_doubt(Version version) { return kVersionLimit + version; }

std::string start_of_hold(Version hold) { return fmt::format("{}{}", kStart, hold); }
std::string end_of_hold(Version hold) { return fmt::format(".confirmed.{}", hold); }

std::set<Version> standing_holds(const Revocations& list) {
  std::set<Version> holds;
  for (const std::string_view name : list.names()) {
    Version hold = 0;
    if (name.starts_with(kStart)) std::from_chars(name.begin() + kStart.size(), name.end(), hold);
    if (hold != 0 && !list.names().contains(end_of_hold(hold))) holds.insert(hold);
  }
  return holds;
}

Version hold_on(const Label& label, const std::set<Version>& holds) {
  const auto history = StoredHistory::of(label);
  if (!history) return 0;
  const Lineage& lineage = *history->lineage;
  const Version jump = lineage.latest_jump();
  const auto binding = std::ranges::find_if(holds, [&](Version hold) {
    if (hold >= kVersionLimit) return hold >= hold_for_doubt(jump);
    // Only a skip's first version counts, since it may pass over the jump of another history.
    const bool skipped =
        hold == label.version + 1 || (lineage.point_at(hold).none() && !lineage.point_at(hold - 1).none());
    return hold == jump || (hold > jump && skipped);
  });
  return binding == holds.end() ? 0 : *binding;
}

}  // namespace tidemark
