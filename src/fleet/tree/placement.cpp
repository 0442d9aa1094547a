#include "fleet/tree/placement.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kSourcesOffered = 3;
// A snapshot flows through all levels at once, so a level costs little, while each copy that a relay sends
// slows its whole branch. See journal/the-convoy.md.
constexpr uint32_t kEasyCopies = 2;
// The primary is taken to be this many times as able as a relay.
constexpr uint32_t kPrimarysShare = 2;
// Every relay may be slow, and a crowd must not all go to the last of which nobody has said so.
constexpr uint32_t kBodiesForSlowness = 2;
constexpr uint32_t kStepsOfCrowding = 3;
// Each of a slice's versions waits for a round trip from its relay to the primary.
constexpr uint64_t kFarthestSliceRelayMs = 250;

// A relay that is slow to encode may still pass steps on.
bool is_slow(const PlacedNode& relay, Lack lack) {
  return lack == Lack::kSteps ? relay.slow_for_all() : relay.slow;
}

bool can_feed(const PlacedNode& relay, bool patient) {
  if (patient && (relay.follow_state != FollowState::kInStep || !relay.has_room() || relay.slow_for_all()))
    return false;
  return relay.capacity > 0 && relay.follow_state != FollowState::kCutOff && relay.depth <= kDeepestRelay;
}

// Not if it is too far, or lies at or below the applicant or a relay that has failed it.
bool suits(const FleetTree& tree, const PlacedNode& relay, const Applicant& applicant) {
  if (much_slower(relay.round_trip_ms, applicant.round_trip_ms)) return false;
  for (const PlacedNode* on = &relay; on != &tree.source(); on = &tree.above(*on)) {
    if (on->id == applicant.id || std::ranges::count(applicant.avoid, on->address) != 0) return false;
  }
  return true;
}

uint32_t share_of(const PlacedNode& node, uint32_t bodies) {
  return bodies / (node.depth == 0 ? kPrimarysShare : 1);
}

// With one more follower there, the most copies of a snapshot that any node would send which has to send one
// more.
uint32_t copies(const FleetTree& tree, const PlacedNode& relay, Lack lack) {
  uint32_t most = kEasyCopies;
  if (lack != Lack::kSnapshot || relay.depth == 0) return most;
  for (const PlacedNode* on = &relay;; on = &tree.above(*on)) {
    most = std::max(most, share_of(*on, on->late_branches) + 1);
    if (on->late() || on == &tree.source()) return most;
  }
}

// Whether a source in that state is worth moving to.
bool is_of_use(FollowState follow_state, const Applicant& applicant) {
  if (follow_state == FollowState::kInStep) return true;
  if (applicant.patient || applicant.approach == Approach::kRemembered) return false;
  return follow_state == FollowState::kCatchingUp ||
         (applicant.approach != Approach::kRedirected && !applicant.gains_nothing_now);
}

// Ids are random, but a test's need not be.
uint64_t scramble(uint64_t relay, uint64_t follower) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const uint64_t sum = (relay * kOdd ^ follower) * kOdd;
  return (sum ^ sum >> 32) * kOdd;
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

Placer::Machine& Placer::machine_of(const PlacedNode& relay) {
  const auto host_of = [](std::string_view address) { return address.substr(0, address.rfind(':')); };
  if (machines_.empty()) {
    for (const PlacedNode& each : tree_.places()) {
      Machine& machine = machines_[host_of(each.address)];
      machine = {machine.relays + 1, machine.bodies + each.late_children};
    }
  }
  return machines_[host_of(relay.address)];
}

Placer::Rank Placer::rank(const PlacedNode& relay, Lack lack) {
  ++rankings_;
  const uint32_t overload = relay.has_room() ? 0 : 1 + relay.load - relay.capacity;
  // A relay that is loading has the very snapshot that an empty follower needs.
  const bool behind = relay.follow_state != FollowState::kInStep && lack != Lack::kSnapshot;
  // It encodes each delta itself, from its own cache.
  const bool encodes = lack == Lack::kDelta;
  const bool slow = is_slow(relay, lack);
  const uint32_t work = encodes ? share_of(relay, relay.late_children) + (slow ? kBodiesForSlowness : 0) : 0;
  const Machine machine = encodes && relay.depth > 0 ? machine_of(relay) : Machine{1, work};
  // In coarse steps, since a ship that cannot have its last relay takes longer to join.
  const uint32_t crowding = encodes ? kStepsOfCrowding * machine.bodies / machine.relays : 0;
  return {
      {relay.path_lossy, slow && !encodes, overload, relay.path_unsure, behind, relay.round_trip_ms / 50,
       work, crowding, encodes && relay.cold},
      {encodes ? offers_[tree_.index(relay)] : copies(tree_, relay, lack), relay.depth, relay.load, relay.id},
      &relay};
}

// Each follower that is placed makes some relays worse, so a rank is checked as it comes to the top.
std::vector<Placer::Rank> Placer::best_relays(const Applicant& applicant) {
  const auto [found, is_new] = queues_.try_emplace({applicant.lack, applicant.patient});
  std::vector<Rank>& queue = found->second;
  if (is_new) {
    for (const PlacedNode& relay : tree_.places().subspan(1)) {
      if (can_feed(relay, applicant.patient)) queue.push_back(rank(relay, applicant.lack));
    }
    std::ranges::make_heap(queue, std::greater());
  }
  std::vector<Rank> best;
  auto end = queue.end();
  while (end != queue.begin() && best.size() < kSourcesOffered) {
    std::pop_heap(queue.begin(), end--, std::greater());
    const PlacedNode& relay = *end->relay;
    if (!can_feed(relay, applicant.patient) || !suits(tree_, relay, applicant)) continue;
    if (const Rank was = std::exchange(*end, rank(relay, applicant.lack)); was < *end) {
      std::push_heap(queue.begin(), ++end, std::greater());
    } else {
      best.push_back(*end);
    }
  }
  while (end != queue.end()) std::push_heap(queue.begin(), ++end, std::greater());
  return best;
}

Sources Placer::choose_sources(const Applicant& applicant, bool lossy_if_need_be) {
  const PlacedNode& source = tree_.source();
  std::vector<Rank> ranks = best_relays(applicant);
  for (const PlacedNode* known : {source.has_room() ? &source : nullptr, tree_.find(applicant.last_source)}) {
    if (known != nullptr && can_feed(*known, applicant.patient) && suits(tree_, *known, applicant) &&
        std::ranges::count(ranks, known, &Rank::relay) == 0)
      ranks.push_back(rank(*known, applicant.lack));
  }
  // Its last relay saves it a handshake, since it has dialled that too.
  std::ranges::sort(ranks, {}, [&](const Rank& each) {
    return std::tuple(each.relay->path_lossy, each.relay->id != applicant.resumes_at, each.service,
                      applicant.lack != Lack::kDelta || each.relay->id != applicant.last_source, each.shape);
  });
  // If the losses are on this source's own link, every relay looks lossy, and it cannot feed the whole fleet.
  const bool lossy = lossy_if_need_be && source.load >= 2 * uint64_t{source.capacity} && !ranks.empty() &&
                     ranks.front().relay->path_lossy;
  Sources chosen;
  for (const Rank& each : ranks) {
    if (chosen.size() < kSourcesOffered && each.relay->path_lossy == lossy) chosen.push_back(each.relay);
  }
  return chosen;
}

// Each follower has its own fixed order of relays. So a crowd spreads evenly before any report has come, and
// each returns to the relay that has its slice ready.
Sources Placer::choose_slice_sources(const Applicant& applicant) const {
  const auto order = [&](const PlacedNode* relay) {
    return std::tuple(relay->path_unsure, relay->id != applicant.resumes_at,
                      scramble(relay->id, applicant.id));
  };
  Sources chosen;
  for (const PlacedNode& relay : tree_.places().subspan(1)) {
    if (!relay.feeds_slices || (chosen.size() == kSourcesOffered && order(chosen.back()) < order(&relay)) ||
        relay.path_lossy || relay.round_trip_ms > kFarthestSliceRelayMs ||
        relay.follow_state != FollowState::kInStep || !can_feed(relay, false) ||
        !suits(tree_, relay, applicant))
      continue;
    chosen.insert(std::ranges::upper_bound(chosen, order(&relay), {}, order), &relay);
    if (chosen.size() > kSourcesOffered) chosen.pop_back();
  }
  return chosen;
}

// The relays below to which the applicant's body would be a lighter burden than to this source.
Sources Placer::spread_bodies(const Applicant& applicant) {
  const auto burden = [&](const PlacedNode& node) {
    return applicant.lack == Lack::kDelta ? share_of(node, node.late_children) + 1
                                          : copies(tree_, node, applicant.lack);
  };
  const uint32_t here = burden(tree_.source());
  if (here <= kEasyCopies) return {};
  Sources relays = choose_sources(applicant, false);
  std::erase_if(relays, [&](const PlacedNode* relay) {
    return !relay->has_room() || relay->slow || burden(*relay) >= here ||
           (relay->follow_state != FollowState::kInStep && applicant.lack != Lack::kSnapshot);
  });
  return relays;
}

Placement Placer::decide(const Applicant& applicant) {
  const PlacedNode& source = tree_.source();
  if (applicant.approach == Approach::kPromoting) return {.taken = true};
  if (applicant.feeds_the_source) return {};
  // Any relay can get a copy of the rest, which for the orphans of a whole fleet is worth the round trips.
  const bool resumes_here = applicant.resumes_at == source.id &&
                            (applicant.has_slice || source.load < 2 * uint64_t{source.capacity});
  if (applicant.approach >= Approach::kInsisting || resumes_here) return {.taken = true};
  if (!is_of_use(source.follow_state, applicant)) return {};
  if (applicant.has_slice) {
    Placement placement;
    if (source.depth == 0) placement.relays = choose_slice_sources(applicant);
    placement.taken = placement.relays.empty();
    return placement;
  }
  if (applicant.invited) return {.taken = true};
  if (Sources relays = spread_bodies(applicant); !relays.empty()) return {.relays = std::move(relays)};

  const TreeNode as_child{.capacity = applicant.relays ? 1U : 0U, .round_trip_ms = applicant.round_trip_ms};
  if (source.has_room() || (extends(source, as_child) && owes_a_place(tree_, source))) return {.taken = true};
  Sources relays = choose_sources(applicant);
  if (applicant.complains && !relays.empty()) {
    // A move throws away what its relay has begun, so the next must be better. Steps cost this source little.
    const PlacedNode* present = tree_.find(applicant.last_source);
    const uint32_t most_others = present == nullptr ? 0 : present->late_children / 2;
    Sources better = relays;
    std::erase_if(better, [&](const PlacedNode* relay) {
      return is_slow(*relay, applicant.lack) ||
             (applicant.lack == Lack::kDelta && relay->late_children > most_others);
    });
    if (!better.empty() || applicant.lack != Lack::kSteps) return {.relays = std::move(better)};
    // Failing that, a relay that was slow may be so no longer.
    if (source.load < 2 * uint64_t{source.capacity}) return {.taken = true};
  }
  const bool last_resort = relays.empty() && !applicant.patient;
  return {last_resort, std::move(relays)};
}

Placement Placer::place(const Applicant& applicant) {
  ++callers_;
  Placement placement = decide(applicant);
  if (applicant.has_slice || applicant.invited) return placement;
  // A ship falls back on the others, so a crowd must not all be offered the same.
  for (const PlacedNode* relay : placement.relays)
    offers_[tree_.index(*relay)] += applicant.lack == Lack::kDelta ? 1 : 0;
  if (placement.taken) tree_.expect_at(tree_.source());
  if (placement.relays.empty()) return placement;
  if (!machines_.empty()) ++machine_of(*placement.relays.front()).bodies;
  tree_.expect_at(*placement.relays.front());
  return placement;
}

}  // namespace tidemark
