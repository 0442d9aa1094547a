// When a follower reports and pings. Without a pace it does both every second. With one it is quiet: it does
// each once in a pace, and pings also when it has heard nothing for half of one, to find out a dead source.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

class Chatter {
 public:
  // A change in any of these is reported at once.
  struct Summary {
    NodeState state = NodeState::kLoading;
    unsigned children = 0;
    Version version = 0;
    Duration quiet{};

    bool operator==(const Summary&) const = default;
  };
  struct Due {
    bool report = false;
    bool ping = false;
    bool question = false;
  };

  explicit Chatter(const FleetContext& context) : context_(context) {}

  // A body that is `trickling` in needs the whole link, whatever the pace.
  void set_pace(Duration pace, bool trickling);
  void begin_link();
  void hear() { allowed_silence_ = beat_; }
  // Something has changed above, so for a while it asks every second for whatever it lacks.
  void rouse() { roused_until_ = context_.now() + context_.tuning.absent_after; }
  void want_proof() { proof_wanted_ = quiet_ == Duration::zero(); }
  // What is returned counts as sent. `lacking` says that it waits for a voucher or for word of the primary.
  Due take_due(const Summary& summary, Instant last_contact, bool lacking);
  // Call it while an acknowledgement is owed. A quiet one waits a moment for a report to go with.
  bool time_to_acknowledge();

  // As in FollowerReport.
  [[nodiscard]] Duration quiet() const { return quiet_; }
  [[nodiscard]] bool quiet_by_pace() const { return quiet_by_pace_; }
  // Of the source, beyond the usual.
  [[nodiscard]] Duration allowed_silence() const { return allowed_silence_; }

 private:
  const FleetContext& context_;
  Duration beat_{};
  Duration quiet_{};
  Duration allowed_silence_{};
  Duration acknowledge_after_{};
  Summary reported_;
  Instant last_report_;
  Instant last_round_;
  Instant roused_until_;
  std::optional<Instant> owed_since_;
  bool quiet_by_pace_ = false;
  bool proof_wanted_ = false;
  bool was_lacking_ = false;
};

}  // namespace tidemark
