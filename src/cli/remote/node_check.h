// Whether a node is of the database that a command began with, and how current it is. An address can pass to
// another database, and a node can be cut off or replaced, between any two connections.
#pragma once

#include <optional>

#include "client/client.h"

namespace tidemark::cli {

using NodeInfo = std::map<std::string, std::string>;  // the fields of INFO

// The node can never do this job.
struct WrongNode : Error {
  using Error::Error;
};

// Throws WrongNode unless it is of that database. Any will do for an empty one.
void require_database(const NodeInfo& node, const std::string& address, const std::string& database);
// Connects, and checks that.
Client connect_to(const std::string& address, const ClientOptions& options, const std::string& database);

// The node has every commit that is older than this. Nothing if it cannot know.
std::optional<std::chrono::milliseconds> lag_of(const NodeInfo& node);

}  // namespace tidemark::cli
