// What a change of a group's primary does to a client.
#include "server/connection.h"

namespace tidemark::server {

// Closing is how Sentinel's clients learn that their primary is one no longer.
bool Connection::leave_if_demoted() {
  if (demotions_ == context().node.demotions() || subscribed()) return false;
  close_after_replies();
  return true;
}

SnapshotPtr Connection::current_view() {
  SnapshotPtr view = context().node.view();
  if (leave_if_demoted()) fail(Code::kLoading, "this member has stopped being the primary; connect again");
  return view;
}

void Connection::hear_of(const PrimaryChange& change) {
  if (phase_ != Phase::kOpen || !(leave_if_demoted() || subscribed())) return;
  if (subscribed() && !change.to.empty()) announce(change);
  schedule();
}

}  // namespace tidemark::server
