#include "fleet/uplink/uplink.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

#include <algorithm>

#include "fleet/source/repair.h"

namespace tidemark {
namespace {

constexpr size_t kLongestPath = 64;
constexpr std::string_view kDivergedAdvice =
    "It keeps its data. Promote the most advanced follower, or restore the primary explicitly";

}  // namespace

Uplink::Uplink(const FleetContext& context, Follower& follower, UplinkOptions options)
    : context_(context),
      follower_(follower),
      options_(std::move(options)),
      run_(context.environment.random.next()),
      revocations_(context),
      source_(context, revocations_, *this),
      receiver_(context, follower,
                {.acknowledge =
                     [this](const Ack& ack) {
                       if (!finishing_) call_->link->send(encode_ack(ack));
                     },
                 .step_arrived = [this](LiveStep step) { source_.forward(std::move(step)); },
                 .patches_arrived = [this](const StepPatches& patches) { source_.forward(patches); },
                 .body_began = [this](const BodyStart* start) { source_.forward(start); },
                 .piece_arrived = [this](const Piece& piece) { source_.forward(piece); },
                 .must_show = [this](const Point& point) { return source_.awaits(point); },
                 .failed = [this](const Outcome& outcome) { transfer_failed(outcome); }}),
      finder_(context, *this, options_.addresses, options_.tied, source_.fleet_list().known()),
      rival_probe_(context, options_.addresses, {}, std::bind_front(&Uplink::found_elsewhere, this)),
      view_{.month_bytes = meter_.bytes(),
            .started = context.now(),
            .last_contact = context.now(),
            .trouble = "it has not reached a source yet"},
      published_(view_) {
  revocations_.on_growth([this] {
    if (!call_) return;
    if (!trusts(call_->link->peer())) return drop_source("its token has been revoked", true);
    revocations_.send_to(*call_->link);
  });
  std::vector<std::string> primaries = options_.primaries;
  if (options_.tied && std::ranges::count(primaries, options_.addresses.front()) == 0)
    primaries.push_back(options_.addresses.front());
  source_.fleet_list().follow(std::move(primaries));
  if (options_.listen.empty()) source_.fleet_list().note_listening({});
  if (!options_.listen.empty()) {
    const std::string address = source_.listen(options_.listen);
    if (options_.advertise.empty()) options_.advertise = address;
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
    spread_jump();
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
  finishing_ = true;
  const bool in_transfer = receiver_.transfer().kind != TransferKind::kNone;
  context_.loop.post_after(in_transfer ? context_.tuning.tick : Duration(),
                           [this, once] { receiver_.when_durable(once); });
  context_.loop.post_after(context_.tuning.finish_limit, once);
}

void Uplink::prepare_hello(std::move_only_function<void(Hello)> done) {
  if (call_ && !std::exchange(paused_, true)) call_->link->pause_reading();
  receiver_.prepare_ask_soon([this, done = std::move(done)](Ask ask) mutable {
    // A base shows the source its header.
    const Question question = own_question(!ask.want || !ask.want->base);
    done({.run = run_,
          .follower = describe(publish()),
          .pace_ms = to_millis(ration_.pace),
          .max_bytes_per_second = ration_.max_bytes_per_second,
          .ask = std::move(ask),
          .question = question,
          .list_held = source_.fleet_list().known().list.mark,
          .cache_bytes = context_.replica.options().store.cache_bytes});
  });
}

void Uplink::carry_on() {
  if (std::exchange(paused_, false) && call_) call_->link->resume_reading();
}

void Uplink::joined(CallPtr call, const Hello& hello, const Welcome& welcome) {
  spdlog::info("following {} at {}", printable(welcome.name), call->address);
  mend_answer_.reset();
  print_answer_.reset();
  if (call_ && call_->address != call->address && !call_->link->speaks_0_3()) {
    FollowerReport farewell = describe(publish());
    farewell.row.state = NodeState::kAbsent;
    farewell.row.moved = true;
    call_->send(Report{{std::move(farewell)}});
  }
  call_ = std::move(call);
  call_->owner = this;
  paused_ = false;
  above_ = {};
  date_.reset();
  source_jump_ = 0;
  rival_probe_.look_again();
  watch_.begin_link();
  chatter_.begin_link();
  beyond_primary_ = false;
  view_.last_contact = context_.now();
  view_.source = call_->address;
  view_.trouble.clear();
  trouble_log_.end();
  ++ask_token_;
  receiver_.expect(hello.ask);
  told_ = {hello.pace_ms, hello.max_bytes_per_second};
  source_.copier().attach(options_.limits.any() ? nullptr : call_->link.get());
  revocations_.send_to(*call_->link);
  definitions_ = source_.slice_file().exchange_on(*call_->link, /*pushes=*/false);
  source_.slice_file().tell(definitions_, *call_->link);
  view_.figures = {};
  call_->send(ping());
}

void Uplink::vouched(const Voucher& voucher) {
  follower_.take_voucher(voucher);
  source_.deliver(voucher);
  if (voucher.signed_by(follower_.database_key())) vouched_ = voucher.current.version;
}

void Uplink::refused(const Call& call, const Refusal& refusal) {
  trouble_log_.refused(refusal.code);
  set_trouble(fmt::format("{} refused it: {}", call.address, plain_text(refusal.reason)));
  if (refusal.position) hear_of(*refusal.position);
  if (!call.link->peer().is_primary) return;
  if (options_.addresses.size() == 1) follower_.give_up_asking();
  const SealedPtr newest = follower_.newest();
  if (!refusal.position || !newest) return;
  if (const Relation relation = relate(newest->position, *refusal.position);
      relation == Relation::kAhead || relation == Relation::kForked) {
    set_divergence(fmt::format("it holds version {}, which the primary at {} has lost. {}",
                               newest->position.version(), call.address, kDivergedAdvice));
  }
}

void Uplink::unreachable(const std::string& address, const Error& error, bool all) {
  if (!call_) set_trouble(fmt::format("{} cannot be reached: {}", address, error.what()));
  if (all) follower_.give_up_asking();
}

void Uplink::set_trouble(std::string trouble) {
  trouble_log_.note(trouble, context_.now());
  view_.trouble = std::move(trouble);
}

void Uplink::set_divergence(std::string divergence) {
  if (view_.divergence.empty()) {
    spdlog::error("this follower has diverged: {}", divergence);
    ++bases_refused_;
  }
  view_.divergence = std::move(divergence);
}

void Uplink::received(Call& call, Frame& frame, const Message& message) {
  view_.last_contact = context_.now();
  chatter_.hear();
  // Before a dial that has waited out the same stall takes this link's place.
  if (finder_.searching()) finder_.stop();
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
        } else if constexpr (std::same_as<T, BodyLost>) {
          // It counts as no failure here, and the next body may be lost as quickly.
          if (!receiver_.taking()) return;
          receiver_.body_lost();
          ask_again(context_.tuning.redial);
        } else if constexpr (std::same_as<T, Voucher>) {
          vouched(record);
        } else if constexpr (std::same_as<T, Redirect>) {
          finder_.follow(record);
        } else if constexpr (std::same_as<T, Move>) {
          source_.deliver(record);
        } else if constexpr (std::same_as<T, Revoked>) {
          revocations_.merge(record.list);
        } else if constexpr (std::same_as<T, ListChanges>) {
          source_.fleet_list().take(std::move(record));
        } else if constexpr (std::same_as<T, RepairRequest>) {
          if (!call.link->peer().is_primary || std::exchange(answering_repair_, true)) return;
          answer_repair(context_, std::move(record), [this](RepairReply reply) {
            if (reply.chunk.empty()) answering_repair_ = false;
            if (call_) call_->link->send(encode_frame(std::move(reply)));
          });
        } else {
          fail(Code::kCorrupt, "it sent a frame that is out of place");
        }
      },
      frame);
}

void Uplink::handle(const Answer& answer) {
  if (answer.position) hear_of(*answer.position);
  if (answer.serial == kUnasked) return;
  receiver_.take(answer);
  if (answer.position) {
    note_history(*answer.position);
    warn_source(*answer.position);
    newest_above_ = std::max(newest_above_, answer.position->version());
  }
  const SealedPtr newest = follower_.newest();
  if (!newest && !receiver_.forked()) view_.divergence.clear();
  if (!answer.position || !newest) return;
  const Relation relation = relate(newest->position, *answer.position);
  if (relation == Relation::kSame || relation == Relation::kAncestor || relation == Relation::kOtherSlice)
    return view_.divergence.clear();
  if (relation == Relation::kAhead) return;
  if (!answer.position->authentic(follower_.database_key()))
    fail(Code::kCorrupt, "its version is not signed");
  if (relation == Relation::kAbandoned) {
    view_.divergence.clear();
  } else if (relation == Relation::kSuperseding) {
    drop_source("it is on a history that has been abandoned", true);
  } else {
    set_divergence(fmt::format("its version {} is not in the history of {}. {}", newest->position.version(),
                               call_->address, kDivergedAdvice));
  }
}

void Uplink::handle(BodyStart& start) {
  print_answer_.reset();
  const SealedPtr newest = follower_.newest();
  if (newest && start.offer.base.none() &&
      relate(newest->position, start.offer.target) == Relation::kAbandoned &&
      abandoned_ != newest->position.point() && start.offer.target.authentic(follower_.database_key())) {
    abandoned_ = newest->position.point();
    view_.divergence.clear();  // The source may have answered before it had a version to name.
    ++bases_refused_;
    source_.withhold(abandoned_);
    spdlog::warn("a restore or promotion abandoned version {}, so this follower takes a snapshot",
                 abandoned_.version);
  }
  hear_of(start.offer.target);
  note_history(start.offer.target);
  full_disk_.offered(start.offer.target.version());
  receiver_.take(start);
}

void Uplink::handle(Pulse& pulse) {
  if (pulse.path.size() >= kLongestPath || std::ranges::find(pulse.path, context_.id) != pulse.path.end()) {
    return drop_source("it is fed by this node", true);
  }
  if (pulse.heartbeat) check_signature(*pulse.heartbeat);
  const Instant now = context_.now();
  if (pulse.heartbeat && freshness_.take(*pulse.heartbeat, moment())) {
    newest_above_ = pulse.heartbeat->newest.version;
    heartbeat_due_ = now + context_.tuning.silence_limit + 4 * call_->round_trip;
    view_.hears_primary_until = heartbeat_due_ + chatter_.quiet();
  } else {
    pulse.heartbeat.reset();
    // A promotion must hear from a quiet follower sooner than its next report.
    if (pulse.follow_state == FollowState::kCutOff && chatter_.quiet() > Duration())
      view_.hears_primary_until = std::min(view_.hears_primary_until, now);
  }
  // It is on the running primary's own branch, though the source may have answered before it could say so.
  const Point held = follower_.progress().held;
  if (pulse.heartbeat && pulse.heartbeat->newest.epoch == held.epoch &&
      pulse.heartbeat->newest.version >= held.version)
    view_.divergence.clear();
  const bool behind = pulse.heartbeat && pulse.heartbeat->newest.version > held.version;
  if (pulse.follow_state != FollowState::kInStep || (pulse.heartbeat && !behind)) watch_.excuse();
  if (std::ranges::find(pulse.clones, run_) != pulse.clones.end()) take_new_id();
  if (const uint64_t sign = sign_of_life(run_); std::ranges::find(pulse.clones, sign) != pulse.clones.end())
    call_->send(Question{.challenge = Challenge{sign, context_.id}});
  view_.trouble_above = pulse.trouble = plain_text(pulse.trouble);
  if (const auto news = std::exchange(pulse.list_news, {})) source_.fleet_list().take(*news);
  if (const auto stamp = std::exchange(pulse.stamp, {}))
    date_ = ReportDate{.pulse_stamp = *stamp, .pulse_read_ms = to_millis(now.time_since_epoch())};
  if (pulse.follow_state != above_.follow_state ||
      pulse.heartbeat.has_value() != above_.heartbeat.has_value())
    chatter_.rouse();
  // A relay may have had no primary to pass this node's base to, or another one than now.
  beyond_primary_ = pulse.heartbeat && (pulse.heartbeat->newest.epoch != held.epoch ||
                                        pulse.heartbeat->newest.version < held.version);
  above_ = std::move(pulse);
  watch_.pulsed();
  view_.depth = above_.path.size() + 1;
  if (above_.hurry != 0) report(publish());
  pulse_down(above_.heartbeat);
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

void Uplink::handle(MendRequest& request) {
  if (call_->link->peer().is_primary) mend_answer_.take(std::move(request), *call_->link);
}

void Uplink::handle(PrintRequest& request) {
  if (!print_tries_.admit(request.base)) {
    print_answer_.reset();
    return call_->link->send(encode_frame(Prints{.serial = request.serial, .last = true}));
  }
  print_answer_ = std::make_shared<PrintAnswer>(context_, *call_->link, ration_, std::move(request));
  receiver_.when_applied([weak = std::weak_ptr(print_answer_)] {
    if (const auto answer = weak.lock()) answer->start();
  });
}

void Uplink::closed(Call& call, const Error& error) {
  if (&call == call_.get()) drop_source(error.what(), error.code() == Code::kCorrupt);
}

void Uplink::drop_source(const std::string& why, bool at_fault) {
  const CallPtr lost = std::exchange(call_, nullptr);
  mend_answer_.reset();
  print_answer_.reset();
  view_.source.clear();
  view_.trouble = fmt::format("it lost its source, {}: {}", lost->address, why);
  spdlog::warn("lost the source {}, and looking for one: {}", lost->address, why);
  paused_ = false;
  ++ask_token_;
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
  pulse_down(std::nullopt);
}

void Uplink::transfer_failed(const Outcome& outcome) {
  const Verdict verdict = outcome.verdict;
  const bool source_at_fault =
      verdict == Verdict::kBadBody || verdict == Verdict::kBadHeader || verdict == Verdict::kOtherDatabase;
  if (source_at_fault || verdict == Verdict::kStaleBranch) source_.forget_forwarded();
  if (verdict == Verdict::kDiverged) set_divergence(outcome.reason);
  if (!call_) return;
  const bool relay = !call_->link->peer().is_primary;
  if ((source_at_fault && relay && !options_.tied) || verdict == Verdict::kStaleBranch) {
    return drop_source(outcome.reason, true);
  }
  if (source_at_fault) spdlog::warn("asking {} again: {}", call_->address, outcome.reason);
  ask_again();
}

void Uplink::ask_again(Duration least_delay) {
  // The first try is at once, unless the source has only just been asked.
  const unsigned failures = std::min(receiver_.failures_in_a_row(), 10U);
  const Duration delay = std::max(least_delay, context_.tuning.redial * (failures == 0 ? 1 : failures - 1));
  receiver_.stop_taking();
  context_.loop.post_after(delay, [this, token = ++ask_token_] {
    if (token != ask_token_) return;
    receiver_.prepare_ask_soon([this, token](Ask ask) {
      if (token != ask_token_) return;
      ask.suit(*call_->link);
      call_->link->send(encode_frame(ask));
      receiver_.expect(ask);
    });
  });
}

void Uplink::tick() {
  review_ration();
  if (call_) review_source();
  const NodeStatus status = publish();
  if (call_) {
    report(status);
    if (receiver_.owed_bytes() > 0 && chatter_.time_to_acknowledge()) receiver_.acknowledge();
    source_.slice_file().tell(definitions_, *call_->link);
    watch_own_health(status);
  }
  if (call_ && options_.addresses.size() > 1) rival_probe_.tick(call_->address);
  if (context_.now() - last_pulse_down_ > 2 * context_.tuning.heartbeat) pulse_down(std::nullopt);
  source_.review_absentees();
  source_.tick();
}

bool Uplink::keeps_a_follower_loading() {
  const auto waits = [&](const FollowerRow& row) {
    return row.state == NodeState::kLoading && row.version >= view_.held;
  };
  if (ration_.pace == Duration::zero() || view_.held >= vouched_ ||
      std::ranges::none_of(source_.roster().rows(), waits)) {
    loading_below_since_.reset();
    return false;
  }
  // One that has merely restarted is loading for a moment too.
  loading_below_since_ = loading_below_since_.value_or(context_.now());
  return context_.now() - *loading_below_since_ > context_.tuning.report_interval;
}

void Uplink::watch_own_health(const NodeStatus& status) {
  const Instant now = context_.now();
  const FleetTuning& tuning = context_.tuning;
  const bool full = status.state == NodeState::kNoSpace;
  if (full_disk_.time_to_try(full, newest_above_, now, follower_.obstacle())) {
    follower_.make_way();
    // Or it would get the very step that did not fit.
    receiver_.want_fresh();
  }
  if (!ration_.takes_data()) return;
  if (receiver_.holding() && receiver_.can_ask() && follower_.status().takes_data) return ask_again();
  if (full || status.state == NodeState::kFailed) return;
  const bool in_transfer = receiver_.transfer().kind != TransferKind::kNone;
  const bool urgent = keeps_a_follower_loading() || status.damaged_ranges > 0;
  if (receiver_.taking() && !in_transfer && now >= next_repair_ && urgent) {
    next_repair_ = now + tuning.report_interval + 2 * tuning.silence_limit + 4 * call_->round_trip;
    ask_again();
  }
}

}  // namespace tidemark
