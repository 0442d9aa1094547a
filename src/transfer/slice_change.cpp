#include "transfer/slice_change.h"

namespace tidemark {
namespace {

// The highest possible key below a bound, or with an empty one of all.
std::string last_key_before(std::string bound) {
  if (bound.ends_with('\0')) return bound.substr(0, bound.size() - 1);
  if (!bound.empty()) bound.back() = static_cast<char>(static_cast<uint8_t>(bound.back()) - 1);
  bound.resize(kMaxKeyBytes, '\xff');
  return bound;
}

}  // namespace

// A page at the edge of a kept piece has other bounds in the two trees, though it has no new birth. Floor 0
// on the piece's lowest and highest possible key makes the encoder open it, and still copy its cells.
Floors slice_change_floors(const SliceRanges& before, const SliceRanges& after, Geometry geometry,
                           Version base, const Floors& held, Floors built) {
  Floors kept;
  for (const KeyRange& range : after.ranges()) kept.set(range, base);
  for (const KeyRange& added : after.without(before)) kept.set(added, 0);

  const std::vector<KeyRange> unbuilt = built.ranges_at(0);
  if (!unbuilt.empty() && unbuilt.back().high.empty()) {
    // The first key that is not built keeps its 0, since the pages around it are unfinished.
    std::vector<KeyRange> pieces;
    for (const KeyRange& range : kept.ranges_at(base)) {
      // An empty last key would stand for no end at all.
      if (const auto piece = fit_range(range, geometry.max_key());
          piece && !last_key_before(piece->high).empty())
        pieces.push_back({std::max(piece->low, unbuilt.back().low) + '\0', last_key_before(piece->high)});
    }
    built.set_all(pieces, base);
  }
  built.set_all(held.ranges_at(0), 0);
  return built;
}

std::vector<KeyRange> slice_change_gaps(const SliceRanges& before, const SliceRanges& after,
                                        Geometry geometry) {
  std::vector<KeyRange> gaps =
      slice_change_floors(before, after, geometry, 1, Floors(1), Floors()).ranges_at(0);
  // They are saved and sent. A piece's last possible key is long, and hardly a key begins as it does.
  constexpr size_t kHighBytesKept = 8;
  Floors floors(1);
  for (KeyRange& gap : gaps) {
    gap.low.resize(std::min(gap.low.size(), gap.low.find_last_not_of('\xff') + 1 + kHighBytesKept));
    floors.set(gap, 0);
  }
  return floors.ranges_at(0);
}

}  // namespace tidemark
