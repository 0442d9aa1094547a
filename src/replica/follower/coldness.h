// Decides when a follower asks for leaf patches, and when it uses them. Blind steps cost the link several
// times the bytes, so once the need seems over it tries ordinary steps again, with the patches still at hand
// in case it falls behind. journal/a-cold-follower.md has the reasons.
#pragma once

#include <atomic>

#include "io/environment.h"

namespace tidemark {

class Coldness {
 public:
  // `patience` is how long a step may wait for the applier.
  Coldness(Clock& clock, Duration patience) : clock_(clock), patience_(patience) {}

  // Both from any thread.
  [[nodiscard]] bool asks() const { return clock_.now() < asks_until_.load(); }
  // Since note_catching_up(), and for as long as steps then come faster than they were made.
  [[nodiscard]] bool catching_up() const { return clock_.now() < catching_up_until_.load(); }

  // The cache lacks the leaves that the next steps will change.
  void chill();
  // It is late, and gets data that needs no leaves.
  void note_catching_up();
  // Whether to use the patches of the next step, if it has any.
  bool goes_blind(Instant arrived, uint64_t commit_time_ms);

 private:
  Clock& clock_;
  const Duration patience_;
  Instant blind_until_;
  bool on_trial_ = false;  // with the last step
  std::atomic<Instant> asks_until_{};
  std::atomic<Instant> catching_up_until_{};
  // From the primary's clock to this one, so only its changes mean anything. The highest since it last fell.
  std::optional<std::chrono::milliseconds> lateness_;
};

}  // namespace tidemark
