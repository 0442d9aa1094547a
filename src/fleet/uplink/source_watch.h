// What a follower remembers of how its source has served it, and when it looks for another.
#pragma once

#include "fleet/tree/source_choice.h"
#include "fleet/uplink/thrift.h"

namespace tidemark {

class SourceWatch {
 public:
  explicit SourceWatch(const FleetContext& context) : context_(context) {}

  void begin_link();
  void pulsed() { last_pulse_ = context_.now(); }
  // The source has a reason to send nothing now.
  void excuse() { excused_ = context_.now(); }
  // It has said so itself.
  void awaits_a_body() { excused_ = excused_by_source_ = context_.now(); }
  // Whether the link's count has moved, as it does within a long message.
  bool hears(uint64_t received) { return std::exchange(received_, received) != received; }

  // Completes the facts with what it remembers, and decides. `pulses` says that the last had a heartbeat.
  SourceVerdict judge(SourceFacts facts, Instant now, Instant last_data, bool pulses);
  // Call it after each verdict that is to look around.
  bool time_to_look(const SourceVerdict& verdict, Duration pace);

 private:
  const FleetContext& context_;
  uint64_t received_ = 0;
  Instant last_pulse_;
  Instant excused_;
  Instant excused_by_source_;
  Instant idle_;  // when the follower last had nothing to apply
  std::optional<Instant> next_look_;
  unsigned looks_ = 0;
  unsigned futile_moves_ = 0;
};

}  // namespace tidemark
