#include "fleet/source/feed.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "replica/sliced.h"

namespace tidemark {
namespace {

constexpr std::chrono::seconds kLongestBurst(1);
// Some seconds of the thinnest link.
constexpr uint64_t kLeastResumedStep = 8 << 10;
// Beyond these, the loss of a part of one is small beside what a contact brings.
constexpr uint64_t kFewChunks = 16;
// Ten minutes' worth.
constexpr uint64_t kMostChunksWaitedFor = 2400;

}  // namespace

Feed::Feed(const FleetContext& context, const TokenGate& tokens, MeteredLink& link, Spools& spools,
           std::shared_ptr<StepChain> chain, const StepChain& live, const Hello& hello,
           std::function<void(Instant)> wake)
    : context_(context),
      tokens_(tokens),
      link_(link),
      spools_(spools),
      chain_(std::move(chain)),
      live_(live),
      gate_(from_millis(hello.pace_ms)),
      follower_(hello.follower.row.id),
      cache_bytes_(link.peer().slice == context.replica.options().slice ? hello.cache_bytes : 0),
      name_(printable(hello.follower.row.name)),
      wake_(std::move(wake)),
      flow_(context.tuning, hello.max_bytes_per_second, from_millis(hello.follower.round_trip_ms)) {
  take(hello.follower);
  if (hello.approach == Approach::kPromoting) next_query_ = Instant::max();
}

void Feed::take(const FollowerReport& follower) {
  patches_.take(follower);
  has_followers_ = follower.children > 0 && link_.peer().slice == kWholeDatabase;
  loading_ = follower.row.state == NodeState::kLoading;
  if (full_at_ != follower.row.version) full_at_.reset();
  if (follower.row.state == NodeState::kNoSpace) full_at_ = follower.row.version;
}

void Feed::take(Ask ask) {
  leave_bodies();
  flow_.restart();
  patches_.take(ask);
  serial_ = ask.serial;
  asked_again_ = std::exchange(asked_, context_.now()) != Instant();
  active_ = ask.want.has_value();
  rest_ = ask.resumed();
  leftover_ = std::move(ask.leftover);
  want_ = std::move(ask.want);
  if (want_ && want_->partial && slice_id_of(want_->partial->offer.target.slice) != link_.peer().slice)
    want_->partial.reset();
  fresh_ = ask.fresh;
  // These travel up in a CopyRequest, and only a signature bounds a lineage.
  const KeyRing& keys = context_.replica.keys();
  if (want_ && want_->partial && !want_->partial->offer.target.authentic(keys)) want_->partial.reset();
  if (rest_ && !rest_->offer.target.authentic(keys)) rest_->offer.body_id = kNoBodyId;
  held_ = steps_sent_ = ask.held;
  position_ = want_ ? want_->base : std::nullopt;
  lineage_sent_ = {};
  next_copy_ = resumed_copy_ = {};
  restart_picker();
  query_.reset();
  gate_.lift();
  last_body_.reset();
  if (want_ && !rest_) spools_.forget_absent(follower_);
  pump();
}

void Feed::take(const Ack& ack) {
  if (ack.serial != serial_) return;
  const uint64_t settled = flow_.settled();
  flow_.take(ack, context_.now());
  patches_.take(ack);
  for (auto sent = std::ranges::upper_bound(unapplied_, settled, {}, &SentChunk::end);
       sent != unapplied_.end() && sent->end <= flow_.settled(); ++sent)
    sent->reader->pass(sent->chunk);
  const bool in_body = !unapplied_.empty();
  if (in_body) last_in_body_ = context_.now();
  while (!unapplied_.empty() && unapplied_.front().end <= flow_.applied()) unapplied_.pop_front();
  if (in_body && unapplied_.empty() && !sending_ && goes_by_bodies_) picker_->speed().restart();
  picker_->speed().note_applied(flow_.applied());
  pump();
}

void Feed::take(const Prints& prints) {
  if (query_) query_->take(prints);
}

std::shared_ptr<StepChain> Feed::set_pace(Duration pace, std::shared_ptr<StepChain> chain) {
  gate_.set_pace(pace);
  if (chain == chain_) return chain;
  std::swap(chain_, chain);
  restart_picker();
  // It joins the new chain by a delta, which had better be short.
  gate_.lift();
  return chain;
}

void Feed::restart_picker() {
  picker_ =
      std::make_shared<StepPicker>(context_, *chain_, flow_, cache_bytes_, [this] { wake_(context_.now()); });
}

// The version that the follower has part of may never come here, and an earlier one is better than none. But
// that costs it the part, so the more it has, the longer it waits.
void Feed::source_cut_off(Instant since) {
  if (!want_ || !want_->partial || !head()) return;
  const Position& here = head()->position;
  if (relate(want_->partial->offer.target, here) != Relation::kAhead) return;
  if (want_->base && here.version() <= want_->base->version()) return;
  const FleetTuning& tuning = context_.tuning;
  const auto chunks = static_cast<int64_t>(std::min<uint64_t>(want_->partial->chunks, kMostChunksWaitedFor));
  if (context_.now() - std::max(since, asked_) >= tuning.ring_reach + chunks * tuning.heartbeat)
    want_->partial.reset();
}

void Feed::set_silent(bool silent) {
  if (std::exchange(silent_, silent) == silent) return;
  const std::optional<Rest> rest = silent && sending_ ? sending_->rest() : std::exchange(set_aside_, {});
  if (silent) {
    leave_bodies();
    set_aside_ = rest;
  } else if (auto body = rest ? spools_.resumable({rest->offer, rest->chunk, Floors()}) : nullptr) {
    read_from(std::move(body), rest->chunk, rest->byte);
  } else if (rest) {
    active_ = false;
    link_.send(encode_frame(BodyLost{}));
  }
}

void Feed::offer_signed(const SealedPtr& version) {
  if (!late_since_body_) return;
  signed_ = version;
  signed_until_ = context_.now() + context_.tuning.ring_reach;
}

SealedPtr Feed::signed_target() const {
  const bool leads_on = signed_ && position_ && head() && !want_ && !loading_ && !full_at_ &&
                        signed_->position.version() > held_ &&
                        relate(*position_, signed_->position) == Relation::kAncestor &&
                        head()->position.includes(signed_->position.point());
  return leads_on ? signed_ : nullptr;
}

void Feed::pump() {
  review_patches();
  if (!late_since_body_ || context_.now() >= signed_until_) signed_.reset();
  if (silent_) return;
  if (active_ && position_) {
    chain_->kept().keep_from(position_->version());
    if (sending_ || !unapplied_.empty() || picker_->goes_by_old_steps())
      chain_->kept().keep_bridges_from(position_->version());
  }
  while (active_) {
    if (!link_takes_more()) return;
    if (const Instant allowed = link_.next_send(); allowed > context_.now()) return wake_at(allowed);
    if (!(sending_ ? send_piece() : send_next())) break;
  }
  pass_steps();
  for (Message patches; link_takes_more() && (patches = patches_.next_to_pass());) link_.send(patches);
}

void Feed::review_patches() {
  const bool follows = active_ && !silent_ && position_ && gate_.pace() == Duration::zero();
  patches_.stand_at(follows ? std::optional(position_->point()) : std::nullopt);
}

bool Feed::link_takes_more() {
  const size_t low_water = 2 * context_.tuning.piece_bytes;
  if (link_.unsent_bytes() <= 2 * low_water) return true;
  link_.notify_when_drained(low_water);
  return false;
}

// A follower composes the steps that it is late with, so it gets them for as long as it has room.
bool Feed::send_next() {
  if (!flow_.window_open(context_.tuning.window_bytes) || !flow_.link_has_room()) return false;
  // The window can hold minutes of small steps, and only while they wait here can a delta replace them.
  if (flow_.has_kept_waiting(2 * context_.tuning.ring_reach, last_in_body_)) return false;
  // One that reads its disk gains little on steps, so few wait there. And only when it is nearly through a
  // body can one tell whether steps will do for the rest.
  const bool busy = unapplied_.empty() ? !flow_.keeps_up(context_.now())
                                       : unapplied_.size() > 1 && unapplied_.at(1).end <= flow_.received();
  review_patches();
  const bool blind = patches_.covers();
  const bool late = !flow_.keeps_up(context_.now()) || picker_->goes_by_old_steps();
  // Steps that it can keep up with wait behind its body, where they cannot lose their patches.
  const bool measured = late && (unapplied_.empty() || picker_->speed().loses_ground());
  if (measured && picker_->reads_its_disk() && picker_->speed().has_enough()) return false;
  if ((busy && !blind && picker_->reads_its_disk()) || patches_.awaits_them() || !has_its_turn())
    return false;
  if (position_ && !want_ && !query_) {
    if (!loading_ && live_.head() && position_->version() <= live_.head()->position.version())
      chain_->hurry_to(position_->version());
    const auto [step, bridge, pending] = picker_->next(position_->point(), gate_.pace(), blind);
    if (pending) return false;
    if (bridge && send_bridge(bridge)) return true;
    if (step != nullptr && can_take(*step)) return send_step(*step);
  }
  if (!flow_.keeps_up(context_.now()) || (head() && is_redefined(head()->position))) return false;
  return want_ ? send_first() : send_body(std::nullopt);
}

// A relay that cannot take steps for itself, because it is late, full or in a body, still gets them for its
// followers. They take only what its own data leaves of the link.
void Feed::pass_steps() {
  if (!has_followers_ || flow_.narrow() || !flow_.link_has_room()) return;
  if (gate_.pace() != Duration::zero() || flow_.capped()) return;
  for (const LiveStep* step = nullptr;
       (step = chain_->kept().step_after(steps_sent_)) != nullptr && link_takes_more();) {
    if (!step->was_a_body)
      link_.send(encode_frame(StepToPass{*step->target.lineage, std::get<Step>(decode_frame(*step->frame))}));
    steps_sent_ = step->target.version();
  }
}

std::optional<bool> Feed::send_rest(const Rest& rest) {
  const Offer& offer = rest.offer;
  if (fresh_ || offer.body_id == kNoBodyId || !tokens_.allows(link_.peer(), offer.target.slice) ||
      (head() && relate(offer.target, head()->position) == Relation::kAbandoned))
    return std::nullopt;
  if (auto body = spools_.resumable({offer, rest.chunk, Floors()})) {
    // A relay may itself have yet to receive that chunk.
    const Body::Part* part = body->part(rest.chunk);
    const uint64_t byte = part != nullptr && rest.byte < part->size ? rest.byte : 0;
    spdlog::info("resuming the transfer to {} at chunk {}, byte {}", name_, rest.chunk, byte);
    start_body(std::move(body), {.offer = offer, .first_chunk = rest.chunk, .first_byte = byte});
    return true;
  }
  const CopyRequest copy{
      .round_trip_ms = to_millis(flow_.round_trip()), .resumed = offer, .chunk = rest.chunk};
  if (rest.chunk > 0 && !offer.target.slice && spools_.copier().awaits(copy, resumed_copy_))
    return wait_for_body();
  return std::nullopt;
}

// The first transfer after an Ask must fit whatever the follower has staged or lost.
bool Feed::send_first() {
  if (const auto sent = rest_ ? send_rest(*rest_) : std::nullopt) return *sent;
  if (rest_ && rest_->or_nothing) {
    active_ = false;
    link_.send(encode_frame(BodyLost{}));
    return false;
  }
  if (const std::optional<Partial>& partial = want_->partial) {
    const SealedPtr& target = head();
    const Relation relation = target ? relate(partial->offer.target, target->position) : Relation::kAhead;
    if (relation == Relation::kAhead) return false;
    // On a full disk, what was staged of a withdrawn range must go first.
    const bool redefined = relation == Relation::kOtherSlice && !fresh_ && !full_at_;
    if (relation == Relation::kSame || relation == Relation::kAncestor || redefined) {
      Floors floors = floors_for_the_rest(*want_);
      floors.set_all(ranges_unlike(partial->offer.target, target->position), 0);
      auto body = queue_for({.head = target,
                             .floors = std::move(floors),
                             .built = partial->offer.target,
                             .rest = fresh_ || partial->offer.body_id == kNoBodyId ? std::nullopt : partial,
                             .shareable = false,
                             .fresh = fresh_});
      if (!body) return wait_for_body();
      spdlog::info("resuming the transfer to {} toward version {}", name_, body->target().version());
      const bool starts_over = body->builds_on() && body->floors().serve(Floors(partial->offer.base.version));
      const Offer offer{body->target(), partial->offer.base, body->id(), !starts_over};
      start_body(std::move(body), {.offer = offer});
      return true;
    }
  }
  if ((want_->damaged() && !only_forwards()) || fresh_) return send_body(want_->floors);
  want_.reset();
  return true;
}

bool Feed::only_forwards() const {
  return context_.now() - asked_ > context_.tuning.report_interval &&
         chain_->kept().step_from(position_->point()) != nullptr &&
         chain_->stuck_before(position_->version());
}

bool Feed::has_its_turn() const {
  if (!position_ || loading_ || want_ || asked_again_ ||
      gate_.open(position_->version(), *chain_, context_.now()))
    return true;
  return head() && (head()->position.lineage->abandons(position_->point()) ||
                    head()->position.header.slice_hash != position_->header.slice_hash);
}

void Feed::advance_to(const Position& target) {
  gate_.pass(position_ ? position_->version() : 0, *chain_, context_.now());
  // As for a new chain.
  if (!chain_->head() || target.version() > chain_->head()->position.version()) gate_.lift();
  position_ = target;
  next_copy_ = {};
}

bool Feed::can_take(const LiveStep& step) const {
  return step.target.header.slice_hash == position_->header.slice_hash &&
         tokens_.allows(link_.peer(), step.target.slice);
}

bool Feed::breaks_the_cap(const LiveStep& step) const {
  return !flow_.cap_allows(step.frame->size(), std::max<Duration>(chain_->pace(), kLongestBurst));
}

// A frame holds up all behind it, and is lost with the link.
bool Feed::goes_in_pieces(const LiveStep& step) const {
  if (breaks_the_cap(step)) return true;
  const bool doubtful = short_contact_ && (flow_.received() == 0 || flow_.narrow());
  if (doubtful) return step.frame->size() > std::max(kLeastResumedStep, flow_.bytes_in(kLongestBurst));
  const bool thin = !has_followers_ && (flow_.narrow() || gate_.pace() != Duration::zero());
  const uint64_t brief = std::max<uint64_t>(context_.tuning.piece_bytes, flow_.bytes_in(kLongestBurst));
  return thin && step.frame->size() > brief;
}

bool Feed::send_step(const LiveStep& step) {
  if (!token_allows(step.target)) return false;
  if (goes_in_pieces(step)) {
    auto body = spools_.body_of(step);
    const Offer offer{step.target, step.base, body->id()};
    start_body(std::move(body), {.offer = offer});
    return true;
  }
  const Digest& lineage = step.target.header.lineage_hash;
  if (std::exchange(lineage_sent_, lineage) != lineage)
    link_.send(encode_frame(NewLineage{*step.target.lineage}));
  if (Message patches = patches_.before(step)) send_data(std::move(patches));
  send_data(step.frame);
  leftover_.reset();
  picker_->speed().note_sent(step, flow_.sent());
  advance_to(step.target);
  goes_by_bodies_ = false;
  if (!head() || position_->version() >= head()->position.version()) late_since_body_ = false;
  steps_sent_ = std::max(steps_sent_, position_->version());
  return true;
}

bool Feed::send_bridge(std::shared_ptr<Body> body) {
  const Offer offer{body->target(), position_->point(), body->id()};
  if (relate(*position_, offer.target) != Relation::kAncestor || offer.target.version() <= held_ ||
      is_redefined(offer.target) || full_at_)
    return false;
  start_body(std::move(body), {.offer = offer});
  return true;
}

bool Feed::send_body(const std::optional<Floors>& floors) {
  if (loading_ && last_body_ &&
      context_.now() < *last_body_ + std::min(gate_.pace(), context_.tuning.heartbeat))
    return false;
  const bool repair = want_ && want_->damaged();
  const SealedPtr signed_end = signed_target();
  Need need = need_of(context_.tuning, signed_end ? signed_end : head(), position_, held_);
  need.only_head = signed_end != nullptr;
  const Relation relation =
      need.head && position_ ? relate(*position_, need.head->position) : Relation::kAhead;
  const bool level = repair && relation == Relation::kSame;
  std::optional<Floors> own_delta = level || relation == Relation::kAncestor ? floors : std::nullopt;
  if (relation == Relation::kOtherSlice) {
    own_delta =
        floors_across_slices(*position_, need.head->position, floors.value_or(Floors(position_->version())));
  }
  if (own_delta) need.floors = own_delta;
  need.shareable = !floors && !own_delta;
  need.recent = need.recent || level;
  need.slice = link_.peer().slice;
  need.joins_crowds = !flow_.narrow();
  // With nothing newer here, there may still be a body that this relay is receiving.
  const bool due = need.floors.has_value();
  asked_again_ = asked_again_ && due;
  if (!due && chain_->pace() != Duration::zero()) return false;
  const bool recent = need.recent;
  auto body = due ? queue_for(std::move(need)) : spools_.find(need);
  if (!body) return due && wait_for_body();
  if (is_redefined(body->target())) return false;
  const bool delta = position_ && (own_delta || body->floors().lowest() != 0);
  spdlog::log(recent || (delta && !due) ? spdlog::level::debug : spdlog::level::info,
              "sending {} version {} as {}", name_, body->target().version(),
              delta ? fmt::format("a delta from version {}", position_->version()) : "a snapshot");
  const Offer offer{body->target(), delta ? position_->point() : Point{}, body->id()};
  start_body(std::move(body), {.offer = offer, .repair = repair && delta});
  last_body_ = context_.now();
  goes_by_bodies_ = late_since_body_ = true;
  return true;
}

std::shared_ptr<Body> Feed::queue_for(Need need) {
  // An earlier target may be the very one that did not fit, and one commit can have deleted most of it.
  if (full_at_) {
    need.held = std::max(need.held, need.head->position.version() - 1);
    need.built.reset();
  }
  need.slice = link_.peer().slice;
  need.narrow = flow_.narrow();
  need.lost_a_part = rest_ && rest_->byte > 0 && rest_->chunk < kFewChunks;
  need.round_trip_ms = to_millis(flow_.round_trip());
  need.joins_crowds = !need.narrow;
  // An answer takes long, and other bodies may begin meanwhile.
  const bool weighing = spools_.weighs(need, next_copy_);
  if ((weighing && !query_) || !compare_values(need) || (weighing && need.shareable)) return nullptr;
  if (full_at_ || need.narrow || need.lender || need.slice != kWholeDatabase || spools_.has_edits_for(need))
    need.rest.reset();
  auto body = spools_.obtain(need, next_copy_);
  if (body && query_ && query_->disproved()) spools_.note_unpatchable(body);
  outrun_ = !body && spools_.edits_outrun(need);
  queued_at_ = body ? std::nullopt : std::optional(queued_at_.value_or(context_.now()));
  return body;
}

bool Feed::compare_values(Need& need) {
  if ((!query_ || !query_->done()) && spools_.has_unpatchable(need)) return true;
  if (!query_) {
    const bool has_a_base = position_ && !(need.built && want_->partial->offer.base.none());
    if (!has_a_base || (fresh_ && want_) || full_at_ || context_.now() < next_query_ ||
        !ValueQuery::may_help(need) || !spools_.queries().admits(follower_))
      return true;
    query_ = std::make_shared<ValueQuery>(
        context_, link_, spools_.queries(), [this] { return signed_target() ? signed_ : head(); },
        [this] { wake_(context_.now()); });
    query_->start(need, position_->point());
  }
  if (query_->target()) chain_->kept().keep_from(query_->target()->position.version());
  if (!query_->done()) return false;
  // A load that brings new values will most likely bring more.
  if (query_->fruitless()) next_query_ = context_.now() + context_.tuning.spool_linger;
  query_->improve(need);
  return true;
}

void Feed::start_body(std::shared_ptr<Body> body, BodyStart start) {
  if (!token_allows(body->target())) return;
  if (const Body::Part* part = body->part(start.first_chunk)) start.bytes_before = part->bytes_before;
  query_.reset();
  spools_.queries().tries.erase(follower_);
  start.own = body->own();
  advance_to(body->target());
  asked_again_ = false;
  read_from(std::move(body), start.first_chunk, start.first_byte);
  if (auto leftover = std::exchange(leftover_, std::nullopt); leftover && leftover->size != start.first_byte)
    sending_->reuse(std::move(*leftover));
  link_.send(encode_frame(std::move(start)));
  want_.reset();
}

void Feed::read_from(std::shared_ptr<Body> body, uint64_t chunk, uint64_t byte) {
  const uint64_t best_speed =
      flow_.narrow() || context_.now() < slow_until_ ? 0 : flow_.most_bytes_per_second();
  sending_ =
      std::make_shared<BodyReader>(context_, std::move(body), follower_, chunk, flow_.narrow(), best_speed);
  sending_->skip(byte);
  spools_.forget_absent(follower_);
}

bool Feed::send_piece() {
  if (!tokens_.allows(link_.peer(), sending_->body().target().slice)) {
    lose_body();
    return false;
  }
  // A chunk that has begun is sent whole, since only whole chunks are applied.
  if (sending_->between_chunks() &&
      (!flow_.window_open(context_.tuning.window_bytes) || yields_to_own_steps()))
    return false;
  const uint64_t chunk = sending_->chunk();
  std::optional<Piece> piece = sending_->next(flow_.piece_bytes(), flow_.underfed());
  if (!piece && sending_->lost()) {
    lose_body();
    return false;
  }
  if (!piece) {
    if (flow_.underfed()) sending_->body().hurry();
    return wait_for_body();
  }
  const bool ends_chunk = piece->ends_chunk;
  const bool ends_body = piece->ends_body;
  send_data(encode_frame(std::move(*piece)));
  if (ends_chunk) next_yielded_chunk_ = context_.now() + context_.tuning.tick;
  if (ends_chunk) unapplied_.push_back({sending_, chunk, flow_.sent()});
  if (ends_body) sending_.reset();
  return true;
}

// Sending takes processor time too. A relay that is about to fall out of step sends a chunk a tick, unless it
// is so late that this has not helped: journal/the-convoy.md.
bool Feed::yields_to_own_steps() {
  const Duration limit = context_.tuning.in_step_lag;
  const Duration lateness = chain_->pace() == Duration::zero() ? chain_->lateness() : Duration();
  if (lateness < limit / 3 || lateness > 2 * limit || context_.now() >= next_yielded_chunk_) return false;
  wake_at(next_yielded_chunk_);
  return true;
}

void Feed::wake_at(Instant time) {
  if (std::exchange(wake_asked_, time) != time) wake_(time);
}

void Feed::send_data(Message frame) {
  flow_.count_sent(frame->size(), context_.now());
  link_.send(std::move(frame));
}

// Spools, and a chain that is encoding, outlast the definition of their slice.
bool Feed::is_redefined(const Position& target) const { return tokens_.is_redefined(target.slice); }

bool Feed::token_allows(const Position& target) {
  active_ =
      tokens_.allows(link_.peer(), target.slice) && target.header.slice_hash == slice_hash_of(target.slice);
  if (!active_)
    spdlog::warn("sending {} nothing, since its token is not for what this node has ready", name_);
  return active_;
}

bool Feed::wait_for_body() {
  if (const Instant now = context_.now(); now >= next_excuse_) {
    next_excuse_ = now + context_.tuning.report_interval;
    send_unless_stalled(link_, encode_frame(Waiting{}));
  }
  return false;
}

void Feed::excuse_slow_work(const StepChain& whole, Instant last_disk_read) {
  if (!active_ || silent_ || sending_) return;
  const Instant now = context_.now();
  const Instant began = std::min({picker_->busy_since(), chain_->busy_since(), whole.busy_since()});
  // The follower allows for its pace, and may pay for each byte.
  if (began > now - context_.tuning.report_interval - gate_.pace()) return;
  if (now - std::max(began, last_disk_read) < context_.tuning.absent_after) wait_for_body();
}

void Feed::leave_bodies() {
  unapplied_.clear();
  set_aside_.reset();
  sending_.reset();
}

void Feed::lose_body() {
  if (sending_->evicted()) slow_until_ = context_.now() + context_.tuning.spool_keep;
  sending_->give_up();
  leave_bodies();
  active_ = false;
  link_.send(encode_frame(BodyLost{}));
}

}  // namespace tidemark
