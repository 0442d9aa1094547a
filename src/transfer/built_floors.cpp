#include "transfer/built_floors.h"

#include <ranges>

namespace tidemark {
namespace {

bool begins_in(const KeyRange& range, const PartialTree& tree) {
  return !tree.last_range().ends_by(range.low);
}

// As far as it reaches.
std::vector<KeyRange> lacking_in(const PartialTree& tree, const Floors& base, std::span<const Damage> damage,
                                 const PageSource& pages) {
  std::vector<KeyRange> mended;
  for (const Damage& each : damage) {
    if (begins_in(each.range, tree) && tree.avoids(pages, each)) mended.push_back(each.range);
  }
  Floors sound = base.uniform() ? Floors(1) : base;
  sound.set_all(mended, 1);
  sound.set_all(tree.gaps, 0);
  if (!tree.end().empty()) sound.set({tree.end(), ""}, 1);
  return sound.ranges_at(0);
}

}  // namespace

Floors built_floors(const Floors& base, std::span<const Damage> damage, const PageSource& pages,
                    std::span<const PartialTree> trees) {
  Floors floors = base;
  for (const PartialTree& tree : trees | std::views::reverse) {
    floors.set({"", tree.end()}, tree.target);
    floors.set_all(lacking_in(tree, base, damage, pages), 0);
  }
  // The pages that a tree ends in are unfinished, however old they are, so the next body must open them
  // again.
  const bool rebuilds_old_pages =
      (!base.uniform() && base.lowest() == 0) ||
      std::ranges::any_of(trees, [](const PartialTree& tree) { return !tree.gaps.empty(); });
  for (const PartialTree& tree : trees) {
    if (tree.end().empty() || (!rebuilds_old_pages && !tree.cut_leaf)) continue;
    Version floor = 0;
    if (!rebuilds_old_pages) {
      for (const Cell& cell : tree.cut_leaf->cells) floor = std::max(floor, cell.stamp - 1);
    }
    floors.set({tree.end(), tree.end() + '\0'}, std::min(floor, floors.at(tree.end())));
  }
  // For a change of slice, the source counts on the base throughout the last range with floor 0. A gap must
  // not be part of that, since its tree hides the base. So a range that no key can lie in parts the two.
  if (base == Floors() && !trees.empty() && !trees.back().gaps.empty() && !trees.back().end().empty()) {
    std::string too_long = trees.back().end();
    too_long.resize(kMaxKeyBytes + 1);
    floors.set({too_long, too_long + '\0'}, 1);
  }
  return floors;
}

}  // namespace tidemark
