#include "fleet/uplink/uplink.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/printable.h"

namespace tidemark {
namespace {

constexpr size_t kLongestPath = 64;
// Such a frame can hold up a thin link's data for a second or more.
constexpr size_t kLongFrameBytes = 1024;

}  // namespace

Uplink::Uplink(const FleetContext& context, Follower& follower, const UplinkOptions& options)
    : context_(context),
      follower_(follower),
      addresses_(options.addresses.size()),
      tied_(options.tied),
      relays_(!options.listen.empty()),
      run_(run_of(follower.secret(), context.environment.random.next())),
      allowance_(context, options.limits),
      revocations_(context),
      source_(context, revocations_, *this),
      receiver_(context, follower,
                {.acknowledge = [this](const Ack& ack) { reporter_.acknowledge(ack); },
                 .step_arrived = [this](LiveStep step) { source_.forward(std::move(step)); },
                 .patches_arrived = [this](const StepPatches& patches) { source_.forward(patches); },
                 .body_began = [this](const BodyStart* start) { source_.forward(start); },
                 .piece_arrived = [this](const Piece& piece) { source_.forward(piece); },
                 .may_not_fit =
                     [this](const Offer& offer) {
                       if (call_->link->speaks_0_6()) call_->send(SizeRequest{offer.base.version});
                     },
                 .must_show = [this](const Point& point) { return source_.awaits(point); },
                 .failed = [this](const Outcome& outcome) { transfer_failed(outcome); }}),
      finder_(context, *this, options.addresses, options.tied, source_.fleet_list().known()),
      history_(context, follower, source_, finder_, call_, options.addresses) {
  revocations_.on_growth([this] {
    if (!call_) return;
    if (!trusts(call_->link->peer())) return drop_source("its token has been revoked", true);
    revoked_.tell(*call_->link);
    await_saved_list();  // of a follower's or a file's word, which the source will not repeat
  });
  std::vector<std::string> primaries = options.primaries;
  if (options.tied && std::ranges::count(primaries, options.addresses.front()) == 0)
    primaries.push_back(options.addresses.front());
  source_.fleet_list().follow(std::move(primaries));
  if (options.listen.empty()) source_.fleet_list().note_listening({});
  if (!options.listen.empty()) {
    const std::string address = source_.listen(options.listen);
    reporter_.relay_on(options.advertise.empty() ? address : options.advertise);
    spdlog::info("relaying on {}", address);
  }
  context.loop.post([this] {
    follower_.on_sealed([this](SealedPtr version) {
      context_.loop.post([this, version = std::move(version)] {
        source_.reach(version);
        sealed();
      });
    });
    review_ration();
    sealed();
    history_.spread_jump();
    receiver_.recover();
    finder_.search({}, false);
    context_.repeat(context_.tuning.tick, [this] { tick(); });
  });
}

void Uplink::finish(Task done) {
  const auto once = [task = std::make_shared<Task>(std::move(done))] {
    if (*task) std::exchange(*task, nullptr)();
  };
  // Without acknowledgements little more comes, but the link hands over what it holds a few frames at a time.
  reporter_.stop_acknowledging();
  const bool in_transfer = receiver_.transfer().kind != TransferKind::kNone;
  context_.loop.post_after(in_transfer ? context_.tuning.tick : Duration(),
                           [this, once] { receiver_.when_durable(once); });
  context_.loop.post_after(context_.tuning.finish_limit, once);
}

void Uplink::prepare_hello(std::move_only_function<void(Hello)> done) {
  if (call_ && !std::exchange(paused_, true)) call_->link->pause_reading();
  receiver_.prepare_ask_soon(
      [this, done = std::move(done)](Ask ask) mutable { done(reporter_.hello(std::move(ask))); });
}

void Uplink::carry_on() {
  if (!std::exchange(paused_, false) || !call_) return;
  call_->link->resume_reading();
  await_saved_list();
}

void Uplink::joined(CallPtr call, const Hello& hello, const Welcome& welcome) {
  spdlog::info("following {} at {}", printable(welcome.name), call->address);
  requests_.end_link();
  if (call_ && call_->address != call->address) reporter_.say_farewell();
  tunnels_.set_way_up(std::unexpected("it has a new link"));
  silent_ = false;
  call_ = std::move(call);
  call_->owner = this;
  paused_ = false;
  above_ = {};
  reporter_.begin_link();
  if (!hello.question.challenge) follower_.ask_again();
  history_.begin_link();
  watch_.begin_link(call_->address);
  chatter_.begin_link();
  step_check_.begin_link();
  status_.begin_link(call_->address);
  asker_.cancel();
  receiver_.expect(hello.ask);
  allowance_.begin_link(hello);
  attach_copier();
  revoked_.begin(*call_->link, welcome.revoked);
  definitions_ = source_.slice_file().exchange_on(*call_->link, /*pushes=*/false);
  source_.slice_file().tell(definitions_, *call_->link);
  call_->send(status_.ping());
  review_way_up();
  await_saved_list();
}

// A relay that restarted with later commits and without a revocation would feed them to that token. So it
// reads on once the list is saved, or else takes no data.
void Uplink::await_saved_list() {
  if (!relays_ || list_overdue_ || revocations_.outlasts_a_restart()) return;
  call_->link->pause_reading();
  const auto read_on = [this, wait = ++list_waits_] {
    if (wait != list_waits_) return;
    ++list_waits_;
    list_overdue_ = true;
    review_ration();
    if (call_ && !paused_) call_->link->resume_reading();
  };
  revocations_.when_saved([read_on](const auto& /*result*/) { read_on(); });
  context_.loop.post_after(context_.tuning.report_interval, read_on);
}

void Uplink::vouched(const Voucher& voucher) {
  if (status_.take(voucher)) return;
  source_.deliver(voucher);
  if (nonce_asks(voucher.nonce, Asks::kUptime)) return;
  follower_.take_voucher(voucher);
  if (voucher.signed_by(follower_.keys())) asker_.vouched(voucher.current.version);
}

void Uplink::refused(const Call& call, const Refusal& refusal) {
  status_.refused(refusal.code);
  status_.set_trouble(fmt::format("{} refused it: {}", call.address, plain_text(refusal.reason)));
  if (refusal.position) hear_of(*refusal.position);
  if (!call.link->peer().is_primary) return;
  if (addresses_ == 1) follower_.give_up_asking();
  if (refusal.position) history_.refused_by_primary(call.address, *refusal.position);
}

void Uplink::unreachable(const std::string& address, const Error& error, bool all) {
  if (!call_) status_.set_trouble(fmt::format("{} cannot be reached: {}", address, error.what()));
  if (all) follower_.give_up_asking();
}

void Uplink::received(Call& call, Frame& frame, const Message& message) {
  status_.hear(context_.now());
  chatter_.hear();
  if (message->size() > kLongFrameBytes && !std::holds_alternative<Pulse>(frame)) watch_.excuse();
  // Before a dial that has waited out the same stall takes this link's place.
  finder_.stop();
  finder_.note_frame(call, frame);
  std::visit(
      [&]<class T>(T& record) {
        if constexpr (requires { this->handle(record); }) {
          handle(record);
        } else if constexpr (requires { this->receiver_.take(record, message); }) {
          receiver_.take(record, message);
        } else if constexpr (requires { this->receiver_.take(record); }) {
          receiver_.take(record);
        } else if constexpr (requires { this->source_.copier().take(record); }) {
          source_.copier().take(record);
        } else if constexpr (requires { this->requests_.take(record); }) {
          requests_.take(record);
        } else if constexpr (std::same_as<T, BodyLost>) {
          // It counts as no failure here, and the next body may be lost as quickly.
          if (!receiver_.taking()) return;
          receiver_.body_lost();
          asker_.ask_again(context_.tuning.redial);
        } else if constexpr (std::same_as<T, Voucher>) {
          vouched(record);
        } else if constexpr (std::same_as<T, Redirect>) {
          finder_.follow(record, status_.publish().state != NodeState::kCatchingUp);
        } else if constexpr (std::same_as<T, Move>) {
          source_.deliver(record);
        } else if constexpr (std::same_as<T, Revoked>) {
          revoked_.take([&] { revocations_.merge(record.list); });
          await_saved_list();
        } else if constexpr (std::same_as<T, ListChanges>) {
          source_.fleet_list().take(std::move(record));
        } else {
          fail(Code::kCorrupt, "it sent a frame that is out of place");
        }
      },
      frame);
}

void Uplink::handle(const Answer& answer) {
  if (answer.position) hear_of(*answer.position);
  if (answer.serial == kUnasked) return;
  // The source has sent its list by now.
  if (answer.position) revocations_.trust_as_of(answer.position->version());
  receiver_.take(answer);
  if (answer.position) asker_.source_has(answer.position->version());
  if (!history_.take_answer(answer.position, receiver_.forked()))
    drop_source("it is on a history that has been abandoned", true);
}

void Uplink::handle(BodyStart& start) {
  requests_.stop_printing();
  history_.take_offer(start.offer);
  asker_.offered(start.offer.target);
  asker_.body_begins();
  receiver_.take(start);
}

void Uplink::handle(Pulse& pulse) {
  if (pulse.path.size() >= kLongestPath || std::ranges::find(pulse.path, context_.id) != pulse.path.end()) {
    return drop_source("it is fed by this node", true);
  }
  status_.take(pulse, call_->round_trip);
  if (pulse.heartbeat) asker_.primary_has(pulse.heartbeat->newest.version);
  asker_.slice_has(pulse.slice_number);
  const Point held = follower_.progress().held;
  history_.take_heartbeat(pulse.heartbeat, held);
  const bool behind = pulse.heartbeat && pulse.heartbeat->newest.version > held.version;
  if (pulse.follow_state != FollowState::kInStep || (pulse.heartbeat && !behind)) watch_.excuse();
  if (std::ranges::find(pulse.clones, run_) != pulse.clones.end()) take_new_id();
  if (const uint64_t sign = sign_of_life(run_); std::ranges::find(pulse.clones, sign) != pulse.clones.end())
    call_->send(Question{.challenge = Challenge{sign, context_.id}});
  if (const auto news = std::exchange(pulse.list_news, {})) source_.fleet_list().take(*news);
  if (const auto stamp = std::exchange(pulse.stamp, {})) reporter_.take_stamp(*stamp);
  if (pulse.follow_state != above_.follow_state ||
      pulse.heartbeat.has_value() != above_.heartbeat.has_value())
    chatter_.rouse();
  above_ = std::move(pulse);
  watch_.pulsed();
  if (above_.hurry != 0) reporter_.report(status_.publish());
  reporter_.pulse_down(above_.heartbeat);
}

void Uplink::handle(const Refusal& refusal) {
  const CallPtr call = call_;
  drop_source("it ended the link", false);
  refused(*call, refusal);
}

void Uplink::handle(SliceNews& news) {
  source_.slice_file().take(definitions_, std::move(news));
  source_.slice_file().tell(definitions_, *call_->link);
}

void Uplink::handle(const Ping& echo) {
  const Duration taken = context_.now().time_since_epoch() - from_millis(echo.stamp);
  call_->round_trip = std::clamp(taken, Duration::zero(), call_->round_trip);
  watch_.echoed(taken - call_->round_trip);
}

void Uplink::handle(const Proof& proof) {
  const std::optional<Instant> asked = status_.take(proof, call_->link->peer().is_primary);
  allowance_.meter().note_loss(proof.link.loss_permille);
  if (asked) {
    allowance_.meter().hear_date(proof.heartbeat.unix_ms);
    source_.prove(proof.heartbeat, *asked, from_millis(proof.waited_ms));
    if (status_.needs_voucher(*asked)) challenge_primary();
  }
  status_.share();
}

void Uplink::challenge_primary() {
  if (call_) call_->send(Question{.challenge = status_.challenge()});
}

void Uplink::closed(Call& call, const Error& error) {
  if (&call == call_.get()) drop_source(error.what(), error.code() == Code::kCorrupt);
}

void Uplink::drop_source(const std::string& why, bool at_fault) {
  const CallPtr lost = std::exchange(call_, nullptr);
  review_way_up();
  requests_.end_link();
  status_.end_link(lost->address, why);
  follower_.ask_again();
  paused_ = false;
  asker_.cancel();
  receiver_.stop_taking();
  source_.copier().attach(nullptr);
  if (at_fault) {
    finder_.shun(lost->address);
    finder_.rebuffed(lost->address);
  }
  // A link that fails as soon as it opens must not be redialled in a tight loop.
  const FleetTuning& tuning = context_.tuning;
  const bool brief = context_.now() - lost->dialled < tuning.report_interval;
  const Duration pause = tuning.redial * std::clamp(receiver_.failures_in_a_row(), 1U, 10U);
  finder_.search(lost->address, false, brief ? context_.jittered(pause) : Duration());
  reporter_.pulse_down(std::nullopt);
}

void Uplink::transfer_failed(const Outcome& outcome) {
  const Verdict verdict = outcome.verdict;
  const bool source_at_fault =
      verdict == Verdict::kBadBody || verdict == Verdict::kBadHeader || verdict == Verdict::kOtherDatabase;
  if (source_at_fault || verdict == Verdict::kStaleBranch) source_.forget_forwarded();
  if (verdict == Verdict::kDiverged) history_.set_divergence(outcome.reason);
  if (!call_) return;
  const bool relay = !call_->link->peer().is_primary;
  if ((source_at_fault && relay && !tied_) || verdict == Verdict::kStaleBranch) {
    return drop_source(outcome.reason, true);
  }
  if (source_at_fault) spdlog::warn("asking {} again: {}", call_->address, outcome.reason);
  asker_.ask_again();
}

void Uplink::tick() {
  review_ration();
  if (call_) review_source();
  review_way_up();
  tunnels_.tick();
  const NodeStatus status = status_.publish();
  step_check_.review(status.state == NodeState::kInStep);
  status_.forecast(status.state, call_ ? Bytes(call_->parts) : Bytes());
  if (call_) {
    reporter_.report(status);
    if (receiver_.owed_bytes() > 0 && chatter_.time_to_acknowledge()) receiver_.acknowledge();
    source_.slice_file().tell(definitions_, *call_->link);
    if (allowance_.ration().takes_data()) slice_messenger_.tell(call_->address);
    asker_.review(status, status_.view().held);
  }
  if (call_ && addresses_ > 1) history_.look_elsewhere();
  reporter_.keep_pulsing();
  source_.review_absentees();
  source_.tick();
}

// Gathers the facts for judge_source, and does what that decides.
void Uplink::review_source() {
  const Ration& ration = allowance_.ration();
  const Instant now = context_.now();
  if (watch_.hears(call_->link->wire_bytes().received)) status_.hear(now);
  // A long step is data long before it is whole. Data as of now would mean that it is being applied.
  if (std::exchange(part_bytes_, call_->parts.size()) < call_->parts.size())
    last_part_ = now - context_.tuning.tick;
  source_.fleet_list().note(finder_.addresses_lead());
  const NodeStatus status = status_.publish();
  NodeState state = status.state;
  // No other source would get it further.
  const bool held_back = ration.spending != Spending::kWithin && above_.follow_state == FollowState::kInStep;
  if (held_back || !ration.takes_data() || requests_.is_printing()) state = NodeState::kInStep;
  // They are for the way back, and every dial costs a thin link.
  if (status.state == NodeState::kInStep || !follower_.newest() || ration.pace != Duration())
    finder_.forget_fallbacks();

  const SourceFacts facts{
      .state = state,
      .pace = ration.between_data(),
      .max_rate = ration.max_bytes_per_second,
      .tied = tied_,
      .in_transfer = receiver_.transfer().kind != TransferKind::kNone,
      .has_fallbacks = finder_.has_fallbacks(),
      .at_stake = std::min(receiver_.time_in_chunk(), context_.tuning.absent_after / 2),
      .depth = call_->link->peer().is_primary ? 0 : std::max<unsigned>(above_.path.size(), 1),
      .follow_state = above_.follow_state,
      .round_trip = call_->round_trip,
      .silence = now - status_.view().last_contact - chatter_.allowed_silence()};
  const SourceVerdict verdict =
      watch_.judge(facts, now,
                   {from_millis(status.lag_ms), receiver_.transfer(),
                    std::max(receiver_.last_progress(), last_part_), above_.heartbeat.has_value()});
  status_.set_limit(verdict.limit);
  // While it greets another it does not read, so it cannot tell.
  if (!paused_) call_->link->set_stalled(silent_ = verdict.course == Course::kSearch);
  if (verdict.course == Course::kDrop) return drop_source(std::string(verdict.reason), false);
  if (verdict.course == Course::kSearch) {
    if (paused_) return;  // it is not reading, since it is greeting another
    status_.set_source({});
    status_.set_trouble(fmt::format("its source, {}, has gone silent", call_->address));
    return finder_.search(call_->address, true);
  }
  if (verdict.course == Course::kFallBack) return finder_.fall_back();
  finder_.stop();
  status_.set_source(call_->address);
  if (verdict.course == Course::kDialAhead) return finder_.dial_ahead(call_->address);
  if (verdict.course != Course::kLookForAny)
    finder_.content(state == NodeState::kCatchingUp && above_.follow_state == FollowState::kInStep);
  if (verdict.course == Course::kStay || !watch_.time_to_look(verdict, ration.pace)) return;
  const bool patient = verdict.course == Course::kLookForBetter;
  if (!patient) finder_.shun(call_->address);
  finder_.probe(call_->address, patient);
}

void Uplink::set_limits(const LinkLimits& limits) {
  const bool had_any = allowance_.limits().any();
  allowance_.set_limits(limits);
  if (call_ && had_any != limits.any()) attach_copier();
  review_ration();
}

// Copies for others would pass by every limit.
void Uplink::attach_copier() {
  source_.copier().attach(allowance_.limits().any() ? nullptr : call_->link.get());
}

void Uplink::review_way_up() {
  const auto bar = [this](std::string why) { tunnels_.set_way_up(std::unexpected(std::move(why))); };
  if (!call_) return bar("it has no link");
  if (!call_->link->speaks_0_6())
    return bar(fmt::format("its source, {}, runs release 0.5.0, which forwards nothing; upgrade it",
                           call_->address));
  if (silent_) return bar("its source has gone silent");
  if (!allowance_.ration().takes_data()) return bar(std::string(allowance_.ration().reason()));
  tunnels_.set_way_up(call_->link.get());
}

void Uplink::review_ration() {
  const Ration before = allowance_.ration();
  list_overdue_ &= !revocations_.outlasts_a_restart();
  allowance_.review(list_overdue_);
  const Ration& ration = allowance_.ration();
  if (ration.pace != before.pace || !ration.takes_data()) watch_.excuse();
  if (ration.takes_data() != before.takes_data()) {
    receiver_.abstain(!ration.takes_data());
    if (!ration.takes_data()) spdlog::warn("{}", ration.reason());
  }
  if (call_ && !ration.takes_data() && receiver_.taking() && !receiver_.holding()) asker_.ask_again();

  // A relay's followers need their pulses.
  const bool feeds = source_.counts().followers != 0;
  chatter_.set_pace(feeds && ration.spending == Spending::kWithin ? Duration() : ration.pace,
                    !feeds && receiver_.trickling());
  status_.allow_for_quiet();
  history_.set_pace(ration.pace);
  const bool mute = allowance_.forbids_a_link(context_.now() - status_.view().started);
  finder_.restrain(ration.pace, mute);
  if (call_ && mute) drop_source("nothing is left of its budget, so it calls only every six hours", false);
  if (call_) allowance_.tell(*call_);
}

void Uplink::sealed() {
  if (const SealedPtr newest = follower_.newest()) {
    // An Answer that came during the replay of the log could not be compared with this node's history.
    if (call_ && status_.view().held == 0 && !receiver_.has_had_data()) asker_.ask_again();
    status_.reach(newest->position);
  }
  if (call_ && above_.hurry != 0) reporter_.report(status_.publish());
  source_.sealed();
  status_.share();
}

void Uplink::take_new_id() {
  if (std::exchange(new_id_taken_, true)) return;
  follower_.take_new_id([this](const std::expected<uint64_t, Error>& id) {
    context_.loop.post([this, id] {
      new_id_taken_ = id.has_value();
      if (!id) return;
      context_.id = *id;
      // Its source knows the link by the old id.
      if (call_) drop_source("this follower is a clone of another, and has taken a new id", false);
    });
  });
}

void Uplink::take(const Question& question) {
  if (call_) call_->send(question);
}

bool Uplink::lift_pace() {
  if (!call_ || allowance_.ration().spending != Spending::kWithin) return false;
  // A request for no slice asks the same of the nodes above.
  if (!above_.signs_slices) send_unless_stalled(*call_->link, encode_frame(SignRequest()));
  allowance_.lift_pace();
  review_ration();
  return true;
}

void Uplink::take(const SignRequest& request) {
  // It would pass over the version that is signed, and ask again each second.
  if (allowance_.limits().pace != Duration() && allowance_.ration().pace != Duration()) return;
  if (call_) send_unless_stalled(*call_->link, encode_frame(request));
}

// Being its own source tells this report from those of its followers.
std::optional<FollowerReport> Uplink::account() {
  const auto jump = history_.jump_ahead();
  return FollowerReport{
      .row = {.name = context_.name, .state = NodeState::kOffline},
      .progress = {.follower_id = context_.id, .held = jump ? jump->point() : follower_.furthest()},
      .parent = context_.id};
}

void Uplink::keep_evidence(const Question& question) {
  if (!call_ || context_.now() > status_.view().hears_primary_until) history_.keep_evidence(question);
}

}  // namespace tidemark
