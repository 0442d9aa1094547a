// Before a promotion or a restore: asks every node that is named or listed where it stands, and those that
// their newer lists add. It waits a little for them to notice that the primary is gone.
#pragma once

#include <set>

#include "fleet/uplink/call.h"
#include "fleet/uplink/findings.h"

namespace tidemark {

struct SurveyPlan {
  PublicKey key;
  uint64_t own_id = 0;
  std::string own_name;
  KnownFleet known;
  std::vector<std::string> named;  // by the operator
  Duration patience{};
};

class Survey final : private Call::Owner {
 public:
  // Runs on `loop`, which must stop before the survey is destroyed.
  Survey(Environment environment, const FleetTuning& tuning, Network& network, Executor& loop,
         SurveyPlan plan, std::move_only_function<void(Findings)> done);

 private:
  struct Peer {
    CallPtr call;
    SurveyedNode node;
    bool cut_off = false;  // so says its last pulse
    bool settled = false;  // it has answered since, so its version is its last
    std::optional<Instant> heartbeat;
    ListMark list;
    bool outlived_primary = false;
    CutOffCallers callers;
  };

  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void take(Peer& peer, KnownFleet& known);
  void dial(const std::string& address);
  void dial_followers();
  void tick();
  [[nodiscard]] bool awaits(const std::string& address, const Peer& peer, Instant now) const;
  [[nodiscard]] Findings findings() const;

  const Environment environment_;
  const FleetTuning tuning_;
  Network& network_;
  Executor& loop_;
  const SurveyPlan plan_;
  std::move_only_function<void(Findings)> done_;
  const Instant began_;
  Instant deadline_;
  Findings found_;
  std::map<std::string, Peer> peers_;
  std::set<std::string> wanted_;  // the addresses that are worth the whole patience
};

}  // namespace tidemark
