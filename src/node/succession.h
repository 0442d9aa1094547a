// `promote` and `restore`. For a primary they share one procedure: ask whoever can be reached or calls, fetch
// from the best, and let what was shown forbid. Only the operator permits.
#pragma once

#include "node/open.h"
#include "replica/offline/offline.h"

namespace tidemark {

// How a command reaches the fleet of a stopped node.
struct FleetAccess {
  Environment environment;
  Scheduler& scheduler;
  Network& network;  // with the primary's own token, or a caller would send it nothing
  Duration patience{};
  // Returns once the condition holds, which the scheduler's tasks bring about.
  std::function<void(const std::function<bool()>& condition)> wait_until;
};

struct SuccessionOptions {
  std::vector<std::string> peers;  // fleet addresses, besides those that the directory knows of
  std::string listen;              // where followers call, if not where the node last listened
  bool abandon = false;            // go on whatever is shown
  std::function<void(uint64_t bytes)> fetched;
  // For a restore.
  std::optional<BackupSource> backup;
  bool accept_damage = false;
  RestoreProgress verified;
};

struct Succeeded : Restored {
  bool fetched = false;
  std::string overruled;          // in words, what it abandoned
  std::string unheard;            // the names of the followers that did not answer
  bool key_is_unchecked = false;  // no node answered that could have known it to be retired
  Version back_after = 0;         // as brings_back_after()
};

// Unless told to abandon, both throw Error(kConflict), in words, while a primary answers or a version is
// shown that cannot be fetched. The directory then keeps its role, and any versions that were fetched.
// Both leave their jump with the nodes that answered, so that each fences an old primary on meeting it.

Succeeded promote(const FleetAccess& fleet, const NodeOptions& node, const PrimaryKey& key,
                  const SuccessionOptions& options);

// For a directory with the key. It jumps only if told to abandon, which also takes a member out of its group.
Succeeded restore_primary(const FleetAccess& fleet, const NodeOptions& node, const PrimaryKey& key,
                          const SuccessionOptions& options);

}  // namespace tidemark
