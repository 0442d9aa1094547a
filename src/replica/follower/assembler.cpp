#include "replica/follower/assembler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/follower/abandoned_records.h"
#include "replica/stored_history.h"
#include "transfer/leaf_patches.h"

namespace tidemark {
namespace {

constexpr uint64_t kLeastStepMemory = uint64_t{4} << 20;
// Staging a step costs several syncs, so a single one may have half of a small cache, free or not.
constexpr uint64_t kLoneStepMemory = uint64_t{32} << 20;
// Every core idles through the syncs of a save, so they are this much rarer while chunks are waiting.
constexpr uint64_t kSavesJoined = 16;
// Likewise, by the bytes that the link carried. An inbox that has become a ring holds twice as many.
constexpr uint64_t kSavesJoinedAsPacked = 4;
constexpr size_t kFirstLookPages = 1024;
constexpr unsigned kMostLookGrowths = 8;

}  // namespace

Assembler::Assembler(Disk& disk, Store& store, const KeyRing& keys, const ReplicaOptions& options,
                     SpareThreads threads, const Proofs& proofs, SizeForecast& forecast,
                     RestoreIds restore_ids, std::function<void()> saved_abandoned)
    : disk_(disk),
      store_(store),
      keys_(keys),
      options_(options),
      threads_(threads),
      proofs_(proofs),
      forecast_(forecast),
      restore_ids_(std::move(restore_ids)),
      saved_abandoned_(std::move(saved_abandoned)) {
  const SnapshotPtr current = store.current();
  restore_id_ = current->label().restore_id;
  if (const auto history = StoredHistory::of(current->label())) {
    tip_signed_ = history->header.has_value();
    tip_ = position_of(*current, keys.database_key(), *history->lineage);
    if (history->header) tip_ = history->position();
  }
  if (store.stager().has_tree()) resume_staging();
  resume_received();
}

void Assembler::resume_staging() {
  try {
    hold(std::make_unique<StagedBody>(store_));
    if (const auto refusal = refusal_of(*body_->offer, /*is_begun=*/true))
      fail(Code::kInvalid, "{}", refusal->reason);
  } catch (const Error& error) {
    spdlog::info("dropped a transfer that cannot be resumed: {}", error.what());
    drop_body();
  }
}

void Assembler::hold(std::unique_ptr<StagedBody> staged) {
  body_ = std::make_unique<Body>(std::make_shared<const Offer>(staged->offer()), staged->chunks());
  body_->staged = std::move(staged);
}

Outcome Assembler::take(const OfferPtr& offer, uint64_t index, ArrivedChunk chunk) {
  return guarded([&]() -> Outcome {
    if (index == 0) {
      if (auto refusal = begin(offer)) return *refusal;
    } else if (!body_ || body_->complete || index != body_->chunks || !body_->offer->same_body(*offer)) {
      return {Verdict::kSkipped, "the chunk is not the next of the body that is being received"};
    }
    const ChunkInfo info = describe_chunk(chunk.raw);
    // What it has of the body stays, for one with the current key to build on.
    if ((info.last || info.patched != 0) && index > 0 && keys_.list() && !offer->target.authentic(keys_))
      return {Verdict::kBadHeader, "its key was retired while it arrived"};
    // From here on, its patches are trusted. Only a delta's base is known to be in the target's history.
    if (info.patched != 0 &&
        (offer->base.none() || !is_signed_blind_chunk(keys_, offer->target.header, chunk.raw)))
      fail(Code::kCorrupt, "its patched leaves are not the primary's");
    body_->patched += info.patched;
    body_->blind |= info.patched != 0;
    body_->complete = info.last;
    body_->permille = info.permille;
    body_->pages += info.pages;
    body_->all_pages += info.pages;
    if (body_->all_pages > offer->target.header.most_pages) {
      fail(Code::kCorrupt, "it has more pages than were signed for version {}", offer->target.version());
    }
    body_->bytes += chunk.raw.size();
    body_->waiting.push_back(std::move(chunk));
    ++body_->chunks;
    return advance(*body_);
  });
}

Outcome Assembler::retry() {
  if (body_ && body_->pausing) return pause();
  return guarded([&] { return body_ ? advance(*body_) : Outcome{Verdict::kSkipped}; });
}

bool Assembler::has_signed_patches(const PackedStep& step) const {
  const Offer& offer = *step.offer;
  return step.patches && step.patches->signed_by(keys_, {offer.base, offer.target.header, step.chunks});
}

// A run is blind throughout or not at all. A patch would hide from the root whatever an unsigned step before
// it had done to its leaf.
Assembler::Composed Assembler::compose(std::span<const PackedStep> steps, bool may_go_blind) {
  if (steps.front().offer->target.version() <= composing_failed_) return {};
  const bool blind = may_go_blind && has_signed_patches(steps.front());
  Offer whole = *steps.front().offer;
  LoggedChunks bodies{.packed = true};
  size_t count = 0;
  try {
    const uint64_t room = store_.space().room_bytes();
    for (uint64_t bytes = 0, pages = 0; count < steps.size(); ++count) {
      const auto& [offer, chunks, shows_base, patches, arrived] = steps[count];
      if (count > 0 && (shows_base || offer->base != whole.target.point())) break;
      if (count > 0 && may_go_blind && blind != has_signed_patches(steps[count])) break;
      for (const std::string& chunk : chunks) {
        const ChunkInfo info = describe_chunk(chunk);
        if (info.patched != 0) fail(Code::kCorrupt, "only take() checks the signature of patched leaves");
        bytes += chunk.size();
        pages += info.pages;
      }
      uint64_t pending = 0;
      for (size_t i = 0; blind && i < chunks.size(); ++i) {
        bytes += patches->packed[i].size();
        // A run that is cut short loses little, but a step that is staged reads all its leaves.
        if (count == 0) pending += count_leaf_patches(patches->packed[i]);
      }
      if (!fits_the_log(bytes, pages, room, count == 0, pending)) break;
      if (pending > 0) store_.expect_steps_of(pages_in_memory(pages, pending));
      if (blind) bodies.patches.insert(bodies.patches.end(), patches->packed.begin(), patches->packed.end());
      whole.target = offer->target;
      bodies.chunks.insert(bodies.chunks.end(), chunks.begin(), chunks.end());
    }
    if (count == 0 || whole.base.none() || refusal_of(whole)) return {};
    drop_body();
    const uint64_t restore_id = restore_ids_(whole.target);
    log_step(whole.target, bodies, restore_id);
    reach(whole, restore_id);
    return {count, blind};
  } catch (const Error&) {
    if (whole.target.authentic(keys_)) composing_failed_ = whole.target.version();
    return {};
  }
}

Outcome Assembler::pause() {
  return guarded([&] {
    if (!body_ || body_->complete || build_in_memory(*body_)) return Outcome();
    body_->pausing = true;
    stage(*body_);
    if (staging()) body_->staged->save();
    body_->pausing = false;
    return Outcome();
  });
}

void Assembler::make_way() {
  if (!staging()) return drop_body();
  way_pages_ =
      std::max(body_->staged->holds_earlier_parts() ? 2 * way_pages_ : 0, 2 * body_->pages + kReservedPages);
  // What came after the last save may be waiting for the room that is not there.
  resume_staging();
  guarded([&] {
    if (!staging()) return Outcome();
    try {
      body_->staged->give_back(way_pages_);
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace) throw;
    }
    hold(std::move(body_->staged));
    return Outcome();
  });
}

Obstacle Assembler::obstacle() const {
  if (!staging() || !body_->staged->holds_earlier_parts()) return Obstacle::kOwnSize;
  const uint64_t staged_by_it = body_->all_pages - body_->pages;
  return staged_by_it > way_pages_ / 4 ? Obstacle::kYieldingParts : Obstacle::kEarlierParts;
}

Relation Assembler::relation_to(const Position& target) const {
  return tip_forged_ ? Relation::kAbandoned : relate(*tip_, target, keys_);
}

bool Assembler::tip_is_overruled_by(const Position& target) const {
  return tip_ && relation_to(target) == Relation::kAbandoned && relate(*tip_, target) != Relation::kAbandoned;
}

std::optional<Outcome> Assembler::refusal_of(const Offer& offer, bool is_begun) const {
  const Position& target = offer.target;
  if (target.header.database != database_id_of(keys_.database_key())) {
    return Outcome{Verdict::kOtherDatabase, "it is of another database"};
  }
  if (!target.authentic(is_begun ? keys_.with_retired() : keys_))
    return Outcome{Verdict::kBadHeader, "its header is not the primary's"};
  if (slice_id_of(target.slice) != options_.slice) {
    return Outcome{Verdict::kOtherDatabase,
                   fmt::format("it is of {}, and this follower's token is not",
                               target.slice ? "slice " + target.slice->name() : "the whole database")};
  }
  const Point held = tip_ ? tip_->point() : Point();
  const auto refuse = [&](Verdict verdict, std::string_view why) {
    return Outcome{verdict, fmt::format("it is for version {}, and this follower has version {}, {}",
                                        target.version(), held.version, why)};
  };
  const Relation relation = tip_ ? relation_to(target) : Relation::kAncestor;
  if ((relation == Relation::kSuperseding || relation == Relation::kForked) && tip_ && !tip_signed_ &&
      tip_->lineage->latest_jump() == held.version) {
    return refuse(
        Verdict::kDiverged,
        "to which it was promoted or restored. Put primary.key back and start it as the primary, or "
        "call that off with `tidemark restore --from` and a backup of the primary that runs");
  }
  switch (relation) {
    case Relation::kSame:
      // The same version again can mend damage, or bring its signature.
      if (!tip_signed_ || ((offer.base.none() || offer.base == held) && !store_.damage().list().empty()))
        break;
      [[fallthrough]];
    case Relation::kAhead:
      return refuse(Verdict::kDuplicate, "which includes it");
    case Relation::kSuperseding:
      return refuse(Verdict::kStaleBranch, "after a restore or promotion that abandoned it");
    case Relation::kForked:
    case Relation::kOtherDatabase:
      return refuse(Verdict::kDiverged, "of another history");
    case Relation::kOtherSlice:
    case Relation::kAncestor:
    case Relation::kAbandoned:
      break;
  }
  if (tip_ && supersedes(tip_->slice, target.slice) && !is_overruled(tip_->header, keys_))
    return refuse(Verdict::kStaleBranch, "with a later definition of its slice");
  if (const auto jump = proofs_.jump_after(*target.lineage);
      jump && jump->lineage->abandons(target.point())) {
    return refuse(Verdict::kStaleBranch, "and has heard of a restore or promotion that abandoned it");
  }
  if (!offer.base.none() && (offer.base != held || relation == Relation::kAbandoned)) {
    return refuse(Verdict::kWrongBase, fmt::format("not its base, version {} of epoch {:016x}",
                                                   offer.base.version, offer.base.epoch));
  }
  return std::nullopt;
}

std::optional<Outcome> Assembler::begin(const OfferPtr& offer) {
  if (auto refusal = refusal_of(*offer)) return refusal;
  std::unique_ptr<StagedBody> kept;
  if (offer->builds_on_partial) {
    if (!body_ || body_->offer->base != offer->base ||
        !offer->target.includes(body_->offer->target.point())) {
      return Outcome{Verdict::kWrongBase, "it builds on a part that this follower does not have"};
    }
    // A new restore id may have taken it out of memory since the want.
    if (body_->in_memory || (body_->must_stage && !staging())) stage(*body_);
    if (staging() && body_->staged->overgrown()) {
      drop_body();
      return Outcome{Verdict::kWrongBase, "it builds on parts that have outgrown the database"};
    }
    kept = std::move(body_->staged);
  }
  if (kept) {
    kept->retarget(*offer);
  } else {
    drop_body();
  }
  body_ = std::make_unique<Body>(offer);
  body_->staged = std::move(kept);
  return std::nullopt;
}

Outcome Assembler::guarded(const std::function<Outcome()>& work) {
  try {
    return work();
  } catch (const LocalDamage& damage) {
    store_.damage().suspect(damage.key());
    // Damage is seldom alone, and each page that the next body met would cost another body.
    store_.damage().look_from(damage.key(),
                              kFirstLookPages << (2 * std::min(stops_at_damage_++, kMostLookGrowths)));
    const std::vector<Damage> in_base = store_.damage().list();
    const auto met = std::ranges::find_if(
        in_base, [&](const Damage& known) { return known.range.contains(damage.key()); });
    // Damage that the base does not have, or that a new body meets again, is in the staged pages.
    if (met != in_base.end() && staging() && std::exchange(last_met_, met->range) != met->range) {
      // The same body would need the same damaged page.
      body_->staged->abandon();
      hold(std::move(body_->staged));
    } else {
      drop_body();
    }
    return {Verdict::kLocalDamage, damage.what()};
  } catch (const Error& error) {
    if (error.code() == Code::kNoSpace) return {Verdict::kNoSpace, error.what()};
    // A read may work at the next try, which should not cost the whole body again.
    if (error.code() == Code::kIo && body_ && body_->complete && store_.stats().failure.empty())
      return {Verdict::kFailed, error.what()};
    // A thief can sign other data for a point of the true history.
    if (error.code() != Code::kIo && body_ && tip_ && !body_->offer->base.none())
      tip_forged_ = is_overruled(tip_->header, keys_) && body_->offer->target.authentic(keys_);
    if (error.code() != Code::kIo && !tip_forged_ && staging() &&
        body_->all_pages <= body_->offer->target.header.most_pages && body_->staged->survive_bad_chunk()) {
      hold(std::move(body_->staged));
      return {Verdict::kBadBody, error.what(), false, true};
    }
    drop_body();
    return {error.code() == Code::kIo ? Verdict::kFailed : Verdict::kBadBody, error.what()};
  }
}

// Its pages must also be sure of room at the next checkpoint, or the log could never be let go.
bool Assembler::fits_the_log(uint64_t bytes, uint64_t pages, uint64_t room, bool alone,
                             uint64_t pending) const {
  const ReplicaTuning& tuning = options_.tuning;
  const uint64_t cache = options_.store.cache_bytes;
  const uint64_t share = std::max(cache / 8, std::min(cache / 2, kLoneStepMemory));
  const uint64_t least = std::max(kLeastStepMemory, alone ? std::min(cache / 2, kLoneStepMemory) : 0);
  const uint64_t memory = std::max(least, std::min(share, store_.space().memory_for_a_change()));
  const uint64_t page_size = store_.geometry().page_size;
  return bytes <= tuning.step_bytes &&
         pages_in_memory(pages, pending) <= std::min<uint64_t>(tuning.step_pages, memory / page_size) &&
         room_for_logged_transfer(bytes, (pages + kReservedPages) * page_size) <= room;
}

Outcome Assembler::advance(Body& body) {
  const bool small = !building() && !body.must_stage &&
                     fits_the_log(body.bytes, body.pages, store_.space().room_bytes(), true, body.patched);
  if (!small && build_in_memory(body)) return {body_ ? Verdict::kTaken : Verdict::kApplied};
  if (!small) {
    require_room_for_rest(body);
    stage(body);
  }
  if (!body.complete) return {.saved = body.staged && body.staged->saved()};

  const OfferPtr offer = body.offer;
  const uint64_t restore_id = restore_ids_(offer->target);
  if (small) {
    LoggedChunks chunks;
    for (const ArrivedChunk& chunk : body.waiting) chunks.chunks.push_back(chunk.raw);
    log_step(offer->target, chunks, restore_id);
  } else {
    adopt_staged(body, restore_id);
  }
  reach(*offer, restore_id);
  return {Verdict::kApplied};
}

// A blind delta stores only patches, whatever part of a leaf has changed.
void Assembler::require_room_for_rest(Body& body) {
  body.foreseen_bytes =
      body.complete || body.blind
          ? 0
          : forecast_.too_much(body.offer->base.version, staged_pages() * store_.geometry().page_size,
                               store_.space().room_bytes());
  if (body.foreseen_bytes != 0)
    fail(Code::kNoSpace, "the disk has too little room for version {}", body.offer->target.version());
}

void Assembler::reach(const Offer& offer, uint64_t restore_id) {
  forecast_.clear();
  tip_came_blind_ = body_ && body_->blind;
  body_.reset();
  tip_ = offer.target;
  tip_signed_ = true;
  tip_forged_ = false;
  tip_came_whole_ = offer.base.none();
  restore_id_ = restore_id;
  stops_at_damage_ = 0;
}

std::string Assembler::step_for(const Position& target, const LoggedChunks& bodies,
                                uint64_t restore_id) const {
  const bool new_lineage = !tip_signed_ || !tip_ || tip_->header.lineage_hash != target.header.lineage_hash ||
                           tip_->header.slice_hash != target.header.slice_hash;
  return encode_step(keys_.database_key(), target, new_lineage, restore_id, bodies);
}

void Assembler::log_step(const Position& target, const LoggedChunks& bodies, uint64_t restore_id) {
  const std::string step = step_for(target, bodies, restore_id);
  std::vector<std::string> made;
  const auto build = [&](Draft& draft) {
    Target built = build_step(draft, step, {threads_, options_.tuning.shared_step_pages}, made);
    require_signed_root(built.root, target.header);
    save_if_abandoned(draft, built.root, target);
    return built;
  };
  store_.steps().apply(build, [&] {
    for (std::string& patches : made) patches = pack_leaf_patches(patches);
    return made.empty()
               ? step
               : step_for(target, {bodies.chunks, bodies.packed, {made.begin(), made.end()}}, restore_id);
  });
}

void Assembler::adopt_staged(const Body& body, uint64_t restore_id) {
  const Position& target = body.offer->target;
  save_if_abandoned(body.staged->draft(), body.staged->root(), target);
  try {
    store_.stager().finish({body.staged->root(), label_for(keys_.database_key(), target, restore_id,
                                                           store_.stager().stage().base().label())},
                           /*keeps_reserve=*/true);
  } catch (const Error&) {
    // If the staging is gone, the target is the tip and only publishing failed, which the next sync repeats.
    if (store_.stager().has_tree()) throw;
  }
}

void Assembler::save_if_abandoned(const Draft& draft, const Ref& root, const Position& target) const {
  if (!tip_ || relation_to(target) != Relation::kAbandoned) return;
  store_.replay().cut_for(label_for(keys_.database_key(), target, 0));
  save_abandoned_records(disk_, options_.directory, draft, *tip_, root, target);
  saved_abandoned_();
}

void Assembler::stage(Body& body) {
  const bool was_in_memory = body.in_memory != nullptr;
  leave_memory(body);
  if (!body.staged && body.waiting.empty()) return;
  if (!body.staged) body.staged = std::make_unique<StagedBody>(store_, *body.offer);
  body.staged->trust_patches();
  uint64_t save_bytes = options_.tuning.save_bytes;
  for (; !body.waiting.empty(); body.waiting.pop_front()) {
    const auto& [raw, packed, coming] = body.waiting.front();
    body.staged->apply(raw.empty() ? Bytes(unpack(packed)) : raw, threads_, coming);
    if (!coming.empty()) save_bytes = kSavesJoined * options_.tuning.save_bytes;
    body.unsaved_packed_bytes += packed.size();
  }
  if (body.unsaved_packed_bytes >= kSavesJoinedAsPacked * options_.tuning.save_bytes) save_bytes = 1;
  body.bytes = body.pages = body.patched = 0;
  body.staged->save(body.complete ? UINT64_MAX : was_in_memory ? 0 : save_bytes - 1);
  if (body.staged->saved()) body.unsaved_packed_bytes = 0;
}

void Assembler::drop_body() {
  body_.reset();
  if (!store_.stager().has_tree()) return;
  try {
    store_.stager().discard();
  } catch (const Error& error) {
    spdlog::warn("cannot free the pages of an unfinished transfer yet: {}", error.what());
  }
}

Want Assembler::want() const {
  Want want;
  if (tip_signed_ && !tip_forged_) want.base = tip_;
  const std::vector<Damage> damage = store_.damage().list();
  want.floors = floors_of(want.base ? want.base->version() : 0, damage);
  if (!body_) return want;

  // For a change of slice, the source adds what the base still has.
  const bool on_base =
      !body_->offer->base.none() && tip_ && tip_->header.slice_hash == body_->offer->target.header.slice_hash;
  Partial& partial = want.partial.emplace(*body_->offer, body_->chunks, on_base ? want.floors : Floors());
  if (staging()) partial.floors = body_->staged->floors(partial.floors, damage);
  if (body_->in_memory) partial.floors = body_->in_memory->floors(partial.floors);
  return want;
}

void Assembler::set_restore_id(uint64_t restore_id) {
  if (body_) leave_memory(*body_);
  store_.assume_restore_id(restore_id);
  restore_id_ = restore_id;
}

uint64_t Assembler::needed_bytes() const {
  if (!body_) return 0;
  if (stopped_early()) return body_->foreseen_bytes;
  const uint64_t so_far = std::max(body_->all_pages, staged_pages());
  const uint64_t rest = so_far * (1000 - body_->permille) / std::max(body_->permille, 1U);
  // The staged pages may be an earlier body's, and this one may have only begun.
  return store_.space().bytes_to_store(std::min(body_->pages + rest, body_->offer->target.header.most_pages));
}

}  // namespace tidemark
