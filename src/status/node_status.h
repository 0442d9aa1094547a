// Everything that a node reports of itself. Replica::status() begins it, and the node adds what its links
// know. Counts run from the start of the process.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "status/follower_row.h"
#include "status/group_status.h"
#include "status/limit.h"
#include "store/store.h"

namespace tidemark {

class Slice;

enum class Role : uint8_t { kPrimary, kFollower, kStandby };

constexpr std::string_view role_name(Role role) {
  if (role == Role::kStandby) return "standby";
  return role == Role::kPrimary ? "primary" : "follower";
}

struct NodeStatus {
  Role role = Role::kPrimary;
  std::string name;
  NodeState state = NodeState::kLoading;
  std::string state_reason;  // what happened and what to do; empty if all is well
  bool ready = false;        // whether it answers reads
  bool unvouched = false;    // a follower does so without the primary's word that it was not rolled back
  std::string database_id;   // in hex; empty until a new follower has learnt it

  Label label;  // of the version held, shown or not; version 0 if there is none
  // Null unless it follows one. That has no ranges until it has data.
  std::shared_ptr<const Slice> slice;
  uint64_t slices = 0;       // whose definitions it has
  bool tokens_held = false;  // so it feeds nobody
  uint64_t key_number = 0;   // of the last rotation that it has heard of
  Version sealed_version = 0;
  std::string root_hash;  // of sealed_version, in hex

  // How long ago this node's version was last known to be the primary's newest. 0 on a primary.
  uint64_t lag_ms = 0;
  // Since a follower last heard from a source, or since it started. 0 on a primary.
  uint64_t last_contact_ms = 0;
  std::string source;  // the address that a follower is fed from, if any
  uint32_t depth = 0;  // hops from the primary
  TransferProgress transfer;
  LinkFigures link;  // from the source
  Limit limit = Limit::kNone;
  Outlook outlook;

  uint64_t deltas_applied = 0;  // live steps included
  uint64_t blind_steps = 0;     // of those
  uint64_t blind_deltas = 0;    // likewise
  uint64_t snapshots_applied = 0;
  uint64_t transfers_refused = 0;
  uint64_t repairs_applied = 0;
  uint64_t fleet_bytes_received = 0;
  uint64_t fleet_bytes_sent = 0;
  uint64_t fleet_buffered_bytes = 0;
  uint64_t month = 0;           // counted from 1970
  uint64_t month_bytes = 0;     // of IP packets, both ways, on the links that a follower has dialled
  uint64_t monthly_budget = 0;  // 0 for none
  bool budget_spent = false;
  uint64_t pace_ms = 0;  // these two as the budget now has them
  uint64_t max_bytes_per_second = 0;

  bool takes_data = true;  // false while a follower waits to repeat a write

  uint64_t direct_followers = 0;  // fed by this node
  uint64_t bodies_encoded = 0;    // catch-up deltas and snapshots that this node made
  uint64_t bodies_copied = 0;     // those that it asked its source for instead
  uint64_t spool_bytes = 0;
  uint64_t damaged_ranges = 0;
  std::string abandoned_file;  // the latest that holds records of versions that this node had to give up
  std::optional<uint64_t> free_disk_bytes;  // if the file system can say
  uint64_t needed_disk_bytes = 0;           // in state no_space, an estimate of what is missing
  StoreStats store;
  std::optional<GroupStatus> group;  // on a member

  // On a primary every follower that it has known, and on a relay those below it. In order of name.
  std::vector<FollowerRow> fleet;

  // A full disk still takes deletes.
  [[nodiscard]] bool takes_commits() const {
    return role == Role::kPrimary && ready && state != NodeState::kWaiting && state != NodeState::kFailed &&
           (!group || group->has_majority);
  }
};

}  // namespace tidemark
