// What a follower says of itself: to its source in hellos, acknowledgements and reports, and to its own
// followers in pulses.
#pragma once

#include "fleet/uplink/call.h"

namespace tidemark {

class Allowance;
class Chatter;
class FeedReceiver;
class Follower;
class HistoryWatch;
class LinkStatus;
class Source;
class SourceFinder;

class LinkReporter {
 public:
  struct Parts {
    Follower& follower;
    const CallPtr& call;
    const Pulse& above;  // the source's last
    const Allowance& allowance;
    const SourceFinder& finder;
    const HistoryWatch& history;
    Source& source;
    FeedReceiver& receiver;
    Chatter& chatter;
    LinkStatus& status;
  };

  LinkReporter(const FleetContext& context, uint64_t run, const Parts& parts)
      : context_(context), run_(run), parts_(parts) {}

  void relay_on(std::string address) { relay_address_ = std::move(address); }
  [[nodiscard]] Hello hello(Ask ask) const;
  void begin_link() { date_.reset(); }
  // Later reports are dated by this stamp of a pulse.
  void take_stamp(uint64_t stamp);
  void acknowledge(const Ack& ack) const;
  void stop_acknowledging() { acknowledges_ = false; }
  // Sends whatever is due.
  void report(const NodeStatus& status);
  // Tells the source that this node has moved to another.
  void say_farewell() const;

  void pulse_down(const std::optional<Heartbeat>& heartbeat);
  // Sends a pulse if none has come from above for a while.
  void keep_pulsing();

 private:
  [[nodiscard]] FollowerReport describe(const NodeStatus& status) const;
  [[nodiscard]] Message encode_ack(Ack ack) const;
  [[nodiscard]] bool gets_slices_signed() const;

  const FleetContext& context_;
  const uint64_t run_;
  const Parts parts_;

  std::string relay_address_;       // empty unless it listens
  std::optional<ReportDate> date_;  // for reports to this source
  bool acknowledges_ = true;
  Instant last_pulse_down_;
};

}  // namespace tidemark
