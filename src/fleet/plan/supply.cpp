#include "fleet/plan/supply.h"

#include "transfer/base_range.h"

namespace tidemark {
namespace {

bool is_a_shared_delta(const Need& need) {
  return need.shareable && need.floors && need.floors->lowest() != 0;
}

// As extra_cost, and nothing if that is too much even in a crowd.
std::optional<double> cost_of_sharing(const Need& need, const StoredBody& body, const CostModel& costs) {
  if (!body.shareable || !body.joinable) return std::nullopt;
  const auto cost =
      extra_cost(costs, need, body.transfer->floors.lowest(), body.transfer->target, body.churn);
  return cost <= costs.most_extra_in_a_crowd ? cost : std::nullopt;
}

// Returns the earliest base of the crowd that the need is in.
std::optional<Version> join_crowd(Plan& plan, const Catalog& catalog) {
  const Need& need = *plan.need;
  if (!is_a_shared_delta(need) || need.recent || !need.joins_crowds || need.slice != kWholeDatabase)
    return std::nullopt;
  plan.calls_from = need.floors->lowest();
  return crowds_base(catalog.tuning.costs, *plan.calls_from, need.head->position, catalog.callers);
}

// Those that a new delta might have, earliest first. The last is its base.
std::vector<Version> floors_to_share(const Need& need, std::optional<Version> crowd, const Catalog& catalog) {
  const Version base = need.floors->lowest();
  std::vector<Version> floors = nearby_floors(catalog.tuning.costs, crowd.value_or(base), need.head->position,
                                              catalog.fleet_versions());
  for (const Version other : catalog.callers) {
    if (other >= crowd.value_or(base) && other < base) floors.push_back(other);
  }
  floors.push_back(base);
  return floors;
}

void survey_floor(Plan& plan, Version floor, const Catalog& catalog) {
  if (!catalog.knows_floor(*plan.need, floor)) plan.surveys.push_back(floor);
}

// The part to build on, so that the rest also serves others who were reading that body.
std::optional<Partial> shared_part(const Need& need, const Catalog& catalog) {
  for (const StoredBody& body : catalog.bodies) {
    const Transfer& broken = *body.transfer;
    if (need.rest && broken.id == need.rest->offer.body_id)
      return widened(catalog.tuning.costs, *need.rest, broken.floors.lowest(),
                     broken.for_a_crowd && !broken.builds_on);
  }
  return need.rest;
}

// A short body costs less to make here than to wait for. But a few seconds of a heavy load can change as many
// pages as minutes of a light one.
bool wants_a_copy(const Need& need, const Catalog& catalog) {
  if (need.only_head || (!need.rest && (!need.shareable || need.slice != kWholeDatabase))) return false;
  return (!need.rest && !need.recent) || catalog.data_outgrows(catalog.cache_bytes) ||
         catalog.delta_pages(*need.head, need.floors->lowest()) > catalog.tuning.costs.relay_delta_pages;
}

bool choose_stored(Plan& plan, std::optional<size_t> stored) {
  if (stored) std::tie(plan.action, plan.stored) = std::pair(Plan::Action::kSendStored, *stored);
  return stored.has_value();
}

bool choose_copy(Plan& plan, const CopyRequest& request, CopyWait& wait, const Catalog& catalog) {
  if (!awaits_copy(request, wait, !plan.need->recent, catalog.copies, catalog.tuning, catalog.now))
    return false;
  plan.action = Plan::Action::kAwaitCopy;
  plan.copy = request;
  return true;
}

std::optional<size_t> find_blind_delta(const Need& need, const Catalog& catalog) {
  const Version base = need.base->version();
  // Each patch leads from one end of a step to the other, so a base within one needs its own.
  const bool is_within_a_step = catalog.step_around(base) != base;
  for (size_t place = catalog.bodies.size(); place-- > 0;) {
    const Transfer& stored = *catalog.bodies[place].transfer;
    if (catalog.bodies[place].joinable && stored.last_base && base <= *stored.last_base &&
        (!is_within_a_step || stored.floors.lowest() == base) &&
        is_fresh_enough_blind(catalog.tuning.costs, need, stored.floors.lowest(), stored.target))
      return place;
  }
  return std::nullopt;
}

// The first follower of its age gets one of its own, which has the fewest bytes.
BaseRange bases_to_serve(Version base, Version head, const Catalog& catalog) {
  const bool has_company = std::ranges::any_of(catalog.bodies, [&](const StoredBody& body) {
    return body.transfer->last_base && are_about_as_old(body.transfer->floors.lowest(), base, head);
  });
  if (!has_company || catalog.step_around(base) != base) return {base, base};
  const BaseRange cell = grid_cell_of(base, head);
  return {catalog.step_around(cell.first), cell.last};
}

}  // namespace

bool choose_blind_delta(Plan& plan, CopyWait& wait, const Catalog& catalog) {
  const Need& need = *plan.need;
  if (choose_stored(plan, find_blind_delta(need, catalog))) return true;
  if (!catalog.on_primary) {
    const CopyRequest request{
        .base = need.base, .held = need.held, .round_trip_ms = need.round_trip_ms, .blind = true};
    return catalog.copies.has_blind_deltas && !need.only_head && choose_copy(plan, request, wait, catalog);
  }
  if (!need.floors || need.floors->lowest() == 0 || need.head->position.version() <= need.held ||
      !catalog.has_patches(need.base->version(), need.head->position))
    return false;
  plan.action = catalog.has_a_turn(need.recent) ? Plan::Action::kEncode : Plan::Action::kAwaitTurn;
  if (plan.action != Plan::Action::kEncode) return true;
  const BaseRange bases = bases_to_serve(need.base->version(), need.head->position.version(), catalog);
  plan.encoded = {.floors = Floors(bases.first), .last_base = bases.last};
  return true;
}

std::optional<size_t> find_stored(const Need& need, const Catalog& catalog) {
  const CostModel& costs = catalog.tuning.costs;
  std::optional<size_t> cheapest;
  // A crowd's body comes first, or one that its first follower was given alone would spread beside it.
  std::pair<bool, double> least_cost(true, costs.most_extra);
  for (size_t place = 0; place < catalog.bodies.size(); ++place) {
    const StoredBody& body = catalog.bodies[place];
    const Transfer& stored = *body.transfer;
    if (body.joinable && stored.builds_on && serves_the_rest(costs, need, *stored.builds_on, stored.target))
      return place;
    const auto cost = cost_of_sharing(need, body, costs);
    if (!cost) continue;
    const std::pair rank(!(stored.for_a_crowd && need.joins_crowds), *cost);
    // A relay that has nothing newer than the base cannot tell the bytes, and has nothing else to offer.
    if (rank <= least_cost &&
        (!is_a_shared_delta(need) ||
         catalog.floor_adds_at_most(need, stored.floors.lowest(),
                                    rank.first ? costs.most_extra : costs.most_extra_in_a_crowd)))
      std::tie(cheapest, least_cost) = std::pair(place, rank);
  }
  return cheapest;
}

// A relay may not yet have applied the body that it is receiving.
bool leads_toward(const StoredBody& body, const Position& head) {
  const Transfer& stored = *body.transfer;
  return body.shareable && body.joinable && !stored.builds_on && stored.floors.lowest() != 0 &&
         stored.target.header.slice_hash == head.header.slice_hash &&
         (head.includes(stored.target.point()) || stored.target.includes(head.point()));
}

std::optional<size_t> find_bridge(const std::vector<StoredBody>& bodies, Version base, const Position& head) {
  for (size_t place = 0; place < bodies.size(); ++place) {
    if (bodies[place].transfer->floors.lowest() == base && leads_toward(bodies[place], head)) return place;
  }
  return std::nullopt;
}

bool weigh_sharing(Plan& plan, const Catalog& catalog) {
  const Need& need = *plan.need;
  if (!is_a_shared_delta(need) || find_stored(need, catalog)) return false;
  for (const StoredBody& body : catalog.bodies) {
    if (cost_of_sharing(need, body, catalog.tuning.costs))
      survey_floor(plan, body.transfer->floors.lowest(), catalog);
  }
  if (!need.recent) {
    // It is chosen once, since other followers keep moving.
    std::optional<Version>& floor = plan.settled.next_body.floor;
    if (!floor) floor = floors_to_share(need, join_crowd(plan, catalog), catalog).front();
    survey_floor(plan, *floor, catalog);
  }
  if (plan.surveys.empty()) return false;
  join_crowd(plan, catalog);
  plan.action = Plan::Action::kAwaitSurveys;
  return true;
}

void choose_supply(Plan& plan, const Catalog& catalog) {
  const Need& need = *plan.need;
  if (choose_stored(plan, find_stored(need, catalog))) return;
  const CopyRequest request{.base = need.base,
                            .held = need.held,
                            .narrow = need.narrow,
                            .round_trip_ms = need.round_trip_ms,
                            .rest = shared_part(need, catalog),
                            .joins_crowds = need.joins_crowds};
  if (!wants_a_copy(need, catalog) || !choose_copy(plan, request, plan.settled.next_body, catalog))
    choose_encoding(plan, catalog);
}

void choose_encoding(Plan& plan, const Catalog& catalog) {
  const Need& need = *plan.need;
  const CostModel& costs = catalog.tuning.costs;
  plan.action = catalog.has_a_turn(need.recent) ? Plan::Action::kEncode : Plan::Action::kAwaitTurn;
  if (plan.action != Plan::Action::kEncode) return;
  const std::optional<Partial> part = shared_part(need, catalog);
  const std::optional<Version> crowd = join_crowd(plan, catalog);
  plan.encoded = {.floors = part ? part->floors : *need.floors,
                  .own = need.lender != nullptr,
                  .builds_on = part,
                  .for_a_crowd = crowd || (part && part->chunks == 0 && part->floors.uniform())};
  if (!is_a_shared_delta(need) || need.recent) return;
  const double most = (crowd ? costs.most_extra_in_a_crowd : costs.most_extra) - costs.kept_for_staleness;
  const std::vector<Version> floors = floors_to_share(need, crowd, catalog);
  plan.encoded->floors = Floors(*std::ranges::find_if(
      floors, [&](Version each) { return catalog.floor_adds_at_most(need, each, most); }));
}

// A silence is noticed, a group chooses a primary, and the relay that was cut off finds it.
Duration patience_for_copy(bool long_body, const CopyRoute& route, const FleetTuning& tuning) {
  return (long_body ? 3 : 1) * tuning.silence_limit + 4 * from_millis(route.round_trip_ms);
}

bool awaits_copy(const CopyRequest& request, CopyWait& wait, bool long_body, const CopyRoute& route,
                 const FleetTuning& tuning, Instant now) {
  // A relay on a ship serves those on board faster than its own link could.
  const bool nearer =
      route.round_trip_ms <= to_millis(from_millis(request.round_trip_ms)) + tuning.costs.round_trip_slack_ms;
  const Duration patience = patience_for_copy(long_body, route, tuning);
  wait.since = wait.since.value_or(now);
  if (!nearer || (wait.answered && *wait.answered) || now - *wait.since > patience) return false;
  const bool may_heal = long_body && route.last_fed && now - *route.last_fed <= patience;
  return route.linked ? route.takes_requests && (!route.cut_off || request.resumed || may_heal) : may_heal;
}

Plan plan_copy(const CopyRequest& request, const CopyWait& wait, const Catalog& catalog) {
  const SealedPtr& head = catalog.newest;
  Plan plan{.action = Plan::Action::kGiveUp, .settled = {.next_body = wait}};
  Need& need = plan.need.emplace(need_of(catalog.tuning, head, request.base, request.held));
  if (request.blind) {
    if (request.base) choose_blind_delta(plan, plan.settled.next_body, catalog);
    return plan;
  }
  need.narrow = request.narrow;
  need.joins_crowds = request.joins_crowds;
  if (request.rest) {
    const bool in_history = head && head->position.includes(request.rest->offer.target.point());
    need.floors = in_history ? std::optional(request.rest->floors) : std::nullopt;
    need.built = request.rest->offer.target;
    need.rest = request.rest;
    need.shareable = need.recent = false;
  }
  if (request.resumed) {
    if (head && relate(request.resumed->target, head->position) == Relation::kAbandoned) return plan;
    if (!choose_stored(plan, catalog.resumable(*request.resumed, request.chunk)))
      choose_copy(plan, request, plan.settled.next_body, catalog);
    return plan;
  }
  if (weigh_sharing(plan, catalog) || choose_stored(plan, find_stored(need, catalog)) ||
      choose_copy(plan, request, plan.settled.next_body, catalog))
    return plan;
  // The primary has the cores and the cache for it. A relay helps out only when it is idle.
  if (need.floors && (catalog.on_primary || (catalog.encoding() == 0 && !catalog.yielding)))
    choose_encoding(plan, catalog);
  // With every turn taken, the relay makes it itself.
  if (plan.action == Plan::Action::kAwaitTurn) plan.action = Plan::Action::kGiveUp;
  // A primary that is starting will soon have a version to make one of.
  if (catalog.on_primary && !head) plan.action = Plan::Action::kWait;
  return plan;
}

Plan plan_ahead(Need need, const Catalog& catalog) {
  const CostModel& costs = catalog.tuning.costs;
  Plan plan{.need = need};
  const std::optional<Version> earliest = join_crowd(plan, catalog);
  if (!earliest) return plan;
  // The first of a crowd may have been given one before the others called.
  const auto stored = std::ranges::find_if(catalog.bodies, [&](const StoredBody& body) {
    return cost_of_sharing(need, body, costs) && body.transfer->floors.lowest() <= *earliest;
  });
  if (stored != catalog.bodies.end()) {
    choose_stored(plan, stored - catalog.bodies.begin());
    return plan;
  }
  // If that takes a survey, the next of the crowd to call begins it.
  survey_floor(plan, floors_to_share(need, earliest, catalog).front(), catalog);
  if (plan.surveys.empty() &&
      catalog.floor_adds_at_most(need, *earliest, costs.most_extra_in_a_crowd - costs.kept_for_staleness) &&
      catalog.encoding() < catalog.tuning.max_encoders)
    choose_encoding(plan, catalog);
  return plan;
}

}  // namespace tidemark
