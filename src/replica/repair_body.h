// What one node sends to mend a part of another's tree, and how that is put in place. It takes one of three
// forms, so that no repair is large, whatever lies below the damage:
//   a body      of the whole subtree, as Encoder::for_damage makes it
//   a value     that has pages of its own
//   an outline  of the page alone. It held the only note of where its children lie, so each of those is then
//               lost in its turn, and is asked for like any damage.
#pragma once

#include "store/store.h"

namespace tidemark {

// Each gives one chunk, which needs no packing, or nothing if the snapshot has no such part.
std::optional<std::string> encode_value(const Snapshot& snapshot, const Damage& value);
std::optional<std::string> encode_outline(const Snapshot& snapshot, const Damage& page);
// Whether the chunk is one of those two.
bool stands_alone(Bytes chunk);
bool is_outline(Bytes chunk);

// Takes unpacked chunks. Throws kCorrupt unless they make the part that is damaged. Returns the tip
// that has it mended.
SnapshotPtr graft_repair(Store& store, const Damage& damage, const std::vector<std::string>& chunks);
// The chunk for a value that was found some other way.
std::string value_chunk(Bytes value);

}  // namespace tidemark
