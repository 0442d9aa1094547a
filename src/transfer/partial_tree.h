// The pages that an abandoned body finished: part of the tree at version `target`.
#pragma once

#include "store/damage.h"
#include "transfer/held_tree.h"

namespace tidemark {

// The first cells of a leaf. Its large values can be far more than one contact carries.
struct CutLeaf {
  KeyRange range;  // up to just past the last cell
  Cells cells;     // they view the saved state
};

struct PartialTree {
  Version target = 0;
  std::vector<Subtree> subtrees;      // they adjoin, in key order
  std::optional<CutLeaf> cut_leaf{};  // it follows them
  // Where it is of no use, since it is of an earlier definition of its slice.
  std::vector<KeyRange> gaps{};

  [[nodiscard]] bool empty() const { return subtrees.empty() && !cut_leaf; }
  [[nodiscard]] const KeyRange& last_range() const {
    return cut_leaf ? cut_leaf->range : subtrees.back().range;
  }
  [[nodiscard]] const std::string& end() const { return last_range().high; }
  // Whether its part of that range is free of the base's damage. It may point to that without having read it.
  [[nodiscard]] bool avoids(const PageSource& pages, const Damage& damage) const;

  // Both keep only whole subtrees, so that no page that stays points to one that has gone.
  // They throw LocalDamage.

  // Gives up the pages that begin before `key`, except for the leaf that holds it. It must reach further.
  void drop_before(const PageSource& pages, Bytes key);
  // Gives up its last pages, until `count` that were born after `floor` are gone. Returns how many are.
  uint64_t drop_last(const PageSource& pages, uint64_t count, Version floor);
};

}  // namespace tidemark
