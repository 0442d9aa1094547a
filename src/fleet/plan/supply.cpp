#include "fleet/plan/supply.h"

#include <cmath>

#include "transfer/base_range.h"

namespace tidemark {
namespace {

bool is_a_shared_delta(const Need& need) {
  return need.shareable && need.floors && need.floors->lowest() != 0;
}

double bodies_at_full_speed(const FleetTuning& tuning) {
  return std::max(1.0, tuning.workers / tuning.costs.workers_for_a_body);
}

double most_extra(const Need& need, const Catalog& catalog) {
  const CostModel& costs = catalog.tuning.costs;
  if (!need.takes_a_wide_one || !catalog.on_primary || !is_a_shared_delta(need)) return costs.most_extra;
  // Most of those who wait will share.
  const double wanted = catalog.encoding() + (catalog.gathering->size() > 1 ? 2 : 1);
  const double slowdown = wanted / bodies_at_full_speed(catalog.tuning) - 1;
  // A body of its own would slow the others as well.
  return std::clamp(2 * slowdown, costs.most_extra, costs.most_extra_of_a_wide_one);
}

// The part of what the follower has built that this rest would bring again. It is no wider than the body
// that they both go on with.
std::optional<double> cost_of_the_rest(const Need& need, const StoredBody& body) {
  const Transfer& stored = *body.transfer;
  if (!body.joinable || stored.rest_of.body_id != need.rest->offer.body_id ||
      !serves_the_rest(need, stored.floors, stored.target))
    return std::nullopt;
  const uint64_t built = std::max({need.rest->chunks, stored.rest_of.chunks, uint64_t{1}});
  return 1 - static_cast<double>(stored.rest_of.chunks) / static_cast<double>(built);
}

// As extra_cost.
std::optional<double> cost_of_joining(const Need& need, const StoredBody& body, const CostModel& costs) {
  if (!body.joinable) return std::nullopt;
  if (need.lender.unchanged && need.lender.unchanged == body.transfer->unchanged && !need.built &&
      body.transfer->floors == Floors()) {
    Need shared = need;
    shared.shareable = true;
    return extra_cost(costs, shared, 0, body.transfer->target, body.churn);
  }
  if (!body.shareable) return std::nullopt;
  return extra_cost(costs, need, body.transfer->floors.lowest(), body.transfer->target, body.churn);
}

// Nothing if that is too much.
std::optional<double> cost_of_sharing(const Need& need, const StoredBody& body, const Catalog& catalog) {
  const auto cost =
      need.rest ? cost_of_the_rest(need, body) : cost_of_joining(need, body, catalog.tuning.costs);
  return cost && *cost <= most_extra(need, catalog) ? cost : std::nullopt;
}

// Nothing if this node makes the body itself. A snapshot is the same for all, so the primary makes it once.
// Deltas differ, but a relay that reads its disk makes them far slower than a link: journal/who-encodes.md.
std::optional<CopyRequest> request_for(const Need& need, const Catalog& catalog) {
  if (catalog.on_primary || need.only_head || need.slice != kWholeDatabase || !(need.shareable || need.rest))
    return std::nullopt;
  if ((need.rest || is_a_shared_delta(need)) && !catalog.data_outgrows(catalog.cache_bytes))
    return std::nullopt;
  return CopyRequest{.base = need.base,
                     .held = need.held,
                     .narrow = need.narrow,
                     .round_trip_ms = need.round_trip_ms,
                     .rest = need.rest,
                     .takes_a_wide_one = !need.narrow,
                     .packing = catalog.packing,
                     .from_an_idle_relay = catalog.encoding() == 0 && !catalog.yielding};
}

// The node that answered has weighed it.
std::optional<size_t> find_answer(const Need& need, const CopyWait& wait, const Catalog& catalog) {
  for (size_t place = 0; wait.answer && place < catalog.bodies.size(); ++place) {
    const StoredBody& body = catalog.bodies[place];
    const Transfer& copy = *body.transfer;
    if (copy.id != *wait.answer || !body.joinable) continue;
    if (need.rest ? !copy.last_base && serves_the_rest(need, copy.floors, copy.target)
                  : cost_of_joining(need, body, catalog.tuning.costs).has_value())
      return place;
  }
  return std::nullopt;
}

bool choose_stored(Plan& plan, std::optional<size_t> stored) {
  if (stored) std::tie(plan.action, plan.stored) = std::pair(Plan::Action::kSendStored, *stored);
  return stored.has_value();
}

void begin_encoding(Plan& plan, const Catalog& catalog) {
  plan.action = Plan::Action::kEncode;
  plan.encoded = {.floors = *plan.need->floors,
                  .own = static_cast<bool>(plan.need->lender),
                  .packing = catalog.packing,
                  .unchanged = plan.need->lender.unchanged};
  const std::optional<Partial>& rest = plan.need->rest;
  if (!rest || plan.need->slice != kWholeDatabase) return;
  plan.encoded->floors = rest->floors;
  plan.encoded->rest_of = {rest->offer.body_id, rest->chunks};
}

void choose_encoding(Plan& plan, const Catalog& catalog) {
  plan.action = Plan::Action::kAwaitTurn;
  if (catalog.has_a_turn(plan.need->recent)) begin_encoding(plan, catalog);
}

double pages_of(const Need& need, const Catalog& catalog) {
  // If the pages that would tell are not in memory, the tree's size must.
  const uint64_t guess = need.head->position.header.most_pages / 8;
  return static_cast<double>(catalog.delta_pages(*need.head, need.floors->lowest()).value_or(guess));
}

// A snapshot is the same whoever comes first, and a small body costs less than the wait.
bool is_worth_gathering(const Need& need, const Catalog& catalog) {
  if (!need.floors || need.recent || need.slice != kWholeDatabase || !(need.rest || is_a_shared_delta(need)))
    return false;
  return pages_of(need, catalog) >= catalog.tuning.costs.least_gathered_pages;
}

bool waits_for_others(Plan& plan, const Catalog& catalog) {
  plan.gathers = is_worth_gathering(*plan.need, catalog);
  if (!plan.gathers ||
      !catalog.gathering->holds_back(*plan.need, catalog.tuning.costs.gathering, catalog.now))
    return false;
  plan.action = Plan::Action::kAwaitTurn;
  return true;
}

// Whether the primary leaves a large body to the idle relay that has asked for it. So its work does not grow
// with the ships that return one by one. A crowd shares its bodies, as do those who lost one with a primary.
bool leaves_to_the_relay(Plan& plan, const Catalog& catalog) {
  const Need& need = *plan.need;
  const CostModel& costs = catalog.tuning.costs;
  if (catalog.encoding() >= 2 * bodies_at_full_speed(catalog.tuning)) return true;
  if (catalog.gathering->size() > 1 || need.floors->lowest() == 0 ||
      (need.built && need.built->point().epoch != need.head->position.point().epoch))
    return false;
  const auto time_for = [&](double pages) {
    return std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(pages / costs.spared_pages_per_second));
  };
  const Instant paid_at = std::max(catalog.favours_paid_at, catalog.now) + time_for(pages_of(need, catalog));
  const auto all_pages = static_cast<double>(need.head->position.header.most_pages);
  if (paid_at > catalog.now + time_for(costs.most_spared_part * all_pages)) return true;
  plan.favours_paid_at = paid_at;
  return false;
}

bool choose_copy(Plan& plan, const CopyRequest& request, CopyWait& wait, const Catalog& catalog) {
  if (!awaits_copy(request, wait, !plan.need->recent, catalog.copies, catalog.tuning, catalog.now))
    return false;
  plan.action = Plan::Action::kAwaitCopy;
  plan.copy = request;
  return true;
}

bool choose_stored_or_copy(Plan& plan, const std::optional<CopyRequest>& request, const Catalog& catalog) {
  CopyWait& wait = plan.settled.next_body;
  return choose_stored(plan, find_answer(*plan.need, wait, catalog)) ||
         choose_stored(plan, find_stored(*plan.need, catalog)) ||
         (request && choose_copy(plan, *request, wait, catalog));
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
  return has_company ? catalog.bases_alike(base, grid_cell_of(base, head)) : BaseRange{base, base};
}

// A leaf that also changed before the kept patches has none. So a few more pages mean many such leaves.
bool has_patches_for(const Need& need, const Catalog& catalog) {
  const Version base = need.base->version();
  if (!catalog.has_patches(base, need.head->position)) return false;
  const Version start = catalog.patches_start();
  if (start <= base) return true;
  const auto all = catalog.delta_pages(*need.head, base);
  const auto since_start = catalog.delta_pages(*need.head, start);
  return !all || !since_start || 4 * *all <= 5 * *since_start;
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
      !has_patches_for(need, catalog))
    return false;
  choose_encoding(plan, catalog);
  if (!plan.encoded) return true;
  const BaseRange bases = bases_to_serve(need.base->version(), need.head->position.version(), catalog);
  plan.encoded = {.floors = Floors(bases.first), .packing = Packing::kColumns, .last_base = bases.last};
  return true;
}

std::optional<size_t> find_stored(const Need& need, const Catalog& catalog) {
  std::optional<size_t> cheapest;
  double least_cost = INFINITY;
  for (size_t place = 0; place < catalog.bodies.size(); ++place) {
    const StoredBody& body = catalog.bodies[place];
    const auto cost = cost_of_sharing(need, body, catalog);
    // A relay that has nothing newer than the base cannot tell the bytes, and has nothing else to offer.
    if (cost && *cost <= least_cost &&
        (!is_a_shared_delta(need) ||
         catalog.floor_adds_at_most(need, body.transfer->floors.lowest(), most_extra(need, catalog))))
      std::tie(cheapest, least_cost) = std::pair(place, *cost);
  }
  const auto may_be_narrower = [&](const StoredBody& body) {
    return cost_of_sharing(need, body, catalog).value_or(INFINITY) < least_cost &&
           !catalog.knows_floor(need, body.transfer->floors.lowest());
  };
  const bool is_wide = cheapest && most_extra(need, catalog) > catalog.tuning.costs.most_extra;
  return is_wide && std::ranges::any_of(catalog.bodies, may_be_narrower) ? std::nullopt : cheapest;
}

// A relay may not yet have applied the body that it is receiving.
bool leads_toward(const StoredBody& body, const Position& head) {
  const Transfer& stored = *body.transfer;
  return body.shareable && body.joinable && stored.floors.lowest() != 0 &&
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
  // A relay that would read its disk for a survey leaves that to the primary too.
  if (Plan trial = plan;
      !is_a_shared_delta(need) || choose_stored_or_copy(trial, request_for(need, catalog), catalog))
    return false;
  for (const StoredBody& body : catalog.bodies) {
    const Version floor = body.transfer->floors.lowest();
    if (cost_of_sharing(need, body, catalog) && !catalog.knows_floor(need, floor))
      plan.surveys.push_back(floor);
  }
  plan.gathers = !plan.surveys.empty() && is_worth_gathering(need, catalog);
  return !plan.surveys.empty();
}

void choose_supply(Plan& plan, const Catalog& catalog) {
  if (!choose_stored_or_copy(plan, request_for(*plan.need, catalog), catalog) &&
      !waits_for_others(plan, catalog))
    choose_encoding(plan, catalog);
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
  if (!nearer || (wait.answer && *wait.answer) || now - *wait.since > patience) return false;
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
  if (request.resumed) {
    if (head && relate(request.resumed->target, head->position) == Relation::kAbandoned) return plan;
    if (!choose_stored(plan, catalog.resumable(*request.resumed, request.chunk)))
      choose_copy(plan, request, plan.settled.next_body, catalog);
    return plan;
  }
  if (request.rest) {
    const bool in_history = head && head->position.includes(request.rest->offer.target.point());
    need.floors = in_history ? std::optional(request.rest->floors) : std::nullopt;
    need.built = request.rest->offer.target;
    need.rest = request.rest;
    need.shareable = need.recent = false;
  }
  const bool busy = catalog.on_primary && !catalog.has_a_turn(need.recent);
  need.takes_a_wide_one = request.takes_a_wide_one;
  if (choose_stored_or_copy(plan, request, catalog)) return plan;
  if (catalog.on_primary && weigh_sharing(plan, catalog)) {
    plan.action = Plan::Action::kAwaitSurveys;
    return plan;
  }
  if (catalog.on_primary && waits_for_others(plan, catalog)) return plan;
  if (plan.gathers && request.from_an_idle_relay && leaves_to_the_relay(plan, catalog)) return plan;
  // With twice as many bodies as it has turns, the primary makes each no faster than the relay that asks.
  // Another relay helps out only with a snapshot, and while it is idle.
  if (need.floors &&
      (catalog.on_primary ? !busy || catalog.encoding() < 2 * catalog.tuning.max_encoders
                          : *need.floors == Floors() && catalog.encoding() == 0 && !catalog.yielding))
    begin_encoding(plan, catalog);
  // A primary that is starting will soon have a version to make one of.
  if (catalog.on_primary && !head) plan.action = Plan::Action::kWait;
  return plan;
}

}  // namespace tidemark
