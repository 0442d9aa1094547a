// What a member reports of its group.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace tidemark {

// A member that joins, or has restarted, is pending until its primary confirms it.
enum class Seat : uint8_t { kAway, kPending, kConfirmed };

constexpr std::string_view seat_name(Seat seat) {
  return std::array{"away", "pending", "confirmed"}[static_cast<size_t>(seat)];
}

struct GroupRow {
  std::string name;
  std::string fleet_address;
  std::string client_address;
  std::string http_address;  // empty if it has none
  bool self = false;
  bool primary = false;
  bool counts = false;  // its seat is confirmed for the process that runs now
  // Only a primary knows these of the others.
  bool reachable = false;  // it answers, can sync, and has caught up
  uint64_t version = 0;    // that it has synced
  uint64_t last_contact_ms = 0;
  std::string trouble;  // why it is not `reachable`
  Seat seat = Seat::kPending;
  bool in_step = false;  // it has applied enough to be handed the primary's place; known as `reachable` is
};

// The last entry that a member has on its disk. Of several members, the one with the highest term, and then
// entry, has every committed entry that any of them has.
struct LastSynced {
  uint64_t term = 0;
  uint64_t entry = 0;
  uint64_t version = 0;
};

struct GroupStatus {
  std::string name;
  uint64_t term = 0;
  // On a primary, whether a majority can sync. On a standby, whether it hears such a primary.
  bool has_majority = false;
  bool leads = false;      // even as a pair's primary that waits, and so calls itself a standby
  uint64_t takeovers = 0;  // times that this member became the primary
  bool has_coordinator = false;
  std::string coordinator_trouble;  // empty if etcd answered when it was last asked
  std::vector<GroupRow> members;    // in order of name
  LastSynced synced;
  std::vector<std::string> waits_for;     // names, or before the founding addresses, while it has no quorum
  bool alone = false;                     // after a takeover, this primary commits without the others
  std::vector<std::string> out_of_reach;  // the other standbys that this one cannot dial
  uint64_t commit_wait_ms = 0;            // of the oldest commit that waits for a quorum

  [[nodiscard]] size_t counting() const {
    size_t count = 0;
    for (const GroupRow& row : members) count += row.counts ? 1 : 0;
    return count;
  }
  // Null while this member knows of none.
  [[nodiscard]] const GroupRow* primary() const {
    for (const GroupRow& row : members) {
      if (row.primary) return &row;
    }
    return nullptr;
  }
  // Null unless a majority is behind it too, so that clients should go there.
  [[nodiscard]] const GroupRow* working_primary() const { return has_majority ? primary() : nullptr; }
};

}  // namespace tidemark
