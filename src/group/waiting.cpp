#include "group/waiting.h"

namespace tidemark::group {

std::vector<std::string> awaited(const Core& core) {
  const Voters heard = core.heard_lately();
  std::vector<std::string> names;
  for (const Member& member : core.log.config().members) {
    if (member.seat != Seat::kAway && !heard.contains(member.id)) names.push_back(member.name);
  }
  return names.empty() ? core.unaccounted(core.log_end()) : names;
}

namespace {

// The silent one of two, if it could have gone on alone and this member not know. Otherwise null.
const Member* possible_successor(const Core& core) {
  const Config& config = core.log.config();
  const Voters heard = core.heard_lately();
  const auto other = std::ranges::find_if(config.members, [&](const Member& member) {
    return !heard.contains(member.id) && core.could_go_alone_unseen(member);
  });
  return other == config.members.end() ? nullptr : &*other;
}

}  // namespace

std::string way_out(const Core& core, const Voters& able, bool ordered, bool full_partner) {
  const Process* holder = core.callers.holder_of_more();
  if (holder != nullptr)
    return fmt::format(
        "see `tidemark status` on {}, which holds a later version than this member, and if that cannot be "
        "put right, 'A majority is gone' in the manual",
        holder->name);
  if (core.proven_beyond() != 0 && core.log.config().is_pair()) {
    return fmt::format(
        "bring the other member back, since it or a follower holds version {}, which this member lacks; if "
        "it is lost for good, see 'A majority is gone' in the manual",
        core.proven_beyond());
  }
  if (const Process* witness = core.witness_of_more(); witness != nullptr && core.log.config().is_pair()) {
    return fmt::format(
        "bring back the directory of {}, which had commits that this member lacks; if that is lost for good, "
        "`takeover --force` here abandons them",
        witness->name);
  }
  for (const Mandate mandate : {Mandate::kQuorum, Mandate::kForce}) {
    const auto wins = [&](const Process& candidate) {
      if (candidate.id == core.self.id && core.lacks_commits()) return false;
      return core.log.config().is_present(candidate.id) && candidate.memory != Memory::kNone &&
             judge_votes(core.log.config(), candidate,
                         {mandate, true, full_partner && candidate.id == core.self.id}, able, able);
    };
    const auto other = std::ranges::find_if(able, [&](const auto& each) { return wins(each.second); });
    if (other == able.end()) continue;
    const std::string where = wins(core.self) ? "this member" : other->second.name;
    if (mandate == Mandate::kQuorum)
      return fmt::format("bring a member back, or run `tidemark takeover` on {} and no other", where);
    if (const Member* missing = possible_successor(core)) {
      const std::string otherwise =
          ordered
              ? fmt::format(
                    "run `tidemark takeover --force` on {} only if you know that it never did, and "
                    "that no member that runs is a clone or was rolled back",
                    where)
              : "if it is lost for good, see 'Take over after a restart' in the manual before any takeover";
      return fmt::format("bring {} back, since it may have taken over and made commits of its own; {}",
                         missing->name, otherwise);
    }
    return fmt::format(
        "bring a member back, or if {}none that runs is a clone or was rolled back, run `tidemark takeover "
        "--force` on {} and no other",
        core.log.config().is_pair() ? "the other has not gone on alone, and " : "", where);
  }
  return "bring a member back, or see 'A majority is gone' in the manual";
}

}  // namespace tidemark::group
