#include "group/lease.h"

namespace tidemark::group {

uint64_t Lease::next_stamp() {
  if (!roster_.in_touch()) return 0;
  last_stamp_ = std::max(core_.context.now(), last_stamp_ + Duration(1));
  return last_stamp_.time_since_epoch().count();
}

void Lease::confirm(Done<void> done) { confirmations_.push_back({last_stamp_, std::move(done)}); }

// A pair commits nothing while its standby takes a long refill, which need not stop reads.
bool Lease::shows_every_commit() const {
  return roster_.established() ||
         (is_of_a_pair() && core_.context.now() - roster_.began() > core_.context.tuning.patience &&
          !core_.log.state().refilling && core_.stored_version() == core_.logged_version());
}

void Lease::renew(Instant promised) {
  if (!shows_every_commit() || !core_.log.config().has(core_.self.id)) return;
  if (promised == Instant::max()) {
    until_ = promised;
  } else if (promised != Instant() || until_ == Instant::max()) {
    // The rest of the promise covers clocks that run at different speeds.
    until_ = promised + core_.context.tuning.silence / 5 * 4;
  }
  core_.engine.be_sure_until(until_);
  // Only an operator can replace a pair's primary.
  if (is_of_a_pair()) until_ = Instant::max();
  if (until_ != Instant()) core_.engine.serve_as_primary(until_);
}

// One round of confirmation is under way at a time, and serves all who waited as it began.
bool Lease::review() {
  const Instant promised = roster_.promised();
  renew(promised);
  if (promised != Instant() && roster_.in_touch())
    stands_back_at_ = core_.context.now() + 4 * core_.context.tuning.silence;
  while (!confirmations_.empty()) {
    const bool confirmed = promised > confirmations_.front().after;
    // A brief stall of its only standby delays a read, and fails none.
    if (!confirmed && is_of_a_pair() && !stands_back()) break;
    // A full house that is in touch may have a member that needs a long refill before its stamps count.
    if (!confirmed && (promised != Instant() ? roster_.in_touch() : roster_.can_commit())) break;
    Done<void> done = std::move(confirmations_.front().done);
    confirmations_.pop_front();
    done(confirmed ? std::expected<void, Error>()
                   : std::unexpected(
                         Error(Code::kLoading, "this primary has lost touch with a majority of its group")));
  }
  if (confirmations_.empty() || confirmations_.front().after <= asked_after_) return false;
  asked_after_ = last_stamp_;
  return true;
}

bool Lease::stands_back() const {
  return is_of_a_pair() && !roster_.alone() && core_.context.now() >= stands_back_at_;
}

void Lease::show_without() {
  if (roster_.established() || shows_every_commit() || core_.engine.showing() || core_.log.state().refilling)
    return;
  // A power loss may have taken from the store what it had shown, and so is committed.
  const Point shown = core_.engine.last_shown();
  if (const auto index = core_.log.index_of(shown.version);
      index && *index > core_.log.base().index && core_.log.at(*index)->epoch == shown.epoch)
    core_.commit(*index);
  if (core_.engine.serve_what_it_has()) current_before_ = std::min(current_before_, core_.stored_at());
}

void Lease::end() {
  core_.engine.serve_nothing("this member was the primary, and has yet to hear from the next");
  for (auto& [after, done] : std::exchange(confirmations_, {}))
    done(std::unexpected(Error(Code::kLoading, "this member has stopped being the primary; connect again")));
}

Instant Lease::current_at() const {
  return roster_.established() ? std::clamp(roster_.promised(), current_before_, core_.context.now())
                               : current_before_;
}

}  // namespace tidemark::group
