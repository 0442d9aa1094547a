#include "fleet/uplink/asker.h"

#include "fleet/source/roster.h"
#include "fleet/uplink/feed_receiver.h"

namespace tidemark {

void Asker::ask_again(Duration least_delay) {
  // The first try is at once, unless the source has only just been asked.
  const unsigned failures = std::min(receiver_.failures_in_a_row(), 10U);
  const Duration delay = std::max(least_delay, context_.tuning.redial * (failures == 0 ? 1 : failures - 1));
  receiver_.stop_taking();
  context_.loop.post_after(delay, [this, token = ++ask_token_] {
    if (token != ask_token_) return;
    receiver_.prepare_ask_soon([this, token](Ask ask) {
      if (token != ask_token_) return;
      call_->link->send(encode_frame(ask));
      receiver_.expect(ask);
    });
  });
}

bool Asker::keeps_a_follower_loading(Version held) {
  const auto waits = [&](const FollowerRow& row) {
    return row.state == NodeState::kLoading && row.version >= held;
  };
  if (ration_.pace == Duration::zero() || held >= vouched_ || std::ranges::none_of(below_.rows(), waits)) {
    loading_below_since_.reset();
    return false;
  }
  // One that has merely restarted is loading for a moment too.
  loading_below_since_ = loading_below_since_.value_or(context_.now());
  return context_.now() - *loading_below_since_ > context_.tuning.report_interval;
}

void Asker::review(const NodeStatus& status, Version held) {
  const Instant now = context_.now();
  const bool full = status.state == NodeState::kNoSpace;
  if (full_disk_.time_to_try(full, newest_above_, now, follower_.obstacle(), slice_number_)) {
    follower_.make_way();
    // Or it would get the very step that did not fit.
    receiver_.want_fresh();
  }
  if (!ration_.takes_data()) return;
  if (receiver_.holding() && receiver_.can_ask() && follower_.status().takes_data) return ask_again();
  if (full || status.state == NodeState::kFailed) return;
  const bool in_transfer = receiver_.transfer().kind != TransferKind::kNone;
  damaged_ = status.damaged_ranges > 0;
  const bool urgent = keeps_a_follower_loading(held) || damaged_;
  if (!in_transfer && urgent) ask_urgently();
}

// A follower that is behind is nearly always in a transfer, and an Ask in the middle of one would only resume
// it. Only the first after an Ask can mend anything, and whether that did is known once it is applied.
void Asker::body_begins() {
  const TransferKind last = receiver_.transfer().kind;
  const bool may_be_mending = last == TransferKind::kRepair || last == TransferKind::kSnapshot;
  if (damaged_ && receiver_.has_had_data() && !may_be_mending) ask_urgently();
}

void Asker::ask_urgently() {
  const FleetTuning& tuning = context_.tuning;
  if (!receiver_.taking() || context_.now() < next_repair_) return;
  next_repair_ = context_.now() + tuning.report_interval + 2 * tuning.silence_limit + 4 * call_->round_trip;
  ask_again();
}

}  // namespace tidemark
