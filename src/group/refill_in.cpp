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
    bool early = false;  // the primary has yet to apply the version that the staged pages are of
    bool has_pages = false;
    bool installed = false;
    bool done = false;
    Version lacking = 0;  // as in RefillRequest
  };

  MemberEngine& engine;
  bool first = false;  // since it had no log
  std::optional<IdReach> primarys_ids;
  RefillStart start;
  std::optional<StagedBody> body;
  std::optional<Ref> root;
  bool whole = false;
  Version lacking = 0;
  bool may_wait = true;  // rather than give up the staged pages
  bool spoiled = false;  // by a failure of its own, so they may be wrong, or have filled the disk

  Outcome take_any(decltype(RefillPiece::content)& content) {
    // First, since there is no store if this fails.
    if (const auto* given = std::get_if<RefillStart>(&content))
      engine.adopt_page_size(given->position.header.page_size);
    spoiled = !std::holds_alternative<RefillFailure>(content);
    Outcome outcome = std::visit([this](auto& chosen) { return take(chosen); }, content);
    spoiled = false;
    return outcome;
  }

  void resume_body() try {
    if (!body && engine.store().stager().has_tree()) body.emplace(engine.store());
  } catch (const Error& error) {
    spdlog::info("dropped a copy that cannot be resumed: {}", error.what());
  }

  static Outcome take(const RefillFailure& failure) { throw Error(Code::kIo, failure.reason); }

  Outcome take(RefillStart& given) {
    start = std::move(given);
    Store& store = engine.store();
    if (store.current()->version() != 0) store.sync();
    Floors floors;
    const std::vector<Damage> damage = store.damage().list();
    if (const auto held = engine.held()) {
      const Relation relation = relate(*held, start.position);
      if (relation == Relation::kSame || relation == Relation::kAncestor) {
        floors = Floors(held->version());
        for (const Damage& page : damage) floors.set(page.range, 0);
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
    resume_body();
    if (body && !body->overgrown() && !body->offer().target.slice) {
      const Point staged = body->offer().target.point();
      if (start.position.includes(staged)) {
        body->retarget({.target = start.position});
        return {.floors = body->floors(floors, damage)};
      }
      if (may_wait && start.logs(staged)) return {.early = true};
    }
    body.reset();
    store.stager().discard();
    body.emplace(store, Offer{.target = start.position});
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
      if (!body->done()) body->save();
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

  // Whether its own are the oldest of those that the primary would send.
  [[nodiscard]] bool may_keep_ids() const {
    const auto held = engine.held();
    return !first && held && start.position.includes(held->point()) && primarys_ids &&
           engine.store().ids().reach().since <= primarys_ids->since;
  }

  Outcome take(const RefillIds& ids) {
    Store& store = engine.store();
    if (const auto tree = std::exchange(root, std::nullopt)) {
      const bool keeps_ids = may_keep_ids();
      // A primary that has no quorum yet may not have applied all that this member once showed.
      engine.finish_refill(*tree, start.position, start.restore_id, first && !start.logs(engine.last_shown()),
                           keeps_ids);
      if (!keeps_ids) store.ids().forget();
      lacking = store.ids().newest();
      engine.count_refill(whole);
    }
    for (const std::string& record : ids.records) store.ids().adopt(record, ids.complete_since, lacking);
    if (!ids.records.empty()) store.checkpoint();
    engine.applier().measure_ids();
    return {.installed = true, .done = ids.last, .lacking = lacking};
  }
};

RefillIn::RefillIn(Core& core, Process primary, std::optional<IdReach> primarys_ids)
    : core_(core),
      primary_(std::move(primary)),
      work_(std::make_shared<Work>(core.engine, core.log.last() == 0, primarys_ids)) {
  // On the writer, so that it follows the end of any earlier refill.
  core.engine.applier().writer().post([&applier = core.engine.applier()] { applier.suspend(); });
  begin();
}

void RefillIn::begin() {
  state_->request = {.refill = core_.context.fleet.environment.random.next(),
                     .chunks = state_->request.chunks,
                     .attempt = 1};
  state_->asked = {};
  ask();
}

void RefillIn::ask() {
  // Otherwise it is sent at a later tick.
  if (!core_.log.promised()) return;
  state_->asked = core_.context.now();
  core_.send(primary_.fleet_address, state_->request);
}

// On a long way one chunk in each round trip could be slower than the commits. On a thin link a large piece
// would hold up all else, and be lost whole with its connection.
void RefillIn::size_next_piece() {
  const Duration took = core_.context.now() - state_->wanted;
  const Duration silence = core_.context.tuning.silence;
  unsigned& chunks = state_->request.chunks;
  if (took < silence * 2 / 3) chunks = std::min(2 * chunks, kMostRefillChunks);
  if (took > silence * 4 / 3) chunks = std::max(chunks / 2, 1U);
}

void RefillIn::tick() {
  if (state_->working) return;
  core_.excuse_applier();
  if (core_.context.now() - state_->asked > 2 * core_.context.tuning.silence) ask();
}

void RefillIn::take(const AlreadySent& sent) {
  RefillRequest& request = state_->request;
  if (state_->working || sent != AlreadySent{request.refill, request.piece, request.attempt}) return;
  ++request.attempt;
  ask();
}

void RefillIn::take(RefillPiece piece) {
  State& state = *state_;
  if (piece.refill != state.request.refill || piece.piece != state.request.piece || state.working) return;
  const auto* failure = std::get_if<RefillFailure>(&piece.content);
  if (failure != nullptr && failure->reason == kRefillGivenUp && !state.has_pages) return begin();
  if (const auto* start = std::get_if<RefillStart>(&piece.content)) state.base = start->base;
  if (state.request.piece != 0) size_next_piece();
  state.working = true;
  // Not for long, since a new primary may need this member before it can apply anything.
  const bool may_wait =
      !state.early_since || core_.context.now() - *state.early_since < core_.context.tuning.patience;
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [work = work_, may_wait, content = std::move(piece.content)]() mutable {
        work->may_wait = may_wait;
        return work->take_any(content);
      },
      [this, wanted = std::weak_ptr(state_)](std::expected<Work::Outcome, Error> outcome) {
        if (wanted.expired()) return;
        if (!outcome) {
          state_->failure = outcome.error().what();
          state_->lacked_room = outcome.error().code() == Code::kNoSpace;
          return;
        }
        if (outcome->ahead) return wait_for_primary();
        if (outcome->early) return ask_again_later();
        state_->early_since.reset();
        if (outcome->installed && !state_->installed) move_log();
        if (!state_->failure.empty()) return;
        if (outcome->done) return finish();
        state_->has_pages |= outcome->has_pages;
        if (outcome->has_pages) core_.log.promise([](MemberState& member) { member.refilling = true; });
        state_->working = false;
        state_->asked = {};
        state_->wanted = core_.context.now();
        ++state_->request.piece;
        state_->request.lacking = outcome->lacking;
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

void RefillIn::ask_again_later() {
  state_->early_since = state_->early_since.value_or(core_.context.now());
  core_.context.fleet.loop.post_after(core_.context.tuning.silence, [this, wanted = std::weak_ptr(state_)] {
    if (wanted.expired()) return;
    state_->working = false;
    begin();
  });
}

void RefillIn::move_log() {
  const Base& base = state_->base;
  if (base.version < core_.log.base().version) {
    state_->failure = "the primary's version is older than this member's log";
    return;
  }
  core_.move_to(base);
  state_->installed = true;
}

void RefillIn::finish() {
  const Base& base = state_->base;
  spdlog::info("took version {} from the primary", base.version);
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
        if (work->spoiled) work->engine.store().stager().discard();
      },
      [](const std::expected<void, Error>& /*discarded*/) {});
  // Until its first refill the store may be replaced, so nothing else uses it.
  if (core_.log.last() != 0 && !core_.log.state().refilling) core_.engine.applier().resume(0);
}

}  // namespace tidemark::group
