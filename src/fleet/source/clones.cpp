#include "fleet/source/clones.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark {

void Clones::see(const FollowerReport& follower) {
  const FollowerRow& row = follower.row;
  // A node of 0.1.0 names no run.
  if (follower.run == 0 || row.state == NodeState::kAbsent || runs_.size() >= 2 * kMostKnownFollowers) return;
  const Instant heard = context_.now() - from_millis(row.last_contact_ms);
  auto& entry = *runs_.try_emplace({row.id, follower.run}, heard, heard).first;
  Run& run = entry.second;
  run.quiet = from_millis(follower.quiet_ms);
  run.name = row.name;
  run.last = heard;
  if (later_than(entry, heard).empty()) return;
  run.asked = run.asked.value_or(context_.now());
  // A node of 0.2.0 gives no sign. But a link that holds reports back for this long is given up.
  if (heard - *run.asked > context_.tuning.drop_limit) take_as_alive(entry);
}

void Clones::see(const Challenge& challenge) {
  const auto run = runs_.find({challenge.follower_id, sign_of_life(challenge.nonce)});
  if (run != runs_.end() && run->second.asked) take_as_alive(*run);
}

std::vector<Clones::Run*> Clones::later_than(const Runs::value_type& run, Instant before) {
  const auto [id, run_id] = run.first;
  std::vector<Run*> later;
  for (auto other = runs_.lower_bound({id, 0}); other != runs_.end() && other->first.first == id; ++other) {
    Run& rival = other->second;
    const bool began_later = std::tie(rival.first, other->first.second) > std::tie(run.second.first, run_id);
    if (began_later && rival.first < before && !rival.clone) later.push_back(&rival);
  }
  return later;
}

void Clones::take_as_alive(Runs::value_type& run) {
  for (Run* later : later_than(run, *std::exchange(run.second.asked, std::nullopt) + Duration(1))) {
    // The one that the list names keeps the id, since only it counts toward --sync-followers.
    const uint64_t id = run.first.first;
    const bool later_is_listed = list_.has_under_other_name(id, run.second.name) &&
                                 !list_.has_under_other_name(id, later->name) &&
                                 !list_.followers.at(id).newcomer;
    if (std::exchange((list_.synchronous && later_is_listed ? run.second : *later).clone, true)) continue;
    spdlog::warn("another follower has the id of {}, so it is a clone; it is told to take a new one",
                 printable(run.second.name));
  }
}

void Clones::name(uint64_t run) {
  if (runs_.size() >= 2 * kMostKnownFollowers) return;
  runs_[{context_.id, run}] = {.first = context_.now(), .last = context_.now(), .clone = true};
}

void Clones::name_in(Pulse& pulse) {
  const Instant oldest = context_.now() - context_.tuning.absent_after;
  std::erase_if(runs_, [&](const auto& each) { return each.second.last + 2 * each.second.quiet < oldest; });
  for (const auto& [ids, run] : runs_) {
    if (run.clone && pulse.clones.size() < kMaxListItems) pulse.clones.push_back(ids.second);
    if (run.asked && pulse.clones.size() < kMaxListItems) pulse.clones.push_back(sign_of_life(ids.second));
  }
}

}  // namespace tidemark
