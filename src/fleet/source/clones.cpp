#include "fleet/source/clones.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark {

void Clones::see(const FollowerReport& follower) {
  const FollowerRow& row = follower.row;
  // A node of 0.1.0 names no run.
  if (follower.run == 0 || row.state == NodeState::kAbsent || runs_.size() >= 2 * kMostKnownFollowers) return;
  const Instant heard = context_.now() - from_millis(row.last_contact_ms);
  Run& run = runs_.try_emplace({row.id, follower.run}, heard, heard).first->second;
  run.quiet = from_millis(follower.quiet_ms);
  const Instant before = std::exchange(run.last, heard);
  // The last reports of a run that has ended can come late, but then they come together.
  if (heard - before < context_.tuning.report_interval / 2) return;
  for (auto other = runs_.lower_bound({row.id, 0}); other != runs_.end() && other->first.first == row.id;
       ++other) {
    Run& later = other->second;
    const bool began_later = std::tie(later.first, other->first.second) > std::tie(run.first, follower.run);
    if (!began_later || before <= later.first || std::exchange(later.clone, true)) continue;
    spdlog::warn("another follower has the id of {}, so it is a clone; it is told to take a new one",
                 printable(row.name));
  }
}

void Clones::name_in(Pulse& pulse) {
  const Instant oldest = context_.now() - context_.tuning.absent_after;
  std::erase_if(runs_, [&](const auto& each) { return each.second.last + 2 * each.second.quiet < oldest; });
  for (const auto& [ids, run] : runs_) {
    if (run.clone && pulse.clones.size() < kMaxListItems) pulse.clones.push_back(ids.second);
  }
}

}  // namespace tidemark
