// What the fleet knows of one follower. Rows travel up the relay tree to the primary.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "page/ref.h"
#include "status/link_figures.h"
#include "status/outlook.h"

namespace tidemark {

// The values are sent between nodes.
enum class NodeState : uint8_t {
  kServing,     // a primary; or any sound replica, before its links are looked at
  kFenced,      // a primary that lost commits or was replaced
  kLoading,     // either role: it answers no reads yet
  kCatchingUp,  // has a source, and serves a version over 2 s old (plus its pace)
  kInStep,
  kOffline,   // serves what it has, with no source
  kNoSpace,   // either role
  kDiverged,  // holds history that the primary lacks, or another database
  kFailed,    // either role: a write or sync failed; reads go on
  kAbsent,    // only in a row: the follower has not been heard from lately
  kWaiting,   // never in a row: a primary that answers reads, but can make no commit for now
};

// Whether a follower in that state may be given later versions at any moment.
constexpr bool is_fed(NodeState state) {
  return state == NodeState::kInStep || state == NodeState::kCatchingUp;
}

constexpr std::string_view state_name(NodeState state) {
  constexpr std::string_view kNames[] = {"serving", "fenced",  "loading",  "catching_up",
                                         "in_step", "offline", "no_space", "diverged",
                                         "failed",  "absent",  "waiting"};
  return kNames[static_cast<size_t>(state)];
}

enum class TransferKind : uint8_t { kNone, kDelta, kSnapshot, kRepair };

constexpr std::string_view transfer_name(TransferKind kind) {
  constexpr std::string_view kNames[] = {"none", "delta", "snapshot", "repair"};
  return kNames[static_cast<size_t>(kind)];
}

// A long transfer that a follower is receiving. Live steps do not count as one.
struct TransferProgress {
  TransferKind kind = TransferKind::kNone;
  Version target = 0;
  uint64_t bytes_done = 0;
  uint64_t bytes_total = 0;  // 0 until the source has encoded all of it
  uint32_t permille = 0;     // an estimate of the part done
};

struct FollowerRow {
  uint64_t id = 0;     // stays the same while the follower keeps its machine and directory
  std::string name;    // users' text
  std::string token;   // the name of the token that it joined with
  std::string source;  // the name of the node that feeds it
  std::string relay;   // the address at which it relays, if it does
  NodeState state = NodeState::kAbsent;
  uint32_t depth = 0;  // 1 for a follower that the primary feeds
  Version version = 0;
  uint64_t restore_id = 0;
  uint64_t lag_ms = 0;           // goes on growing while it is absent
  uint64_t last_contact_ms = 0;  // how long ago
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  TransferProgress transfer;
  LinkFigures link;  // from its source
  uint64_t pace_ms = 0;
  bool moved = false;  // this is its last report to a source that it has left for another
  std::string release;
  std::optional<uint64_t> free_disk_bytes;
  std::optional<uint64_t> month_bytes;  // on its link this month, both ways
  std::string slice;                    // the name of the one that its token is for, if any
  bool budget_spent = false;            // so it takes no data.
  Outlook outlook;                      // It travels beside the row, and not through 0.5.0.
  // Set by the node that shows the row, and not sent.
  uint64_t source_id = 0;  // 0 for the primary
  uint64_t slice_id = 0;
  std::string_view feed_reason;  // of its source's last plan, if that is this node
  // Known only from a replaced primary's list. Its version is a lower bound, and its times are upper ones.
  bool second_hand = false;
  bool revoked = false;  // its token is, or its slice was removed
  bool silent = false;   // its report is overdue, though not yet for so long that it is absent
};

}  // namespace tidemark
