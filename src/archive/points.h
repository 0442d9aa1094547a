// An archive's points. Each is one file: a backup, or a delta from an earlier point, its parent.
#pragma once

#include <map>
#include <set>

#include "history/position.h"
#include "replica/file_key.h"

namespace tidemark::archive {

// The milliseconds for which the archive had been written when the point was asked for. Points age by it, so
// no wall clock can make them expire.
using PointId = uint64_t;

// What a file's name says.
struct FileName {
  PointId id = 0;  // 0 for no file
  Version version = 0;
  bool is_base = false;
  // Ids start again in an empty directory. Where a copy has the files of several starts, a reader adds this
  // to those of the later ones. No name or note includes it.
  PointId shift = 0;

  [[nodiscard]] std::string text() const;
  static std::optional<FileName> parse(std::string_view text);
};

// What the writer adds to the end of a file.
struct Note {
  FileName parent;
  FileName previous;              // the newest point before it
  uint64_t previous_seen_ms = 0;  // when that was last known to be current, by the primary's clock
  PointId complete_from = 0;      // no point from this one on has been dropped
  uint64_t pages = 0;             // that the file makes
  bool leaves_history = false;    // `previous` is no ancestor of it
  Digest lists{};                 // for Ticket::archived

  // Always of one size.
  [[nodiscard]] std::string encode() const;
  // Throws kCorrupt, or kInvalid for an unknown format.
  static Note decode(Bytes bytes);
};

struct ArchivePoint : FileName, Note {
  Position position;  // without a lineage if the file cannot be read
  uint64_t bytes = 0;
  bool has_lists = false;
  std::string problem;         // with its file, which it names
  Point from;                  // the state that a delta goes on from
  std::set<KeyId> recipients;  // none if it is not encrypted

  [[nodiscard]] bool readable() const { return position.lineage != nullptr; }
};

// Every parent is among them, though perhaps only as a missing file, and has a lower id.
using Points = std::map<PointId, ArchivePoint>;
using Chain = std::vector<const ArchivePoint*>;

// The points that it needs, and itself last. The first is a base, or else cannot be read.
Chain chain_of(const Points& points, PointId id);
// Why it cannot be restored. Empty if it can.
std::string obstacle_to(const Points& points, PointId id);
// The last that can be restored and, if given, that `descendant` includes. Null if there is none.
const ArchivePoint* last_whole(const Points& points, const Position* descendant = nullptr);
// Null if there is none.
const ArchivePoint* last_readable(const Points& points);

}  // namespace tidemark::archive
