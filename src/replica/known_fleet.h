// The primary's list of its followers, which travels down the tree, and the addresses that a node was given.
// They serve status, and say whom to dial. Every node keeps them in its directory.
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

// Names one state of the list. Within an edition followers are only added or changed.
struct ListRevision {
  uint64_t edition = 0;  // 0 until the node has had a list
  uint64_t serial = 0;   // of the last change

  auto operator<=>(const ListRevision&) const = default;
};

// What a follower's token is for. The whole database has no name.
struct TokenSlice {
  std::string name;
  uint64_t id = 0;  // also 0 if the report came through a relay of 0.4.0

  bool operator==(const TokenSlice&) const = default;
};

// What the primary last heard from a follower. An older one can only overstate its lag.
struct LastReport {
  uint64_t unix_ms = 0;
  uint64_t lag_ms = 0;
  Version version = 0;
  uint64_t restore_id = 0;
  std::string token;
  std::optional<TokenSlice> slice{};  // nothing if the list has passed through an earlier release

  bool operator==(const LastReport&) const = default;
};

struct KnownFollower {
  std::string name;
  std::string address;  // at which it relays, if it does
  bool away = false;    // the primary has not heard from it lately
  uint64_t serial = 0;  // of its last change
  bool behind = false;  // by so much that a promoted node must not take it for having been in step
  LastReport last;      // followers get it only along with another change

  bool operator==(const KnownFollower&) const = default;
};

struct FollowerList {
  ListRevision revision;
  Version as_of = 0;                            // the version at the last change; only 0.3.0 read it
  std::map<uint64_t, KnownFollower> followers;  // by follower id
  std::set<uint64_t> forgotten;                 // by an operator or a promotion, before this edition

  void forget(uint64_t id);
  // Each LastReport::slice, for which the layout of 0.3.0 has no place.
  void encode_slices(std::string& out) const;
  // For the same followers. Throws Error(kCorrupt).
  void decode_slices(ByteReader& reader);
  bool operator==(const FollowerList&) const = default;
};

// Where a follower's own addresses have led. Once one has led to a primary, that stays.
enum class AddressesLead : uint8_t { kUnknown, kOnlyToRelays, kToAPrimary };

// Only for an operator to look up: a token needs no record to be good.
struct IssuedToken {
  std::string name;
  uint64_t slice = 0;
  std::string slice_name;
  std::vector<std::string> write_prefixes{};

  // Without the prefixes. They go behind all that 0.5.0 reads, by the next two.
  void encode(std::string& out) const;
  static IssuedToken decode(ByteReader& reader);
  void encode_prefixes(std::string& out) const;
  void decode_prefixes(ByteReader& reader);
  auto operator<=>(const IssuedToken&) const = default;
};

struct KnownFleet {
  FollowerList list;
  // The addresses at which it looked for the primary when it was last a follower.
  std::vector<std::string> primaries;
  std::string listen;  // only in the file: its own fleet address when it last ran
  std::string name;    // likewise
  AddressesLead addresses_lead = AddressesLead::kUnknown;  // likewise, for `primaries`
  std::set<IssuedToken> issued;                            // likewise: by this node, or by its group

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static KnownFleet decode(ByteReader& reader);
  bool operator==(const KnownFleet&) const = default;
};

constexpr std::string_view kKnownFleetFile = "fleet";
// A missing file reads as one with no list, and so does a damaged one, which is logged.
KnownFleet read_known_fleet(Disk& disk, const Path& directory);
void write_known_fleet(Disk& disk, const Path& directory, const KnownFleet& known);

}  // namespace tidemark
