#include "group/waiting.h"

namespace tidemark::group {

std::vector<std::string> awaited(const Core& core) {
  const Voters heard = core.heard_lately();
  std::vector<std::string> names;
  for (const Member& member : core.log.config().members) {
    const auto found = heard.find(member.id);
    if (member.seat != Seat::kAway && (found == heard.end() || found->second.memory == Memory::kNone))
      names.push_back(member.name);
  }
  return names;
}

std::string way_out(const Core& core, const Voters& able) {
  for (const Mandate mandate : {Mandate::kQuorum, Mandate::kForce}) {
    const auto wins = [&](const Process& candidate) {
      if (candidate.id == core.self.id && core.lacks_commits()) return false;
      return core.log.config().is_present(candidate.id) && candidate.memory != Memory::kNone &&
             judge_votes(core.log.config(), candidate, {mandate, true}, able, able);
    };
    const auto other = std::ranges::find_if(able, [&](const auto& each) { return wins(each.second); });
    if (other == able.end()) continue;
    const std::string where = wins(core.self) ? "this member" : other->second.name;
    if (mandate == Mandate::kQuorum)
      return fmt::format("bring a member back, or run `tidemark takeover` on {} and no other", where);
    return fmt::format(
        "bring a member back, or if none that is missing has gone on alone, and none that runs is a clone or "
        "was rolled back, run `tidemark takeover --force` on {} and no other",
        where);
  }
  return "bring a member back, or see 'A majority is gone' in the manual";
}

}  // namespace tidemark::group
