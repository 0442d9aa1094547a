// Before a promotion: asks each peer where it stands, then follows the most advanced until level with it.
// If that one fails, the next is tried, and it is an error to end behind any peer that answered, or behind a
// follower that one of them feeds.
#pragma once

#include <map>

#include "fleet/uplink/call.h"
#include "fleet/uplink/inflow.h"

namespace tidemark {

class PeerCatchUp final : private Call::Owner {
 public:
  // A peer gets `patience` to answer, and again between pieces. `done` has the version reached.
  PeerCatchUp(const FleetContext& context, Follower& follower, std::vector<std::string> peers,
              Duration patience, Done<Version> done);

 private:
  struct Peer {
    CallPtr call;
    std::optional<Position> position;
  };

  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void drop(const std::string& address, std::string_view why);
  void tick();
  void ask();
  void choose();
  [[nodiscard]] std::expected<Version, Error> result() const;

  const FleetContext& context_;
  Follower& follower_;
  const Duration patience_;
  Done<Version> done_;
  Inflow inflow_;
  std::map<std::string, Peer> peers_;
  Instant deadline_;
  CallPtr chosen_;
  size_t answers_ = 0;
  std::map<std::string, Position> lost_;  // peers that answered and then failed
  std::vector<Member> furthest_;          // followers that peers know of, which may not be peers themselves
};

}  // namespace tidemark
