#include "replica/follower/assembler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/annex.h"
#include "replica/logged_step.h"

namespace tidemark {
namespace {

constexpr uint64_t kLeastStepMemory = uint64_t{4} << 20;
// Each abandoned body leaves pages behind, and a source could abandon one after another.
constexpr uint64_t kMostPartialTrees = 2;

bool same_body(const Offer& a, const Offer& b) {
  return a.target.header == b.target.header && a.base == b.base && a.body_id == b.body_id &&
         a.builds_on_partial == b.builds_on_partial;
}

}  // namespace

void require_signed_root(const Ref& root, const SignedHeader& header) {
  if (hash_of(root) != header.root_hash) {
    fail(Code::kCorrupt, "the pages do not have the root hash that was signed for version {}",
         header.point.version);
  }
  // No hash covers the root's own birth, and a page born after its version would be freed under its readers.
  if (root.birth > header.point.version) fail(Code::kCorrupt, "the root is newer than its version");
}

Assembler::Assembler(Store& store, const PublicKey& key, const ReplicaOptions& options, SpareThreads threads,
                     RestoreIds restore_ids)
    : store_(store), key_(key), options_(options), threads_(threads), restore_ids_(std::move(restore_ids)) {
  const SnapshotPtr current = store.current();
  restore_id_ = current->label().restore_id;
  if (const auto annex = Annex::of(current->label())) {
    tip_signed_ = annex->header.has_value();
    tip_ = position_of(*current, key, *annex->lineage);
    if (annex->header) tip_->header = *annex->header;
  }
  if (store.has_staging()) resume_staging();
}

void Assembler::resume_staging() {
  try {
    Staging& staging = store_.stage();
    ByteReader reader(staging.progress());
    auto body = std::make_unique<Body>(std::make_shared<const Offer>(Offer::decode(reader)));
    if (const auto refusal = refusal_of(*body->offer)) fail(Code::kInvalid, "{}", refusal->reason);
    body->rebuilder = std::make_unique<Rebuilder>(staging, reader.rest());
    body->chunks = body->rebuilder->chunks();
    body->all_pages = body->earlier_pages = staging.staged_bytes() / store_.geometry().page_size;
    body_ = std::move(body);
  } catch (const Error& error) {
    spdlog::info("dropped a transfer that cannot be resumed: {}", error.what());
    drop_body();
  }
}

Outcome Assembler::take(const OfferPtr& offer, uint64_t index, std::string chunk) {
  return guarded([&]() -> Outcome {
    if (index == 0) {
      if (auto refusal = begin(offer)) return *refusal;
    } else if (!body_ || body_->met_damage || body_->complete || index != body_->chunks ||
               !same_body(*body_->offer, *offer)) {
      return {Verdict::kSkipped, "the chunk is not the next of the body that is being received"};
    }
    const ChunkInfo info = describe_chunk(chunk);
    body_->complete = info.last;
    body_->permille = info.permille;
    const uint64_t pages = std::min<uint64_t>(info.pages, UINT32_MAX);
    body_->pages += pages;
    body_->all_pages += pages;
    if (body_->all_pages - body_->earlier_pages > offer->target.header.most_pages) {
      fail(Code::kCorrupt, "it has more pages than were signed for version {}", offer->target.version());
    }
    body_->bytes += chunk.size();
    body_->waiting.push_back(std::move(chunk));
    ++body_->chunks;
    return advance(*body_);
  });
}

Outcome Assembler::retry() {
  return guarded([&] { return body_ ? advance(*body_) : Outcome{Verdict::kSkipped}; });
}

std::optional<Outcome> Assembler::refusal_of(const Offer& offer) const {
  const Position& target = offer.target;
  if (target.header.database != database_id_of(key_)) {
    return Outcome{Verdict::kOtherDatabase, "it is of another database"};
  }
  if (!target.authentic(key_)) return Outcome{Verdict::kBadHeader, "its header is not the primary's"};
  const Point held = tip_ ? tip_->point() : Point();
  const auto refuse = [&](Verdict verdict, std::string_view why) {
    return Outcome{verdict, fmt::format("it is for version {}, and this follower has version {}, {}",
                                        target.version(), held.version, why)};
  };
  const Relation relation = tip_ ? relate(*tip_, target) : Relation::kAncestor;
  switch (relation) {
    case Relation::kSame:
      // The same version again can mend damage, or bring its signature.
      if (!tip_signed_ || ((offer.base.none() || offer.base == held) && !store_.damage().empty())) break;
      [[fallthrough]];
    case Relation::kAhead:
      return refuse(Verdict::kDuplicate, "which includes it");
    case Relation::kSuperseding:
      return refuse(Verdict::kStaleBranch, "after a restore or promotion that abandoned it");
    case Relation::kForked:
    case Relation::kOtherDatabase:
      return refuse(Verdict::kDiverged, "of another history");
    case Relation::kAncestor:
    case Relation::kAbandoned:
      break;
  }
  if (!offer.base.none() && (offer.base != held || relation == Relation::kAbandoned)) {
    return refuse(Verdict::kWrongBase, fmt::format("not its base, version {} of epoch {:016x}",
                                                   offer.base.version, offer.base.epoch));
  }
  return std::nullopt;
}

std::optional<Outcome> Assembler::begin(const OfferPtr& offer) {
  if (auto refusal = refusal_of(*offer)) return refusal;
  std::unique_ptr<Rebuilder> kept;
  if (offer->builds_on_partial) {
    if (!body_ || body_->offer->base != offer->base ||
        !offer->target.includes(body_->offer->target.point())) {
      return Outcome{Verdict::kWrongBase, "it builds on a part that this follower does not have"};
    }
    if (body_->all_pages > kMostPartialTrees * offer->target.header.most_pages) {
      drop_body();
      return Outcome{Verdict::kWrongBase, "it builds on parts that have outgrown the database"};
    }
    kept = std::move(body_->rebuilder);
  }
  const uint64_t kept_pages = kept ? body_->all_pages : 0;
  if (kept) {
    kept->abandon_body(body_->offer->target.version());
  } else {
    drop_body();
  }
  body_ = std::make_unique<Body>(offer);
  body_->rebuilder = std::move(kept);
  body_->all_pages = body_->earlier_pages = kept_pages;
  return std::nullopt;
}

Outcome Assembler::guarded(const std::function<Outcome()>& work) {
  try {
    return work();
  } catch (const LocalDamage& damage) {
    store_.suspect(damage.key());
    const std::vector<Damage> in_base = store_.damage();
    const auto met = std::ranges::find_if(
        in_base, [&](const Damage& known) { return known.range.contains(damage.key()); });
    // Damage that the base does not have, or that a new body meets again, is in the staged pages.
    if (met != in_base.end() && staging() && std::exchange(last_met_, met->range) != met->range) {
      body_->met_damage = true;
      body_->waiting.clear();
    } else {
      drop_body();
    }
    return {Verdict::kLocalDamage, damage.what()};
  } catch (const Error& error) {
    if (error.code() == Code::kNoSpace) return {Verdict::kNoSpace, error.what()};
    drop_body();
    return {error.code() == Code::kIo ? Verdict::kFailed : Verdict::kBadBody, error.what()};
  }
}

Outcome Assembler::advance(Body& body) {
  const ReplicaTuning& tuning = options_.tuning;
  const uint64_t memory = std::max<uint64_t>(kLeastStepMemory, options_.store.cache_bytes / 4);
  const bool small =
      !body.rebuilder && body.bytes <= tuning.step_bytes &&
      body.pages <= std::min<uint64_t>(tuning.step_pages, memory / store_.geometry().page_size);
  if (small ? !body.complete : !stage(body)) return {Verdict::kTaken};

  const OfferPtr offer = body.offer;
  const uint64_t restore_id = restore_ids_(offer->target);
  if (small) {
    log_step(body, restore_id);
  } else {
    adopt_staged(body, restore_id);
  }
  tip_step_pages_ = small ? body.pages : 0;
  body_.reset();
  tip_ = offer->target;
  tip_signed_ = true;
  tip_came_whole_ = offer->base.none();
  restore_id_ = restore_id;
  return {Verdict::kApplied};
}

void Assembler::log_step(const Body& body, uint64_t restore_id) {
  const Position& target = body.offer->target;
  const bool new_lineage = !tip_signed_ || !tip_ || tip_->header.lineage_hash != target.header.lineage_hash;
  const std::string step = encode_step(key_, target, new_lineage, restore_id, body.waiting);
  store_.apply_step(step, [&](Draft& draft) {
    Target built =
        build_step(draft, step, body.pages >= options_.tuning.shared_step_pages ? threads_ : SpareThreads());
    require_signed_root(built.root, target.header);
    return built;
  });
}

void Assembler::adopt_staged(const Body& body, uint64_t restore_id) {
  const Ref root = body.rebuilder->root();
  require_signed_root(root, body.offer->target.header);
  try {
    store_.finish_staging({root, label_for(key_, body.offer->target, restore_id)});
  } catch (const Error&) {
    // If the staging is gone, the target is the tip and only publishing failed, which the next sync repeats.
    if (store_.has_staging()) throw;
  }
}

bool Assembler::stage(Body& body) {
  if (!body.rebuilder) body.rebuilder = std::make_unique<Rebuilder>(store_.stage());
  for (; !body.waiting.empty(); body.waiting.erase(body.waiting.begin())) {
    body.rebuilder->apply(body.waiting.front(), threads_);
  }
  if (body.complete) {
    if (!body.rebuilder->done()) fail(Code::kCorrupt, "a body ends before its root");
  } else if (body.bytes >= options_.tuning.save_bytes) {
    save_progress();
  }
  return body.complete;
}

void Assembler::save_progress() {
  if (!staging() || body_->rebuilder->done()) return;
  std::string progress;
  body_->offer->encode(progress);
  store_.stage().save(progress + body_->rebuilder->save());
  body_->bytes = body_->pages = 0;
}

void Assembler::drop_body() {
  body_.reset();
  if (!store_.has_staging()) return;
  try {
    store_.discard_staging();
  } catch (const Error& error) {
    spdlog::warn("cannot free the pages of an unfinished transfer yet: {}", error.what());
  }
}

Floors Assembler::floors() const {
  Floors floors(tip_ && tip_signed_ ? tip_->version() : 0);
  for (const Damage& damage : store_.damage()) floors.set(damage.range, 0);
  return floors;
}

Want Assembler::want() const {
  Want want;
  if (tip_signed_) want.base = tip_;
  want.floors = floors();
  if (!body_) return want;

  Partial& partial =
      want.partial.emplace(*body_->offer, body_->chunks, body_->offer->base.none() ? Floors() : want.floors);
  if (body_->rebuilder) {
    try {
      Rebuilder trial(store_.stage(), body_->rebuilder->save());
      trial.abandon_body(partial.offer.target.version());
      partial.floors = trial.floors(partial.floors);
    } catch (const Error&) {
      want.partial.reset();
      return want;
    }
  }
  // The same body would need the same damaged page, so name one that no source has.
  if (body_->met_damage) partial.offer.body_id = ~partial.offer.body_id;
  return want;
}

void Assembler::set_restore_id(uint64_t restore_id) {
  drop_body();
  Label label = store_.sync()->label();
  label.restore_id = restore_id;
  store_.relabel(label);
  restore_id_ = restore_id;
}

uint64_t Assembler::needed_bytes() const {
  if (!body_) return 0;
  const uint64_t page_size = store_.geometry().page_size;
  const uint64_t rest = body_->all_pages * (1000 - body_->permille) / std::max(body_->permille, 1U);
  return (body_->pages + rest) * page_size;
}

}  // namespace tidemark
