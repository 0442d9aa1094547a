#include "fleet/plan/plan.h"

#include "fleet/plan/supply.h"
#include "replica/sliced.h"
#include "transfer/unchanged_ranges.h"

namespace tidemark {
namespace {

// Its routes are tried in turn. Each returns whether it has made the plan.
class Planner {
  using enum Plan::Action;

 public:
  Planner(const FollowerState& follower, const Catalog& catalog) : follower_(follower), catalog_(catalog) {}

  Plan choose() && {
    const bool made = by_blind_delta() || hold_back() || by_steps() || not_yet_a_body() || resume() ||
                      build_on_part() || open();
    if (!made) new_body(std::nullopt);
    return std::move(plan_);
  }

 private:
  bool decide(Plan::Action action, std::string_view reason) {
    plan_.action = action;
    plan_.reason = reason;
    return true;
  }

  [[nodiscard]] bool reads_its_disk() const {
    return follower_.cache_bytes != 0 && catalog_.data_outgrows(follower_.cache_bytes);
  }

  // It reads no leaf, so it need not wait for the follower to get through the body before it.
  bool by_blind_delta() {
    if (!follower_.takes_patches || !follower_.knows_blind_deltas || !at_ || opening_ != nullptr ||
        follower_.full_at || follower_.values.stage >= KnownValues::Stage::kAsking || steps_.recent ||
        catalog_.now < settled_.no_blind_delta_until)
      return false;
    const SealedPtr end = signed_end(follower_, head_);
    Need need = need_of(tuning_, end ? end : head_, at_, follower_.held);
    if (!need.floors || need.floors->lowest() == 0 ||
        time_between(*at_, need.head->position) <= costs_.longest_blind_steps)
      return false;
    need.only_head = end != nullptr;
    need.round_trip_ms = to_millis(link_.round_trip);
    Plan blind{.settled = settled_, .purpose = Plan::Purpose::kBlindDelta, .need = std::move(need)};
    if (!choose_blind_delta(blind, blind.settled.blind_delta, catalog_)) {
      settled_.blind_delta = {};
      settled_.no_blind_delta_until = catalog_.now + costs_.weighed_choice_lasts;
      return false;
    }
    // It would go stale in the follower's queue.
    if (follower_.in_two_bodies) return decide(kWait, "follower_busy");
    plan_ = std::move(blind);
    plan_.start = {.offer = {.base = at_->point()}};
    return decide(plan_.action, reason_for_body("blind_delta"));
  }

  // A follower composes the steps that it is late with, so it gets them for as long as it has room. But one
  // that reads its disk gains little on steps, and only those that wait here can give way to a delta.
  bool hold_back() {
    // Steps may wait behind its body, where they cannot lose their patches.
    const bool late = !follower_.in_body && (!follower_.keeps_up || settled_.steps.old);
    // Only when it is nearly through a body can one tell whether steps will do for the rest.
    const bool busy = follower_.in_body ? follower_.deep_in_body : !follower_.keeps_up;
    if (((late && follower_.has_enough_steps) || (busy && !follower_.blind)) && reads_its_disk())
      return decide(kWait, "follower_busy");
    if (follower_.awaits_patches) return decide(kWait, "awaiting_patches");
    const bool is_astray = head_ && at_ &&
                           (head_->position.lineage->abandons(at_->point()) ||
                            head_->position.header.slice_hash != at_->header.slice_hash);
    return at_ && !follower_.takes_the_newest() && !follower_.has_its_turn && !is_astray &&
           decide(kWait, "pace");
  }

  bool by_steps() {
    if (!at_ || opening_ != nullptr || follower_.values.stage >= KnownValues::Stage::kAsking) return false;
    plan_.hurries_chain =
        !follower_.loading && catalog_.newest && at_->version() <= catalog_.newest->position.version();
    if (const std::string_view reason = steps_.next != nullptr ? why_next_step_will_do() : "";
        !reason.empty()) {
      settled_.steps.old = !steps_.recent;
      return step(*steps_.next, reason);
    }
    const std::optional<bool> preferred = prefers_old_steps();
    if (!preferred) return decide(follower_.finding_out ? kWait : kWeighSteps, "weighing");
    settled_.steps.old = *preferred;
    if (!*preferred && follower_.weights && follower_.weights->from == at_->version())
      body_reason_ = "delta_costs_less";
    if (!*preferred) return false;
    if (const LiveStep* next = steps_.next != nullptr ? steps_.next : steps_.loaded)
      return step(*next, "steps_cost_less");
    if (follower_.finding_out || steps_.filed)
      return decide(follower_.finding_out ? kWait : kLoadSteps, "steps_cost_less");
    return bridge();
  }

  // Empty if steps must be weighed against a delta.
  std::string_view why_next_step_will_do() {
    if (steps_.recent) return "recent_steps";
    if (steps_.stuck()) return "source_has_only_steps";
    // A long backlog comes to this only if no blind delta can be had, as with a node of 0.5.0 on the way.
    if (!follower_.blind) return {};
    if (catalog_.now < settled_.steps.until) return "blind_steps";
    const std::optional<Backlog> steps = steps_.backlog();
    if (!steps || steps->bridged) return {};
    // The estimate is rough for a short delta, and a cold follower takes many times as long for one.
    if (steps->age > tuning_.ring_keep && delta_saves_pages(*steps, costs_.blind_step_pages_per_delta_page))
      return {};
    settled_.steps.until = catalog_.now + costs_.choice_lasts;
    return "blind_steps";
  }

  // Nothing until both ways have been weighed.
  std::optional<bool> prefers_old_steps() {
    if (catalog_.now < settled_.steps.until || at_->version() < settled_.steps.to) return true;
    if (follower_.finding_out) return std::nullopt;
    // A relay that has not got beyond it may yet be sent a body that its followers can share.
    const std::optional<Backlog> steps = steps_.backlog();
    if (!steps) return settled_.steps.old && steps_.gap_is_new;
    // One that has only just come to a gap needs no old step, and may get a smaller body of its own.
    if (steps->bridged && steps->age <= tuning_.ring_reach + follower_.pace) return false;
    if (follower_.pace == Duration() && !steps->bridged && steps_plainly_do(*steps)) {
      settled_.steps.until = catalog_.now + costs_.choice_lasts;
      return true;
    }
    if (!follower_.weights || follower_.weights->from != at_->version()) return std::nullopt;
    const auto& [from, to, weighed, delta] = *follower_.weights;
    // One that keeps its pace has time, and asked for fewer bytes. The steps are what a shorter pace costs.
    if (weighed.age <= 2 * follower_.pace) {
      if (!delta || static_cast<double>(weighed.bytes) <= costs_.doubt * static_cast<double>(delta->bytes))
        settled_.steps.to = to;
      return from < settled_.steps.to;
    }
    if (delta && !steps_are_quicker(weighed, *delta)) return false;
    settled_.steps.until = catalog_.now + costs_.weighed_choice_lasts;
    return true;
  }

  // Steps cost this node nothing and need no staging, and each body is followed by the commits made
  // meanwhile.
  [[nodiscard]] bool steps_plainly_do(const Backlog& steps) const {
    const Duration allowed = std::max(tuning_.in_step_lag, steps.age / costs_.least_link_lead);
    if (!follower_.is_the_limit && steps.bytes > link_.bytes_in(allowed)) return false;
    return steps_.head->position.slice || !delta_saves_pages(steps, step_pages_per_delta_page());
  }

  [[nodiscard]] bool delta_saves_pages(const Backlog& steps, unsigned step_pages_each) const {
    const auto pages = catalog_.delta_pages(*steps_.head, at_->version());
    return pages && *pages * step_pages_each < steps.pages;
  }

  // The link may be far thinner than is known, so steps must save bytes too.
  [[nodiscard]] bool steps_are_quicker(const Backlog& steps, const DeltaSize& delta) const {
    const double link =
        link_.likely(follower_.pace == Duration() ? costs_.usual_link : costs_.usual_paced_link);
    const unsigned each = step_pages_per_delta_page();
    const auto seconds = [&](uint64_t bytes, uint64_t step_pages) {
      return std::max(static_cast<double>(bytes) / link,
                      static_cast<double>(step_pages) * costs_.seconds_per_delta_page / each);
    };
    return costs_.doubt * static_cast<double>(steps.bytes) < static_cast<double>(delta.bytes) &&
           seconds(steps.bytes, steps.pages) < seconds(delta.bytes, delta.pages * each + delta.value_pages);
  }

  [[nodiscard]] unsigned step_pages_per_delta_page() const {
    return reads_its_disk() ? costs_.read_step_pages_per_delta_page : costs_.step_pages_per_delta_page;
  }

  bool step(const LiveStep& next, std::string_view reason) {
    if (next.target.header.slice_hash != at_->header.slice_hash || !catalog_.allows(next.target.slice))
      return false;
    plan_.step = &next;
    return decide(goes_in_pieces(next.frame->size()) ? kSendStepInPieces : kSendStep, reason);
  }

  [[nodiscard]] bool goes_in_pieces(uint64_t bytes) const {
    const double burst = to_seconds(std::max<Duration>(steps_.pace, costs_.longest_burst));
    if (link_.cap != 0 && static_cast<double>(bytes) > static_cast<double>(link_.cap) * burst) return true;
    if (bytes <= link_.bytes_in(costs_.longest_burst)) return false;
    if (follower_.short_contact && (!follower_.received_any || link_.narrow))
      return bytes > costs_.least_resumed_step;
    return !follower_.has_followers && (link_.narrow || follower_.pace != Duration()) &&
           bytes > tuning_.piece_bytes;
  }

  bool bridge() {
    const auto place =
        steps_.head ? find_bridge(catalog_.bodies, at_->version(), steps_.head->position) : std::nullopt;
    if (!place || follower_.full_at) return false;
    const Position& end = catalog_.bodies[*place].transfer->target;
    if (relate(*at_, end) != Relation::kAncestor || end.version() <= follower_.held ||
        catalog_.is_redefined(end.slice))
      return false;
    plan_.purpose = Plan::Purpose::kBridge;
    return stored(*place, {.offer = {.base = at_->point()}}, "gap_in_steps");
  }

  bool stored(size_t place, BodyStart start, std::string_view reason) {
    plan_.stored = place;
    plan_.start = std::move(start);
    return decide(kSendStored, reason);
  }

  bool not_yet_a_body() {
    // It would go stale in the follower's queue.
    if (!follower_.keeps_up) return decide(kWait, "follower_busy");
    return head_ && catalog_.is_redefined(head_->position.slice) && decide(kWait, "awaiting_signature");
  }

  bool resume() {
    if (opening_ == nullptr || !opening_->rest) return false;
    const auto& [offer, chunk, byte, or_nothing] = *opening_->rest;
    if (!opening_->fresh && offer.body_id != kNoBodyId && catalog_.allows(offer.target.slice) &&
        !(head_ && relate(offer.target, head_->position) == Relation::kAbandoned)) {
      const CopyRequest copy{.round_trip_ms = to_millis(link_.round_trip),
                             .resumed = offer,
                             .chunk = chunk,
                             .packing = catalog_.packing};
      const std::optional<size_t> place = catalog_.resumable(offer, chunk);
      // It has gone back to the release before.
      if (place && catalog_.bodies[*place].transfer->packing > catalog_.packing)
        return or_nothing && decide(kGiveUp, "body_lost");
      // A relay that holds its data in its cache has made any ordinary delta itself.
      const bool may_be_above =
          offer.base.none() ||
          (!catalog_.copies.cut_off && follower_.takes_patches && follower_.knows_blind_deltas) ||
          catalog_.data_outgrows(catalog_.cache_bytes);
      if (place || (may_be_above && chunk > 0 && !offer.target.slice &&
                    awaits_copy(copy, settled_.resumed_body, true, catalog_.copies, tuning_, catalog_.now))) {
        plan_.purpose = Plan::Purpose::kResume;
        if (place)
          return stored(*place, {.offer = offer, .first_chunk = chunk, .first_byte = byte}, "resumed");
        plan_.copy = copy;
        return decide(kAwaitCopy, "awaiting_copy");
      }
    }
    return or_nothing && decide(kGiveUp, "awaiting_request");
  }

  bool build_on_part() {
    if (opening_ == nullptr || !opening_->want.partial) return false;
    const Partial& part = *opening_->want.partial;
    const bool fresh = opening_->fresh;
    const Relation relation = head_ ? relate(part.offer.target, head_->position) : Relation::kAhead;
    if (relation == Relation::kAhead) return !gives_up_part(part) && decide(kWait, "source_behind");
    // On a full disk, what was staged of a withdrawn range must go first.
    const bool redefined = relation == Relation::kOtherSlice && !fresh && !follower_.full_at;
    if (relation != Relation::kSame && relation != Relation::kAncestor && !redefined) return false;
    Floors floors = floors_for_the_rest(opening_->want);
    floors.set_all(ranges_unlike(part.offer.target, head_->position), 0);
    plan_.purpose = Plan::Purpose::kBuildOnPart;
    // Another source could make it just as well.
    const bool is_plain = !fresh && !follower_.full_at && !link_.narrow && part.offer.body_id != kNoBodyId;
    std::optional<Partial> rest;
    if (is_plain) rest = {part.offer, part.chunks, floors_for_all(part.offer, floors)};
    if (obtain({.head = head_,
                .floors = std::move(floors),
                .built = part.offer.target,
                .rest = std::move(rest),
                .shareable = false,
                .fresh = fresh},
               "rest_of_body") != nullptr)
      plan_.start = {.offer = {.base = part.offer.base, .builds_on_partial = true}};
    return true;
  }

  // The same for all who have read that much of the body, whatever their bases, so that they share its rest.
  [[nodiscard]] Floors floors_for_all(const Offer& broken, const Floors& own) const {
    const auto body = std::ranges::find(catalog_.bodies, broken.body_id,
                                        [](const auto& each) { return each.transfer->id; });
    if (body == catalog_.bodies.end() || body->transfer->last_base) return own;
    Floors shared = body->transfer->floors;
    shared.set_all(own.ranges_at(broken.target.version()), broken.target.version());
    return shared.serve(own) ? shared : own;
  }

  // Its target may never come here, and an earlier version is better than none. But that costs the follower
  // the part, so the more it has, the longer it waits.
  [[nodiscard]] bool gives_up_part(const Partial& part) const {
    const auto chunks = static_cast<int64_t>(std::min(part.chunks, costs_.most_chunks_waited_for));
    return head_ && (!at_ || head_->position.version() > at_->version()) &&
           opening_->cut_off_for >= tuning_.ring_reach + chunks * tuning_.heartbeat;
  }

  bool open() {
    if (opening_ == nullptr) return false;
    // A relay that is stuck can give it steps but no repair. The follower keeps asking for that.
    const bool repairs = opening_->want.damaged() && !(catalog_.now - follower_.asked > costs_.patience &&
                                                       steps_.next != nullptr && steps_.stuck());
    if (!repairs && !opening_->fresh) return decide(kFollow, "up_to_date");
    body_reason_ = opening_->fresh ? "last_body_failed" : "repair";
    return new_body(opening_->want.floors);
  }

  // `floors` are those of a body that must be made for this follower alone.
  bool new_body(const std::optional<Floors>& floors) {
    if (follower_.loading && follower_.last_body &&
        catalog_.now < *follower_.last_body + std::min(follower_.pace, tuning_.heartbeat))
      return decide(kWait, "pace");
    const SealedPtr end = signed_end(follower_, head_);
    Need need = need_of(tuning_, end ? end : head_, at_, follower_.held);
    need.only_head = end != nullptr;
    const Relation relation = need.head && at_ ? relate(*at_, need.head->position) : Relation::kAhead;
    const bool repair = opening_ != nullptr && opening_->want.damaged();
    const bool level = repair && relation == Relation::kSame;
    std::optional<Floors> own = level || relation == Relation::kAncestor ? floors : std::nullopt;
    if (relation == Relation::kOtherSlice) {
      own = floors_across_slices(*at_, need.head->position, floors.value_or(Floors(at_->version())));
      body_reason_ = "slice_changed";
    }
    if (!at_ || relation == Relation::kAbandoned) body_reason_ = "no_common_version";
    if (own) need.floors = own;
    need.shareable = !floors && !own;
    need.recent = need.recent || level;
    const Transfer* body =
        need.floors ? obtain(std::move(need), body_reason_) : passing_body(std::move(need));
    if (body == nullptr) return true;
    const bool delta = at_ && (own || body->floors.lowest() != 0);
    plan_.start = {.offer = {.base = delta ? at_->point() : Point{}}, .repair = repair && delta};
    return true;
  }

  // With nothing newer here, there may still be a body that this relay is receiving.
  const Transfer* passing_body(Need need) {
    need.slice = follower_.slice;
    const auto place = steps_.pace == Duration() ? find_stored(need, catalog_) : std::nullopt;
    if (!place || catalog_.is_redefined(catalog_.bodies[*place].transfer->target.slice)) {
      decide(kNothingNewer, "up_to_date");
      return nullptr;
    }
    stored(*place, {}, "passed_on");
    return catalog_.bodies[*place].transfer;
  }

  [[nodiscard]] std::string_view reason_for_body(std::string_view once_sent) const {
    return plan_.action == kAwaitCopy   ? "awaiting_copy"
           : plan_.action == kAwaitTurn ? "awaiting_encoder"
                                        : once_sent;
  }

  // Null if the follower must wait.
  const Transfer* obtain(Need wanted, std::string_view reason) {
    Need& need = plan_.need.emplace(std::move(wanted));
    // An earlier target may be the very one that did not fit, and one commit can have deleted most of it.
    if (follower_.full_at) {
      need.held = std::max(need.held, need.head->position.version() - 1);
      need.built.reset();
    }
    need.slice = follower_.slice;
    need.narrow = link_.narrow;
    need.takes_a_wide_one = !need.narrow && !need.recent && reads_its_disk();
    need.lost_a_part = follower_.lost_a_part;
    need.fork = fork_for(need);
    need.round_trip_ms = to_millis(link_.round_trip);
    // An answer about values takes long, and other bodies may begin meanwhile.
    const bool weighing = weigh_sharing(plan_, catalog_);
    const bool asked = follower_.values.stage >= KnownValues::Stage::kAsking;
    if ((asked || !weighing) && compare_values(need)) return nullptr;
    if (weighing && need.shareable) {
      decide(kAwaitSurveys, "weighing");
      return nullptr;
    }
    if (need.lender || catalog_.has_edits_for(need)) need.rest.reset();
    choose_supply(plan_, catalog_);
    plan_.reason = reason_for_body(reason);
    if (plan_.action == kSendStored) return catalog_.bodies[plan_.stored].transfer;
    return plan_.encoded ? &*plan_.encoded : nullptr;
  }

  [[nodiscard]] Version fork_for(const Need& need) const {
    const Position& target = need.head->position;
    if (!at_ || (opening_ != nullptr && opening_->want.damaged()) ||
        relate(*at_, target) != Relation::kAbandoned || at_->header.slice_hash != target.header.slice_hash ||
        (need.built && need.built->header.slice_hash != target.header.slice_hash))
      return 0;
    return last_common_version(*at_, target);
  }

  // Once the follower has answered, the need is for patches if they save enough.
  bool compare_values(Need& need) {
    using enum KnownValues::Stage;
    const auto& [stage, lender, target] = follower_.values;
    const bool fits = lender.unchanged ? lender.unchanged->since() == need.fork : need.floors->lowest() != 0;
    if (stage == kAnswered && lender && fits) {
      if (target && relate(target->position, need.head->position) == Relation::kAncestor) need.head = target;
      need.shareable = false;
      need.lender = lender;
    }
    if (stage == kAnswered || stage == kNotToBeAsked) return false;
    const Unpatchable in_vain = follower_.compares_rows ? Unpatchable::kRowsToo : Unpatchable::kLargeValues;
    if (const auto place = find_stored(need, catalog_);
        place && catalog_.bodies[*place].unpatchable >= in_vain)
      return false;
    if (stage == kAsking) return decide(kAwaitSurveys, "comparing_values");
    const bool has_a_base = at_ && !(need.built && opening_->want.partial->offer.base.none());
    return (need.fork != 0 || (has_a_base && !follower_.full_at)) &&
           !(opening_ != nullptr && opening_->fresh) && catalog_.worth_comparing(need) &&
           decide(kAskForPrints, "comparing_values");
  }

  const FollowerState& follower_;
  const Catalog& catalog_;
  const FleetTuning& tuning_ = catalog_.tuning;
  const CostModel& costs_ = tuning_.costs;
  const StepsAhead& steps_ = catalog_.steps;
  const LinkSpeed& link_ = follower_.link;
  const Opening* const opening_ = follower_.opening;
  const std::optional<Position>& at_ = follower_.position;
  const SealedPtr& head_ = follower_.takes_the_newest() ? catalog_.newest : steps_.head;
  Plan plan_{.settled = follower_.settled};
  Settled& settled_ = plan_.settled;
  std::string_view body_reason_ = "no_steps";
};

}  // namespace

Plan plan(const FollowerState& follower, const Catalog& catalog) {
  return Planner(follower, catalog).choose();
}

SealedPtr signed_end(const FollowerState& follower, const SealedPtr& head) {
  const SealedPtr& end = follower.signed_version;
  const bool leads_on = end && follower.position && head && follower.opening == nullptr &&
                        !follower.loading && !follower.full_at && end->position.version() > follower.held &&
                        relate(*follower.position, end->position) == Relation::kAncestor &&
                        head->position.includes(end->position.point());
  return leads_on ? end : nullptr;
}

}  // namespace tidemark
