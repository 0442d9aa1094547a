#include "replica/sliced.h"

#include <bit>

#include "replica/stored_history.h"
#include "transfer/clipped_tree.h"
#include "transfer/slice_change.h"

namespace tidemark {

TargetTree tree_of(const Sealed& sealed) {
  const TargetTree held = TargetTree::of(sealed.snapshot);
  const SlicePtr& slice = sealed.position.slice;
  return slice && !slice_in(sealed.snapshot->label()) ? clip(held, slice->ranges()) : held;
}

Sealed slice_of(const Sealed& whole, SlicePtr slice) {
  SignedHeader header = whole.position.header;
  // Each range has two edges and its share of the levels above. Rounding hides the database's exact size.
  const uint64_t made_pages = 1 + slice->ranges().ranges().size() * 2 * (kMaxLevel + 1);
  header.most_pages = std::bit_ceil(header.most_pages + made_pages);
  header.root_hash = hash_of(clip(TargetTree::of(whole.snapshot), slice->ranges()).root);
  header.slice_hash = slice->hash();
  header.signature = {};
  return {whole.snapshot, {header, whole.position.lineage, std::move(slice)}};
}

std::optional<Floors> floors_across_slices(const Position& base, const Position& target, const Floors& held,
                                           Floors built) {
  if (!base.slice || base.slice->id() != slice_id_of(target.slice)) return std::nullopt;
  return slice_change_floors(base.slice->ranges(), target.slice->ranges(), {target.header.page_size},
                             base.version(), held, std::move(built));
}

std::vector<KeyRange> ranges_unlike(const Position& one, const Position& other) {
  if (one.header.slice_hash == other.header.slice_hash) return {};
  if (!one.slice || !other.slice) return {KeyRange()};
  return slice_change_gaps(one.slice->ranges(), other.slice->ranges(), {other.header.page_size});
}

Floors floors_for_the_rest(const Want& want) {
  const auto& [offer, built] = std::tie(want.partial->offer, want.partial->floors);
  if (offer.base.none() || !want.base || want.base->header.slice_hash == offer.target.header.slice_hash)
    return built;
  return floors_across_slices(*want.base, offer.target, want.floors, built).value_or(built);
}

}  // namespace tidemark
