// What a change of a group's primary does to a client.
#include "server/connection.h"
#include "server/epochs.h"
#include "status/node_status.h"

namespace tidemark::server {

// Closing is how Sentinel's clients learn that their primary is one no longer. A download is finished first.
// So is a transaction: some clients would go on in a new connection, without their WATCH or their MULTI.
bool Connection::leave_if_demoted() {
  if (demotions_ == context().node.demotions() || subscribed() || holds_resources() || finishes_transaction())
    return false;
  // Its commits are refused with the reason, and its next read closes it. The status waits for the new role.
  Node& node = context().node;
  if (!told_of_lead() && node.status(false).role != Role::kPrimary && node.stands_back()) return false;
  close_after_replies();
  return true;
}

// A program may never end its watch, but once it has had an error it knows that the watch has failed.
bool Connection::finishes_transaction() const {
  return in_transaction() ||
         (watching() && (!told_of_demotion_ || loop_.now() < *told_of_demotion_ + kTimeToLearnOfDemotion));
}

void Connection::note_error_reply() {
  if (!told_of_demotion_ && demotions_ != context().node.demotions()) told_of_demotion_ = loop_.now();
}

std::optional<Error> Connection::refusal_if_demoted() {
  const bool misled = misled_from_ && loop_.now() >= *misled_from_ &&
                      std::exchange(misled_from_, std::nullopt) &&
                      context().node.status(false).role != Role::kPrimary;
  if (demotions_ == context().node.demotions() && !misled) return std::nullopt;
  if (!finishes_transaction()) close_after_replies();
  return Error(Code::kLoading, "this member has stopped being the primary; connect again");
}

SnapshotPtr Connection::current_view(std::optional<Duration> pin) {
  SnapshotPtr view = context().node.replica().view();
  if (const auto refusal = refusal_if_demoted()) throw Error(*refusal);
  if (view->version() < open_version_) {
    // Closing at once would make clients send their whole pipeline again, and so that commit.
    if (!unable_to_read_since_) unable_to_read_since_ = loop_.now();
    fail(
        Code::kTimeout,
        "a commit on this connection timed out and may yet be made, so a read cannot tell what became of it; "
        "resend it with the same ID, and read on another connection");
  }
  unable_to_read_since_.reset();
  if (own_writes_.any()) require_own_writes(view->label());
  require_reached(view->label(), least_);
  if (is_guest() && !wants_latest_) return bind_guest_to(std::move(view));
  if (pin) context().node.replica().pin(view, *pin, user()->pin_owner());
  return view;
}

// A group can wait for hours, and many clients have one connection, which they renew only when it closes.
bool Connection::should_leave_to_read() try {
  if (!unable_to_read_since_ || loop_.now() - *unable_to_read_since_ < std::chrono::seconds(1)) return false;
  // Commits are made again, and a close within a pipeline would have some clients repeat them.
  if (context().node.replica().view()->version() >= open_version_) {
    unable_to_read_since_.reset();
    return false;
  }
  const bool between_requests = input_.empty() && !in_request() && !scheduled_ && tasks_ == 0 &&
                                outstanding_bytes_ == 0 && backlog() == 0;
  // Some clients go on in a new connection, without their watch or the start of their transaction.
  return between_requests && !holds_resources() && !watching() && !in_transaction();
} catch (const Error&) {
  return false;  // no other connection can read either
}

void Connection::hear_of(const PrimaryChange& change) {
  if (phase_ != Phase::kOpen || !(leave_if_demoted() || subscribed())) return;
  if (subscribed() && !change.to.empty()) announce(change);
  schedule();
}

}  // namespace tidemark::server
