#include "fleet/source/spools.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "replica/node_files.h"
#include "transfer/delta_size.h"

namespace tidemark {
namespace {

// Beyond this many, bodies are kept only for followers that are connected.
constexpr size_t kManyBodies = 256;
// What a slow reader keeps: one chunk that it applies, one that it is sent, and two ahead.
constexpr uint64_t kChunksPerBody = 4;
constexpr uint64_t kMostHeldMemory = uint64_t{64} << 20;

// This many ready chunks keep a link busy while the disk stalls. Any more only let the target go sooner,
// which is not worth slower commits: journal/the-long-body.md.
bool is_far_ahead(const Body& body) {
  constexpr uint64_t kCushionChunks = 64;
  return body.added() >= body.wanted() + kCushionChunks;
}

// Only whole chunks count toward another body, as after this node restarts. Nothing has shown the link's
// speed yet, but the slowest links are the longest.
ChunkLimits chunk_limits(const FleetTuning& tuning, const Need& need) {
  const uint64_t slowness = std::max<uint64_t>(need.round_trip_ms / 100, need.narrow ? 4 : 1);
  return {.bytes = tuning.chunk_bytes,
          .first_bytes = std::max(need.lost_a_part ? 0 : tuning.chunk_bytes / slowness, size_t{64} << 10)};
}

}  // namespace

Spools::Spools(const FleetContext& context, std::function<void()> changed)
    : context_(context),
      floor_costs_(context, surveyor_, changed),
      ended_(context, budget_, changed),
      space_{.directory = context.directory / kSpoolDirectory,
             .budget = budget_,
             .changed =
                 [this, changed] {
                   space_.consumed();
                   changed();
                 },
             .consumed =
                 [this] {
                   encode();
                   copier_.review();
                 }},
      copier_(context, std::bind_front(&Spools::keep_copy, this), std::move(changed)) {
  try {
    remove_spools(context.environment.disk, context.directory);
  } catch (const Error& error) {
    spdlog::warn("old spool files could not be removed: {}", error.what());
  }
}

StoredBody Spools::listing(const Entry& entry) const {
  const std::optional<uint64_t> size = entry.body->estimated_bytes();
  return {&entry.body->transfer(), entry.shareable, entry.takes_readers(), entry.unpatchable,
          size ? static_cast<double>(churn_bytes_ - entry.churn_bytes) / static_cast<double>(*size) : 0};
}

std::vector<StoredBody> Spools::listings() const {
  std::vector<StoredBody> bodies;
  for (const Entry& entry : entries_) bodies.push_back(listing(entry));
  return bodies;
}

Catalog Spools::catalog(SealedPtr newest, Packing packing) const {
  std::vector<StoredBody> bodies = listings();
  for (StoredBody& body : bodies) body.joinable &= body.transfer->packing <= packing;
  return {.tuning = context_.tuning,
          .now = context_.now(),
          .on_primary = context_.id == 0,
          .cache_bytes = context_.replica.options().store.cache_bytes,
          .yielding = yielding_,
          .newest = std::move(newest),
          .packing = packing,
          .bodies = std::move(bodies),
          .gathering = &gathering_,
          .favours_paid_at = favours_paid_at_,
          .copies = copier_.route(),
          .resumable = [this, packing](
                           const Offer& offer,
                           uint64_t chunk) { return resumable(offer, chunk, packing == Packing::kColumns); },
          .encoding = [this] { return encoding(); },
          .has_a_turn = [this](bool recent) { return has_a_turn(recent); },
          .data_outgrows = [this](uint64_t cache_bytes) { return context_.data_outgrows(cache_bytes); },
          .delta_pages = [](const Sealed& head,
                            Version floor) { return estimate_delta_pages(*head.snapshot, floor); },
          .knows_floor = [this](const Need& need, Version floor) { return floor_costs_.knows(need, floor); },
          .floor_adds_at_most = [this](auto&&... what) { return floor_costs_.adds_at_most(what...); },
          .has_edits_for = [this](const Need& need) { return ended_.serve(need); },
          .has_patches = [this](Version base,
                                const Position& head) { return patches_->suits_a_delta(base, head); },
          .step_around = [this](Version version) { return patches_->step_around(version); },
          .patches_start = [this] { return patches_->start(); },
          .bases_alike = [this](Version base, BaseRange cell) { return patches_->bases_alike(base, cell); }};
}

std::shared_ptr<Body> Spools::carry_out(const Plan& plan, CopyWait& wait) {
  for (const Version floor : plan.surveys) floor_costs_.survey(*plan.need, floor);
  if (plan.gathers) gathering_.note_waiting(*plan.need, context_.now());
  const bool is_settled = plan.action >= Plan::Action::kEncode || plan.action == Plan::Action::kGiveUp;
  if (is_settled && plan.need && plan.need->floors) gathering_.note_served(*plan.need);
  if (plan.encoded) favours_paid_at_ = plan.favours_paid_at.value_or(favours_paid_at_);
  if (plan.copy) copier_.ask(*plan.copy, wait, !plan.need || !plan.need->recent);
  if (plan.encoded) return begin(*plan.need, *plan.encoded);
  return plan.action == Plan::Action::kSendStored ? body(plan.stored) : nullptr;
}

void Spools::make_bridge(Version base, const SealedPtr& end) {
  if (!has_a_turn(true)) return;
  begin({.head = end, .recent = true, .slice = slice_id_of(end->position.slice)}, {.floors = Floors(base)});
}

void Spools::note_unpatchable(const std::shared_ptr<Body>& body, Unpatchable what) {
  for (Entry& entry : entries_) {
    if (entry.body == body) entry.unpatchable = std::max(entry.unpatchable, what);
  }
}

// Only a body that a link is waiting for counts, so no number of slow or absent followers takes a turn away.
// Short bodies have turns of their own, so that a follower just out of step never waits for a crowd.
bool Spools::has_a_turn(bool recent) const {
  const ChunkMemory memory = chunk_memory();
  return context_.tuning.max_encoders > std::ranges::count_if(entries_, [&](const Entry& entry) {
           return entry.recent == recent && entry.hungry() &&
                  !memory.is_held_by_links(entry.own_lane(), !entry.body->starved());
         });
}

std::shared_ptr<Body> Spools::begin(const Need& need, Transfer transfer) {
  const std::optional<Version> last_base = transfer.last_base;
  if (!last_base && !ended_.prepare(need)) return nullptr;
  auto [end, target] =
      last_base ? std::pair(need.head->position, std::make_shared<BodyTarget>(context_, *need.head))
                : target_for(need);
  transfer.id = context_.environment.random.next() | 1U;
  transfer.target = std::move(end);
  Entry& entry = add(std::move(transfer));
  entry.encoder = std::make_shared<BodyEncoder>(context_, entry.body, std::move(target),
                                                chunk_limits(context_.tuning, need), [this] { encode(); });
  entry.encoder->borrow_from(need.lender);
  if (!last_base && ended_.serve(need))
    entry.encoder->patch_with(ended_.edits(need.built->version(), entry.body->target()));
  if (last_base) entry.encoder->join_patches(patches_->runs(), *key_, budget_);
  entry.shareable = !last_base && need.shareable;
  entry.recent = need.recent;
  if (gave_back_at_) review_budget();
  room_for_spills_ = room_for_spills();
  ++bodies_begun_;
  return entry.body;
}

std::shared_ptr<Body> Spools::bridge_from(Version base, const Position& head) const {
  const auto place = find_bridge(listings(), base, head);
  return place ? body(*place) : nullptr;
}

void Spools::keep_bridges(Version start, Version end, const Position& head) {
  for (Entry& entry : entries_) {
    const Version floor = entry.body->floors().lowest();
    if (start <= floor && floor < end && leads_toward(listing(entry), head))
      entry.bridges_until = context_.now() + context_.tuning.ring_reach;
  }
}

std::shared_ptr<Body> Spools::body_of(const LiveStep& step) {
  const uint64_t id = crc64(*step.frame) | 1U;
  for (const Entry& entry : entries_) {
    const Body& body = *entry.body;
    if (!entry.retired && body.id() == id && body.target().header == step.target.header && body.whole())
      return entry.body;
  }
  Entry& entry = add({.id = id, .target = step.target, .floors = Floors(step.base.version), .own = true});
  entry.recent = true;
  std::vector<std::string> chunks = std::get<Step>(decode_frame(*step.frame)).chunks;
  for (size_t done = 0; std::string & chunk : chunks) {
    const size_t size = chunk.size();
    ++done;
    entry.body->add(
        {.last = done == chunks.size(), .permille = static_cast<uint32_t>(1000 * done / chunks.size())}, size,
        [packed = std::move(chunk)]() mutable { return std::move(packed); });
  }
  return entry.body;
}

// A long body holds its version for minutes, and there is room for only a few such versions.
std::pair<Position, std::shared_ptr<BodyTarget>> Spools::target_for(const Need& need) const {
  if (auto next = ended_.next_target(need)) return {next->position(), next};
  const Position& head = need.head->position;
  const bool long_delta = need.shareable && !need.recent && need.floors->lowest() != 0;
  const bool has_every_slice = context_.replica.options().slice == kWholeDatabase;
  for (const Entry& entry : std::views::reverse(entries_)) {
    if (!entry.encoder || !entry.body->open() || entry.retired) continue;
    const Position& end = entry.body->target();
    if (end.version() <= space_.outworn) continue;
    if (has_every_slice ? end.point() == head.point() : end.header == head.header)
      return {head, entry.encoder->target()};
    if ((long_delta || need.built) && may_end_at(context_.tuning.costs, need, end))
      return {end, entry.encoder->target()};
  }
  return {head, std::make_shared<BodyTarget>(context_, *need.head)};
}

std::shared_ptr<Body> Spools::keep_copy(Transfer transfer, Origin origin) {
  const auto is_here = [&](const Entry& entry) {
    return entry.body->id() == transfer.id && entry.takes_readers();
  };
  if (origin == Origin::kCopied && std::ranges::any_of(entries_, is_here)) return nullptr;
  const SealedPtr newest = context_.replica.newest();
  const bool recent = origin == Origin::kReceived && newest && transfer.floors.lowest() != 0 &&
                      is_recent(context_.tuning, newest->position, transfer.target);
  Entry& entry = add(std::move(transfer));
  entry.shareable = entry.body->floors().uniform() && !entry.body->transfer().last_base;
  entry.recent = recent;
  entry.origin = origin;
  if (origin == Origin::kCopied) ++bodies_copied_;
  return entry.body;
}

Spools::Entry& Spools::add(Transfer transfer) {
  const SealedPtr newest = context_.replica.newest();
  const Geometry geometry = newest ? newest->snapshot->pages().geometry() : Geometry();
  demand_.tree_bytes = transfer.target.header.most_pages * geometry.page_size;
  review_budget();
  // A chain's head can trail a rotation. Whoever refuses such a body must not be given it again.
  const KeyRing& keys = context_.replica.keys();
  const bool has_a_retired_key = keys.list() && !transfer.target.authentic(keys);
  Entry& entry = entries_.emplace_back(Entry{
      .body = std::make_shared<Body>(context_, space_, std::move(transfer)), .churn_bytes = churn_bytes_});
  entry.retired = has_a_retired_key;
  return entry;
}

void Spools::retire_all() {
  for (Entry& entry : entries_) entry.retired = true;
}

// Bodies that a link is waiting for come first. The others run ahead in the order begun, to let their
// versions go.
void Spools::encode(bool tick) {
  const unsigned workers = context_.tuning.workers;
  uint64_t busy = 0;
  unsigned encoders = 0;
  unsigned walking = 0;
  for (Entry& entry : entries_) {
    if (entry.encoder && entry.body->was_let_go() && !entry.body->unused_since())
      ended_.add(*entry.encoder->target());
    if (!entry.body->open()) entry.encoder.reset();
    if (!entry.encoder) continue;
    ++encoders;
    walking += entry.encoder->walking() && !entry.urgent() ? 1 : 0;
    busy += entry.body->packing() + (entry.encoder->walking() ? 1 : 0);
  }
  // In a crowd, none runs ahead into the room that the others' next chunks need.
  const unsigned few = 2 * context_.tuning.max_encoders;
  space_.reserved = encoders > few ? encoders * kChunksPerBody * context_.tuning.chunk_bytes : 0;
  space_.reserved += room_for_spills_;
  if (encoders == 0 || (yielding_ && !tick)) return;
  ChunkMemory memory = chunk_memory();
  const auto walk = [&](Entry& entry) {
    if (entry.encoder->walking() || entry.body->packing() > workers) return;
    if (!entry.urgent() && walking >= (sparing_the_disk_ ? 1 : few)) return;
    if (!memory.has_room(entry.lane()) || memory.is_held_by_links(entry.lane(), !entry.body->starved()))
      return;
    memory.count_walk(entry.lane());
    entry.turn = ++turns_;
    if (!entry.admitted && !entry.overtaking) entry.admitted = context_.now();
    walking += entry.urgent() ? 0 : 1;
    // The other half are left to pack.
    const bool alone = yielding_ || sparing_the_disk_ || is_far_ahead(*entry.body);
    entry.encoder->walk(alone ? 0 : std::min(workers - 1, (workers + 1) / 2));
    ++busy;
  };
  for (Entry* entry : hungry_in_turn(memory)) walk(*entry);
  // Another body may be needed at any moment, and must then find a worker free.
  const uint64_t most_busy = encoders == 1 ? workers + 1 : std::max(1U, workers / 2);
  // One that is far ahead takes one core. If it reads the disk, it also gains only a chunk a tick on its
  // link.
  const uint64_t most_busy_far_ahead = reads_the_disk_ && !tick ? 0 : 1;
  for (Entry& entry : entries_) {
    if (busy < (is_far_ahead(*entry.body) ? most_busy_far_ahead : most_busy) && entry.running()) walk(entry);
    if (encoders > few && entry.encoder && entry.body->packing() == 0) entry.encoder->rest();
  }
}

// A lane admits the bodies whose next chunks fit, and the rest queue. One that is in keeps its place, so that
// it ends and lets its version go, but not for so long that a slow link holds up the queue for hours.
std::vector<Spools::Entry*> Spools::hungry_in_turn(const ChunkMemory& memory) {
  std::vector<Entry*> hungry;
  for (Entry& entry : entries_) {
    if (entry.admitted && context_.now() - *entry.admitted > context_.tuning.spool_keep)
      entry.admitted.reset();
    if (entry.hungry()) hungry.push_back(&entry);
  }
  std::ranges::stable_sort(hungry, {}, &Entry::turn);
  std::ranges::stable_partition(hungry, [&](const Entry* entry) {
    return entry->admitted && memory.is_held_by_links(entry->lane(), true);
  });
  return hungry;
}

ChunkMemory Spools::chunk_memory() const {
  ChunkMemory memory(budget_.memory_for_chunks(),
                     std::max<uint64_t>(context_.tuning.chunk_bytes, space_.last_chunk_bytes));
  for (const Entry& entry : entries_) {
    memory.count(entry.lane(), budget_.spent() ? entry.body->memory_bytes() : 0, entry.body->packing_bytes());
    if (entry.encoder && entry.encoder->walking()) memory.count_walk(entry.lane());
  }
  return memory;
}

// Links are waiting, so they get what others have sent already, or will not send for long.
void Spools::relieve_hunger() {
  const ChunkMemory memory = chunk_memory();
  const uint64_t starved = std::ranges::count_if(
      entries_, [&](const Entry& entry) { return entry.hungry() && memory.is_held_by_links(entry.lane()); });
  if (starved == 0 || !budget_.spent()) return;
  for (const Entry& entry : entries_) entry.body->drop_sent();
  if (!budget_.spent()) return;
  const uint64_t wanted = budget_.chunk_bytes() - std::min(budget_.chunk_bytes(), budget_.for_bodies()) +
                          starved * kChunksPerBody * context_.tuning.chunk_bytes;
  give_back(std::min(budget_.chunk_bytes(), wanted));
}

// Only sending shows how fast a link is, so each is tried unless it is known to be slow.
void Spools::choose_overtakers() {
  const ChunkMemory memory = chunk_memory();
  const double least_speed =
      static_cast<double>(memory.chunk_bytes()) / to_seconds(context_.tuning.in_step_lag);
  for (Entry& entry : entries_) {
    const Body::Bookmark* reader = entry.body->lone_reader();
    const uint64_t front = reader != nullptr ? reader->next : entry.front;
    const bool empty = entry.body->memory_bytes() == 0;
    if (std::exchange(entry.front, front) != front || empty) entry.front_since = context_.now();
    if (!empty || entry.making()) continue;
    entry.overtaking = entry.encoder && reader != nullptr &&
                       static_cast<double>(reader->best_speed) >= least_speed &&
                       memory.is_held_by_links(entry.own_lane());
  }
}

// Chunks in the other lanes are never taken back, so every link gets on in its turn.
void Spools::clear_fast_lane() {
  const auto waits = [](const Entry& entry) {
    return entry.overtaking && entry.hungry() && entry.body->memory_bytes() == 0 && !entry.making();
  };
  if (std::ranges::none_of(entries_, waits)) return;
  for (Entry& entry : entries_) {
    if (!entry.overtaking || entry.making() ||
        context_.now() - entry.front_since < context_.tuning.in_step_lag)
      continue;
    const ChunkMemory memory = chunk_memory();
    if (memory.has_room(ChunkMemory::Lane::kFast)) return;
    if (!memory.has_room(entry.own_lane())) entry.body->evict();
    entry.overtaking = false;
  }
}

std::optional<size_t> Spools::resumable(const Offer& offer, uint64_t chunk, bool knows_stored_leaves) const {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return !entry.retired && entry.body->id() == offer.body_id &&
           entry.body->target().header == offer.target.header && entry.body->has_or_awaits(chunk) &&
           (knows_stored_leaves || !entry.body->has_stored_leaves());
  });
  return found == entries_.end() ? std::nullopt : std::optional<size_t>(found - entries_.begin());
}

void Spools::forget_absent(uint64_t follower) {
  for (const Entry& entry : entries_) entry.body->forget_absent(follower);
}

unsigned Spools::encoding() const { return std::ranges::count_if(entries_, &Entry::running); }

void Spools::tick() {
  copier_.review();
  gathering_.tick();
  ended_.tick();
  patches_->tick();
  budget_.trim_files();
  if (entries_.empty()) {
    demand_.next_spill_bytes = room_for_spills_ = 0;
    return;
  }
  review_budget();
  const FleetTuning& tuning = context_.tuning;
  for (Entry& entry : entries_) {
    if (entry.encoder ? entry.running() : entry.body->open() && entry.body->has_room())
      entry.work += tuning.tick;
    if (entry.body->was_let_go() && entry.body->wanted() > 0) ended_.keep(entry.body->target().version());
    const bool pressed = budget_.spent() || entries_.size() > kManyBodies;
    entry.body->review(pressed ? std::min(tuning.drop_limit, tuning.spool_keep)
                               : entry.extended(tuning.spool_keep));
  }
  reads_the_disk_ = context_.data_outgrows(context_.replica.options().store.cache_bytes);
  // Commits will soon wait for a checkpoint, and that for the disk that encoders read.
  const StoreStats store = context_.replica.status().store;
  sparing_the_disk_ = store.unsaved_bytes > store.room_for_unsaved_bytes && reads_the_disk_;
  drop_unused();
  fit_the_disk();
  spill_targets();
  room_for_spills_ = room_for_spills();
  relieve_hunger();
  choose_overtakers();
  clear_fast_lane();
  encode(true);
}

std::vector<BodyTarget*> Spools::targets() const {
  std::vector<BodyTarget*> targets;
  for (const Entry& entry : entries_) {
    BodyTarget* target = entry.encoder ? entry.encoder->target().get() : nullptr;
    if (target != nullptr && std::ranges::find(targets, target) == targets.end()) targets.push_back(target);
  }
  return targets;
}

// A slow link can take hours to free what was spooled for it, so the room is kept beforehand: for the targets
// that are in memory, and for one more.
uint64_t Spools::room_for_spills() const {
  const uint64_t chosen = context_.tuning.spool_budget_bytes;
  if (chosen == 0) return 0;
  uint64_t unspilled = 0;
  uint64_t largest = 0;
  for (const BodyTarget* target : targets()) {
    if (target->likely_size() > chosen) continue;
    if (target->spilled_bytes() == 0) unspilled += target->likely_size();
    largest = std::max(largest, target->likely_size());
  }
  return std::min(unspilled + largest, budget_.for_bodies() / 2);
}

// What a target keeps in memory is taken from the commits: journal/the-convoy.md.
void Spools::spill_targets() {
  for (const Entry& entry : entries_) {
    if (entry.encoder) entry.encoder->follow_target();
  }
  const std::vector<BodyTarget*> all = targets();
  demand_.next_spill_bytes = 0;
  if (all.empty()) return;
  // At twice the spare room they take more of the disk than they leave.
  if (budget_.spills.bytes() > 2 * budget_.spare()) {
    const BodyTarget* largest = std::ranges::max(all, {}, &BodyTarget::spilled_bytes);
    for (const Entry& entry : entries_) {
      if (largest->spilled_bytes() > 0 && entry.encoder && entry.encoder->target().get() == largest)
        entry.body->let_go();
    }
    return;
  }
  if (std::ranges::any_of(all, &BodyTarget::busy)) return;
  const uint64_t cache = context_.replica.options().store.cache_bytes;
  if (context_.replica.status().store.held_memory_bytes < std::min(cache / 8, kMostHeldMemory)) return;
  for (BodyTarget* target : all) {
    if (!target->may_spill()) continue;
    const std::optional<uint64_t> size = target->size();
    if (!size) return target->begin_measuring();
    if (*size > budget_.left_for_spills()) continue;
    if (budget_.takes_spill(*size)) {
      target->begin_spill(space_.directory, budget_.spills);
    } else {
      demand_.next_spill_bytes = *size;
    }
    review_budget();
    return;
  }
}

void Spools::set_yielding(bool yielding) {
  if (std::exchange(yielding_, yielding) && !yielding) encode();
}

void Spools::review_budget() {
  demand_.whole_bytes = 0;
  for (const Entry& entry : entries_) {
    // The rest of a body that was cut begins with what is held, so its first chunks say nothing of its size.
    const uint64_t size =
        gave_back_at_ && !entry.shareable ? demand_.tree_bytes : entry.body->estimated_bytes().value_or(0);
    demand_.whole_bytes += entry.body->open() ? size : entry.body->stored_bytes();
  }
  demand_.was_cut = gave_back_at_ == space_.outworn;
  budget_.review(demand_);
}

void Spools::drop_unused() {
  const Instant now = context_.now();
  const bool pressed = budget_.spent() || entries_.size() > kManyBodies;
  const bool ample = !budget_.spent(budget_.for_bodies() / 8) && entries_.size() <= kManyBodies / 2;
  std::erase_if(entries_, [&](const Entry& entry) {
    if (ample && now < entry.bridges_until && !entry.retired) return false;
    const auto since = entry.body->unused_since();
    const Duration linger = entry.recent ? context_.tuning.ring_reach : context_.tuning.spool_linger;
    // Followers may yet come for what this node receives anyway, for what is all there, and for as much of a
    // copy as there is.
    const bool ended = !entry.body->open() && (entry.body->whole() || entry.origin == Origin::kCopied);
    const bool may_serve = entry.origin == Origin::kReceived || ended;
    return since && (pressed || entry.retired || !may_serve || now - *since > entry.extended(linger));
  });
}

void Spools::fit_the_disk() {
  const uint64_t stored = budget_.chunk_files.bytes();
  const uint64_t spare = budget_.spare();
  uint64_t unreturned = 0;
  for (const Entry& entry : entries_) unreturned += entry.body->unreturned_bytes();
  // With some slack, since the free disk varies with each checkpoint.
  if (stored + unreturned <= spare + spare / 4) return;
  gave_back_at_ = space_.outworn;
  if (unreturned <= spare / 4) return give_back(stored - std::min(stored, spare - unreturned));
  const auto worst = std::ranges::max_element(
      entries_, {}, [](const Entry& entry) { return entry.body->unreturned_bytes(); });
  worst->body->lose("the disk is needed for other things, and its file system frees only whole files");
}

void Spools::give_back(uint64_t bytes) {
  std::vector<Body*> bodies;
  for (const Entry& entry : entries_) bodies.push_back(entry.body.get());
  std::ranges::stable_sort(bodies, std::greater(), &Body::stored_bytes);
  const uint64_t goal = budget_.chunk_bytes() - bytes;
  for (Body* body : bodies) {
    if (budget_.chunk_bytes() > goal) body->shrink(budget_.chunk_bytes() - goal);
  }
}

}  // namespace tidemark
