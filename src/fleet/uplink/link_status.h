// Keeps a follower's LinkView: whom it hears, and what the heartbeats prove of its lag.
#pragma once

#include <mutex>

#include "fleet/uplink/forecaster.h"
#include "fleet/uplink/freshness.h"
#include "fleet/uplink/link_view.h"
#include "fleet/uplink/lost_time.h"
#include "fleet/uplink/step_check.h"
#include "fleet/uplink/trouble_log.h"

namespace tidemark {

class Allowance;
class Chatter;
class FeedReceiver;
class Follower;
class HistoryWatch;

class LinkStatus {
 public:
  LinkStatus(const FleetContext& context, Follower& follower, const Allowance& allowance,
             const Chatter& chatter, const FeedReceiver& receiver, const HistoryWatch& history,
             StepCheck& step_check);

  void begin_link(const std::string& address);
  void end_link(const std::string& address, const std::string& why);
  void hear(Instant now) { view_.last_contact = now; }
  // Empty while it is silent.
  void set_source(const std::string& address) { view_.source = address; }
  void set_limit(Limit limit) { view_.limit = limit; }
  void set_trouble(std::string trouble);
  void refused(Code code) { trouble_log_.refused(code); }

  [[nodiscard]] Ping ping() { return {freshness_.stamp(moment())}; }
  // These throw kCorrupt for a forged heartbeat. The pulse loses one that is not new.
  void take(Pulse& pulse, Duration round_trip);
  void take(const Dating& dating);
  // Returns when its ping was sent, unless that is forgotten.
  std::optional<Instant> take(const Proof& proof, bool from_primary);
  // Whether that answer calls for a challenge.
  [[nodiscard]] bool needs_voucher(Instant asked) const;
  Challenge challenge() { return freshness_.challenge(context_.environment.random.next(), moment()); }
  // Returns false if it is no answer to one of those.
  bool take(const Voucher& voucher);
  void reach(const Position& held);
  // Call it when the pace may have changed: a source falls quiet as soon as it hears of a longer one.
  void allow_for_quiet();

  // As in Pulse, with this node's own limits.
  [[nodiscard]] Duration check_gap() const;

  // Brings both views up to date.
  void share();
  // Likewise, and gives the follower's whole status.
  NodeStatus publish();
  // At each tick, with the state that it has published and what it has of an unfinished frame.
  void forecast(NodeState state, Bytes parts);
  [[nodiscard]] const LinkView& view() const { return view_; }
  // From any thread.
  [[nodiscard]] LinkView shared_view() const;

 private:
  void check_signature(const Heartbeat& heartbeat) const;
  void check_lost_time(const Heartbeat& heartbeat);
  [[nodiscard]] Moment moment() const { return Moment::now(context_.environment.clock); }

  const FleetContext& context_;
  Follower& follower_;
  const Allowance& allowance_;
  const Chatter& chatter_;
  const FeedReceiver& receiver_;
  const HistoryWatch& history_;
  StepCheck& step_check_;

  Freshness freshness_;
  Forecaster forecaster_;
  Point newest_;  // by the last heartbeat
  LostTime lost_time_{context_.tuning};
  Instant heartbeat_due_;  // if this follower were not quiet
  Duration gap_above_{};   // as in Pulse
  TroubleLog trouble_log_;
  LinkView view_;
  mutable std::mutex mutex_;
  LinkView shared_ = view_;  // guarded by mutex_
};

}  // namespace tidemark
