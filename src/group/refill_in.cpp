#include "group/refill_in.h"

#include <spdlog/spdlog.h>

#include "group/refill_out.h"
#include "replica/follower/staged_body.h"
#include "replica/logged_step.h"

namespace tidemark::group {

// For the applier's writer alone.
struct RefillIn::Work {
  struct Outcome {
    std::optional<Floors> floors;
    bool ahead = false;  // of the primary's store, so nothing can be copied yet
    bool has_pages = false;
    bool done = false;
  };

  MemberEngine& engine;
  bool first = false;  // since it had no log
  RefillStart start;
  std::optional<StagedBody> body;
  std::optional<Ref> root;
  bool whole = false;
  bool staged = false;

  static Outcome take(const RefillFailure& failure) { throw Error(Code::kIo, failure.reason); }

  Outcome take(RefillStart& given) {
    start = std::move(given);
    engine.adopt_page_size(start.position.header.page_size);
    Store& store = engine.store();
    if (store.current()->version() != 0) store.sync();
    Floors floors;
    if (const auto held = engine.held()) {
      const Relation relation = relate(*held, start.position);
      if (relation == Relation::kSame || relation == Relation::kAncestor) {
        floors = Floors(held->version());
        for (const Damage& page : store.damage().list()) floors.set(page.range, 0);
      } else if (relation == Relation::kAhead && (!first || start.logs(held->point()))) {
        return {.ahead = true};
      } else if (relation != Relation::kAbandoned) {
        fail(Code::kConflict,
             "it holds version {}, which the primary lacks; if that stays so, see 'Two histories' in the "
             "manual",
             held->version());
      }
    }
    whole = floors == Floors();
    if (body && !body->overgrown() && start.position.includes(body->offer().target.point())) {
      body->retarget({.target = start.position});
      return {.floors = body->floors(floors)};
    }
    body.reset();
    store.stager().discard();
    body.emplace(store, Offer{.target = start.position});
    staged = true;
    return {.floors = std::move(floors)};
  }

  // A smaller tree needs room before it can free any, so others leave some.
  void require_room() const {
    const SealedPtr own = engine.newest();
    if (own && start.position.header.most_pages < own->position.header.most_pages) return;
    if (engine.store().space().room_bytes() < kLeftOnStandbyByPut)
      fail(Code::kNoSpace, "the disk is all but full");
  }

  Outcome take(const RefillPages& pages) {
    if (!body) fail(Code::kCorrupt, "pages came out of turn");
    try {
      for (const std::string& chunk : pages.chunks) body->apply(unpack(chunk), {});
      // Only to free what it has superseded.
      if (!body->done()) body->save(UINT64_MAX);
    } catch (const LocalDamage& damage) {
      engine.store().damage().suspect(damage.key());
      throw;
    }
    require_room();
    if (!body->done()) return {};
    root = body->root();
    body.reset();
    return {.has_pages = true};
  }

  Outcome take(const RefillIds& ids) {
    Store& store = engine.store();
    if (const auto tree = std::exchange(root, std::nullopt)) {
      // A primary that has no quorum yet may not have applied all that this member once showed.
      engine.finish_refill(*tree, start.position, start.restore_id,
                           first && !start.logs(engine.last_shown()));
      store.ids().forget();
      engine.count_refill(whole);
    }
    for (const std::string& record : ids.records) store.ids().adopt(record, ids.complete_since);
    if (ids.last) store.checkpoint();
    engine.applier().measure_ids();
    return {.done = ids.last};
  }
};

RefillIn::RefillIn(Core& core, Contact primary)
    : core_(core),
      primary_(std::move(primary)),
      work_(std::make_shared<Work>(core.engine, core.log.last() == 0)) {
  // On the writer, so that it follows the end of any earlier refill.
  core.engine.applier().writer().post([&applier = core.engine.applier()] { applier.suspend(); });
  begin();
}

void RefillIn::begin() {
  state_->request = {.refill = core_.context.fleet.environment.random.next(),
                     .chunks = state_->request.chunks};
  state_->asked = {};
  ask();
}

void RefillIn::ask() {
  // Otherwise it is sent at a later tick.
  if (!core_.log.promised()) return;
  state_->asked = core_.context.now();
  core_.send(primary_.fleet_address, state_->request);
}

// On a long way one chunk in each round trip could be slower than the commits. A piece must still arrive
// before it is asked for again.
void RefillIn::size_next_piece() {
  const Duration took = core_.context.now() - state_->wanted;
  const Duration silence = core_.context.tuning.silence;
  unsigned& chunks = state_->request.chunks;
  if (took < silence * 2 / 3) chunks = std::min(chunks + 1, kMostRefillChunks);
  if (took > silence * 4 / 3) chunks = std::max(chunks / 2, 1U);
}

void RefillIn::tick() {
  if (!state_->working && core_.context.now() - state_->asked > 2 * core_.context.tuning.silence) ask();
}

void RefillIn::take(RefillPiece piece) {
  State& state = *state_;
  if (piece.refill != state.request.refill || piece.piece != state.request.piece || state.working) return;
  const auto* failure = std::get_if<RefillFailure>(&piece.content);
  if (failure != nullptr && failure->reason == kRefillGivenUp && !state.has_pages) return begin();
  if (const auto* start = std::get_if<RefillStart>(&piece.content)) state.base = start->base;
  if (std::holds_alternative<RefillPages>(piece.content)) size_next_piece();
  state.working = true;
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [work = work_, content = std::move(piece.content)]() mutable {
        return std::visit([&](auto& chosen) { return work->take(chosen); }, content);
      },
      [this, wanted = std::weak_ptr(state_)](std::expected<Work::Outcome, Error> outcome) {
        if (wanted.expired()) return;
        if (!outcome) {
          state_->failure = outcome.error().what();
          state_->lacked_room = outcome.error().code() == Code::kNoSpace;
          return;
        }
        if (outcome->ahead) return wait_for_primary();
        if (outcome->done) return finish();
        state_->has_pages |= outcome->has_pages;
        if (outcome->has_pages) core_.log.promise([](MemberState& member) { member.refilling = true; });
        state_->working = false;
        state_->asked = {};
        state_->wanted = core_.context.now();
        ++state_->request.piece;
        state_->request.floors = std::move(outcome->floors);
        ask();
      });
}

// A new primary applies nothing until a quorum takes its entries, which may need this member. So the log
// moves up to what both stores hold, and a later refill brings the commit ids.
void RefillIn::wait_for_primary() {
  state_->failure =
      "it holds a later version than the primary; if that stays so, see 'Two histories' in the manual";
  if (core_.log.holds(state_->base)) return;
  core_.log.promise([](MemberState& member) { member.refilling = true; });
  core_.move_to(state_->base);
}

void RefillIn::finish() {
  const Base& base = state_->base;
  if (base.version < core_.log.base().version) {
    state_->failure = "the primary's version is older than this member's log";
    return;
  }
  spdlog::info("took version {} from the primary", base.version);
  core_.move_to(base);
  core_.log.promise([](MemberState& member) { member.refilling = false; });
  core_.engine.applier().resume(base.index);
  state_->done = true;
}

void RefillIn::abandon() {
  // The body uses the staged tree, so it goes first.
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [work = std::move(work_)] {
        work->body.reset();
        // No later refill goes on from it, and it may have filled the disk.
        if (work->staged) work->engine.store().stager().discard();
      },
      [](const std::expected<void, Error>& /*discarded*/) {});
  // Until its first refill the store may be replaced, so nothing else uses it.
  if (core_.log.last() != 0 && !core_.log.state().refilling) core_.engine.applier().resume(0);
}

}  // namespace tidemark::group
