#include "fleet/source/clones.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark {
namespace {

// Each report is compared with all of them. Further clones are seen once these have taken new ids.
constexpr ptrdiff_t kMostRunsOfOne = 256;

}  // namespace

bool Clones::has_room(uint64_t id, uint64_t run) const {
  if (runs_.contains({id, run})) return true;
  return runs_.size() < 2 * kMostKnownFollowers &&
         std::distance(runs_.lower_bound({id, 0}), runs_.upper_bound({id, UINT64_MAX})) < kMostRunsOfOne;
}

void Clones::see(const FollowerReport& follower) {
  const FollowerRow& row = follower.row;
  if (follower.run == 0 || row.state == NodeState::kAbsent || !has_room(row.id, follower.run)) return;
  const Instant heard = context_.now() - from_millis(row.last_contact_ms);
  auto& entry = *runs_.try_emplace({row.id, follower.run}, heard, heard).first;
  Run& run = entry.second;
  run.quiet = from_millis(follower.quiet_ms);
  run.name = row.name;
  run.last = heard;
  if (!run.asked && !later_than(entry, heard).empty()) run.asked = context_.now();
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
    later->clone = true;
    spdlog::warn("another follower has the id of {}, so it is a clone; it is told to take a new one",
                 printable(run.second.name));
  }
}

void Clones::name(uint64_t run) {
  if (!has_room(context_.id, run)) return;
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
