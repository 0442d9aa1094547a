// What the commands that open a node's directory share.
#pragma once

#include <csignal>

#include "cli/commands.h"
#include "replica/options.h"

namespace tidemark::cli {

ReplicaOptions replica_options(const Local& local);
// Fills in where the node lives, and its name if it has none.
void place_node(NodeOptions& options, const Local& local);

// Holds back SIGTERM and SIGINT for wait_for(). Make it before any thread, which then inherits that.
class StopSignals {
 public:
  StopSignals();
  // Whether one came within the time.
  [[nodiscard]] bool wait_for(std::chrono::milliseconds time) const;

 private:
  sigset_t signals_{};
};

}  // namespace tidemark::cli
