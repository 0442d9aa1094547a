// Sends leaf patches to one follower: with its own steps while it is cold or they are late, and to a relay
// for the followers below it. They are several times as large as the steps, so only on a link that has room.
#pragma once

#include <set>

#include "fleet/source/flow.h"
#include "fleet/source/step_chain.h"

namespace tidemark {

class PatchSender {
 public:
  PatchSender(const FleetContext& context, Link& link, const Flow& flow, const StepChain& live);
  PatchSender(const PatchSender&) = delete;
  ~PatchSender() { kept_->need(this, std::nullopt); }

  void take(const FollowerReport& follower);
  void take(const Ask& ask);
  void take(const Ack& ack);
  // With each pump: where the follower's next step begins, if it is to get the live chain's.
  void stand_at(std::optional<Point> at);

  // Whether patches are worth their bytes to this follower, once it is cold or late.
  [[nodiscard]] bool suits_the_follower() const { return takes_patches_ && suits_the_link(); }
  // A follower that patches will not get in step goes without them for a while.
  void begin_body(bool blind, Duration lateness);
  void end_blind_delta(Duration lateness);
  // Whether this relay's own source may yet send the patches for that step.
  [[nodiscard]] bool awaits_them() const;
  // Whether the follower would apply the steps from there blind.
  [[nodiscard]] bool covers() const;
  // The frame to send just before that step, or null.
  Message before(const LiveStep& step);
  // The next frame for a relay's followers, or null.
  Message next_to_pass();

 private:
  // How late the follower was at some time, from which its gain is counted.
  struct Trial {
    Instant began;
    Duration lateness{};
    uint64_t sent = 0;
  };

  [[nodiscard]] bool suits_the_link() const;
  [[nodiscard]] double blind_step_rate() const;
  void hear();
  void judge_link(Duration lateness);
  void rest();

  const FleetContext& context_;
  Link& link_;
  const Flow& flow_;
  const StepChain& live_;
  const std::shared_ptr<KeptPatches> kept_;
  bool takes_patches_ = false;
  bool cold_ = false;
  std::optional<Version> own_from_;
  std::optional<Version> passed_from_;
  std::set<Version> passed_;
  uint64_t next_arrival_ = 0;   // to look at
  Instant awaited_until_;       // soon after the need began, or the last patches came
  std::optional<Trial> trial_;  // since its last gain, while the link is the limit
  Trial blind_delta_;
  Instant heard_;
  Instant too_slow_until_;
};

}  // namespace tidemark
