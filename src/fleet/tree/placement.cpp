#include "fleet/tree/placement.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kSourcesOffered = 3;
// Bodies flow through all levels at once, so a level costs little, while each copy that a relay sends slows
// its whole branch. See journal/the-convoy.md.
constexpr uint32_t kEasyCopies = 2;
// The primary is taken to be this many times as able as a relay.
constexpr uint32_t kPrimarysShare = 2;
// Each of a slice's versions waits for a round trip from its relay to the primary.
constexpr uint64_t kFarthestSliceRelayMs = 250;

bool can_feed(const PlacedNode& relay, const Applicant& applicant) {
  if (applicant.patient &&
      (relay.follow_state != FollowState::kInStep || !(relay.has_room() || applicant.has_slice)))
    return false;
  return relay.capacity > 0 && relay.follow_state != FollowState::kCutOff && relay.depth <= kDeepestRelay &&
         !much_slower(relay.round_trip_ms, applicant.round_trip_ms);
}

std::vector<const PlacedNode*> usable_relays(const FleetTree& tree, const Applicant& applicant) {
  std::vector<const PlacedNode*> usable;
  std::vector<bool> barred(tree.places().size());
  for (const PlacedNode& relay : tree.places().subspan(1)) {
    barred[tree.index(relay)] = barred[relay.above] || relay.id == applicant.id ||
                                std::ranges::find(applicant.avoid, relay.address) != applicant.avoid.end();
    if (!barred[tree.index(relay)] && can_feed(relay, applicant)) usable.push_back(&relay);
  }
  return usable;
}

std::vector<const PlacedNode*> best_few(std::vector<const PlacedNode*> sources, const auto& rank) {
  const size_t count = std::min(sources.size(), kSourcesOffered);
  std::ranges::partial_sort(sources, sources.begin() + static_cast<ptrdiff_t>(count), {}, rank);
  sources.resize(count);
  return sources;
}

// With the applicant there, the most copies of a body that any node would send which has to send one more.
uint32_t copies(const FleetTree& tree, const PlacedNode& relay, const Applicant& applicant) {
  uint32_t most = kEasyCopies;
  if (!applicant.needs_a_body || relay.depth == 0) return most;
  for (const PlacedNode* on = &relay;; on = &tree.above(*on)) {
    most = std::max(most, on->late_branches / (on->depth == 0 ? kPrimarysShare : 1) + 1);
    if (on->late() || on == &tree.source()) return most;
  }
}

auto rank(const FleetTree& tree, const PlacedNode& relay, const Applicant& applicant) {
  const uint32_t overload = relay.has_room() ? 0 : 1 + relay.load - relay.capacity;
  // A relay that is loading has the very snapshot that an empty follower needs.
  const bool behind = relay.follow_state != FollowState::kInStep && !applicant.empty;
  return std::tuple(relay.id != applicant.resumes_at, overload, relay.path_unsure, behind,
                    relay.round_trip_ms / 50, copies(tree, relay, applicant), relay.depth, relay.load,
                    relay.id);
}

// Whether a source in that state is worth moving to.
bool is_of_use(FollowState follow_state, const Applicant& applicant) {
  if (follow_state == FollowState::kInStep) return true;
  if (applicant.patient || applicant.approach == Approach::kRemembered) return false;
  return follow_state == FollowState::kCatchingUp ||
         (applicant.approach != Approach::kRedirected && !applicant.gains_nothing_now);
}

// The relays below from which the applicant's body would cost fewer copies than from this source.
std::vector<const PlacedNode*> spread_bodies(const FleetTree& tree, const Applicant& applicant) {
  const uint32_t here = copies(tree, tree.source(), applicant);
  if (here == kEasyCopies) return {};
  std::vector<const PlacedNode*> relays = choose_sources(tree, applicant, false);
  std::erase_if(relays, [&](const PlacedNode* relay) {
    return !relay->has_room() || copies(tree, *relay, applicant) >= here ||
           (relay->follow_state != FollowState::kInStep && !applicant.empty);
  });
  return relays;
}

}  // namespace

bool extends(const TreeNode& source, const TreeNode& follower) {
  return follower.capacity > 0 && !follower.lossy &&
         !much_slower(follower.round_trip_ms, source.round_trip_ms);
}

bool owes_a_place(const FleetTree& tree, const PlacedNode& source) {
  const auto relays = std::ranges::count_if(tree.children(source),
                                            [&](const PlacedNode& child) { return extends(source, child); });
  return relays < (source.capacity + 1) / 2;
}

std::vector<const PlacedNode*> choose_sources(const FleetTree& tree, const Applicant& applicant,
                                              bool lossy_if_need_be) {
  const PlacedNode& source = tree.source();
  std::vector<const PlacedNode*> chosen;
  if (source.has_room() && can_feed(source, applicant)) chosen.push_back(&source);
  std::vector<const PlacedNode*> lossy;
  for (const PlacedNode* relay : usable_relays(tree, applicant))
    (relay->path_lossy ? lossy : chosen).push_back(relay);
  // If the losses are on this source's own link, every relay looks lossy, and it cannot feed the whole fleet.
  if (chosen.empty() && lossy_if_need_be && source.load >= 2 * uint64_t{source.capacity}) chosen.swap(lossy);
  return best_few(std::move(chosen), [&](const PlacedNode* relay) { return rank(tree, *relay, applicant); });
}

// Each follower has its own fixed order of relays. So a crowd spreads evenly before any report has come, and
// each returns to the relay that has its slice ready.
std::vector<const PlacedNode*> choose_slice_sources(const FleetTree& tree, const Applicant& applicant) {
  std::vector<const PlacedNode*> chosen = usable_relays(tree, applicant);
  std::erase_if(chosen, [](const PlacedNode* relay) {
    return !relay->feeds_slices || relay->path_lossy || relay->round_trip_ms > kFarthestSliceRelayMs ||
           relay->follow_state != FollowState::kInStep;
  });
  return best_few(std::move(chosen), [&](const PlacedNode* relay) {
    return std::tuple(relay->path_unsure, relay->id != applicant.resumes_at,
                      sha256({bytes_of(relay->id), bytes_of(applicant.id)}));
  });
}

Placement place(const FleetTree& tree, const Applicant& applicant) {
  const PlacedNode& source = tree.source();
  if (applicant.approach == Approach::kPromoting) return {.taken = true};
  if (applicant.feeds_the_source) return {};
  // Any relay can get a copy of the rest, which for the orphans of a whole fleet is worth the round trips.
  const bool resumes_here = applicant.resumes_at == source.id &&
                            (applicant.has_slice || source.load < 2 * uint64_t{source.capacity});
  if (applicant.approach >= Approach::kInsisting || resumes_here) return {.taken = true};
  if (!is_of_use(source.follow_state, applicant)) return {};
  if (applicant.has_slice) {
    Placement placement;
    if (source.depth == 0) placement.relays = choose_slice_sources(tree, applicant);
    placement.taken = placement.relays.empty();
    return placement;
  }
  if (auto relays = spread_bodies(tree, applicant); !relays.empty()) return {.relays = std::move(relays)};

  const TreeNode as_child{.capacity = applicant.relays ? 1U : 0U, .round_trip_ms = applicant.round_trip_ms};
  if (source.has_room() || (extends(source, as_child) && owes_a_place(tree, source))) return {.taken = true};
  std::vector<const PlacedNode*> relays = choose_sources(tree, applicant);
  const bool last_resort = relays.empty() && !applicant.patient;
  return {last_resort, std::move(relays)};
}

}  // namespace tidemark
