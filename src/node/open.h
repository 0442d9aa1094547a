// Starts a node: its store, its engine and its part in the fleet. Both calls throw Error if the directory
// or an option cannot be used. Destroying the node stops it cleanly; callbacks still pending are dropped.
// The environment, the scheduler and the network must outlive it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "fleet/link_limits.h"
#include "fleet/tuning.h"
#include "group/coordinator.h"
#include "group/tuning.h"
#include "io/executor.h"
#include "io/speed_trial.h"
#include "node/node.h"
#include "replica/options.h"

namespace tidemark {

class Network;
struct CatchUpOrder;

struct NodeOptions {
  Path directory;
  Path state_directory;  // of the witness
  std::string name;      // in the fleet's status
  // Where to feed followers, as host:port. Empty for nowhere.
  std::string fleet_listen;
  ReplicaTuning replica;
  StoreOptions store;  // the sizes and intervals; the node sets the hooks
  FleetTuning fleet;
};

struct FollowerNodeOptions : NodeOptions, LinkLimits {
  std::vector<std::string> primaries;  // fleet addresses, tried in turn
  std::string token;                   // the content of the token file
  std::string advertise;               // where others reach fleet_listen; empty for fleet_listen itself
  std::string source;                  // if set, the only node that it takes data from
  // The name of the token's slice, or "everything". Only then is a copy of other keys erased.
  std::string convert_to;
};

// Members reach each other at their fleet addresses. An empty name stands for that address.
struct MemberNodeOptions : NodeOptions {
  std::string group;
  std::string key;             // the content of primary.key; the network must use its own_token()
  std::string advertise;       // where others reach fleet_listen; empty for fleet_listen itself
  std::string client_address;  // where clients reach this member
  std::string http_address;    // likewise, or empty
  GroupTuning group_tuning;
  std::vector<std::string> members;  // the fleet addresses of all; may be empty with a coordinator
  SpeedTrial speed_trial = try_speed;
};

std::unique_ptr<Node> open_primary(Environment environment, Scheduler& scheduler, Network& network,
                                   NodeOptions options);
std::unique_ptr<Node> open_follower(Environment environment, Scheduler& scheduler, Network& network,
                                    FollowerNodeOptions options);
// The coordinator must outlive it, and may be null. A primary's directory founds the
// group, if there is none. Any other joins it, and is created if it is missing.
std::unique_ptr<Node> open_member(Environment environment, Scheduler& scheduler, Network& network,
                                  Coordinator* coordinator, MemberNodeOptions options);

// For a promotion or a restore. Keep the node until `done` runs.
std::unique_ptr<Node> catch_up_from_peers(Environment environment, Scheduler& scheduler, Network& network,
                                          FollowerNodeOptions options, CatchUpOrder order, Task done);

}  // namespace tidemark
