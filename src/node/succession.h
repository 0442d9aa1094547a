// The fleet's part in a promotion and in a primary's restore. Each inspects the directory and asks the fleet,
// then decides, and only then changes anything.
#pragma once

#include "fleet/uplink/findings.h"
#include "node/open.h"
#include "replica/offline/offline.h"
#include "status/node_status.h"

namespace tidemark {

// How a command reaches the fleet of a stopped node.
struct FleetAccess {
  Environment environment;
  Scheduler& scheduler;
  Network& network;
  Duration patience{};
  // Returns once the condition holds, which the scheduler's tasks bring about.
  std::function<void(const std::function<bool()>& condition)> wait_until;
};

// Asks the nodes that the plan knows of, and the `peers` that an operator names by fleet address.
Findings survey_fleet(const FleetAccess& fleet, const JumpPlan& plan, std::vector<std::string> peers = {});

// Returns the revocations that the fleet knows of. Unless `force`, it throws Error(kConflict), in words, if
// the restore may abandon commits.
Revocations check_restore(const FleetAccess& fleet, const JumpPlan& plan, std::vector<std::string> peers = {},
                          bool force = false);

// Before a member's restore: brings its store up to the most advanced follower that has commits which it
// lacks. It stays a member. Returns, in words, the followers whose commits could not be fetched.
std::string gather_for_survivor(const FleetAccess& fleet, FollowerNodeOptions node,
                                const std::function<void(const TransferProgress&)>& progress = {},
                                std::vector<std::string> peers = {});

struct PromotionOptions {
  std::vector<std::string> peers;
  bool force = false;
  std::function<void(const TransferProgress&)> progress;
};

struct Prepared {
  Version reached = 0;
  std::optional<Error> overruled;  // by `force`
  Findings findings;
};

// Brings a stopped node's directory up to the most advanced node, for complete_promotion().
// Throws Error(kConflict), in words, if later commits may be held elsewhere.
Prepared prepare_promotion(const FleetAccess& fleet, const FollowerNodeOptions& node,
                           const PromotionOptions& options);

// Makes the directory the primary's, and leaves the jump with the nodes that were found. Throws
// Error(kConflict) after all that, unless overruled, if an old primary has fed one of them meanwhile.
Restored complete_promotion(const FleetAccess& fleet, const ReplicaOptions& options, const PrimaryKey& key,
                            const Prepared& prepared);

}  // namespace tidemark
