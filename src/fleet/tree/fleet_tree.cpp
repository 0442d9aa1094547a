#include "fleet/tree/fleet_tree.h"

#include <algorithm>
#include <ranges>

namespace tidemark {

FleetTree::FleetTree(const TreeNode& source, unsigned depth, std::vector<TreeNode> followers) {
  struct Edge {
    uint64_t parent = 0;
    uint64_t id = 0;
    TreeNode* node = nullptr;
  };
  std::vector<Edge> edges;
  edges.reserve(followers.size());
  // With ids that differ, each is reached once at most, whatever the reports claim.
  for (TreeNode& node : followers) {
    if (node.id != source.id) edges.push_back({node.parent, node.id, &node});
  }
  std::ranges::sort(edges, {}, [](const Edge& edge) { return std::pair(edge.parent, edge.id); });
  places_.reserve(edges.size() + 1);
  places_.push_back({source, depth});
  for (size_t i = 0; i < places_.size(); ++i) {
    const auto below = std::ranges::equal_range(edges, places_[i].id, {}, &Edge::parent);
    places_[i].first_child = places_.size();
    places_[i].children = below.size();
    for (const Edge& edge : below) {
      PlacedNode& place = places_.emplace_back(PlacedNode{std::move(*edge.node), places_[i].depth + 1, i});
      place.path_unsure = place.unsure || places_[i].path_unsure;
      place.path_lossy = place.lossy || places_[i].path_lossy;
    }
  }
  for (PlacedNode& place : places_ | std::views::reverse) {
    place.late_children = place.late_branches = place.load - std::min<size_t>(place.load, place.children);
    for (const PlacedNode& child : children(place)) {
      place.late_children += child.follow_state != FollowState::kInStep ? 1 : 0;
      place.late_branches += child.late() ? 1 : 0;
    }
  }
}

const PlacedNode* FleetTree::find(std::optional<uint64_t> id) const {
  if (!id) return nullptr;
  if (by_id_.empty()) {
    for (const PlacedNode& place : places().subspan(1)) by_id_.emplace_back(place.id, index(place));
    std::ranges::sort(by_id_);
  }
  const auto found = std::ranges::lower_bound(by_id_, std::pair(*id, size_t{0}));
  return found != by_id_.end() && found->first == *id ? &places_[found->second] : nullptr;
}

void FleetTree::expect_at(const PlacedNode& place) {
  PlacedNode* on = &places_[index(place)];
  ++on->load;
  ++on->late_children;
  for (; !on->late() && on != places_.data(); on = &places_[on->above]) ++on->late_branches;
  ++on->late_branches;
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
