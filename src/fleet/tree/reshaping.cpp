#include "fleet/tree/reshaping.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "fleet/tree/placement.h"

namespace tidemark {
namespace {

constexpr size_t kMostMovesAtOnce = 32;
constexpr uint64_t kSameDistanceMs = 20;

// Reports can describe any tree, and the fleet's loop has other work. So a round ends after visiting so many
// nodes, which is a hundred times what an ordinary fleet takes for one piece of advice.
class Visits {
 public:
  // Returns whether there was any left.
  bool spend(const FleetTree& tree, size_t passes = 1) {
    return std::exchange(visited_, visited_ + passes * tree.places().size()) < kMostVisits;
  }

 private:
  static constexpr size_t kMostVisits = 2'000'000;
  size_t visited_ = 0;
};

struct Relocation {
  const PlacedNode* follower = nullptr;
  Sources sources;
};

std::optional<Relocation> shed_from(Placer& placer, const PlacedNode& source) {
  const FleetTree& tree = placer.tree();
  // The farthest goes first, as it can use the most relays.
  const auto rank = [&](const PlacedNode& child) {
    return std::tuple(!child.movable, child.times_advised, extends(source, child), child.capacity > 0,
                      child.load, ~child.round_trip_ms);
  };
  const auto children = tree.children(source);
  const auto child = std::ranges::min_element(children, {}, rank);
  if (child == children.end() || !child->movable) return std::nullopt;
  // Those that are catching up can go once they have, so no branch is moved in their place.
  const size_t passing = std::ranges::count_if(children, [](const PlacedNode& other) {
    return other.follow_state == FollowState::kCatchingUp && other.load == 0;
  });
  if (child->load > 0 && !source.lossy && source.load <= source.capacity + passing) return std::nullopt;
  // No relay will get in step until this source has less to send.
  const Applicant applicant{
      .id = child->id, .patient = !source.overwhelmed, .round_trip_ms = child->round_trip_ms};
  auto sources = placer.choose_sources(applicant, &source == &tree.source());
  if (sources.empty()) return std::nullopt;
  return Relocation{&*child, std::move(sources)};
}

std::optional<Relocation> shed(Placer& placer, Visits& visits) {
  const FleetTree& tree = placer.tree();
  if (tree.source().load > tree.source().capacity) {
    if (auto change = shed_from(placer, tree.source())) return change;
  }
  if (tree.source().depth > 0) return std::nullopt;
  for (const PlacedNode& relay : tree.places().subspan(1)) {
    // One with a relay below it sheds by itself.
    const bool stuck = relay.capacity > 0 && relay.load > relay.capacity &&
                       std::ranges::none_of(tree.children(relay),
                                            [&](const PlacedNode& child) { return extends(relay, child); });
    if (!stuck && !relay.lossy) continue;
    if (relay.children > 0 && !visits.spend(tree)) break;
    if (auto change = shed_from(placer, relay)) return change;
  }
  return std::nullopt;
}

// A node and all below it.
struct BranchFacts {
  std::array<uint32_t, kDeepestRelay + 1> too_deep{};  // at [n], those that are over n levels too deep
  bool in_step = true;

  // The levels that its nodes would be nearer to where they should be.
  [[nodiscard]] uint64_t gain(size_t levels_up) const {
    return std::accumulate(too_deep.begin(), too_deep.begin() + std::min(levels_up, too_deep.size()),
                           uint64_t{0});
  }
};

std::vector<BranchFacts> branches_of(const FleetTree& tree, unsigned wanted_depth) {
  std::vector<BranchFacts> branches(tree.places().size());
  for (const PlacedNode& node : tree.places().subspan(1) | std::views::reverse) {
    BranchFacts& branch = branches[tree.index(node)];
    BranchFacts& above = branches[node.above];
    for (size_t n = 0; n < branch.too_deep.size(); ++n) {
      branch.too_deep[n] += node.depth > wanted_depth + n ? 1 : 0;
      above.too_deep[n] += branch.too_deep[n];
    }
    branch.in_step = branch.in_step && node.follow_state == FollowState::kInStep;
    above.in_step = above.in_step && branch.in_step;
  }
  return branches;
}

// The nodes that could take one more, highest first, and one of each kind.
std::vector<const PlacedNode*> openings(const FleetTree& tree) {
  std::vector<const PlacedNode*> open;
  for (const PlacedNode& node : tree.places()) {
    const bool can_make_room = node.load == node.capacity && owes_a_place(tree, node) &&
                               std::ranges::any_of(tree.children(node), [&](const PlacedNode& child) {
                                 return child.movable && !extends(node, child);
                               });
    if (node.follow_state == FollowState::kInStep && !node.path_unsure && !node.path_lossy &&
        !node.slow_for_all() && (node.has_room() || can_make_room)) {
      open.push_back(&node);
    }
  }
  std::ranges::stable_sort(open, {},
                           [](const PlacedNode* node) { return std::pair(node->depth, node->load); });
  std::set<std::tuple<unsigned, bool, uint64_t>> kinds;
  std::erase_if(open, [&](const PlacedNode* node) {
    return !kinds.emplace(node->depth, node->has_room(), node->round_trip_ms / kSameDistanceMs).second;
  });
  return open;
}

// An orphan brings its whole branch to the first free place, so faults make the tree deeper. The highest
// opening goes to the branch that gains most by it. A move would interrupt a transfer, so those wait.
std::optional<Relocation> lift(const FleetTree& tree, Visits& visits) {
  const unsigned wanted_depth = least_depth(tree);
  if (tree.source().depth > 0 || tree.places().back().depth <= wanted_depth) return std::nullopt;
  const std::vector<BranchFacts> branches = branches_of(tree, wanted_depth);
  for (const PlacedNode* opening : openings(tree)) {
    if (!visits.spend(tree)) break;
    const PlacedNode* best = nullptr;
    std::pair<uint64_t, bool> best_gain{0, true};
    for (const PlacedNode& node : tree.places()) {
      const BranchFacts& branch = branches[tree.index(node)];
      if (node.depth <= opening->depth + 1 || !node.movable || node.unsure || !branch.in_step ||
          opening->round_trip_ms > tree.above(node).round_trip_ms + kSameDistanceMs) {
        continue;
      }
      const std::pair gain(branch.gain(node.depth - opening->depth - 1), extends(*opening, node));
      if (gain <= best_gain || (!opening->has_room() && !gain.second)) continue;
      best = &node;
      best_gain = gain;
    }
    if (best != nullptr) return Relocation{best, {opening}};
  }
  return std::nullopt;
}

}  // namespace

unsigned least_depth(const FleetTree& tree) {
  std::vector<uint32_t> capacities;
  for (const PlacedNode& node : tree.places().subspan(1))
    capacities.push_back(node.lossy ? 0 : node.capacity);
  std::ranges::sort(capacities, std::greater());
  unsigned depth = 1;
  std::span<const uint32_t> left = capacities;
  for (uint64_t places = tree.source().capacity; places > 0 && places < left.size(); ++depth) {
    const auto level = left.first(places);
    left = left.subspan(places);
    places = std::accumulate(level.begin(), level.end(), uint64_t{0});
  }
  return depth;
}

std::vector<Advice> reshape(FleetTree tree) {
  std::vector<Advice> all;
  Visits visits;
  constexpr size_t kPassesToRebuild = 16;
  while (all.size() < kMostMovesAtOnce && visits.spend(tree, kPassesToRebuild)) {
    Placer placer(std::move(tree));
    const FleetTree& now = placer.tree();
    auto change = shed(placer, visits);
    if (!change) change = lift(now, visits);
    if (!change) break;
    const PlacedNode& to = *change->sources.front();
    Advice& advice = all.emplace_back(change->follower->id, to.id);
    for (const PlacedNode* source : change->sources) {
      if (&to != &now.source() && source != &now.source()) advice.addresses.emplace_back(source->address);
    }
    tree = now.after_move(*change->follower, to);
  }
  return all;
}

}  // namespace tidemark
