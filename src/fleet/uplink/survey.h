// Before a promotion or a restore: asks every node that is named or listed where it stands, and those that
// their lists add, and takes the calls of those that have no address. It waits a little for them to notice
// that the primary is gone. It changes nothing, here or there.
#pragma once

#include <set>

#include "fleet/uplink/call.h"
#include "fleet/uplink/doorway.h"
#include "fleet/uplink/findings.h"

namespace tidemark {

class Survey final : private Call::Owner {
 public:
  // Runs on `loop`, which must stop before the survey is destroyed. An operator has `named` those addresses.
  Survey(Environment environment, Network& network, Executor& loop, const FleetTuning& tuning, JumpPlan plan,
         std::vector<std::string> named, Duration patience, std::move_only_function<void(Findings)> done);

 private:
  struct Peer {
    CallPtr call;
    SurveyedNode node;
    Findings::Holder furthest;  // of those that it feeds, which is all that a node of 0.1.0 tells of them
    bool cut_off = false;       // so says its last pulse
    bool settled = false;       // it has answered since, so its version is its last
    std::optional<Instant> heartbeat;
    bool outlived_primary = false;
    CutOffCallers callers;
  };

  void begin();
  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void trust(const Identity& identity);
  void take(Peer& peer, KnownFleet& known);
  void take(Peer& peer, const Report& report);
  Refusal greet(const Identity& caller, const Hello& hello);
  void dial(const std::string& address);
  void dial_followers();
  void tick();
  [[nodiscard]] bool awaits(const std::string& address, const Peer& peer, Instant now) const;
  [[nodiscard]] Findings findings() const;

  const Environment environment_;
  const FleetTuning tuning_;
  Network& network_;
  Executor& loop_;
  const JumpPlan plan_;
  const std::vector<std::string> named_;
  const Duration patience_;
  std::move_only_function<void(Findings)> done_;
  Instant began_;
  Instant deadline_;
  Findings found_;
  std::map<std::string, Peer> peers_;
  std::set<std::string> wanted_;              // the addresses that are worth the whole patience
  std::map<std::string, Identity> believed_;  // by token name
  std::optional<Doorway> doorway_;
};

}  // namespace tidemark
