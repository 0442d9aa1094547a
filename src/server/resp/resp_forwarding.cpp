// Which of a RESP client's requests a follower sends on to the primary, and what it makes of the answers.
#include "server/epochs.h"
#include "server/resp/resp_connection.h"
#include "server/resp/resp_scan.h"

namespace tidemark::server {

// Pins and waits for changes stay on the client's own node.
bool RespConnection::can_be_forwarded(const Command& command, Arguments request) {
  return command.kind == Command::Kind::kRead && reach_of(request) != Reach::kOtherVersions &&
         command.run != &RespConnection::last_read;
}

void RespConnection::require_open_to_guests(const Command& command, Arguments request) {
  using enum Command::Kind;
  const bool open = command.kind == kRead ? reach_of(request) != Reach::kOtherVersions
                                          : command.kind != kOther || command.run == &RespConnection::watch;
  if (!open || command.needs == Command::Needs::kAnyone)
    fail(Code::kNoPerm, "a follower cannot forward {}", command.name);
}

// What is read under a watch must be as new as the watch, or a write between the two would pass unseen.
std::optional<Errand> RespConnection::errand_of_reads() {
  if (watched_in_) return Errand::kLatestRead;
  if (writes_forwarded_ > 0 || lacks_own_writes()) return Errand::kReadOfOwnWrite;
  return std::nullopt;
}

std::optional<Errand> RespConnection::errand_of(const Command& command, Arguments request, bool latest) {
  if (latest) return on_follower() ? std::optional(Errand::kLatestRead) : std::nullopt;
  if (!forwards_writes()) return std::nullopt;
  if (transaction_) {
    if (command.run != &RespConnection::exec || !transaction_->can_run(session())) return std::nullopt;
    if (transaction_->writes()) return Errand::kWrite;
    if (watched_in_) return Errand::kLatestRead;
    return transaction_->needs_this_node() ? std::nullopt : errand_of_reads();
  }
  if (command.kind == Command::Kind::kWrite) return Errand::kWrite;
  if (command.run == &RespConnection::watch) return Errand::kWatch;
  return can_be_forwarded(command, request) ? errand_of_reads() : std::nullopt;
}

void RespConnection::require_runnable(std::optional<Errand> errand) try {
  const bool is_primarys = errand && errand != Errand::kReadOfOwnWrite;
  if (!is_primarys && !transaction_->plain_read().empty()) require_plain_reads(transaction_->plain_read());
  if (errand && transaction_->needs_this_node())
    fail(Code::kInvalid,
         "a transaction that goes to the primary cannot hold AT or CHANGES, or begin with LASTREAD");
} catch (const Error&) {
  transaction_.reset();
  end_watch();
  throw;
}

Least RespConnection::least_of(const Prefixed& prefixed) {
  const auto run = prefixed.command.run;
  const bool takes_view =
      run == &RespConnection::pin || run == &RespConnection::changes || run == &RespConnection::exec;
  const bool own_is_later =
      takes_view && on_follower() && newest_own_write().version > prefixed.least.point.version;
  return {own_is_later ? newest_own_write() : prefixed.least.point, prefixed.least.patience};
}

void RespConnection::word_for_primary(const Command& command, Arguments request, Arguments whole,
                                      const std::function<void(Arguments)>& take) {
  if (command.name != "SCAN") return take(whole);
  const std::string cursor = cursor_for_primary(request[1], *context().cursors);
  std::vector<Bytes> words(whole.begin(), whole.end());
  words[whole.size() - request.size() + 1] = cursor;
  take(words);
}

bool RespConnection::send_to_primary(Errand errand, const Prefixed& prefixed, Arguments whole) {
  const Dialect dialect = protocol_ == resp::Protocol::kResp2 ? Dialect::kResp2 : Dialect::kResp3;
  if (wait_to_forward(dialect)) return false;
  std::string requests;
  size_t replies = 1;
  PendingCommit pending{.deferred_before = deferred_.size(), .is_scan = prefixed.command.name == "SCAN"};
  if (const auto transaction = std::exchange(transaction_, nullptr)) {
    // The primary keeps the watch, and forgets it with the channel.
    if (const auto watched = std::exchange(watched_in_, {}); watched && watched != channel_for(dialect)) {
      retire_channel();  // it may have a later part of the watch
      resp::put_nil_array(out(), protocol_);
      return true;
    }
    resp::put_request(requests, {"MULTI"});
    requests += transaction->script();
    replies += 1 + transaction->size();
    pending.places_of_scans = transaction->places_of_scans();
  }
  word_for_primary(prefixed.command, prefixed.request, whole,
                   [&](Arguments words) { resp::put_request(requests, words); });
  forward(dialect, errand, requests, replies);
  pending_.push_back(std::move(pending));
  if (errand == Errand::kWrite) ++writes_forwarded_;
  last_write_submitted_ |= errand == Errand::kWrite;
  // Where the next requests go depends on its answer.
  if (errand == Errand::kWatch) wait_for_commits();
  return true;
}

void RespConnection::reply_with_answer(const Forwarder::Answer& answer) {
  const PendingCommit finished = std::move(pending_.front());
  pending_.pop_front();
  const bool refused = !answer.reply || answer.reply->starts_with('-');
  if (answer.reply) {
    finished.is_scan
        ? put_primarys_scan(output(), *answer.reply, *context().cursors)
        : put_primarys_scans(output(), *answer.reply, finished.places_of_scans, *context().cursors);
    note_read(answer.head.last_read);
  } else {
    resp::put_error(output(), code_name(answer.reply.error().code()), answer.reply.error().what());
  }
  if (answer.errand == Errand::kWrite) {
    --writes_forwarded_;
    forwarded_commit_ = refused ? Point() : answer.head.last_commit;
  }
  if (answer.errand == Errand::kWatch && !refused && !watched_in_) watched_in_ = channels_opened();
  if (refused && pending_.empty()) note_refused_exec();
  release_deferred(finished.deferred_before);
}

void RespConnection::end_watch() {
  watches_.reset();
  if (std::exchange(watched_in_, {})) retire_channel();
}

void RespConnection::greeted(Dialect dialect) {
  protocol_ = dialect == Dialect::kResp3 ? resp::Protocol::kResp3 : resp::Protocol::kResp2;
  library_ = "follower";
  told_of_lead_ = true;
}

void RespConnection::describe_replies(RepliesHead& head) {
  head.last_read = std::exchange(last_read_, {});
  if (const SnapshotPtr view = last_write_submitted_ ? view_if_any(context().node.replica()) : nullptr)
    head.last_commit = {epoch_at(view->label(), last_commit_), last_commit_};
}

}  // namespace tidemark::server
