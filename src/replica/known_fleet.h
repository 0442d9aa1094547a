// Whom a node must ask before it abandons versions: the primary's list of its followers, which travels down
// the tree and is kept in every node's directory, and what this node has seen for itself.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "history/lineage.h"
#include "io/disk.h"

namespace tidemark {

// With these, and the limit on a token's name, a list fits one fleet frame.
constexpr size_t kMostKnownFollowers = 16384;
constexpr size_t kMaxLabelBytes = 512;  // of a name or an address

// The row that stands for the followers whom a full list has dropped. It never answers, so a promotion misses
// it as it would them, until an operator forgets it.
constexpr uint64_t kDroppedId = UINT64_MAX - 1;

// Names one state of the list. Within an edition followers are only added or changed.
struct ListMark {
  uint64_t edition = 0;  // 0 until the node has had a list
  uint64_t serial = 0;   // of the last change

  auto operator<=>(const ListMark&) const = default;
};

// What the primary last heard from a follower. An older one can only overstate its lag.
struct LastReport {
  uint64_t unix_ms = 0;
  uint64_t lag_ms = 0;
  Version version = 0;
  uint64_t restore_id = 0;
  std::string token;

  bool operator==(const LastReport&) const = default;
};

struct KnownFollower {
  std::string name;
  std::string address;    // at which it relays, if it does
  bool away = false;      // the primary has not heard from it lately
  uint64_t serial = 0;    // of its last change; 0 if it was carried over
  bool behind = false;    // by so much that a promoted node must not take it for having been in step
  bool replaced = false;  // it is gone, and one with its name and address has all that it can have had
  bool newcomer = false;  // a promotion might not ask it, until an earlier follower has heard of it
  LastReport last;        // followers get it only along with another change

  // From an older list, whose version `last` then has.
  [[nodiscard]] bool carried_over() const { return serial == 0; }
  // Another has all that it had, and it confirms nothing more until a later list says that it is back.
  [[nodiscard]] bool is_superseded() const { return replaced && newcomer; }
  // Clones of one machine share an id, and neither has what the other confirmed. A follower that was only
  // recalled has no report, and its name is not known.
  [[nodiscard]] bool is_other_than(std::string_view caller) const {
    return last.unix_ms != 0 && name != caller;
  }
  bool operator==(const KnownFollower&) const = default;
};

struct FollowerList {
  ListMark mark;
  Version as_of = 0;                            // the primary's version at the last change
  bool synchronous = false;                     // acknowledgements wait for followers
  std::map<uint64_t, KnownFollower> followers;  // by follower id
  std::set<uint64_t> forgotten;                 // by an operator or a promotion, before this edition
  bool closed = false;                          // the primary was stopping, at `as_of`

  [[nodiscard]] bool newer_than(const FollowerList& other) const {
    return std::tie(as_of, mark) > std::tie(other.as_of, other.mark);
  }
  // Keeps those whom this list lacks for no reason, as when the primary has lost its file. False if some
  // did not fit.
  bool carry_over(FollowerList older);
  void forget(uint64_t id);
  // Its id, if it is not listed.
  [[nodiscard]] std::string name_of(uint64_t id) const;
  [[nodiscard]] bool has_under_other_name(uint64_t id, std::string_view name) const;
  bool operator==(const FollowerList&) const = default;
};

// A follower that calls a relay because it has lost the primary.
struct CutOffCaller {
  Point held;
  ListMark list;

  bool operator==(const CutOffCaller&) const = default;
};
using CutOffCallers = std::map<uint64_t, CutOffCaller>;  // by follower id

// What a survey calls itself unless it is a listed follower's. A relay of 0.1.0 reports it as a follower.
constexpr uint64_t kSurveyorId = UINT64_MAX;

// Where a follower's own addresses have led. Once one has led to a primary, that stays.
enum class AddressesLead : uint8_t { kUnknown, kOnlyToRelays, kToAPrimary };

struct KnownFleet {
  FollowerList list;
  // It was running when it last lost the primary, so its list is not old merely because it was stopped.
  bool outlived_primary = false;
  CutOffCallers cut_off;  // only in an answer to a survey: those heard since it asked
  // The addresses at which it looked for the primary when it was last a follower.
  std::vector<std::string> primaries;
  // On a promoted node, its id as a follower, which relays go on reporting for a while.
  uint64_t former_id = 0;
  // As a follower, when it last had word from the primary. A promoted node clears it at its first follower.
  uint64_t primary_heard_unix_ms = 0;
  std::string listen;  // only in the file: its own fleet address when it last ran
  std::string name;    // likewise
  AddressesLead addresses_lead = AddressesLead::kUnknown;  // likewise, for `primaries`
  bool damaged = false;                                    // its file could not be read

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static KnownFleet decode(ByteReader& reader);
  bool operator==(const KnownFleet&) const = default;
};

// A missing file reads as one with no list, and so does a damaged one, which is logged.
KnownFleet read_known_fleet(Disk& disk, const Path& directory);
void write_known_fleet(Disk& disk, const Path& directory, const KnownFleet& known);

// What a primary cannot do without, and so keeps in a second file: who is listed, and whether as a newcomer.
struct ListedMember {
  bool newcomer = false;
  std::string name;  // empty if it and the address are not known
  std::string address;

  bool operator==(const ListedMember&) const = default;
};
using Membership = std::map<uint64_t, ListedMember>;  // by follower id

Membership membership_of(const FollowerList& list);
// Nothing if the file is missing or damaged.
std::optional<Membership> read_membership(Disk& disk, const Path& directory);
void write_membership(Disk& disk, const Path& directory, const Membership& members);

}  // namespace tidemark
