// A source and the followers below it, as plain facts. All of src/fleet/tree decides from such facts alone:
// it reads no clock, and sends nothing. The followers of slices are left out: they take no place, and are
// offered to nobody.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "fleet/frames.h"

namespace tidemark {

constexpr unsigned kDeepestRelay = 11;

struct TreeNode {
  uint64_t id = 0;
  uint64_t parent = 0;
  std::string address;         // where it relays
  uint32_t capacity = 0;       // 0 if it offers to feed nobody
  uint32_t load = 0;           // the followers that it feeds, and those that have been sent to it
  uint64_t round_trip_ms = 0;  // from the primary
  FollowState follow_state = FollowState::kInStep;
  bool unsure = false;  // its report is late, so it may be dead; or it was only sent here, and may not come
  bool lossy = false;   // its link from its source
  bool slow = false;    // a follower has lately left it for that
  bool cold = false;    // its data outgrows its cache, which has had little time to fill
  bool overwhelmed = false;  // it feeds too many, and has long kept none of its relays in step
  bool feeds_slices = false;
  bool movable = true;  // it would take advice, and has had none lately
  unsigned times_advised = 0;

  [[nodiscard]] bool has_room() const { return load < capacity; }
};

// Whether a relay at that distance from the primary would slow down a follower at this one.
constexpr bool much_slower(uint64_t relay_round_trip_ms, uint64_t follower_round_trip_ms) {
  return relay_round_trip_ms / 2 > follower_round_trip_ms + 20;
}

// A node, and what follows from the path to it.
struct PlacedNode : TreeNode {
  unsigned depth = 0;  // from the primary
  size_t above = 0;    // its source's index
  size_t first_child = 0;
  size_t children = 0;
  bool path_unsure = false;  // both count the node itself
  bool path_lossy = false;
  uint32_t late_children = 0;  // that are not in step, or have yet to come
  uint32_t late_branches = 0;  // those, and its other followers that have such a one below

  [[nodiscard]] bool slow_for_all() const { return slow && late_children >= load; }
  [[nodiscard]] bool late() const { return follow_state != FollowState::kInStep || late_branches > 0; }
};

class FleetTree {
 public:
  // Leaves out the followers from which no path leads up to the source.
  FleetTree(const TreeNode& source, unsigned depth, std::vector<TreeNode> followers);

  // Level by level, the source first.
  [[nodiscard]] std::span<const PlacedNode> places() const { return places_; }
  [[nodiscard]] const PlacedNode& source() const { return places_.front(); }
  [[nodiscard]] const PlacedNode& above(const PlacedNode& place) const { return places_[place.above]; }
  [[nodiscard]] std::span<const PlacedNode> children(const PlacedNode& place) const {
    return places().subspan(place.first_child, place.children);
  }
  [[nodiscard]] size_t index(const PlacedNode& place) const { return &place - places_.data(); }
  // Null if it is not below the source.
  [[nodiscard]] const PlacedNode* find(std::optional<uint64_t> id) const;

  // One more follower has been sent there.
  void expect_at(const PlacedNode& place);
  // As it will be once that follower has gone to that source.
  [[nodiscard]] FleetTree after_move(const PlacedNode& follower, const PlacedNode& to) const;

 private:
  std::vector<PlacedNode> places_;
  mutable std::vector<std::pair<uint64_t, size_t>> by_id_;  // sorted, once find() needs it
};

}  // namespace tidemark
