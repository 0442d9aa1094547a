// The fleet's part of a promotion: a survey, a catch-up from the most advanced node, and the verdict.
#pragma once

#include "fleet/uplink/peer_catch_up.h"
#include "fleet/uplink/survey.h"

namespace tidemark {

class PromotionCheck {
 public:
  // As catch_up_from_peers.
  PromotionCheck(const FleetContext& context, Follower& follower, std::vector<std::string> peers,
                 Duration patience, Done<Version> done);

 private:
  void catch_up(Findings findings);
  std::expected<Version, Error> conclude();

  const FleetContext& context_;
  Follower& follower_;
  const Duration patience_;
  Done<Version> done_;
  const KnownFleet known_;
  Findings findings_;
  std::optional<PeerCatchUp> catch_up_;
  Survey survey_;
};

}  // namespace tidemark
