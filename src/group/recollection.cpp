#include "group/recollection.h"

namespace tidemark::group {
namespace {

constexpr size_t kMostRuns = 8 * kMostMembers;

bool needs(const Config& config, const Member& member) {
  const Member* seat = config.find(member.id);
  return seat != nullptr && seat->seat == Seat::kConfirmed && seat->run == member.run && !seat->passed_over &&
         !config.is_majority(config.present() - 1);
}

}  // namespace

void Recollection::note(RunId run, Index index) {
  if (run == 0 || index <= of(run)) return;
  reached_[run] = index;
  if (reached_.size() <= kMostRuns) return;
  std::erase_if(reached_, [&](const auto& each) {
    return each.first != self_.run &&
           std::ranges::count(log_.config().members, each.first, &Member::run) == 0;
  });
}

void Recollection::take(const std::vector<Reach>& reaches) {
  for (const Reach& reach : reaches) {
    if (reach.run != self_.run) note(reach.run, reach.index);
  }
}

// A later config may have committed it, as after a takeover. So the run must be needed in all.
void Recollection::note_needed_for(Index committed) {
  for (const Member& member : log_.config_at(committed).members) {
    bool needed = member.id != self_.id && needs(log_.config_at(committed), member);
    for (Index index = committed + 1; needed && index <= log_.config_index(); ++index) {
      if (const auto& config = log_.at(index)->config) needed = needs(*config, member);
    }
    if (needed) note(member.run, committed);
  }
}

std::vector<Reach> Recollection::for_member(RunId receiver) const {
  std::vector<Reach> reaches;
  for (const Member& member : log_.config().members) {
    if (member.id != self_.id && member.run != receiver && of(member.run) != 0)
      reaches.push_back({member.run, of(member.run)});
  }
  return reaches;
}

// Until then a config may still name the run before this one.
void Recollection::note_committed(Index index) {
  if (seated_at_ != 0) return;
  const Member* own = log_.config_at(index).find(self_.id);
  if (own != nullptr && own->run == self_.run) seated_at_ = index;
}

bool Recollection::shows_a_later_run(const Config& config, Index index) {
  if (seated_at_ == 0 || index <= seated_at_) return false;
  const Member* seat = config.has(self_.id) ? config.find(self_.id) : config.namesake(self_);
  if (seat == nullptr || seat->run == 0 || seat->run == self_.run) return false;
  return std::exchange(later_run_, seat->run) != seat->run;
}

}  // namespace tidemark::group
