#include "fleet/uplink/findings.h"

#include <fmt/ranges.h>

#include <set>

#include "base/printable.h"

namespace tidemark {
namespace {

using Words = std::vector<std::string>;

constexpr size_t kMostNamed = 8;

std::string some_of(const Words& items) {
  const size_t shown = std::min(items.size(), kMostNamed);
  std::string text =
      fmt::to_string(fmt::join(items.begin(), items.begin() + static_cast<ptrdiff_t>(shown), ", "));
  if (shown < items.size()) text += fmt::format(" and {} more", items.size() - shown);
  return text;
}

std::vector<const SurveyedNode*> nodes_of(const Findings& findings) {
  std::vector<const SurveyedNode*> nodes;
  std::set<uint64_t> dialled;
  for (const auto& [address, node] : findings.answered) {
    nodes.push_back(&node);
    dialled.insert(node.id);
  }
  for (const auto& [id, node] : findings.callers) {
    if (!dialled.contains(id)) nodes.push_back(&node);
  }
  return nodes;
}

bool need_not_answer(const KnownFollower& follower, const FollowerList& list, const Kept& kept) {
  // Only an earlier list has it, so it has not called a primary since the jump.
  if (follower.carried_over()) return follower.last.version < kept.followed_jump();
  if (follower.is_superseded()) return true;
  const bool stopped_with_all_kept = list.closed && follower.away && kept.version >= list.as_of;
  return follower.newcomer && stopped_with_all_kept && !list.synchronous;
}

void add_own_losses(Words& words, const JumpPlan& plan) {
  const Kept& kept = plan.kept;
  Version had = 0;
  Version lost = 0;
  for (const Point& point : plan.had) {
    had = std::max(had, point.version);
    if (kept.loses(point)) lost = std::max(lost, point.version);
  }
  if (lost != 0) words.push_back(fmt::format("this node has had version {}", lost));
  if (kept.loses(plan.heard_of)) {
    words.push_back(fmt::format("this node has heard of version {}, after another promotion or restore",
                                plan.heard_of.version));
  }
  if (!plan.log_damage.empty()) words.push_back(plan.log_damage);
  // Only its number is known, but that names one state on the successor's side of a jump.
  const bool fence_kept = kept.lineage->latest_jump(plan.fenced_by) > had && plan.fenced_by <= kept.version &&
                          !kept.lineage->point_at(plan.fenced_by).none();
  if (plan.fenced_by != 0 && !fence_kept)
    words.push_back(fmt::format("another node has shown it version {}", plan.fenced_by));
}

void add_running_primary(Words& words, const Findings& findings) {
  std::string running;
  for (const auto& [address, node] : findings.answered) {
    if (node.is_primary) {
      running = fmt::format("the primary at {} is still running", printable(address));
    } else if (node.hears_primary && running.empty()) {
      running = fmt::format("follower {} still hears from a primary", printable(node.name));
    }
  }
  if (running.empty()) running = findings.other_primary;
  if (!running.empty()) words.push_back(std::move(running));
}

void add_holders(Words& words, const Kept& kept, const Findings& findings) {
  std::vector<Findings::Holder> holders = findings.hearsay;
  for (const auto& [address, node] : findings.answered) {
    if (node.is_primary) continue;
    if (node.position) holders.push_back({node.name, node.position->point()});
    holders.push_back({node.name, node.held});
  }
  for (const auto& [id, caller] : findings.callers) holders.push_back({caller.name, caller.held});
  if (std::string ahead = holders_beyond(kept, holders); !ahead.empty()) words.push_back(std::move(ahead));
}

void add_silence(Words& words, const JumpPlan& plan, const Findings& findings) {
  Words unknown;
  const auto nodes = nodes_of(findings);
  for (const auto& [id, follower] : findings.unheard(plan)) {
    if (id == kDroppedId) {
      words.push_back(
          fmt::format("the primary's list was full, and dropped followers (its row {:016x})", id));
      continue;
    }
    const auto why = findings.silent.find(follower.address);
    std::string where = "it has no --fleet-listen, and has not called";
    const auto twin = std::ranges::find(nodes, id, &SurveyedNode::id);
    if (id == plan.own_id || twin != nodes.end()) {
      where = fmt::format("{} has its id: if that is no clone, run it under the old --name",
                          printable(id == plan.own_id ? plan.known.name : (*twin)->name));
    } else if (findings.below_older_relay.contains(id)) {
      where = "only a relay of an older release has heard from it: upgrade that relay";
    } else if (why != findings.silent.end()) {
      where = fmt::format("{}: {}", printable(follower.address), why->second);
    } else if (!follower.address.empty()) {
      where = fmt::format("{}: another node, or one that was wiped", printable(follower.address));
    }
    if (follower.carried_over()) where += fmt::format("; only an older list has it, with the id {:016x}", id);
    unknown.push_back(fmt::format("follower {} ({})", printable(follower.name), where));
  }
  std::set<std::string> covered(plan.known.primaries.begin(), plan.known.primaries.end());
  if (findings.list.mark.edition == 0) covered.clear();
  for (const auto& [id, follower] : findings.list.followers) covered.insert(follower.address);
  for (const std::string& address : findings.named) {
    if (findings.silent.contains(address) && covered.insert(address).second)
      unknown.push_back(fmt::format("peer {} ({})", printable(address), findings.silent.at(address)));
  }
  if (!unknown.empty()) words.push_back("there is no word of " + some_of(unknown));
}

// Why the list may lack a follower.
void add_doubts_of_list(Words& words, const JumpPlan& plan, const Findings& findings) {
  const FollowerList& list = findings.list;
  if (list.mark.edition == 0) {
    if (findings.named.empty() && !plan.made_list)
      words.emplace_back("this node has no list of the followers to ask");
  } else if (!findings.list_is_last) {
    words.emplace_back(
        "no node that could be asked was running when the primary went, so a follower that joined later may "
        "alone have commits");
  }
  if (findings.lists_overflow) words.emplace_back("an older list has followers that the full one lacks");
  Words older;
  Words in_doubt;
  Words without_list;
  Words with_later_list;
  // A relay tells an older caller only by leaving out its list, and here nobody has one.
  const auto release_unknown = [&](const SurveyedNode& node) {
    const auto is_it = [&](const auto& each) { return each.second.id == node.id; };
    return list.mark.edition == 0 && !findings.called_here.contains(node.id) &&
           std::ranges::none_of(findings.answered, is_it);
  };
  const auto look_at = [&](std::string name, const SurveyedNode& node) {
    if (node.list > list.mark) with_later_list.push_back(name);
    if (list.mark.edition != 0 && !list.followers.contains(node.id)) return;
    // A primary of 0.1.0 sends no list, so its commits may have waited for followers.
    if (node.older_release && (list.synchronous || list.mark.edition == 0)) {
      older.push_back(std::move(name));
    } else if (node.in_doubt) {
      in_doubt.push_back(std::move(name));
    } else if (node.list.edition == 0 && (list.synchronous || release_unknown(node))) {
      without_list.push_back(std::move(name));
    }
  };
  if (list.followers.contains(plan.own_id))
    look_at("this node", {.id = plan.own_id, .list = plan.known.list.mark, .in_doubt = plan.in_doubt});
  for (const SurveyedNode* node : nodes_of(findings)) {
    if (node->is_primary) continue;
    SurveyedNode judged = *node;
    // Only in this way does a node of an earlier release show that it cannot vouch for its data.
    judged.in_doubt |= !node->position && node->held.none();
    look_at("follower " + printable(node->name), judged);
  }
  if (!older.empty()) {
    words.push_back(some_of(older) +
                    " runs an older release, which may hide commits that it confirmed, and go on confirming "
                    "for the old primary: upgrade one of 0.2.0 first");
  }
  if (!in_doubt.empty())
    words.push_back(some_of(in_doubt) + " may be on an old or empty disk, and no primary has vouched since");
  if (!without_list.empty()) {
    words.push_back(
        some_of(without_list) +
        " has no list of the followers, and may alone have heard of one that confirmed commits (if it "
        "runs the older release 0.2.0, upgrade that first; 0.1.0 kept no list)");
  }
  if (!with_later_list.empty())
    words.push_back(some_of(with_later_list) +
                    " knows of later changes to the fleet, and cannot be asked for them");
}

Kept as_followed(Kept kept, const Findings& findings) {
  for (const auto& [address, node] : findings.answered) {
    if (node.position) kept.note_reached(node.position->point());
  }
  return kept;
}

}  // namespace

std::map<uint64_t, KnownFollower> Findings::unheard(const JumpPlan& plan) const {
  std::set<uint64_t> heard;
  // An earlier release did not save the name.
  if (plan.known.name.empty() || !list.has_under_other_name(plan.own_id, plan.known.name))
    heard.insert(plan.own_id);
  for (const SurveyedNode* node : nodes_of(*this)) {
    if (!list.has_under_other_name(node->id, node->name)) heard.insert(node->id);
  }
  const Kept kept = as_followed(plan.kept, *this);
  std::map<uint64_t, KnownFollower> followers;
  for (const auto& [id, follower] : list.followers) {
    if (!heard.contains(id) && !need_not_answer(follower, list, kept)) followers.emplace(id, follower);
  }
  return followers;
}

std::vector<std::pair<std::string, Position>> Findings::ahead_of(const Kept& kept) const {
  const Point own = kept.lineage->point_at(kept.version);
  std::vector<std::pair<std::string, Position>> ahead;
  for (const auto& [address, node] : answered) {
    if (!node.position || node.position->point() == own) continue;
    if (node.position->includes(own) || node.position->lineage->abandons(own))
      ahead.emplace_back(address, *node.position);
  }
  std::ranges::stable_sort(ahead, {}, [](const auto& each) { return each.second.version(); });
  return ahead;
}

std::string holders_beyond(const Kept& kept, const std::vector<Findings::Holder>& holders) {
  std::map<std::string, Version> ahead;
  for (const auto& [name, held] : holders) {
    if (kept.loses(held)) ahead[name] = std::max(ahead[name], held.version);
  }
  std::vector<std::pair<std::string, Version>> furthest_first(ahead.begin(), ahead.end());
  std::ranges::stable_sort(furthest_first, std::greater(), [](const auto& each) { return each.second; });
  Words words;
  words.reserve(ahead.size());
  for (const auto& [name, version] : furthest_first)
    words.push_back(fmt::format("follower {} has version {}", printable(name), version));
  return some_of(words);
}

std::optional<Error> objection(JumpPlan plan, const Findings& findings) {
  plan.kept = as_followed(plan.kept, findings);
  Words words;
  add_own_losses(words, plan);
  add_running_primary(words, findings);
  add_holders(words, plan.kept, findings);
  if (findings.list.closed && findings.list.as_of > plan.kept.version) {
    words.push_back(
        fmt::format("the primary was stopped at version {}, and can be started again to hand it over",
                    findings.list.as_of));
  }
  add_silence(words, plan, findings);
  add_doubts_of_list(words, plan, findings);
  if (words.empty()) return std::nullopt;
  return Error(Code::kConflict, fmt::format("acknowledged commits after version {} may be lost: {}",
                                            plan.kept.version, fmt::join(words, "; ")));
}

}  // namespace tidemark
