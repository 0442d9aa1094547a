#include "fleet/uplink/findings.h"

#include <fmt/ranges.h>

#include <set>

#include "base/printable.h"

namespace tidemark {
namespace {

constexpr size_t kMostNamed = 8;

std::string some_of(const std::vector<std::string>& items) {
  const size_t shown = std::min(items.size(), kMostNamed);
  std::string text =
      fmt::to_string(fmt::join(items.begin(), items.begin() + static_cast<ptrdiff_t>(shown), ", "));
  if (shown < items.size()) text += fmt::format(" and {} more", items.size() - shown);
  return text;
}

std::string name_of(const FollowerList& list, uint64_t id) {
  const auto follower = list.followers.find(id);
  return follower != list.followers.end() ? follower->second.name : fmt::format("{:016x}", id);
}

}  // namespace

std::vector<KnownFollower> Findings::unheard() const {
  std::set<uint64_t> heard{own_id};
  for (const auto& [address, node] : answered) heard.insert(node.id);
  std::vector<KnownFollower> followers;
  for (const auto& [id, follower] : list.followers) {
    // A machine that was wiped has another id. Ships may share a private address, so the name must match too.
    // One that was wiped after the primary went may have lost the only list that names a newcomer.
    const auto there = answered.find(follower.address);
    const bool replaced =
        follower.replaced || (there != answered.end() && there->second.name == follower.name &&
                              (!list.synchronous || list.followers.contains(there->second.id)));
    // It was behind when the primary was last seen. Commits that wait for followers need more certainty.
    const bool left_earlier = follower.away && list_is_last && !list.synchronous;
    if (!heard.contains(id) && !cut_off.contains(id) && !replaced && !left_earlier)
      followers.push_back(follower);
  }
  return followers;
}

std::vector<std::string> Findings::losses(const Kept& kept) const {
  std::map<std::string, Version> ahead;
  const auto look_at = [&](const std::string& name, const Point& held) {
    if (kept.loses(held)) ahead[name] = std::max(ahead[name], held.version);
  };
  std::optional<std::string> running;
  for (const auto& [address, node] : answered) {
    if (node.is_primary) {
      running = fmt::format("the primary at {} is still running", printable(address));
      continue;
    }
    if (node.hears_primary && !running)
      running = fmt::format("follower {} still hears from a primary", printable(node.name));
    if (node.position) look_at(node.name, node.position->point());
    look_at(node.furthest.name, node.furthest.held);
  }
  for (const auto& [id, caller] : cut_off) look_at(name_of(list, id), caller.held);

  std::vector<std::string> words;
  if (running) {
    words.push_back(*running);
  } else if (!standby.empty()) {
    words.push_back(
        fmt::format("the standby at {} is still running, and may have commits that no follower has "
                    "(see 'A majority is gone' in the manual)",
                    printable(standby)));
  }
  if (ahead.empty()) return words;
  std::vector<std::pair<std::string, Version>> furthest_first(ahead.begin(), ahead.end());
  std::ranges::stable_sort(furthest_first, std::greater(), [](const auto& each) { return each.second; });
  std::vector<std::string> holders;
  holders.reserve(ahead.size());
  for (const auto& [name, version] : furthest_first)
    holders.push_back(fmt::format("follower {} has version {}", printable(name), version));
  words.push_back(some_of(holders));
  return words;
}

std::vector<std::string> Findings::gaps() const {
  std::vector<std::string> unknown;
  std::set<std::string> listed;
  for (const KnownFollower& follower : unheard()) {
    const auto why = silent.find(follower.address);
    const std::string where = follower.address.empty()
                                  ? "it has no --fleet-listen"
                                  : fmt::format("{}: {}", printable(follower.address),
                                                why != silent.end() ? why->second : "another node");
    unknown.push_back(fmt::format("follower {} ({})", printable(follower.name), where));
    listed.insert(follower.address);
  }
  // With the primary's last list, the operator's has nothing to add, unless all of it is wrong.
  const bool any_answered =
      std::ranges::any_of(named, [&](const auto& each) { return answered.contains(each); });
  if (!list_is_last || list.synchronous || !any_answered) {
    for (const std::string& address : named) {
      if (silent.contains(address) && listed.insert(address).second)
        unknown.push_back(fmt::format("peer {} ({})", printable(address), silent.at(address)));
    }
  }

  std::vector<std::string> words;
  if (!unknown.empty()) words.push_back("there is no word of " + some_of(unknown));
  if (list.mark.edition == 0 && named.empty())
    words.emplace_back("this node has no list of the followers to ask");
  for (const auto& [id, caller] : cut_off) {
    if (!list.synchronous || caller.list <= list.mark) continue;
    words.push_back(
        fmt::format("follower {} knows of later changes to the fleet, and cannot be asked for them",
                    printable(name_of(list, id))));
    break;
  }
  if (list.synchronous && !list_is_last) {
    words.emplace_back(
        "no node that could be asked was running when the primary went, so a follower that joined later may "
        "alone have confirmed commits");
  }
  return words;
}

std::optional<Error> objection(const Kept& kept, std::vector<std::string> losses,
                               const std::vector<std::string>& gaps) {
  losses.insert(losses.end(), gaps.begin(), gaps.end());
  if (losses.empty()) return std::nullopt;
  return Error(Code::kConflict, fmt::format("acknowledged commits after version {} may be lost: {}",
                                            kept.version, fmt::join(losses, "; ")));
}

}  // namespace tidemark
