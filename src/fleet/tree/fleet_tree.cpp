#include "fleet/tree/fleet_tree.h"

#include <algorithm>
#include <ranges>

namespace tidemark {

FleetTree::FleetTree(const TreeNode& source, unsigned depth, std::vector<TreeNode> followers) {
  // With ids that differ, each is reached once at most, whatever the reports claim.
  std::erase_if(followers, [&](const TreeNode& node) { return node.id == source.id; });
  std::ranges::sort(followers, {}, [](const TreeNode& node) { return std::pair(node.parent, node.id); });
  places_.reserve(followers.size() + 1);
  places_.push_back({source, depth});
  for (size_t i = 0; i < places_.size(); ++i) {
    const auto below = std::ranges::equal_range(followers, places_[i].id, {}, &TreeNode::parent);
    places_[i].first_child = places_.size();
    places_[i].children = below.size();
    for (const TreeNode& node : below) {
      PlacedNode place{node, places_[i].depth + 1, i};
      place.path_unsure = node.unsure || places_[i].path_unsure;
      place.path_lossy = node.lossy || places_[i].path_lossy;
      places_.push_back(place);
    }
  }
  for (PlacedNode& place : places_ | std::views::reverse) {
    const size_t unseen = place.load - std::min<size_t>(place.load, place.children);
    place.late_branches = unseen + std::ranges::count_if(children(place), &PlacedNode::late);
  }
}

FleetTree FleetTree::after_move(const PlacedNode& follower, const PlacedNode& to) const {
  std::vector<TreeNode> nodes(places_.begin(), places_.end());
  nodes[index(follower)].parent = to.id;
  nodes[index(follower)].movable = false;
  nodes[index(follower)].unsure = true;
  nodes[follower.above].load -= std::min(nodes[follower.above].load, 1U);
  ++nodes[index(to)].load;
  const TreeNode top = nodes.front();
  return {top, source().depth, std::move(nodes)};
}

}  // namespace tidemark
