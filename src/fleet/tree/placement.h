// Where a follower that calls a source should be fed from.
#pragma once

#include <map>
#include <unordered_map>

#include "fleet/tree/fleet_tree.h"

namespace tidemark {

// What a follower needs first.
enum class Lack : uint8_t { kSteps, kDelta, kSnapshot };

struct Applicant {
  uint64_t id = 0;
  Approach approach = Approach::kConfigured;
  bool patient = false;  // it has a source, and moves only to one that is in step and has room
  bool relays = false;
  bool has_slice = false;
  Lack lack = Lack::kSteps;
  uint64_t round_trip_ms = 0;  // from the primary, by way of this source
  std::span<const std::string> avoid;
  std::optional<uint64_t> last_source;
  std::optional<uint64_t> resumes_at;  // the node that has the rest of a body of which it holds a part
  bool complains = false;              // that its source gives it too little
  bool invited = false;                // by this source, whose tree counts it already
  bool feeds_the_source = false;
  // It is ahead of this source, or level with it and has one already.
  bool gains_nothing_now = false;
};

using Sources = std::vector<const PlacedNode*>;  // a few, best first

struct Placement {
  bool taken = false;
  Sources relays;  // to try instead; there may be none
};

// Places one caller after another in a tree. After the first, each costs about the logarithm of its size.
class Placer {
 public:
  explicit Placer(FleetTree tree) : tree_(std::move(tree)) {}

  // The first relay that it names counts as having that follower.
  Placement place(const Applicant& applicant);
  // The source itself is among them only if it has room.
  Sources choose_sources(const Applicant& applicant, bool lossy_if_need_be = true);
  // The same for the follower of a slice, without the source itself.
  [[nodiscard]] Sources choose_slice_sources(const Applicant& applicant) const;

  [[nodiscard]] const FleetTree& tree() const { return tree_; }
  // Making a tree costs as much as placing many, so a large one serves a part of a crowd.
  [[nodiscard]] bool worn() const { return callers_ >= tree_.places().size() / 32; }
  // How often it has ranked a relay, which is most of its work.
  [[nodiscard]] size_t rankings() const { return rankings_; }

 private:
  // The lowest is the best.
  struct Rank {
    // How well it would serve the follower: see rank().
    std::tuple<bool, bool, uint32_t, bool, bool, uint64_t, uint32_t, uint32_t, bool> service;
    // What that would cost the tree.
    std::tuple<uint32_t, unsigned, uint32_t, uint64_t> shape;
    const PlacedNode* relay = nullptr;

    auto operator<=>(const Rank&) const = default;
  };

  // Relays that share a machine share its processors.
  struct Machine {
    uint32_t relays = 0;
    uint32_t bodies = 0;
  };

  Machine& machine_of(const PlacedNode& relay);
  Rank rank(const PlacedNode& relay, Lack lack);
  std::vector<Rank> best_relays(const Applicant& applicant);
  Placement decide(const Applicant& applicant);
  Sources spread_bodies(const Applicant& applicant);

  FleetTree tree_;
  // Heaps of relays, by what callers lack and whether they are patient. A rank in one may be out of date.
  std::map<std::pair<Lack, bool>, std::vector<Rank>> queues_;
  std::vector<uint32_t> offers_ = std::vector<uint32_t>(tree_.places().size());  // of each, for a delta
  std::unordered_map<std::string_view, Machine> machines_;  // by host, once a delta is to be placed
  size_t callers_ = 0;
  size_t rankings_ = 0;
};

// Whether it can feed others about as well as its source does.
bool extends(const TreeNode& source, const TreeNode& follower);
// Half of a source's places belong to such relays. For one of them, it gives up another follower.
bool owes_a_place(const FleetTree& tree, const PlacedNode& source);

}  // namespace tidemark
