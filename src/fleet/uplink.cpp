#include "fleet/uplink.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

#include <algorithm>

#include "fleet/repair.h"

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
                     [this](Ack ack) {
                       ack.round_trip_ms = to_millis(connection_->round_trip);
                       connection_->send(ack);
                     },
                 .step_arrived = [this](LiveStep step) { source_.forward(std::move(step)); },
                 .failed = [this](const Outcome& outcome) { transfer_failed(outcome); }}),
      seeker_(context, *this, options_.addresses, options_.tied),
      view_{
          .pace = options_.pace, .last_contact = context.now(), .trouble = "it has not reached a source yet"},
      published_(view_) {
  revocations_.on_growth([this] {
    if (!connection_) return;
    if (!trusts(connection_->link->peer())) return drop_source("its token has been revoked", true);
    revocations_.send_to(*connection_->link);
  });
  if (!options_.listen.empty()) {
    const std::string address = source_.listen(options_.listen);
    if (options_.advertise.empty()) options_.advertise = address;
    spdlog::info("Relaying on {}", address);
  }
  context.loop.post([this] {
    follower_.on_sealed([this](const SealedPtr&) { context_.loop.post([this] { sealed(); }); });
    sealed();
    seeker_.search({}, {});
    context_.repeat(context_.tuning.tick, [this] { tick(); });
  });
}

void Uplink::prepare_hello(std::move_only_function<void(Hello)> done) {
  if (connection_ && !std::exchange(paused_, true)) connection_->link->pause_reading();
  receiver_.prepare_ask([this, done = std::move(done)](Ask ask) mutable {
    done({.run = run_,
          .member = describe(publish()),
          .pace_ms = to_millis(options_.pace),
          .max_bytes_per_second = options_.max_bytes_per_second,
          .ask = std::move(ask),
          .question = own_question()});
  });
}

void Uplink::carry_on() {
  if (std::exchange(paused_, false) && connection_) connection_->link->resume_reading();
}

void Uplink::joined(ConnectionPtr connection, const Hello& hello, const Welcome& welcome) {
  spdlog::info("Following {} at {}", printable(welcome.name), connection->address);
  connection_ = std::move(connection);
  connection_->owner = this;
  paused_ = false;
  above_ = {};
  wire_received_ = 0;
  next_probe_.reset();
  next_report_ = view_.last_contact = context_.now();
  view_.source = connection_->address;
  view_.trouble.clear();
  holders_.clear();
  ++ask_token_;
  receiver_.expect(hello.ask);
  revocations_.send_to(*connection_->link);
}

void Uplink::vouched(const Voucher& voucher) {
  follower_.take_voucher(voucher);
  source_.deliver(voucher);
}

void Uplink::refused(const Connection& connection, const Refusal& refusal) {
  set_trouble(fmt::format("{} refused it: {}", connection.address, plain_text(refusal.reason)));
  if (!connection.link->peer().is_primary) return;
  if (options_.addresses.size() == 1) follower_.give_up_asking();
  const SealedPtr newest = follower_.newest();
  if (!refusal.position || !newest) return;
  if (const Relation relation = relate(newest->position, *refusal.position);
      relation == Relation::kAhead || relation == Relation::kForked) {
    set_divergence(fmt::format("it holds version {}, which the primary at {} has lost. {}",
                               newest->position.version(), connection.address, kDivergedAdvice));
  }
}

void Uplink::unreachable(const std::string& address, const Error& error, bool all) {
  if (!connection_) set_trouble(fmt::format("{} cannot be reached: {}", address, error.what()));
  if (all) follower_.give_up_asking();
}

void Uplink::set_trouble(std::string trouble) {
  // With several addresses the cause changes at every dial, so only some changes are logged.
  const bool news = view_.trouble.empty() || options_.addresses.size() == 1 || trouble.contains("refused it");
  if (news && trouble != view_.trouble) spdlog::warn("No source, and trying again: {}", trouble);
  view_.trouble = std::move(trouble);
}

void Uplink::set_divergence(std::string divergence) {
  if (view_.divergence.empty()) {
    spdlog::error("This follower has diverged: {}", divergence);
    ++bases_refused_;
  }
  view_.divergence = std::move(divergence);
}

void Uplink::received(Connection& connection, Frame& frame, const Message& message) {
  view_.last_contact = context_.now();
  std::visit(
      [&]<class T>(T& record) {
        if constexpr (requires { this->handle(record); }) {
          handle(record);
        } else if constexpr (requires { this->receiver_.take(record, message); }) {
          receiver_.take(record, message);
        } else if constexpr (requires { this->receiver_.take(record); }) {
          receiver_.take(record);
        } else if constexpr (std::same_as<T, BodyLost>) {
          if (receiver_.taking()) ask_again();
        } else if constexpr (std::same_as<T, Voucher>) {
          vouched(record);
        } else if constexpr (std::same_as<T, Redirect>) {
          seeker_.follow(record);
        } else if constexpr (std::same_as<T, Revoked>) {
          revocations_.merge(record.list);
        } else if constexpr (std::same_as<T, Ping>) {
          const Duration taken = context_.now().time_since_epoch() - from_millis(record.stamp);
          connection.round_trip = std::clamp(taken, Duration::zero(), connection.round_trip);
        } else if constexpr (std::same_as<T, RepairRequest>) {
          if (!connection.link->peer().is_primary || std::exchange(answering_repair_, true)) return;
          answer_repair(context_, std::move(record), [this](RepairReply reply) {
            if (reply.chunk.empty()) answering_repair_ = false;
            if (connection_) connection_->link->send(encode_frame(std::move(reply)));
          });
        } else {
          fail(Code::kCorrupt, "it sent a frame that is out of place");
        }
      },
      frame);
}

void Uplink::handle(const Answer& answer) {
  receiver_.take(answer);
  const SealedPtr newest = follower_.newest();
  if (!answer.position || !newest) return;
  const Relation relation = relate(newest->position, *answer.position);
  if (relation == Relation::kSame || relation == Relation::kAncestor) view_.divergence.clear();
  if (relation == Relation::kSame || relation == Relation::kAncestor || relation == Relation::kAhead) return;
  if (!answer.position->authentic(follower_.database_key()))
    fail(Code::kCorrupt, "its version is not signed");
  if (relation == Relation::kAbandoned) {
    view_.divergence.clear();
  } else if (relation == Relation::kSuperseding) {
    drop_source("it is on a history that has been abandoned", true);
  } else {
    set_divergence(fmt::format("its version {} is not in the history of {}. {}", newest->position.version(),
                               connection_->address, kDivergedAdvice));
  }
}

void Uplink::handle(Pulse& pulse) {
  if (pulse.path.size() >= kLongestPath || std::ranges::find(pulse.path, context_.id) != pulse.path.end()) {
    return drop_source("it is fed by this node", true);
  }
  if (pulse.heartbeat && !pulse.heartbeat->signed_by(follower_.database_key())) {
    fail(Code::kCorrupt, "a heartbeat is not signed by the primary");
  }
  const Instant now = context_.now();
  if (pulse.heartbeat && freshness_.take(*pulse.heartbeat, now)) {
    view_.hears_primary_until = now + context_.tuning.silence_limit + 4 * connection_->round_trip;
  } else {
    pulse.heartbeat.reset();
  }
  const bool holders_wanted_anew = pulse.sync_followers != above_.sync_followers;
  above_ = std::move(pulse);
  view_.depth = above_.path.size() + 1;
  if (holders_wanted_anew) holders_.clear();
  if (above_.sync_followers > 0) take(Holder{context_.name, follower_.standing()});
  pulse_down(above_.heartbeat);
}

void Uplink::handle(const Refusal& refusal) {
  const ConnectionPtr connection = connection_;
  drop_source("it ended the link", false);
  refused(*connection, refusal);
}

void Uplink::closed(Connection& connection, const Error& error) {
  if (&connection == connection_.get()) drop_source(error.what(), error.code() == Code::kCorrupt);
}

void Uplink::drop_source(const std::string& why, bool at_fault) {
  const ConnectionPtr lost = std::exchange(connection_, nullptr);
  view_.source.clear();
  view_.trouble = fmt::format("it lost its source, {}: {}", lost->address, why);
  spdlog::warn("Lost the source {}, and looking for one: {}", lost->address, why);
  paused_ = false;
  ++ask_token_;
  receiver_.stop_taking();
  if (at_fault) seeker_.shun(lost->address);
  // A link that fails as soon as it opens must not be redialled in a tight loop.
  const FleetTuning& tuning = context_.tuning;
  const bool brief = context_.now() - lost->dialled < tuning.report_interval;
  const Duration pause = tuning.redial * std::clamp(receiver_.failures_in_a_row(), 1U, 10U);
  seeker_.search(lost->address, brief ? context_.jittered(pause) : Duration());
  pulse_down(std::nullopt);
}

void Uplink::transfer_failed(const Outcome& outcome) {
  const Verdict verdict = outcome.verdict;
  const bool source_at_fault =
      verdict == Verdict::kBadBody || verdict == Verdict::kBadHeader || verdict == Verdict::kOtherDatabase;
  if (source_at_fault) source_.forget_forwarded();
  if (verdict == Verdict::kDiverged) set_divergence(outcome.reason);
  if (!connection_) return;
  const bool relay = !connection_->link->peer().is_primary;
  if ((source_at_fault && relay && !options_.tied) || verdict == Verdict::kStaleBranch) {
    return drop_source(outcome.reason, true);
  }
  if (source_at_fault) spdlog::warn("Asking {} again: {}", connection_->address, outcome.reason);
  ask_again();
}

void Uplink::ask_again() {
  // The first try is at once, unless the source has only just been asked.
  const unsigned failures = std::min(receiver_.failures_in_a_row(), 10U);
  const Duration delay = context_.tuning.redial * (failures == 0 ? 1 : failures - 1);
  receiver_.stop_taking();
  context_.loop.post_after(delay, [this, token = ++ask_token_] {
    if (token != ask_token_) return;
    receiver_.prepare_ask([this, token](const Ask& ask) {
      if (token != ask_token_) return;
      connection_->link->send(encode_frame(ask));
      receiver_.expect(ask);
    });
  });
}

void Uplink::tick() {
  if (connection_) watch_silence();
  const FollowerCondition condition = publish();
  if (connection_) {
    receiver_.acknowledge();
    watch_progress(condition);
    report(condition);
  }
  if (context_.now() - last_pulse_down_ > 2 * context_.tuning.heartbeat) pulse_down(std::nullopt);
  source_.roster().forget_absent();
  source_.tick();
}

// A silent link is kept while another is sought, since it may come back with its data still in flight.
void Uplink::watch_silence() {
  const Instant now = context_.now();
  const uint64_t received = connection_->link->wire_bytes().received;
  if (std::exchange(wire_received_, received) != received) view_.last_contact = now;
  const Duration silence = now - view_.last_contact;
  if (silence > context_.tuning.drop_limit) return drop_source("it has gone silent", false);
  if (silence <= context_.tuning.silence_limit + 4 * connection_->round_trip) {
    if (seeker_.searching()) seeker_.stop();
    view_.source = connection_->address;
  } else if (!paused_) {
    view_.source.clear();
    set_trouble(fmt::format("its source, {}, has gone silent", connection_->address));
    seeker_.search(connection_->address, {});
  }
}

void Uplink::watch_progress(const FollowerCondition& condition) {
  const Instant now = context_.now();
  const FleetTuning& tuning = context_.tuning;
  if (condition.state == NodeState::kNoSpace || condition.state == NodeState::kFailed) return;
  if (receiver_.holding()) return ask_again();
  const bool in_transfer = receiver_.transfer().kind != TransferKind::kNone;
  if (receiver_.taking() && !in_transfer && now >= next_repair_) {
    next_repair_ = now + tuning.report_interval;
    if (follower_.health().damaged_ranges > 0) {
      next_repair_ += 2 * tuning.silence_limit + 4 * connection_->round_trip;
      return ask_again();
    }
  }

  const bool no_data = now - receiver_.last_progress() > tuning.in_step_lag + options_.pace;
  const bool starved = condition.state != NodeState::kInStep && !connection_->link->peer().is_primary &&
                       (no_data || (above_.footing != Footing::kInStep && !in_transfer));
  if (!starved) return next_probe_.reset();
  // A relay that has lost its own source gets time to find one, so that its subtree stays whole.
  if (!next_probe_) {
    probe_interval_ = tuning.silence_limit;
    next_probe_ =
        now + context_.jittered(above_.footing == Footing::kInStep ? tuning.redial : probe_interval_);
  }
  if (now < *next_probe_) return;
  probe_interval_ = std::min(2 * probe_interval_, tuning.drop_limit);
  next_probe_ = now + context_.jittered(probe_interval_);
  const bool patient = above_.footing == Footing::kCatchingUp;
  if (!patient) seeker_.shun(connection_->address);
  seeker_.probe(connection_->address, patient);
}

}  // namespace tidemark
