#include "history/position.h"

#include <algorithm>

namespace tidemark {

bool Position::includes(const Point& earlier) const {
  return earlier.version <= version() && lineage->contains(earlier);
}

bool Position::authentic(const KeyRing& keys) const {
  return header.database == database_id_of(keys.database_key()) && header.lineage_hash == lineage->hash() &&
         header.slice_hash == slice_hash_of(slice) && header.signed_by(keys);
}

void Position::encode(std::string& out) const {
  header.encode(out);
  lineage->encode(out);
  if (header.slice_hash) slice->encode(out);
}

Position Position::decode(ByteReader& reader) {
  Position position{SignedHeader::decode(reader), std::make_shared<const Lineage>(Lineage::decode(reader))};
  if (position.header.slice_hash) position.slice = Slice::decode(reader);
  return position;
}

Relation relate(const Position& base, const Position& source) {
  if (base.header.database != source.header.database) return Relation::kOtherDatabase;
  if (base.header.slice_hash != source.header.slice_hash && source.includes(base.point())) {
    const bool older_definition = base.point() == source.point() && supersedes(base.slice, source.slice);
    return older_definition ? Relation::kAhead : Relation::kOtherSlice;
  }
  if (base.point() == source.point()) return Relation::kSame;
  if (source.includes(base.point())) return Relation::kAncestor;
  if (base.includes(source.point())) return Relation::kAhead;
  // No store goes to a lower version, so a base that has skipped ahead waits for the primary to skip past it.
  if (source.lineage->abandons(base.point()))
    return base.version() < source.version() ? Relation::kAbandoned : Relation::kForked;
  if (base.lineage->abandons(source.point())) return Relation::kSuperseding;
  return Relation::kForked;
}

bool is_overruled(const SignedHeader& header, const KeyRing& keys) {
  return keys.overrules_any() && header.signature != Signature() &&
         !header.signed_by(keys.without_overruled());
}

Relation relate(const Position& base, const Position& source, const KeyRing& keys) {
  const Relation relation = relate(base, source);
  if (!keys.overrules_any() || relation == Relation::kOtherDatabase) return relation;
  const bool leads_on = source.includes(base.point()) && !supersedes(base.slice, source.slice);
  return !leads_on && is_overruled(base.header, keys) && source.authentic(keys) ? Relation::kAbandoned
                                                                                : relation;
}

Version last_common_version(const Position& one, const Position& other) {
  const auto& ours = one.lineage->epochs();
  const auto& theirs = other.lineage->epochs();
  const auto [our_next, their_next] = std::ranges::mismatch(ours, theirs);
  return std::min(our_next == ours.end() ? one.version() : our_next->after,
                  their_next == theirs.end() ? other.version() : their_next->after);
}

}  // namespace tidemark
