#include "fleet/source/feed.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark {

Feed::Feed(const FleetContext& context, const TokenGate& tokens, MeteredLink& link, Spools& spools,
           std::shared_ptr<StepChain> chain, const StepChain& live, const Hello& hello,
           std::function<void(Instant)> wake)
    : context_(context),
      tokens_(tokens),
      link_(link),
      spools_(spools),
      chain_(std::move(chain)),
      live_(live),
      id_(hello.follower.row.id),
      name_(printable(hello.follower.row.name)),
      wake_(std::move(wake)),
      gate_(from_millis(hello.pace_ms)),
      flow_(context.tuning, hello.max_bytes_per_second, from_millis(hello.follower.round_trip_ms)),
      follower_{.slice = link.peer().slice,
                .cache_bytes = link.peer().slice == context.replica.options().slice ? hello.cache_bytes : 0} {
  follower_.knows_blind_deltas = link.speaks_0_6();
  const FollowerRow& row = hello.follower.row;
  if (row.version != 0) times_.first_turn = context_.now() + gate_.pace() - from_millis(row.lag_ms);
  take(hello.follower);
  join_chain();
  if (hello.approach == Approach::kPromoting) times_.next_query = Instant::max();
}

void Feed::enter(State state) {
  state_ = std::move(state);
  follower_.opening = std::get_if<Opening>(&state_);
}

void Feed::join_chain() {
  old_steps_ = std::make_shared<OldSteps>(context_, *chain_, [this] { wake_(context_.now()); });
  follower_.settled.steps = {};
  // It joins by a delta, which had better be short.
  gate_.lift();
}

void Feed::take(const FollowerReport& follower) {
  patches_.take(follower);
  // After its own restart or the primary's, only a newer version proves its lag.
  if (follower.row.state == NodeState::kCatchingUp) times_.first_turn = {};
  follower_.has_followers = follower.children > 0 && follower_.slice == kWholeDatabase;
  follower_.loading = follower.row.state == NodeState::kLoading;
  if (follower_.full_at != follower.row.version) follower_.full_at.reset();
  if (follower.row.state == NodeState::kNoSpace) follower_.full_at = follower.row.version;
}

void Feed::take(Ask ask) {
  unapplied_.clear();
  flow_.restart();
  patches_.take(ask);
  serial_ = ask.serial;
  leftover_ = std::move(ask.leftover);
  lineage_sent_ = {};
  query_.reset();
  std::optional<Rest> rest = ask.resumed();
  follower_.asked_again = std::exchange(follower_.asked, context_.now()) != Instant();
  follower_.held = steps_sent_ = ask.held;
  follower_.position = ask.want ? ask.want->base : std::nullopt;
  follower_.lost_a_part = rest && rest->byte > 0 && rest->chunk < context_.tuning.costs.few_chunks;
  follower_.last_body.reset();
  follower_.settled = {};
  join_chain();
  enter(Idle{});
  if (ask.want) {
    // These travel up in a CopyRequest, and only a signature bounds a lineage.
    const KeyRing keys = context_.replica.keys().for_hints();
    std::optional<Partial>& part = ask.want->partial;
    if (part &&
        (slice_id_of(part->offer.target.slice) != follower_.slice || !part->offer.target.authentic(keys)))
      part.reset();
    if (rest && !rest->offer.target.authentic(keys)) rest->offer.body_id = kNoBodyId;
    if (!rest) spools_.forget_absent(id_);
    enter(Opening{std::move(*ask.want), std::move(rest), ask.fresh});
  }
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
  if (!unapplied_.empty()) times_.last_in_body = context_.now();
  while (!unapplied_.empty() && unapplied_.front().end <= flow_.applied()) unapplied_.pop_front();
  pump();
}

void Feed::take(const Prints& prints) {
  if (query_) query_->take(prints);
}

std::shared_ptr<StepChain> Feed::set_pace(Duration pace, std::shared_ptr<StepChain> chain) {
  if (times_.first_turn != Instant()) times_.first_turn += pace - gate_.pace();
  gate_.set_pace(pace);
  std::swap(chain_, chain);
  if (chain != chain_) join_chain();
  return chain;
}

void Feed::source_cut_off(Instant since) {
  if (auto* opening = std::get_if<Opening>(&state_))
    opening->cut_off_for = context_.now() - std::max(since, follower_.asked);
}

void Feed::set_silent(bool silent) {
  if (std::exchange(silent_, silent) == silent) return;
  if (silent) {
    reason_ = "follower_silent";
    unapplied_.clear();
    if (const auto* sending = std::get_if<Sending>(&state_)) enter(SetAside{sending->reader->rest()});
  } else if (const auto* aside = std::get_if<SetAside>(&state_)) {
    reason_ = "resumed";
    if (const auto place = spools_.resumable(aside->rest.offer, aside->rest.chunk, link_.speaks_0_6())) {
      read_from(spools_.body(*place), aside->rest.chunk, aside->rest.byte);
    } else {
      lose_body();
    }
  }
}

void Feed::offer_signed(const SealedPtr& version) {
  if (!may_need_a_body()) return;
  follower_.signed_version = version;
  times_.signed_until = context_.now() + context_.tuning.ring_reach;
}

void Feed::pump() {
  review_patches();
  if (!may_need_a_body() || context_.now() >= times_.signed_until) follower_.signed_version.reset();
  if (silent_) return;
  if (!is<Idle>() && follower_.position) {
    chain_->kept().keep_from(version_sent());
    if (is<Sending>() || !unapplied_.empty() || follower_.settled.steps.old)
      chain_->kept().keep_bridges_from(version_sent());
  }
  while (!is<Idle>()) {
    if (!link_takes_more()) return;
    if (const Instant allowed = link_.next_send(); allowed > context_.now()) return wake_at(allowed);
    const auto* sending = std::get_if<Sending>(&state_);
    if (!(sending != nullptr ? send_piece(sending->reader) : send_next())) break;
  }
  pass_steps();
  for (Message patches; link_takes_more() && (patches = patches_.next_to_pass());) link_.send(patches);
}

void Feed::review_patches() {
  const bool follows = !is<Idle>() && !silent_ && follower_.position && gate_.pace() == Duration::zero();
  patches_.stand_at(follows ? std::optional(follower_.position->point()) : std::nullopt);
}

bool Feed::link_takes_more() {
  const size_t low_water = 2 * context_.tuning.piece_bytes;
  if (link_.unsent_bytes() <= 2 * low_water) return true;
  link_.notify_when_drained(low_water);
  return false;
}

Catalog Feed::gather_facts() {
  const Instant now = context_.now();
  review_patches();
  follower_.pace = gate_.pace();
  follower_.has_its_turn = now >= times_.first_turn && gate_.open(version_sent(), *chain_, now);
  follower_.blind = patches_.covers();
  follower_.takes_patches = patches_.suits_the_follower();
  follower_.awaits_patches = patches_.awaits_them();
  follower_.link = flow_.speed();
  follower_.received_any = flow_.received() != 0;
  follower_.keeps_up = flow_.keeps_up(now);
  follower_.is_the_limit = flow_.waits_to_be_applied();
  follower_.in_body = !unapplied_.empty();
  follower_.compares_rows = may_compare_rows();
  follower_.deep_in_body = unapplied_.size() > 1 && unapplied_.at(1).end <= flow_.received();
  follower_.in_two_bodies = follower_.in_body && unapplied_.front().reader != unapplied_.back().reader;
  follower_.has_enough_steps = flow_.has_enough_steps();
  follower_.finding_out = old_steps_->busy_since() != Instant::max();
  follower_.weights = old_steps_->weights();

  Catalog catalog = spools_.catalog(live_.head(), link_.speaks_0_6() ? Packing::kColumns : Packing::kTables);
  catalog.steps = old_steps_->ahead_of(follower_.position);
  catalog.worth_comparing = [this](const Need& need) {
    return ValueQuery::may_help(context_.tuning, need, may_compare_rows());
  };
  catalog.allows = [this](const SlicePtr& keys) { return tokens_.allows(link_.peer(), keys); };
  catalog.is_redefined = [this](const SlicePtr& keys) { return tokens_.is_redefined(keys); };
  return catalog;
}

bool Feed::send_next() {
  if (!flow_.window_open(context_.tuning.window_bytes) || !flow_.link_has_room()) return false;
  // The window can hold minutes of small steps, and only while they wait here can a delta replace them.
  if (flow_.has_kept_waiting(2 * context_.tuning.ring_reach, times_.last_in_body)) return false;
  const Catalog catalog = gather_facts();
  if (query_) follower_.values = query_->known();
  if (!query_ && context_.now() >= times_.next_query && spools_.queries().admits(id_))
    follower_.values.stage = KnownValues::Stage::kUnasked;
  const Plan next = plan(follower_, catalog);
  follower_.values = {};  // which would keep an old version
  follower_.settled = next.settled;
  if (next.hurries_chain) chain_->hurry_to(version_sent());
  // What the follower is working on says more than that nothing can follow it yet.
  if (next.action > Plan::Action::kNothingNewer || flow_.applied() == flow_.sent()) reason_ = next.reason;

  switch (next.action) {
    using enum Plan::Action;
    case kWait:
      return false;
    case kNothingNewer:
      follower_.asked_again = false;
      return false;
    case kGiveUp:
      return lose_body();
    case kFollow:
      enter(Following{});
      return true;
    case kWeighSteps:
      old_steps_->weigh(version_sent());
      return false;
    case kLoadSteps:
      old_steps_->load(version_sent());
      return false;
    case kSendStep:
      send_step(*next.step);
      break;
    case kSendStepInPieces:
      start_body(spools_.body_of(*next.step), {.offer = {.base = next.step->base}});
      break;
    default:
      return send_body(next);
  }
  if (next.step != catalog.steps.loaded) old_steps_->drop_loaded();
  return !is<Idle>();
}

// A relay that cannot take steps for itself, because it is late, full or in a body, still gets them for its
// followers. They take only what its own data leaves of the link.
void Feed::pass_steps() {
  if (!follower_.has_followers || flow_.speed().narrow || !flow_.link_has_room()) return;
  if (gate_.pace() != Duration::zero() || flow_.speed().cap != 0) return;
  for (const LiveStep* step = nullptr;
       (step = chain_->kept().step_after(steps_sent_)) != nullptr && link_takes_more();) {
    link_.send(encode_frame(StepToPass{*step->target.lineage, std::get<Step>(decode_frame(*step->frame))}));
    steps_sent_ = step->target.version();
  }
}

void Feed::advance_to(const Position& target) {
  times_.first_turn = {};
  gate_.pass(version_sent(), *chain_, context_.now());
  // As for a new chain.
  if (!chain_->head() || target.version() > chain_->head()->position.version()) gate_.lift();
  follower_.position = target;
  follower_.settled.next_body = follower_.settled.blind_delta = {};
}

void Feed::send_step(const LiveStep& step) {
  if (!token_allows(step.target)) return;
  const Digest& lineage = step.target.header.lineage_hash;
  if (std::exchange(lineage_sent_, lineage) != lineage)
    link_.send(encode_frame(NewLineage{*step.target.lineage}));
  if (Message patches = patches_.before(step)) send_data(std::move(patches));
  send_data(step.frame, step.pages);
  leftover_.reset();
  advance_to(step.target);
  late_ = late_ && head() && version_sent() < head()->position.version();
  steps_sent_ = std::max(steps_sent_, version_sent());
}

bool Feed::send_body(const Plan& plan) {
  using enum Plan::Purpose;
  Settled& settled = follower_.settled;
  const std::shared_ptr<Body> body =
      spools_.carry_out(plan, plan.purpose == kResume       ? settled.resumed_body
                              : plan.purpose == kBlindDelta ? settled.blind_delta
                                                            : settled.next_body);
  if (plan.action == Plan::Action::kAskForPrints) ask_for_prints(*plan.need);
  if (plan.need && query_) {
    if (query_->target()) chain_->kept().keep_from(query_->target()->position.version());
    // A load that brings new values will most likely bring more.
    if (query_->done() && query_->fruitless())
      times_.next_query = context_.now() + context_.tuning.spool_linger;
    spools_.note_unpatchable(body, query_->disproved());
  }
  if (plan.need && plan.action >= Plan::Action::kAwaitCopy) {
    const Queued queued{std::min(queued_at(), context_.now() + handicap(context_.tuning.costs, *plan.need)),
                        spools_.edits_outrun(*plan.need)};
    queued_ = body ? std::nullopt : std::optional(queued);
  }
  if (!body) return wait_for_body();

  BodyStart start = *plan.start;
  const Version target = body->target().version();
  if (plan.purpose == kResume) {
    // A relay may itself have yet to receive that chunk.
    const Body::Part* part = body->part(start.first_chunk);
    if (part == nullptr || start.first_byte >= part->size) start.first_byte = 0;
    spdlog::info("resuming the transfer to {} at chunk {}, byte {}", name_, start.first_chunk,
                 start.first_byte);
  } else if (plan.purpose == kBuildOnPart) {
    spdlog::info("resuming the transfer to {} toward version {}", name_, target);
  } else if (plan.purpose == kCatchUp || plan.purpose == kBlindDelta) {
    const bool delta = !start.offer.base.none();
    spdlog::log((plan.need ? plan.need->recent : delta) ? spdlog::level::debug : spdlog::level::info,
                "sending {} version {} as {}", name_, target,
                delta ? fmt::format("a {}delta from version {}", plan.purpose == kBlindDelta ? "blind " : "",
                                    version_sent())
                      : "a snapshot");
    patches_.begin_body(plan.purpose == kBlindDelta, lateness());
    follower_.last_body = context_.now();
    late_ = true;
  }
  start_body(body, std::move(start));
  return true;
}

void Feed::ask_for_prints(const Need& need) {
  const auto end = [this] {
    const SealedPtr signed_version = signed_end(follower_, head());
    return signed_version ? signed_version : head();
  };
  query_ = std::make_shared<ValueQuery>(context_, link_, spools_.queries(), end,
                                        [this] { wake_(context_.now()); });
  query_->start(id_, need, *follower_.position, may_compare_rows());
}

// It answers only once it has applied its body, and the link is idle until then.
bool Feed::may_compare_rows() const { return link_.speaks_0_6() && (!follower_.in_body || had_equal_rows_); }

void Feed::start_body(std::shared_ptr<Body> body, BodyStart start) {
  if (!token_allows(body->target())) return;
  start.offer.target = body->target();
  start.offer.body_id = body->id();
  times_.snapshot_began =
      start.offer.base.none() && !body->transfer().unchanged ? context_.now() : Instant::max();
  start.own = body->transfer().own || body->transfer().last_base;
  if (const Body::Part* part = body->part(start.first_chunk)) start.bytes_before = part->bytes_before;
  had_equal_rows_ = query_ && query_->found_equal_rows();
  query_.reset();
  spools_.queries().tries.erase(id_);
  advance_to(body->target());
  follower_.asked_again = false;
  BodyReader& reader = read_from(std::move(body), start.first_chunk, start.first_byte);
  if (auto leftover = std::exchange(leftover_, std::nullopt); leftover && leftover->size != start.first_byte)
    reader.reuse(std::move(*leftover));
  link_.send(encode_frame(std::move(start)));
}

BodyReader& Feed::read_from(std::shared_ptr<Body> body, uint64_t chunk, uint64_t byte) {
  const LinkSpeed& link = flow_.speed();
  const uint64_t best_speed = link.narrow || context_.now() < times_.slow_until ? 0 : link.most();
  const auto reader =
      std::make_shared<BodyReader>(context_, std::move(body), id_, chunk, link.narrow, best_speed);
  reader->skip(byte);
  enter(Sending{reader});
  spools_.forget_absent(id_);
  return *reader;
}

bool Feed::send_piece(const std::shared_ptr<BodyReader>& reader) {
  if (!tokens_.allows(link_.peer(), reader->body().target().slice)) return lose_body();
  // A chunk that has begun is sent whole, since only whole chunks are applied.
  if (reader->between_chunks() && (!flow_.window_open(context_.tuning.window_bytes) || yields_to_own_steps()))
    return false;
  const uint64_t chunk = reader->chunk();
  std::optional<Piece> piece = reader->next(flow_.piece_bytes(), flow_.underfed());
  if (!piece && reader->lost()) return lose_body();
  if (!piece || piece->ends_chunk) review_stored_leaves(*reader, !piece);
  if (!piece) {
    if (flow_.underfed()) reader->body().hurry();
    return wait_for_body();
  }
  const bool ends_chunk = piece->ends_chunk;
  const bool ends_body = piece->ends_body;
  send_data(encode_frame(std::move(*piece)));
  if (ends_chunk) times_.next_yielded_chunk = context_.now() + context_.tuning.tick;
  if (ends_chunk) unapplied_.push_back({reader, chunk, flow_.sent()});
  if (ends_body && reader->body().transfer().last_base) patches_.end_blind_delta(lateness());
  if (ends_body) enter(Following{});
  return true;
}

// A delta's leaf can be forty times as large that way. A relay's followers may have slow links, and a link
// shows its speed only after a while.
void Feed::review_stored_leaves(BodyReader& reader, bool idle) {
  const CostModel& costs = context_.tuning.costs;
  const bool may = link_.speaks_0_6() && !follower_.has_followers && gate_.pace() == Duration() &&
                   times_.snapshot_began <= context_.now() - costs.link_sample;
  // While the follower is the limit, nothing new is known of its link.
  if (!may || !reader.body().has_stored_leaves() || !flow_.waits_to_be_applied())
    reader.want_stored_leaves(may && flow_.speed().suits_stored_leaves(costs, idle));
}

// Sending takes processor time too. A relay that is about to fall out of step sends a chunk a tick, unless it
// is so late that this has not helped: journal/the-convoy.md.
bool Feed::yields_to_own_steps() {
  const Duration limit = context_.tuning.in_step_lag;
  const Duration lateness = chain_->pace() == Duration::zero() ? chain_->lateness() : Duration();
  if (lateness < limit / 3 || lateness > 2 * limit || context_.now() >= times_.next_yielded_chunk)
    return false;
  wake_at(times_.next_yielded_chunk);
  return true;
}

Duration Feed::lateness() const {
  return head() ? from_millis(time_between(*follower_.position, head()->position).count()) : Duration();
}

void Feed::wake_at(Instant time) {
  if (std::exchange(times_.wake, time) != time) wake_(time);
}

void Feed::send_data(Message frame, uint64_t step_pages) {
  flow_.count_sent(frame->size(), context_.now(), step_pages);
  link_.send(std::move(frame));
}

bool Feed::token_allows(const Position& target) {
  if (tokens_.allows(link_.peer(), target.slice) && target.header.slice_hash == slice_hash_of(target.slice))
    return true;
  spdlog::warn("sending {} nothing, since its token is not for what this node has ready", name_);
  enter(Idle{});
  return false;
}

bool Feed::wait_for_body() {
  if (const Instant now = context_.now(); now >= times_.next_excuse) {
    times_.next_excuse = now + context_.tuning.excuse_interval;
    send_unless_stalled(link_, encode_frame(Waiting{}));
  }
  return false;
}

void Feed::excuse_slow_work(const StepChain& whole, Instant last_disk_read) {
  if (is<Idle>() || is<Sending>() || silent_) return;
  const Instant now = context_.now();
  const Instant began = std::min({old_steps_->busy_since(), chain_->busy_since(), whole.busy_since()});
  // The follower allows for its pace, and may pay for each byte.
  if (began > now - context_.tuning.excuse_interval - gate_.pace()) return;
  if (now - std::max(began, last_disk_read) < context_.tuning.absent_after) wait_for_body();
}

bool Feed::lose_body() {
  if (const auto* sending = std::get_if<Sending>(&state_)) {
    if (sending->reader->evicted()) times_.slow_until = context_.now() + context_.tuning.spool_keep;
    sending->reader->give_up();
  }
  unapplied_.clear();
  enter(Idle{});
  link_.send(encode_frame(BodyLost{}));
  return false;
}

}  // namespace tidemark
