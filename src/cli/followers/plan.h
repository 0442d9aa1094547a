// What the file of `tidemark followers` asks for.
#pragma once

#include <map>

#include "cli/commands.h"
#include "cli/followers/channel.h"

namespace tidemark::cli {

struct PlannedFollower {
  std::vector<std::string> options;  // but those of its share
  Share own;                         // where it is 0, the follower takes part in the shared one
};

struct FollowersPlan {
  Share shared;  // where it is 0, there is no limit in common
  Path state_directory;
  std::map<Path, PlannedFollower> followers;  // by directory
};

// Throws Error(kInvalid), with the line.
FollowersPlan read_followers_plan(const FollowersCommand& command);

}  // namespace tidemark::cli
