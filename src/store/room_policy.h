// Every decision about the disk's room, for every role and the library: what a write must leave, what the
// things that can give way may take, and which of them do so for a change that waits. Other files only feed
// it facts and obey it. docs/internals/format.md states the rules, and journal/one-room.md their reasons. All
// pure.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "page/ref.h"

namespace tidemark {

// What a write must leave, so that the work that frees room always has some.
struct StoreRoom {
  uint64_t bytes = 0;  // of room, with the data file's free segments
  uint64_t page_bytes = 0;
  uint64_t segment_bytes = 0;
  uint64_t file_bytes = 0;
  uint64_t saved_pages = 0;
  uint64_t saved_bytes = 0;
  uint64_t waste = 0;  // that the cleaner could free

  enum class Use : uint8_t { kAdds, kDeletes, kFreesMuch };
  [[nodiscard]] Use use_of(bool puts, bool deletes_a_range, uint64_t dropped_pages) const;
  [[nodiscard]] bool is_much(uint64_t dropped_pages) const;
  [[nodiscard]] uint64_t reserve(Use use) const;
  // The room in which a record can be logged and so many pages saved, with the reserve left over.
  [[nodiscard]] uint64_t needed_by(Use use, uint64_t record_bytes, uint64_t pages) const;
  [[nodiscard]] bool admits(Use use, uint64_t record_bytes, uint64_t pages) const {
    return bytes >= needed_by(use, record_bytes, pages);
  }
  // What a record counts as in a group, whose log has it too.
  [[nodiscard]] static uint64_t as_entry(Use use, uint64_t record_bytes);
  // Whether the checkpoint and the cleaner would have all the room that they need after that.
  [[nodiscard]] bool has_working_room(uint64_t record_bytes, uint64_t pages) const;
  // What a staged tree must leave that adds and drops so many pages.
  [[nodiscard]] uint64_t left_by_tree(uint64_t added, uint64_t dropped) const;

  // How much log makes a checkpoint due, where it has `log_bytes` now.
  [[nodiscard]] uint64_t log_allowance(uint64_t log_bytes) const;
  // What the commit ids can take and leave overwrites their whole margin, where they have `id_bytes` now and
  // the tree lies in so many segments.
  [[nodiscard]] uint64_t beyond_margin(uint64_t id_bytes, uint64_t segments) const;
  // What they may take. They give the margin back only as far as commits need it, one of which may be waiting
  // for `wanted` bytes of room.
  [[nodiscard]] uint64_t id_allowance(uint64_t id_bytes, uint64_t segments, uint64_t wanted) const;
  // What emptying one segment may take for the parents of its pages.
  [[nodiscard]] uint64_t for_parents() const;
  // How many more pages the cleaner may write or make, and be sure of the checkpoint that saves them.
  [[nodiscard]] uint64_t pages_for_cleaner(uint64_t unsaved_pages) const;

 private:
  // What the parents of so many pages take, if those lie all over the tree.
  [[nodiscard]] uint64_t parent_bytes(uint64_t pages) const;
  [[nodiscard]] uint64_t share() const;
  [[nodiscard]] uint64_t left_by(Use use) const;
  [[nodiscard]] uint64_t for_headers() const;
};

// Of a standby's room, so that it can still take a delete or a smaller copy. A rehearsal leaves no less.
constexpr uint64_t kLeftOnStandbyByPut = uint64_t{3} << 20;
constexpr uint64_t kLeftOnStandbyByDelete = uint64_t{512} << 10;

// The room that a standby needs for an entry that no rehearsal has counted against its disk.
uint64_t room_for_entry(uint64_t record_bytes, uint64_t unapplied_bytes, bool adds);
// The room that a follower needs to take a transfer through its log, whose pages it then cannot refuse.
uint64_t room_for_logged_transfer(uint64_t log_bytes, uint64_t page_bytes);
// Of the log that checkpoints have passed, which is kept only in case of damage.
uint64_t old_log_allowance(uint64_t room);

// Of a change that waits for room.
struct RoomWish {
  uint64_t bytes = 0;  // of room that it needs, with its reserve; 0 if none waits
  // Nothing else is bringing room, so holds may end for it.
  bool last_resort = false;

  bool operator==(const RoomWish&) const = default;
};

// What a node has for a change, and what more it could have. Waste is left out, since nobody can tell how
// much of it the cleaner will return.
struct RoomOffer {
  uint64_t free = UINT64_MAX;
  uint64_t spare = 0;  // in entries and spools, whose loss breaks no promise
  uint64_t held = 0;   // by pins, backups and transfers

  enum class Cost : uint8_t { kNothing, kSpare, kHolds, kTooMuch };
  [[nodiscard]] Cost cost_of(uint64_t wanted) const;
  [[nodiscard]] bool could_have(uint64_t wanted) const { return cost_of(wanted) != Cost::kTooMuch; }
};

struct DiskFacts {
  std::optional<uint64_t> file_system;  // its free space, if it can say
  bool write_failed = false;            // the last one, for lack of room
  uint64_t free_segments = 0;           // which only pages can use
  uint64_t unsaved = 0;                 // pages, as they are in memory...
  uint64_t unsaved_stored = 0;          // ...and as they are likely to be stored
  uint64_t reserve = 0;                 // that a put leaves

  // What more the disk could take, once the unsaved pages have been written.
  [[nodiscard]] uint64_t room() const;
};

struct RoomFacts {
  DiskFacts disk;
  uint64_t largest_checkpoint = 0;  // with its log
  bool standby = false;

  // What each would give back by giving way.
  uint64_t entries = 0;
  uint64_t spools = 0;
  uint64_t holds = 0;
  uint64_t charged_to_holds = 0;  // whole segments, though other snapshots may keep them too

  RoomWish wish;
};

// The most that each may take.
struct RoomShares {
  uint64_t entries = UINT64_MAX;  // that a member has applied
  uint64_t entry_file = UINT64_MAX;
  uint64_t spools = 0;
  uint64_t holds = UINT64_MAX;
  uint64_t asked_of_holds = 0;  // for the change that waits; they do keep that much
  RoomOffer offer;
};

constexpr uint64_t kLeastEntryFile = uint64_t{128} << 10;

RoomShares share_room(const RoomFacts& facts);

// Segments that the snapshots of these versions keep, and those between. They are free once all have gone.
struct HeldSpan {
  Version oldest = 0;
  Version newest = 0;
  uint64_t bytes = 0;

  bool operator==(const HeldSpan&) const = default;
};

// The run of versions that alone keeps that many bytes, and has the fewest of the `promised` ones, which are
// sorted. Of equals, the oldest. Nothing if no run would do.
std::optional<HeldSpan> holds_to_end(std::vector<HeldSpan> spans, std::span<const Version> promised,
                                     uint64_t bytes);

// Whether those members, each named by its place in a list, can commit.
using IsQuorum = std::function<bool(const std::vector<bool>& chosen)>;

// What each member of a group is asked for. The first is the primary, which must have the room in any case.
// Empty if no quorum could have it, so that nobody gives anything up in vain.
std::vector<RoomWish> wishes_for_group(std::span<const RoomOffer> members, RoomWish wish,
                                       const IsQuorum& is_quorum);

}  // namespace tidemark
