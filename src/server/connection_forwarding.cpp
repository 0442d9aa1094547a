// Both ends of forwarding: a follower's client whose requests go to the primary, and the guest that stands
// for it there.
#include "base/attempt.h"
#include "server/connection.h"
#include "server/epochs.h"

namespace tidemark::server {
namespace {

// A channel costs no round trip to open, and the primary a connection to keep.
constexpr Duration kIdleChannelLife = std::chrono::seconds(2);
constexpr Duration kKeptViewLife = std::chrono::seconds(1);

}  // namespace

bool Connection::lacks_own_writes() {
  if (!on_follower() || !own_writes_.any()) return false;
  if (own_writes_.in_doubt) return true;
  const SnapshotPtr view = view_if_any(context().node.replica());
  if (!view) return true;
  const auto reached = attempt([&] { require_reached(view->label(), own_writes_.newest); });
  return !reached && reached.error().code() == Code::kTimeout;
}

uint64_t Connection::channel_for(Dialect dialect) {
  return forwarder_ && channel_user_ == user() && channel_dialect_ == dialect ? channels_opened_ : 0;
}

bool Connection::wait_to_forward(Dialect dialect) {
  return (!awaits_answers() || channel_for(dialect) == 0) && wait_for_commits();
}

void Connection::forward(Dialect dialect, Errand errand, Bytes requests, size_t replies) {
  if (channel_for(dialect) == 0) {
    channel_user_ = user();
    channel_dialect_ = dialect;
    ++channels_opened_;
    auto channel = context().node.open_channel(Greeting{dialect, *user(), own_writes_}.encode());
    channel->watch([queue = loop_.task_queue(), weak = weak_from_this()] {
      queue->post([weak] {
        if (const auto self = weak.lock()) self->on_ready({}, false);
      });
    });
    forwarder_ = std::make_unique<Forwarder>(std::move(channel), dialect, context().budget, loop_.now());
  }
  counters().add(Count::kForwarded);
  outstanding_bytes_ += forwarder_->send(errand, requests, replies);
}

void Connection::take_answers() {
  while (!(answers_wait_ = backlogged())) {
    const std::optional<Forwarder::Answer> answer = forwarder_->next_answer();
    if (!answer) break;
    if (!answer->reply) counters().add(Count::kForwardedUnanswered);
    if (answer->reply) {
      own_writes_ = answer->head.own_writes;
    } else if (answer->errand == Errand::kWrite && answer->sent) {
      own_writes_.in_doubt = true;
    }
    outstanding_bytes_ -= answer->held_bytes;
    if (outstanding_bytes_ == 0) awaits_commits_ = false;
    // On a new connection, a pool goes on with the follower's own version.
    if (!answer->reply && answer->errand == Errand::kReadOfOwnWrite && !watching() && !in_transaction())
      close_after_replies();
    reply_with_answer(*answer);
    note_progress();
  }
  if (forwarder_->idle() && forwarder_->ended()) forwarder_.reset();
}

void Connection::check_forwarder() {
  if (answers_wait_) forwarder_->note_progress();
  const Duration still = forwarder_->stillness(loop_.now());
  if (forwarder_->idle()) {
    if (still > kIdleChannelLife && !watching()) forwarder_.reset();
  } else if (still > context().limits.stall_timeout) {
    forwarder_->give_up(fmt::format("nothing came for {} ms", context().limits.stall_timeout.count()));
    schedule();
  }
}

void Connection::serve_as_guest(const Greeting& greeting, TokenSharePtr share) {
  share_ = std::move(share);
  own_writes_ = greeting.own_writes;
  login_ = Login(std::make_shared<const User>(greeting.user));
  greeted(greeting.dialect);
}

void Connection::charge_guest(double requests) {
  if (share_) share_->charge(requests, loop_.now());
}

// After a conflict, a client reads again what it has conflicted with.
void Connection::note_guests_commit(const CommitResult& result) {
  const Code code = result.error ? result.error->code() : Code::kConflict;
  const SnapshotPtr view = code == Code::kConflict ? view_if_any(context().node.replica()) : nullptr;
  if (!view) {
    own_writes_.in_doubt |=
        !result.error || code == Code::kTimeout || code == Code::kFenced || code == Code::kIo;
    return;
  }
  const Version version = result.error || own_writes_.in_doubt ? view->version() : result.version;
  if (version >= own_writes_.newest.version) own_writes_.newest = {epoch_at(view->label(), version), version};
}

// Each is told once that a write of its own is lost.
void Connection::require_own_writes(const Label& label) {
  const auto reached = attempt([&] { require_reached(label, own_writes_.newest); });
  if (!reached && reached.error().code() == Code::kTimeout) {
    // A primary that lacks it may never get there. With no reply, the follower lets its client start anew.
    if (is_guest()) close();
    throw Error(reached.error());
  }
  if (!reached || !is_guest()) own_writes_.newest = {};
  if (!reached) throw Error(reached.error());
  if (is_guest() && own_writes_.in_doubt) own_writes_ = {{epoch_at(label, label.version), label.version}};
}

// No later read may go back, so the follower must reach this version too. If each read took the newest, it
// would never catch up with a client that keeps reading.
SnapshotPtr Connection::bind_guest_to(SnapshotPtr current) {
  review_kept_view();
  if (!kept_view_ || kept_view_->version() < std::max(own_writes_.newest.version, least_.version)) {
    kept_view_ = std::move(current);
    kept_since_ = loop_.now();
  }
  own_writes_.newest = {epoch_at(kept_view_->label(), kept_view_->version()), kept_view_->version()};
  return kept_view_;
}

void Connection::review_kept_view() {
  if (loop_.now() - kept_since_ > kKeptViewLife) kept_view_.reset();
}

void Connection::frame_replies() {
  if (output_.size() == framed_) return;
  RepliesHead head{.bytes = output_.size() - framed_, .own_writes = own_writes_};
  describe_replies(head);
  charge_guest(static_cast<double>(head.bytes) / TokenShare::kBytes);
  output_.insert(framed_, head.encode());
  framed_ = output_.size();
}

}  // namespace tidemark::server
