// Measures what a follower's source delivers, and says when to look for another.
#pragma once

#include <deque>

#include "fleet/tree/source_choice.h"
#include "fleet/uplink/thrift.h"

namespace tidemark {

class SourceWatch {
 public:
  // Of the follower, at one tick.
  struct Reading {
    Duration lag{};
    TransferProgress transfer;
    Instant last_data;    // arrived or was being applied
    bool pulses = false;  // the last had a heartbeat
  };

  explicit SourceWatch(const FleetContext& context) : context_(context) {}

  void begin_link(const std::string& address);
  void pulsed() { last_pulse_ = context_.now(); }
  // The source has a reason to send nothing now.
  void excuse() { excused_ = context_.now(); }
  // It has said so itself.
  void awaits_a_body() { waited_before_ = std::exchange(waited_, excused_ = context_.now()); }
  // A ping's echo took that much longer than a round trip.
  void echoed(Duration delay) { queue_ = delay; }
  // Whether the link's count has moved, as it does within a long message.
  bool hears(uint64_t received);

  // Completes the facts with what it has measured, and decides.
  SourceVerdict judge(SourceFacts facts, Instant now, const Reading& reading);
  // Call it after each verdict that is to look around.
  bool time_to_look(const SourceVerdict& verdict, Duration pace);

 private:
  struct Sample {
    Instant at;
    uint64_t bytes = 0;  // these two add up
    Duration busy{};
    Duration lag{};
    TransferProgress transfer;
  };

  void measure(const SourceFacts& facts, Instant now, const Reading& reading);
  void start_afresh();

  const FleetContext& context_;
  std::string address_;
  uint64_t received_ = 0;  // on this link
  Instant last_pulse_;
  Instant excused_;
  Instant waited_;
  Instant waited_before_;
  Duration queue_{};
  Sample latest_;
  std::deque<Sample> samples_;  // the first is about a window old
  std::optional<Instant> late_since_;
  Instant last_late_;
  SourceDelivery delivery_;
  std::optional<Instant> next_look_;
  unsigned looks_ = 0;
};

}  // namespace tidemark
